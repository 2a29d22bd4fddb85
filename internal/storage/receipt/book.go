package receipt

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	// Lifetime is the least time for which a receipt is kept.
	Lifetime = 10 * time.Minute

	// Dir is the book's folder. The book only writes there: its owner lists the
	// [Book.Files] somewhere safe, and then deletes all others.
	Dir     = "receipts"
	version = 4

	// Below smallPage receipts, the files that a start finds are joined into one.
	// Otherwise a node that restarts over and over would gain a file at each start.
	smallPage = 2048
)

// ErrLost means that both copies of a file are damaged or missing.
var ErrLost = errors.New("receipts are lost")

// File identifies a saved file. The checksum tells it from another node's of the same name.
type File struct {
	Number   uint64
	Checksum uint32
}

// FileNames are those of the two copies of a file.
func FileNames(number uint64) vfs.Pair {
	name := fmt.Sprintf("%s/%016x", Dir, number)
	return vfs.Pair{name + ".a", name + ".b"}
}

// maxReceipts bounds memory at about 270 MB. A full book refuses new keys
// rather than forget old ones.
var maxReceipts = 8_000_000

// Book is all unexpired receipts. It is safe for concurrent use, except that
// Freeze, Save, Verify, Files and Expire must be called one at a time.
type Book struct {
	fs  vfs.FS
	now func() time.Time

	mu   sync.Mutex
	open map[Key]Outcome // still only in the log
	// openExtra is what the open receipts weigh, beyond one each.
	openExtra int
	pages     []*page // oldest first
}

// page is the receipts of one file, which expire together.
type page struct {
	File
	frozen time.Time
	// Its receipts move from unsaved to saved. Both are nil if it has none left.
	unsaved      map[Key]Outcome
	saved        *table
	unsavedExtra int // as Book.openExtra
	// damaged means that a copy on disk is bad, and the next Save must replace it.
	damaged bool
}

