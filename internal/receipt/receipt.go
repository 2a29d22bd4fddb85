// Package receipt remembers which idempotency keys have been used, and what
// each write answered, so that a write sent again takes effect once.
//
// A receipt first becomes durable in the same log record as its write. Before
// that record is deleted, the caller moves it to a file with [Book.Seal] and
// [Book.Save]. Age is measured on a steady clock and starts again at a restart,
// so no wall clock, however wrong, can expire a receipt early.
package receipt

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"tideline/internal/clock"
	"tideline/internal/vfs"
	"tideline/internal/wire"
)

const (
	// Lifetime is the least time for which a receipt is kept.
	Lifetime = 10 * time.Minute
	// maxReceipts bounds memory at about 250 MB. A full book refuses new keys
	// rather than forget old ones.
	maxReceipts = 3_000_000

	dir     = "receipts"
	version = 1
)

// Key is the hash of an idempotency key. The zero Key means none.
type Key [16]byte

// KeyOf hashes an idempotency key.
func KeyOf(key string) Key {
	if key == "" {
		return Key{}
	}
	sum := sha256.Sum256([]byte(key))
	return Key(sum[:16])
}

// Outcome is what a write did.
type Outcome struct {
	Request uint64 // hash of what was asked, to notice a key that is reused
	Change  clock.Dot
	Version uint64
}

// Receipt is a key with its outcome.
type Receipt struct {
	Key Key
	Outcome
}

// Append adds the receipt's encoding to b.
func (r Receipt) Append(b []byte) []byte {
	return wire.AppendUint64(r.Change.Append(wire.AppendUint64(append(b, r.Key[:]...), r.Request)), r.Version)
}

// Read is the inverse of [Receipt.Append].
func Read(r *wire.Reader) (out Receipt) {
	copy(out.Key[:], r.Fixed(len(out.Key)))
	out.Outcome = Outcome{r.Uint64(), clock.ReadDot(r), r.Uint64()}
	return out
}

// Book is all unexpired receipts. It is safe for concurrent use, except that
// Seal, Save and Expire must be called one at a time.
type Book struct {
	fs  vfs.FS
	now func() time.Time

	mu    sync.Mutex
	open  map[Key]Outcome // still only in the log
	pages []*page         // oldest first
}

// page is the receipts of one file, which expire together. It no longer changes.
type page struct {
	name     string
	sealed   time.Time
	saved    bool
	outcomes map[Key]Outcome
}

// Open loads the book. If a file is damaged it returns the rest of the book,
// and [vfs.ErrDamaged].
func Open(fs vfs.FS, now func() time.Time) (*Book, error) {
	b := &Book{fs: fs, now: now, open: map[Key]Outcome{}}
	if err := fs.MkdirAll(dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	var damage error
	for _, name := range names {
		p := &page{name: path.Join(dir, name), sealed: now(), saved: true, outcomes: map[Key]Outcome{}}
		b.pages = append(b.pages, p)
		if path.Ext(name) != "" {
			continue // half written; its receipts are still in the log
		}
		body, err := vfs.Load(fs, p.name, version)
		if errors.Is(err, vfs.ErrDamaged) {
			damage = err
		} else if err != nil {
			return nil, err
		}
		for r := wire.NewReader(string(body)); r.Len() > 0; {
			rec := Read(r)
			p.outcomes[rec.Key] = rec.Outcome
		}
	}
	return b, damage
}

// Find returns the outcome of an earlier write with this key.
func (b *Book) Find(key Key) (Outcome, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	out, ok := b.open[key]
	for i := len(b.pages) - 1; i >= 0 && !ok; i-- {
		out, ok = b.pages[i].outcomes[key]
	}
	return out, ok
}

// Full reports whether new keys must be refused for now.
func (b *Book) Full() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := len(b.open)
	for _, p := range b.pages {
		n += len(p.outcomes)
	}
	return n >= maxReceipts
}

// Add records receipts that are durable in the log.
func (b *Book) Add(receipts []Receipt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range receipts {
		b.open[r.Key] = r.Outcome
	}
}

// Seal sets aside the receipts added so far. No earlier call, in any run, may
// have used the same log segment's number.
func (b *Book) Seal(segment uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.open) > 0 {
		b.pages = append(b.pages, &page{name: fmt.Sprintf("%s/%016x", dir, segment), sealed: b.now(), outcomes: b.open})
		b.open = map[Key]Outcome{}
	}
}

// Save makes all that is sealed durable.
func (b *Book) Save() error {
	for _, p := range b.pages {
		if p.saved {
			continue
		}
		receipts := make([]Receipt, 0, len(p.outcomes))
		for key, out := range p.outcomes {
			receipts = append(receipts, Receipt{key, out})
		}
		slices.SortFunc(receipts, func(a, b Receipt) int { return a.Change.Compare(b.Change) })
		var body []byte
		for _, r := range receipts {
			body = r.Append(body)
		}
		if err := vfs.Save(b.fs, p.name, version, body); err != nil {
			return err
		}
		p.saved = true
	}
	return nil
}

// Expire forgets the saved receipts that have outlived their promise.
func (b *Book) Expire() {
	for len(b.pages) > 0 && b.pages[0].saved && b.now().Sub(b.pages[0].sealed) > Lifetime {
		_ = b.fs.Remove(b.pages[0].name) // one that stays only lives on after a restart
		b.mu.Lock()
		b.pages = slices.Delete(b.pages, 0, 1)
		b.mu.Unlock()
	}
}
