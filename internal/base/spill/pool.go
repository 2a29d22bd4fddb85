package spill

import (
	"sync"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// maxSparePages bounds the pages that are kept for their memory.
const maxSparePages = 64

// Pool is the memory and the disk that some maps share. Its zero value keeps everything in memory.
//
// If the disk takes no more, or hangs, the leaves stay in memory: the maps' owners need them all the same.
type Pool struct {
	disk vfs.FS
	name string
	// folder and prefix are for the files of [Pages], if those have names: see [Pool.NameFiles].
	folder, prefix string
	whole          int // the budget of its leaves and its [Pages] together

	// mu is never held during a call to the disk, so one that stalls holds up only its caller.
	mu             sync.Mutex
	lent           int   // to [Pages]
	pagesOnDisk    int   // bytes of their files
	budget         int   // for leaves
	resident       int   // bytes of leaves
	oldest, newest *page // by their last use, roughly
	links          int   // counts the calls of [Pool.link]
	spare          []*page
	sorted         []byte  // scratch space for [Pool.fit]
	files          []*file // the last takes new leaves
	sparse         []*file // see [Pool.sweep]
	spent          []*file // have yet to be closed
	// retryAt is, once the disk has refused a leaf, the resident size at which to try it again.
	retryAt int

	serial   uint64 // of the last file that has a name
	creating bool   // see [errBusy]
	// tidying says that some goroutine is in [Pool.tidy]. It alone uses the buffer.
	tidying bool
	buffer  []byte
	// leaving is the leaf that is being written, unless that has changed meanwhile.
	leaving *node
}

// NewPool keeps budget bytes of leaves in memory. It makes each of its files under
// the one name, which it removes at once, so a crash leaves at most an empty file.
func NewPool(disk vfs.FS, name string, budget int) *Pool {
	return &Pool{disk: disk, name: name, whole: budget, budget: budget}
}

// Size returns how many bytes are in memory, and how large the files are.
func (p *Pool) Size() (memory, disk int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range p.files {
		disk += f.size
	}
	return p.resident + p.lent, disk + p.pagesOnDisk
}

// Budget is how many bytes it keeps in memory. One that keeps them all gives a node's usual figure.
func (p *Pool) Budget() int {
	if p.disk == nil {
		return 96 << 20
	}
	return p.whole
}

// leafBytes is the size past which a leaf is split. Even a small budget must have room for several.
func (p *Pool) leafBytes() int {
	if p.disk == nil {
		return pageBytes
	}
	return min(pageBytes, p.whole/8)
}

// lend takes memory from the leaves, or gives it back. They always keep some.
func (p *Pool) lend(bytes int) {
	p.lent += bytes
	p.budget = max(p.whole-p.lent, p.whole/4)
}

func (p *Pool) newLeaf() *node {
	leaf := &node{refs: 1}
	p.attach(leaf, p.emptyPage())
	return leaf
}

func (p *Pool) emptyPage() (pg *page) {
	n := len(p.spare) - 1
	if n < 0 {
		return new(page)
	}
	pg, p.spare = p.spare[n], p.spare[:n]
	return pg
}

func (p *Pool) attach(leaf *node, pg *page) {
	leaf.page, pg.leaf = pg, leaf
	p.link(pg)
	p.weigh(pg)
}

func (p *Pool) detach(leaf *node) {
	pg := leaf.page
	p.unlink(pg)
	p.resident -= pg.weight
	leaf.page, *pg = nil, page{data: pg.data[:0], slots: pg.slots[:0]}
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
	p.links++
	p.newest, pg.linkedAt = pg, p.links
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

// fit is for a page in which an item has been set. If that has made it too large, it drops its waste, or else gives some items to a new leaf.
func (p *Pool) fit(pg *page, newest int) (right *node) {
	defer p.weigh(pg)
	if len(pg.data) <= p.leafBytes() {
		return nil
	}
	keep := pg.splitPoint(newest)
	if keep < len(pg.slots) {
		right = p.newLeaf()
		p.sorted = pg.appendItems(p.sorted[:0], keep, len(pg.slots))
		right.page.data = append(right.page.data, p.sorted...)
		right.page.index()
		p.weigh(right.page)
	}
	p.sorted = pg.appendItems(p.sorted[:0], 0, keep)
	pg.data = append(pg.data[:0], p.sorted...)
	if pg.index(); cap(p.sorted) > 4*pageBytes {
		p.sorted = nil
	}
	return right
}

// weigh counts a page that may have grown.
func (p *Pool) weigh(pg *page) {
	weight := cap(pg.data) + int(unsafe.Sizeof(slot{}))*cap(pg.slots)
	p.resident, pg.weight = p.resident+weight-pg.weight, weight
}

// release lets go of a node, which may be nil.
func (p *Pool) release(n *node) {
	if n == nil {
		return
	}
	if n.refs--; n.refs > 0 {
		return
	}
	if !n.isLeaf() {
		for _, child := range n.children {
			p.release(child)
		}
	}
	if n.page != nil {
		p.detach(n)
	}
	p.vacate(n)
}