// Open loads the files in the book's folder, among which must be the listed ones. If a
// copy is bad it returns the book and [vfs.ErrDamaged], and if both are, [ErrLost] too.
func Open(fs vfs.FS, now func() time.Time, listed []File) (*Book, error) {
	b := &Book{fs: fs, now: now, open: map[Key]Outcome{}}
	if err := fs.MkdirAll(Dir); err != nil {
		return nil, err
	}
	names, err := fs.List(Dir)
	if err != nil {
		return nil, err
	}
	checksums := map[uint64]uint32{}
	for _, f := range listed {
		checksums[f.Number] = f.Checksum
	}
	numbers := slices.Collect(maps.Keys(checksums))
	for _, name := range names {
		digits, _, _ := strings.Cut(name, ".")
		if number, err := strconv.ParseUint(digits, 16, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)

	var allDamage error
	for _, number := range slices.Compact(numbers) {
		checksum, isListed := checksums[number]
		p := &page{File: File{number, checksum}, frozen: now()}
		damage, err := p.load(fs, isListed)
		if err != nil {
			return nil, err
		}
		// A crash may leave half of a file that is not listed. Its receipts are still in the log.
		if isListed {
			allDamage = errors.Join(allDamage, damage)
		}
		if p.saved != nil {
			b.pages = append(b.pages, p)
		}
	}
	b.reopenSmallPages()
	return b, allDamage
}

// reopenSmallPages moves the newest pages' receipts back among those that the next
// Freeze will file, while they are few.
func (b *Book) reopenSmallPages() {
	for len(b.pages) > 0 {
		p := b.pages[len(b.pages)-1]
		if len(b.open)+len(p.saved.rows) >= smallPage {
			return
		}
		for i := range p.saved.rows {
			row := &p.saved.rows[i]
			if _, newer := b.open[row.key]; !newer {
				b.open[row.key] = p.saved.outcome(row)
			}
		}
		b.pages = b.pages[:len(b.pages)-1]
	}
}

// load takes the page's receipts from whichever copy is sound.
func (p *page) load(disk vfs.FS, checksumKnown bool) (damage, err error) {
	damage, err = FileNames(p.Number).Check(func(name string) error {
		body, err := p.readCopy(disk, name, checksumKnown)
		if err == nil && p.saved == nil {
			p.Checksum = vfs.Checksum(body)
			p.saved, err = decodeTable(body)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	p.damaged = damage != nil
	if p.saved == nil {
		damage = fmt.Errorf("%w: %w", ErrLost, damage)
	}
	return damage, nil
}

func (p *page) readCopy(disk vfs.FS, name string, checksumKnown bool) ([]byte, error) {
	body, err := vfs.Load(disk, name, version)
	if errors.Is(err, fs.ErrNotExist) || err == nil && checksumKnown && vfs.Checksum(body) != p.Checksum {
		return nil, fmt.Errorf("%s is missing, so it is %w", name, vfs.ErrDamaged)
	}
	return body, err
}

// Files returns the files that the book has saved and still needs.
func (b *Book) Files() (files []File) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, p := range b.pages {
		if p.saved != nil {
			files = append(files, p.File)
		}
	}
	return files
}

// Verify reads the files back. The next Save replaces any that it finds damaged.
func (b *Book) Verify() (damage error) {
	for _, p := range b.pages {
		if b.savedOf(p) == nil {
			continue
		}
		found, err := FileNames(p.Number).Check(func(name string) error {
			_, err := p.readCopy(b.fs, name, true)
			return err
		})
		if found != nil {
			p.damaged = true
			damage = found
		}
		if err != nil {
			return err
		}
	}
	return damage
}

func (b *Book) savedOf(p *page) *table {
	b.mu.Lock()
	defer b.mu.Unlock()
	return p.saved
}

// Find returns the outcome of an earlier write with this key.
func (b *Book) Find(key Key) (Outcome, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	out, ok := b.open[key]
	for i := len(b.pages) - 1; i >= 0 && !ok; i-- {
		out, ok = b.pages[i].find(key)
	}
	return out, ok && out != Forgotten
}

// Forgotten is the outcome that frees a key for another request.
var Forgotten = Outcome{Version: 1}

func (p *page) find(key Key) (Outcome, bool) {
	if p.saved != nil {
		return p.saved.find(key)
	}
	out, ok := p.unsaved[key]
	return out, ok
}

// lossKey files the news of a loss like any receipt, so that it is as durable and expires as late.
var lossKey = Key{0xff}

// NoteLoss records that some receipts are gone. The next Freeze and Save make that durable.
func (b *Book) NoteLoss() { b.Add([]Receipt{{Key: lossKey}}) }

// Incomplete reports that a key may have been used within its [Lifetime], though Find does not know it.
func (b *Book) Incomplete() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, lost := b.open[lossKey]
	return lost || slices.ContainsFunc(b.pages, func(p *page) bool {
		_, lost := p.find(lossKey)
		return lost && !b.expired(p)
	})
}

// Void replaces the receipts of a writer's changes from+1 through to by void ones, and reports
// whether there were any. The next Freeze and Save make that durable.
func (b *Book) Void(w clock.WriterID, from, to clock.Seq) (found bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	void := func(key Key, out Outcome) {
		if c := out.Change; c.Writer == w && from < c.Seq && c.Seq <= to {
			b.open[key], found = Outcome{Request: out.Request}, true
		}
	}
	for key, out := range b.open {
		void(key, out)
	}
	for _, p := range b.pages {
		for key, out := range p.unsaved {
			void(key, out)
		}
		for i := 0; p.saved != nil && i < len(p.saved.rows); i++ {
			void(p.saved.rows[i].key, p.saved.outcome(&p.saved.rows[i]))
		}
	}
	return found
}

// Full reports whether new keys must be refused for now. To make room it forgets
// what has expired, as the next [Book.Expire] may be minutes away.
func (b *Book) Full() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := len(b.open) + b.openExtra
	for _, p := range b.pages {
		n += len(p.unsaved) + p.unsavedExtra
		if p.saved != nil {
			n += p.saved.weight
		}
	}
	for i := 0; n >= maxReceipts && i < len(b.pages) && b.expired(b.pages[i]); i++ {
		if p := b.pages[i]; p.saved != nil {
			n -= p.saved.weight
			p.saved = nil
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
		b.openExtra += r.weight() - 1
	}
}

// Freeze sets aside the receipts added so far. No earlier call, even before a restart, may
// have used the same log segment's number.
func (b *Book) Freeze(segment uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.open) > 0 {
		b.pages = append(b.pages, &page{File: File{Number: segment}, frozen: b.now(), unsaved: b.open, unsavedExtra: b.openExtra})
		b.open, b.openExtra = map[Key]Outcome{}, 0
	}
}

// Save makes all that is frozen durable, and replaces damaged files.
func (b *Book) Save() error {
	for _, p := range b.pages {
		t := b.savedOf(p)
		if p.unsaved != nil {
			receipts := make([]Receipt, 0, len(p.unsaved))
			for key, out := range p.unsaved {
				receipts = append(receipts, Receipt{key, out})
			}
			t = newTable(receipts)
		} else if t == nil || !p.damaged {
			continue
		}
		body := t.encode()
		for _, name := range FileNames(p.Number) {
			if err := vfs.Save(b.fs, name, version, body); err != nil {
				return err
			}
		}
		p.Checksum = vfs.Checksum(body)
		p.damaged = false
		b.mu.Lock()
		p.unsaved, p.unsavedExtra, p.saved = nil, 0, t
		b.mu.Unlock()
	}
	return nil
}

// Expire forgets the saved receipts that have outlived their promise.
func (b *Book) Expire() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.pages) > 0 && b.expired(b.pages[0]) {
		b.pages = slices.Delete(b.pages, 0, 1)
	}
}
