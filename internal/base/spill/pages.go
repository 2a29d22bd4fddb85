package spill

import (
	"math"
	"slices"
	"sync/atomic"
	"unsafe"
)

// PageBytes is small, since the first change to a page after a copy must copy all of it.
const PageBytes = 512

// Page is bytes that have no pointers. They are aligned for any number.
type Page [PageBytes / 8]uint64

// Bytes shares the page's memory.
func (pg *Page) Bytes() []byte { return (*[PageBytes]byte)(unsafe.Pointer(pg))[:] }

// Pages is numbered pages, which take no search and no lock to find. Those that have not been used
// lately go to disk. A copy shares each page until one of the two edits it.
//
// It is not safe for concurrent use, but it and its copies may each have a goroutine.
// If one cannot be read back, every page reads as zeros from then on, and [Pages.Err] says why.
type Pages struct {
	// aisles has the pages that are at hand, and charts says where the others are.
	// Whatever has another edition is shared, and must be copied before it is changed.
	aisles                 []*aisle
	charts                 []*chart
	ownsAisles, ownsCharts bool
	edition                uint64

	count        uint32
	atHand, most int
	pool         *Pool
	err          error
	hurried      bool
	family       *family
	spares       *spares
	borrowed     int // pages that the family is known to have borrowed

	warmed uint64 // keeps [Pages.Warm] from being compiled away

	// The rest is for pages_away.go.
	held        *holdings
	hand        uint32 // the first page of the next shelf to be looked at
	swept       spot   // the next to be
	lastWritten *pageFile
	retryAt     int // once the disk has refused a batch, how many pages must be at hand before it is tried again
}

const (
	shelfPages, aisleShelves = 32, 64
	aislePages               = shelfPages * aisleShelves

	// leastAtHand is for a tiny budget.
	leastAtHand = 16
	// loanPages are borrowed at a time.
	loanPages = 64
)

type aisle struct {
	edition uint64
	shelves [aisleShelves]*shelf
}

type shelf struct {
	edition uint64
	// Each of these has a bit for each page. A changed one differs from what any file has of it.
	owned, changed uint32
	used           atomic.Uint32 // since the hand last passed. A copy may set it too
	pages          [shelfPages]*Page
}

// family is what all copies share. The pool's lock guards it.
type family struct {
	copies int
	// borrowed is the pages that they have taken of the pool's budget: the most that any has had at hand.
	borrowed int
	unfilled *pageFile
	spares   *spares
}

var editions atomic.Uint64

// NewPages returns none yet. The caller should close them.
func (p *Pool) NewPages() *Pages { return p.pagesIn(&holdings{1, make([]held, 1)}) }

// pagesIn starts a family.
func (p *Pool) pagesIn(files *holdings) *Pages {
	most := math.MaxInt32
	if p.disk != nil {
		most = max(leastAtHand, p.whole/4*3/PageBytes)
	}
	return &Pages{edition: editions.Add(1), most: most, pool: p, family: &family{copies: 1}, held: files}
}

// Copy takes constant time. The copy is in no hurry.
func (p *Pages) Copy() *Pages {
	p.edition, p.ownsAisles, p.ownsCharts = editions.Add(1), false, false
	other := *p
	other.edition, other.hurried = editions.Add(1), false
	p.pool.mu.Lock()
	defer p.pool.mu.Unlock()
	other.spares = p.handOnSpares()
	p.family.copies++
	p.held.users++
	return &other
}

// Close gives back the memory and the disk that no copy shares.
func (p *Pages) Close() {
	pool := p.pool
	pool.mu.Lock()
	defer p.unlock()
	pool.letGo(p.held)
	if p.family.copies--; p.family.copies == 0 {
		pool.lend(-p.family.borrowed * PageBytes)
		pool.leave(p.family.unfilled)
	}
	if p.spares != nil {
		p.spares.settle(false)
		p.family.spares = p.spares
	}
	p.aisles, p.charts, p.spares = nil, nil, nil
}

// Hurry is [Map.Hurry] for pages.
func (p *Pages) Hurry() { p.hurried = true }

// Err is why the pages have been lost, if they have.
func (p *Pages) Err() error { return p.err }

// unlock lets go of the pool, having done what others have left undone there.
func (p *Pages) unlock() {
	defer p.pool.mu.Unlock()
	if !p.hurried && !p.pool.isTidy() {
		p.pool.tidy()
	}
}

// Tidy is [Pool.Tidy], unless they are in a hurry.
func (p *Pages) Tidy() {
	p.pool.mu.Lock()
	p.unlock()
}

