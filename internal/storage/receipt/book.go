package receipt

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	// Lifetime is the least time for which a receipt is kept.
	Lifetime = 10 * time.Minute

	dir     = "receipts"
	version = 2
)

// maxReceipts bounds memory at about 270 MB. A full book refuses new keys
// rather than forget old ones.
var maxReceipts = 8_000_000

// Book is all unexpired receipts. It is safe for concurrent use, except that
// Freeze, Save and Expire must be called one at a time.
type Book struct {
	fs  vfs.FS
	now func() time.Time

	mu    sync.Mutex
	open  map[Key]Outcome // still only in the log
	pages []*page         // oldest first
}

// page is the receipts of one file, which expire together.
type page struct {
	name   string
	frozen time.Time
	// Its receipts move from unsaved to saved. Both are nil if it has none left.
	unsaved map[Key]Outcome
	saved   *table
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
		p := &page{name: path.Join(dir, name), frozen: now()}
		b.pages = append(b.pages, p)
		if path.Ext(name) != "" {
			continue // half written; its receipts are still in the log
		}
		if p.saved, err = load(fs, p.name); errors.Is(err, vfs.ErrDamaged) {
			damage = err
		} else if err != nil {
			return nil, err
		}
	}
	return b, damage
}

func load(fs vfs.FS, name string) (*table, error) {
	body, err := vfs.Load(fs, name, version)
	if err != nil {
		return nil, err
	}
	t, err := decodeTable(body)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, vfs.ErrDamaged)
	}
	return t, nil
}

// Find returns the outcome of an earlier write with this key.
func (b *Book) Find(key Key) (Outcome, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	out, ok := b.open[key]
	for i := len(b.pages) - 1; i >= 0 && !ok; i-- {
		if p := b.pages[i]; p.saved != nil {
			out, ok = p.saved.find(key)
		} else {
			out, ok = p.unsaved[key]
		}
	}
	return out, ok
}

// Full reports whether new keys must be refused for now. To make room it forgets
// what has expired, as the next [Book.Expire] may be minutes away.
func (b *Book) Full() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := len(b.open)
	for _, p := range b.pages {
		if n += len(p.unsaved); p.saved != nil {
			n += len(p.saved.rows)
		}
	}
	for i := 0; n >= maxReceipts && i < len(b.pages) && b.expired(b.pages[i]); i++ {
		if p := b.pages[i]; p.saved != nil {
			n, p.saved = n-len(p.saved.rows), nil
		}
	}
	return n >= maxReceipts
}

func (b *Book) expired(p *page) bool { return p.unsaved == nil && b.now().Sub(p.frozen) > Lifetime }

// Add records receipts that are durable in the log.
func (b *Book) Add(receipts []Receipt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range receipts {
		b.open[r.Key] = r.Outcome
	}
}

// Freeze sets aside the receipts added so far. No earlier call, even before a restart, may
// have used the same log segment's number.
func (b *Book) Freeze(segment uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.open) > 0 {
		b.pages = append(b.pages, &page{name: fmt.Sprintf("%s/%016x", dir, segment), frozen: b.now(), unsaved: b.open})
		b.open = map[Key]Outcome{}
	}
}

// Save makes all that is frozen durable.
func (b *Book) Save() error {
	for _, p := range b.pages {
		if p.unsaved == nil {
			continue
		}
		receipts := make([]Receipt, 0, len(p.unsaved))
		for key, out := range p.unsaved {
			receipts = append(receipts, Receipt{key, out})
		}
		t := newTable(receipts)
		if err := vfs.Save(b.fs, p.name, version, t.encode()); err != nil {
			return err
		}
		b.mu.Lock()
		p.unsaved, p.saved = nil, t
		b.mu.Unlock()
	}
	return nil
}

// Expire forgets the saved receipts that have outlived their promise.
func (b *Book) Expire() {
	for len(b.pages) > 0 && b.expired(b.pages[0]) {
		_ = b.fs.Remove(b.pages[0].name) // one that stays only lives on after a restart
		b.mu.Lock()
		b.pages = slices.Delete(b.pages, 0, 1)
		b.mu.Unlock()
	}
}
