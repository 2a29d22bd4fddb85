package spill

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	// A scratch file is full at this fraction of the budget.
	filesPerBudget = 4
	// sweptPerWrite is how many of a sparse file's leaves are looked at whenever some must be written.
	sweptPerWrite = 8
)

// ErrLost is what [Map.Err] wraps.
var ErrLost = errors.New("a scratch file did not read back")

// file is written front to back, and closed when no leaf is left in it.
type file struct {
	vfs.File
	name           string // to be removed when it is closed, unless it is empty
	size, live     int
	leaves         []*node // some have moved on since
	calls          int     // that are under way
	full, isSparse bool
}

// place is where a leaf's items are on disk, unless its file is nil.
type place struct {
	file         *file
	offset, size uint32
	sum          uint64
}

// unlocked makes a call to the disk. Meanwhile other maps may do anything to the nodes that they can reach.
func (p *Pool) unlocked(call func()) {
	p.mu.Unlock()
	defer p.mu.Lock()
	call()
}

// load returns a leaf's page, from the disk if need be. The caller's map must hold the leaf, so that nobody can change it.
func (p *Pool) load(leaf *node) (*page, error) {
	if pg := leaf.page; pg != nil {
		if p.links-pg.linkedAt > p.budget/(8*pageBytes) && p.disk != nil && p.resident > p.budget/4*3 { // or else it is far from leaving
			p.unlink(pg)
			p.link(pg)
		}
		return pg, nil
	}
	pg, err := p.read(leaf.place)
	if err == nil && leaf.page == nil {
		p.attach(leaf, pg)
	}
	return leaf.page, err
}

func (p *Pool) read(at place) (pg *page, err error) {
	pg = p.emptyPage()
	pg.data = slices.Grow(pg.data, int(at.size))[:at.size]
	at.file.calls++
	p.unlocked(func() { _, err = at.file.ReadAt(pg.data, int64(at.offset)) })
	at.file.calls--
	p.dropIfEmpty(at.file)
	if err := lossOf(err, xxh3.Hash(pg.data) == at.sum); err != nil {
		return nil, err
	}
	pg.index()
	return pg, nil
}

// lossOf is the error, if any, for a read of a scratch file.
func lossOf(err error, isWhole bool) error {
	if err != nil && !vfs.Refused(err) && !errors.Is(err, vfs.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	if err != nil || !isWhole {
		// Damage is not wrapped, since no repair could help: the map must be made again.
		return fmt.Errorf("%w: %s", ErrLost, cmp.Or(err, vfs.ErrDamaged).Error())
	}
	return nil
}

// vacate forgets a leaf's copy on disk, or the one that is on its way there.
func (p *Pool) vacate(leaf *node) {
	if p.leaving == leaf {
		p.leaving = nil
	}
	if at := leaf.place; at.file != nil {
		at.file.live -= int(at.size)
		leaf.place = place{}
		if f := at.file; f.full && 4*f.live < f.size && !f.isSparse {
			f.isSparse, p.sparse = true, append(p.sparse, f)
		}
		p.dropIfEmpty(at.file)
	}
}

func (p *Pool) dropIfEmpty(f *file) {
	if f.live == 0 && f.calls == 0 {
		f.leaves, p.spent = nil, append(p.spent, f)
		p.files = slices.DeleteFunc(p.files, func(other *file) bool { return other == f })
	}
}

// Tidy does what maps that were in a [Map.Hurry] have left to others.
func (p *Pool) Tidy() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tidy()
}

// isTidy reports that [Pool.tidy] has nothing to do.
func (p *Pool) isTidy() bool {
	return p.disk == nil || p.resident <= p.budget && p.retryAt == 0 && len(p.spent) == 0
}

// tidy brings the memory within the budget, and closes the files that hold nothing. If
// another goroutine is doing that, it does not wait: that one's disk may have stalled.
func (p *Pool) tidy() {
	if p.tidying || p.disk == nil {
		return
	}
	p.tidying = true
	defer func() { p.tidying = false }()
	p.trim()
	for len(p.spent) > 0 {
		f := p.spent[0]
		p.spent = p.spent[1:]
		p.unlocked(func() { // nothing in it is wanted
			if _ = f.Close(); f.name != "" {
				_ = p.disk.Remove(f.name) // else the next start does
			}
		})
	}
}

// trim moves the leaves that were used longest ago to disk, until the rest fit the budget.
func (p *Pool) trim() {
	if p.resident <= p.budget {
		p.retryAt = 0
		return
	}
	if p.retryAt == 0 {
		p.sweep()
	}
	for p.resident > max(p.budget, p.retryAt) {
		if leaf := p.oldest.leaf; leaf.place.file != nil {
			p.detach(leaf)
		} else if p.extend() == nil {
			p.retryAt = 0
		} else {
			p.retryAt = p.resident + p.whole/8
		}
	}
}

// extend writes the oldest page to the last file, or starts a file for it.
func (p *Pool) extend() (err error) {
	if n := len(p.files); n == 0 || p.files[n-1].full {
		return p.startFile()
	}
	f, leaf := p.files[len(p.files)-1], p.oldest.leaf
	p.leaving, p.buffer = leaf, leaf.page.appendItems(p.buffer[:0], 0, len(leaf.page.slots))
	f.calls++
	p.unlocked(func() { _, err = f.Write(p.buffer) })
	f.calls--
	if err == nil && p.leaving == leaf {
		leaf.place = place{f, uint32(f.size), uint32(len(p.buffer)), xxh3.Hash(p.buffer)}
		f.live, f.leaves = f.live+len(p.buffer), append(f.leaves, leaf)
	}
	f.size, p.leaving = f.size+len(p.buffer), nil
	f.full = err != nil || f.size >= p.whole/filesPerBudget // after an error, its length is in doubt
	p.dropIfEmpty(f)
	return err
}

// errBusy keeps two from making a file under the one name at once.
var errBusy = errors.New("another scratch file is being made")

func (p *Pool) create() (created vfs.File, err error) {
	if p.creating {
		return nil, errBusy
	}
	p.creating = true
	p.unlocked(func() {
		if created, err = p.disk.Create(p.name); err == nil {
			_ = p.disk.Remove(p.name) // else the next one replaces it
		}
	})
	p.creating = false
	return created, err
}

func (p *Pool) startFile() error {
	created, err := p.create()
	if err == nil {
		p.files = append(p.files, &file{File: created})
	}
	return err
}

// sweep takes back a few leaves from a file that is mostly waste, so that a few leaves cannot
// keep many files alive. It does little at a time, since a map waits for it.
func (p *Pool) sweep() {
	for looked := 0; looked < sweptPerWrite && len(p.sparse) > 0; looked++ {
		f := p.sparse[0]
		if f.live == 0 || len(f.leaves) == 0 {
			p.sparse[0], p.sparse = nil, p.sparse[1:]
			continue
		}
		leaf := f.leaves[0]
		if f.leaves = f.leaves[1:]; leaf.place.file != f {
			continue
		}
		if leaf.page == nil {
			pg, err := p.read(leaf.place)
			if err != nil || leaf.place.file != f { // its map will hear, if it ever asks; or it has changed meanwhile
				continue
			}
			if leaf.page == nil {
				p.attach(leaf, pg)
			}
		}
		p.vacate(leaf)
	}
}