// Len is the number of the next page.
func (p *Pages) Len() uint32 { return p.count }

// Add makes so many pages of zeros, which take no memory until they are used.
func (p *Pages) Add(count uint32) { p.count += count }

func bitOf(n uint32) uint32 { return 1 << (n % shelfPages) }

// Read returns a page that must not be changed. Later edits may or may not show in it. It is good until the next [Pages.Copy].
func (p *Pages) Read(n uint32) *Page {
	s := p.shelfOf(n)
	if s == nil || s.pages[n%shelfPages] == nil {
		return p.bringBack(n)
	}
	if s.used.Load()&bitOf(n) == 0 {
		s.used.Or(bitOf(n))
	}
	return s.pages[n%shelfPages]
}

// Peek is like [Pages.Read], but returns zeros in place of a page that is not at hand.
func (p *Pages) Peek(n uint32) *Page {
	if s := p.shelfOf(n); s != nil && s.pages[n%shelfPages] != nil {
		return s.pages[n%shelfPages]
	}
	return &zeros
}

var zeros Page

// Warm brings some words, which are numbered through all the pages, into the processor's cache.
// The processor waits for all of them at once, where their readers would each wait alone.
func (p *Pages) Warm(words []uint32) {
	const pageWords = uint32(len(Page{}))
	var sum uint64
	for _, word := range words {
		if s := p.shelfOf(word / pageWords); s != nil {
			sum += s.edition + uint64(uintptr(unsafe.Pointer(s.pages[word/pageWords%shelfPages])))
		}
	}
	for _, word := range words {
		sum += p.Peek(word / pageWords)[word%pageWords]
	}
	p.warmed = sum
}

// Edit returns a page that may be changed until the next [Pages.Trim] or [Pages.Copy].
func (p *Pages) Edit(n uint32) *Page {
	pg := p.Read(n)
	if p.err != nil {
		return new(Page)
	}
	s := p.shelfToEdit(n)
	if s.owned&bitOf(n) == 0 {
		own := p.spare().pages.insteadOf(pg)
		*own = *pg
		s.pages[n%shelfPages], pg = own, own
	}
	s.owned |= bitOf(n)
	s.changed |= bitOf(n)
	return pg
}

func (p *Pages) shelfOf(n uint32) *shelf {
	if i := int(n / aislePages); i < len(p.aisles) && p.aisles[i] != nil {
		return p.aisles[i].shelves[n/shelfPages%aisleShelves]
	}
	return nil
}

// slotIn returns where a list keeps an item, having made the list safe to change.
func slotIn[T any](list *[]*T, isOwned *bool, i int) **T {
	if !*isOwned {
		*list, *isOwned = slices.Clone(*list), true
	}
	for len(*list) <= i {
		*list = append(*list, nil)
	}
	return &(*list)[i]
}

func (p *Pages) aisleToEdit(n uint32) *aisle {
	at := slotIn(&p.aisles, &p.ownsAisles, int(n/aislePages))
	if *at == nil {
		*at = &aisle{edition: p.edition}
	} else if (*at).edition != p.edition {
		own := p.spare().aisles.insteadOf(*at)
		own.edition, own.shelves = p.edition, (*at).shelves
		*at = own
	}
	return *at
}

func (p *Pages) shelfToEdit(n uint32) *shelf {
	shared := p.shelfOf(n)
	if shared != nil && shared.edition == p.edition {
		return shared
	}
	var s *shelf
	if shared == nil {
		s = &shelf{edition: p.edition}
	} else {
		s = p.spare().shelves.insteadOf(shared)
		s.edition, s.owned, s.changed, s.pages = p.edition, 0, shared.changed, shared.pages
		s.used.Store(shared.used.Load())
	}
	p.aisleToEdit(n).shelves[n/shelfPages%aisleShelves] = s
	return s
}

// place puts a page of its own at hand.
func (p *Pages) place(n uint32, pg *Page) {
	s := p.shelfToEdit(n)
	s.pages[n%shelfPages] = pg
	s.owned |= bitOf(n)
	s.used.Or(bitOf(n))
	if p.atHand++; p.atHand > p.borrowed && p.borrowed < p.most {
		p.borrow()
	}
}

func (p *Pages) borrow() {
	p.borrowed = min(p.borrowed+loanPages, p.most)
	pool := p.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if more := p.borrowed - p.family.borrowed; more > 0 {
		p.family.borrowed += more
		pool.lend(more * PageBytes)
	}
}
