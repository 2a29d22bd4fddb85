package spill

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

const (
	// A scratch file is full at this fraction of the budget.
	filesPerBudget = 4
	// sweptPerWrite is how many of a sparse file's leaves are looked at whenever some must be written.
	sweptPerWrite = 8
	// maxSparePages bounds the pages that are kept for their memory.
	maxSparePages = 64
)

// ErrLost is what [Map.Err] wraps.
var ErrLost = errors.New("a scratch file did not read back")

// Pool is the memory and the disk that some maps share. Its zero value keeps everything in memory.
//
// If the disk takes no more, the leaves stay in memory: the maps' owners need them all the same.
type Pool struct {
	disk   vfs.FS
	name   string
	budget int

	mu             sync.Mutex
	resident       int   // bytes of pages
	oldest, newest *page // by their last use
	spare          []*page
	files          []*file // the last takes new leaves
	sparse         []*file // see [Pool.sweep]
	// retryAt is, once the disk has refused a leaf, the resident size at which to try it again.
	retryAt int
}

// NewPool keeps budget bytes of leaves in memory. It makes each of its files under
// the one name, which it removes at once, so a crash leaves at most an empty file.
func NewPool(disk vfs.FS, name string, budget int) *Pool {
	return &Pool{disk: disk, name: name, budget: budget}
}

// Size returns how many bytes of leaves are in memory, and how large the files are.
func (p *Pool) Size() (memory, disk int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range p.files {
		disk += f.size
	}
	return p.resident, disk
}

// file is written front to back, and closed when no leaf is left in it.
type file struct {
	vfs.File
	size, live     int
	leaves         []*node // some have moved on since
	full, isSparse bool
}

// place is where a leaf's items are on disk, unless its file is nil.
type place struct {
	file         *file
	offset, size uint32
	sum          uint64
}

func (p *Pool) newLeaf() *node {
	leaf := &node{refs: 1}
	p.attach(leaf)
	return leaf
}

// attach gives a leaf an empty page.
func (p *Pool) attach(leaf *node) {
	if n := len(p.spare) - 1; n >= 0 {
		leaf.page, p.spare = p.spare[n], p.spare[:n]
	} else {
		leaf.page = new(page)
	}
	leaf.page.leaf = leaf
	p.link(leaf.page)
}

func (p *Pool) detach(leaf *node) {
	pg := leaf.page
	p.unlink(pg)
	p.resident -= pg.weight
	leaf.page, *pg = nil, page{data: pg.data[:0], starts: pg.starts[:0]}
	if len(p.spare) < maxSparePages && cap(pg.data) <= 2*pageBytes {
		p.spare = append(p.spare, pg)
	}
}

func (p *Pool) link(pg *page) {
	if pg.older, pg.newer = p.newest, nil; p.newest != nil {
		p.newest.newer = pg
	} else {
		p.oldest = pg
	}
	p.newest = pg
}

func (p *Pool) unlink(pg *page) {
	if pg.older != nil {
		pg.older.newer = pg.newer
	} else {
		p.oldest = pg.newer
	}
	if pg.newer != nil {
		pg.newer.older = pg.older
	} else {
		p.newest = pg.older
	}
}

// weigh counts a page that may have grown.
func (p *Pool) weigh(pg *page) {
	weight := cap(pg.data) + 4*cap(pg.starts)
	p.resident, pg.weight = p.resident+weight-pg.weight, weight
}

// load returns a leaf's page, from the disk if need be.
func (p *Pool) load(leaf *node) (*page, error) {
	if pg := leaf.page; pg != nil {
		p.unlink(pg)
		p.link(pg)
		return pg, nil
	}
	p.attach(leaf)
	pg, at := leaf.page, leaf.place
	pg.data = slices.Grow(pg.data, int(at.size))[:at.size]
	_, err := at.file.ReadAt(pg.data, int64(at.offset))
	if err != nil || xxh3.Hash(pg.data) != at.sum {
		p.detach(leaf)
		// The cause is not wrapped, since no repair could help: the map must be made again.
		return nil, fmt.Errorf("%w: %s", ErrLost, cmp.Or(err, vfs.ErrDamaged).Error())
	}
	pg.index()
	p.weigh(pg)
	return pg, nil
}

// release lets go of a node, which may be nil.
func (p *Pool) release(n *node) {
	if n == nil {
		return
	}
	if n.refs--; n.refs > 0 {
		return
	}
	for _, child := range n.children {
		p.release(child)
	}
	if n.page != nil {
		p.detach(n)
	}
	p.vacate(n)
}

// vacate forgets a leaf's copy on disk.
func (p *Pool) vacate(leaf *node) {
	if at := leaf.place; at.file != nil {
		at.file.live -= int(at.size)
		leaf.place = place{}
		if f := at.file; f.full && 4*f.live < f.size && !f.isSparse {
			f.isSparse, p.sparse = true, append(p.sparse, f)
		}
		p.closeIfEmpty(at.file)
	}
}

func (p *Pool) closeIfEmpty(f *file) {
	if f.live == 0 {
		_ = f.Close() // nothing in it is wanted
		f.leaves = nil
		p.files = slices.DeleteFunc(p.files, func(other *file) bool { return other == f })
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
	for p.disk != nil && p.resident > max(p.budget, p.retryAt) {
		if leaf := p.oldest.leaf; leaf.place.file != nil || p.write(leaf) == nil {
			p.detach(leaf)
			p.retryAt = 0
		} else {
			p.retryAt = p.resident + p.budget/8
		}
	}
}

func (p *Pool) write(leaf *node) error {
	if n := len(p.files); n == 0 || p.files[n-1].full {
		if err := p.startFile(); err != nil {
			return err
		}
	}
	f, data := p.files[len(p.files)-1], leaf.page.data
	if _, err := f.Write(data); err != nil {
		f.full = true // its length is in doubt
		p.closeIfEmpty(f)
		return err
	}
	leaf.place = place{f, uint32(f.size), uint32(len(data)), xxh3.Hash(data)}
	f.size, f.live, f.leaves = f.size+len(data), f.live+len(data), append(f.leaves, leaf)
	f.full = f.size >= p.budget/filesPerBudget
	return nil
}

func (p *Pool) startFile() error {
	created, err := p.disk.Create(p.name)
	if err != nil {
		return err
	}
	_ = p.disk.Remove(p.name) // else the next one replaces it
	p.files = append(p.files, &file{File: created})
	return nil
}

// sweep takes back a few leaves from a file that is mostly waste, so that a few leaves cannot
// keep many files alive. It does little at a time, since every map waits for it.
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
		if _, err := p.load(leaf); err == nil { // else its map will hear, if it ever asks
			p.vacate(leaf)
		}
	}
}
