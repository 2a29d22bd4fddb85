package spill

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// Pages are put away in batches, at the end of a scratch file that all copies share. Each copy knows for itself where its
// pages lie, and how many of them are in each file. A file is closed when no copy has any there. So that a few pages cannot
// keep many files alive, each batch also takes along some from a file that is mostly waste.

// A slot has a checksum, and then the page's number and the page.
const (
	sumBytes, numberBytes      = 8, 4
	slotBytes                  = sumBytes + numberBytes + PageBytes
	mostInBatch, mostReadAhead = 128, 8
	// sweptPerPage slots are looked through for each page that is written. More than half of them are waste, so that gains on it.
	sweptPerPage = 4
)

// spot is where a page lies: its file's place in [holdings.files], and its slot there. Zero is nowhere.
type spot struct{ file, slot uint16 }

const spotsInChart = 1024

type chart struct {
	edition uint64
	spots   [spotsInChart]spot
}

// pageFile is written by one copy at a time, which has taken it from the [family].
type pageFile struct {
	file
	users  int // holdings, and the family or the writer while it is not full
	synced int // slots
}

// holdings is the files in which a copy has pages. The pool's lock guards its users.
type holdings struct {
	users int
	files []held // the first is never used
}

type held struct {
	*pageFile
	live  int // pages
	slots int // that this copy knows of
}

func (p *Pages) spotOf(n uint32) spot {
	if i := int(n / spotsInChart); i < len(p.charts) && p.charts[i] != nil {
		return p.charts[i].spots[n%spotsInChart]
	}
	return spot{}
}

// move needs holdings of its own.
func (p *Pages) move(n uint32, to spot) {
	if from := p.spotOf(n); from.file != 0 {
		p.held.files[from.file].live--
	}
	p.held.files[to.file].live++
	at := slotIn(&p.charts, &p.ownsCharts, int(n/spotsInChart))
	if *at == nil {
		*at = &chart{edition: p.edition}
	} else if (*at).edition != p.edition {
		*at = &chart{p.edition, (*at).spots}
	}
	(*at).spots[n%spotsInChart] = to
}

// bringBack finds zeros in a page that has never been changed.
func (p *Pages) bringBack(n uint32) *Page {
	if at := p.spotOf(n); at.file != 0 && p.err == nil {
		p.err = p.readFrom(n, at)
	} else if p.err == nil {
		pg := p.spare().pages.take()
		*pg = Page{}
		p.place(n, pg)
	}
	if p.err != nil {
		p.aisles, p.atHand = nil, 0
		return new(Page)
	}
	return p.Peek(n)
}

// readFrom reads a page. If the two before it are at hand, they are likely being read in order, so it takes some that follow too.
func (p *Pages) readFrom(n uint32, at spot) error {
	count := uint32(1)
	if n >= 2 && p.Peek(n-1) != &zeros && p.Peek(n-2) != &zeros {
		for int(count) < min(mostReadAhead, p.most/leastAtHand) && p.spotOf(n+count) == (spot{at.file, at.slot + uint16(count)}) && p.Peek(n+count) == &zeros {
			count++
		}
	}
	slots := p.room(int(count))
	_, err := p.held.files[at.file].ReadAt(slots, int64(at.slot)*slotBytes)
	for slot := range slices.Chunk(slots, slotBytes) {
		number, isWhole := readSlot(slot)
		if err := lossOf(err, isWhole && number == n); err != nil {
			return err
		}
		pg := p.spare().pages.take()
		copy(pg.Bytes(), slot[sumBytes+numberBytes:])
		p.place(n, pg)
		n++
	}
	return nil
}

// room returns a buffer for so many slots, which is good until the next call.
func (p *Pages) room(slots int) []byte {
	s := p.spare()
	s.buffer = slices.Grow(s.buffer[:0], slots*slotBytes)
	return s.buffer[:slots*slotBytes]
}

func appendSlot(b []byte, n uint32, pg *Page) []byte {
	at := len(b)
	b = append(binary.LittleEndian.AppendUint32(append(b, make([]byte, sumBytes)...), n), pg.Bytes()...)
	binary.LittleEndian.PutUint64(b[at:], xxh3.Hash(b[at+sumBytes:]))
	return b
}

func numberIn(slot []byte) uint32 { return binary.LittleEndian.Uint32(slot[sumBytes:]) }

func readSlot(slot []byte) (n uint32, isWhole bool) {
	return numberIn(slot), binary.LittleEndian.Uint64(slot) == xxh3.Hash(slot[sumBytes:])
}

// IsOverBudget reports whether [Pages.Trim] would do anything, if they were in no hurry.
func (p *Pages) IsOverBudget() bool { return p.atHand > max(p.most, p.retryAt) }

// Trim puts pages away until the rest fit the budget. Nothing else does, so it must be called often.
// In a [Pages.Hurry], it waits until they are over the budget by half.
func (p *Pages) Trim() {
	if p.IsOverBudget() {
		p.trim()
	}
}

func (p *Pages) trim() {
	if p.hurried && p.atHand <= max(p.most, p.retryAt)+p.most/2 || p.err != nil {
		return
	}
	for p.retryAt = 0; p.IsOverBudget(); {
		if batch := p.idle(min(mostInBatch, p.most/4)); len(batch) > 0 && !p.putAway(batch) {
			p.retryAt = p.atHand + p.most/8 // the disk takes no more
		}
	}
}

// idle finds so many pages that have not been used since the hand last passed. It drops
// those that a file has already, and returns the others. It stops when the hand has come round.
func (p *Pages) idle(wanted int) (changed []uint32) {
	for wanted > 0 {
		if s := p.shelfOf(p.hand); s != nil {
			for unused := ^s.used.Swap(0); unused != 0; unused &= unused - 1 {
				n := p.hand + uint32(bits.TrailingZeros32(unused))
				if s.pages[n%shelfPages] == nil {
					continue
				}
				if wanted--; s.changed&bitOf(n) != 0 {
					changed = append(changed, n)
				} else {
					p.drop(n)
				}
			}
		}
		if p.hand += shelfPages; p.hand >= p.count {
			p.hand = 0
			break
		}
	}
	return changed
}

func (p *Pages) drop(n uint32) {
	s := p.shelfToEdit(n)
	p.spare().pages.leave(s.pages[n%shelfPages])
	s.pages[n%shelfPages], s.changed = nil, s.changed&^bitOf(n)
	if p.atHand--; s.pages == [shelfPages]*Page{} {
		p.aisleToEdit(n).shelves[n/shelfPages%aisleShelves] = nil
	}
}

// putAway writes some pages and drops them. It reports whether the disk took them.
func (p *Pages) putAway(batch []uint32) bool {
	if p.write(batch, sweptPerPage*len(batch)) != nil {
		return false
	}
	for _, n := range batch {
		p.drop(n)
	}
	return true
}

var errTooManyFiles = errors.New("there are too many scratch files")

// write gives some pages new spots, having looked through so many slots for others to take along.
func (p *Pages) write(batch []uint32, swept int) error {
	f, err := p.takeFile()
	if err != nil {
		return err
	}
	slots := p.sweep(swept)
	for _, n := range batch {
		slots = appendSlot(slots, n, p.shelfOf(n).pages[n%shelfPages])
	}
	_, err = f.Write(slots)
	first := f.size / slotBytes
	index := p.hold(f, len(slots))
	if err == nil && index > math.MaxUint16 {
		err = errTooManyFiles
	}
	for i := 0; err == nil && i < len(slots)/slotBytes; i++ {
		p.move(numberIn(slots[i*slotBytes:]), spot{uint16(index), uint16(first + i)})
	}
	p.spare().buffer = slots
	p.giveBack(f, err != nil) // after an error, its length is in doubt
	return err
}

// sweep looks through so many slots of a file that is mostly waste, and returns those that are still in use.
func (p *Pages) sweep(count int) (slots []byte) {
	if h := p.held.files[p.swept.file]; h.live == 0 || int(p.swept.slot) >= h.slots {
		isSparse := func(h held) bool {
			return h.live > 0 && 2*h.live*slotBytes < p.fullBytes() && h.pageFile != p.lastWritten
		}
		p.swept = spot{file: uint16(max(0, slices.IndexFunc(p.held.files, isSparse)))}
	}
	from, h := p.swept, p.held.files[p.swept.file]
	if from.file == 0 || count == 0 {
		return p.room(0)
	}
	count = min(count, h.slots-int(from.slot))
	p.swept.slot += uint16(count)
	all := p.room(count)
	_, err := h.ReadAt(all, int64(from.slot)*slotBytes)
	slots = all[:0]
	for slot := range slices.Chunk(all, slotBytes) { // a page that does not read back stays, until it is asked for
		if n, isWhole := readSlot(slot); err == nil && isWhole && p.spotOf(n) == from {
			slots = append(slots, slot...)
		}
		from.slot++
	}
	return slots
}

// takeFile returns one to write to. It does not wait for a copy that has the last: that one's disk may have stalled.
func (p *Pages) takeFile() (f *pageFile, _ error) {
	pool := p.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if f, p.family.unfilled = p.family.unfilled, nil; f != nil {
		return f, nil
	}
	created, name, err := pool.createForPages()
	return &pageFile{file: file{File: created, name: name}, users: 1}, err
}

// hold is for a file to which so many bytes have been written. It gives the copy holdings of its own, and returns the file's place there.
func (p *Pages) hold(f *pageFile, bytes int) (index int) {
	pool := p.pool
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if p.held.users > 1 {
		p.held.users--
		p.held = &holdings{1, slices.Clone(p.held.files)}
		for _, h := range p.held.files {
			if h.pageFile != nil {
				h.users++
			}
		}
	}
	placeOf := func(f *pageFile) int {
		return 1 + slices.IndexFunc(p.held.files[1:], func(h held) bool { return h.pageFile == f })
	}
	if index = placeOf(f); index == 0 {
		if index = placeOf(nil); index == 0 {
			index, p.held.files = len(p.held.files), append(p.held.files, held{})
		}
		p.held.files[index].pageFile = f
		f.users++
	}
	f.size, pool.pagesOnDisk = f.size+bytes, pool.pagesOnDisk+bytes
	p.held.files[index].slots, p.lastWritten = f.size/slotBytes, f
	return index
}

// fullBytes is the size at which a file takes no more. With one batch beyond that, its slots must still be counted in a [spot].
func (p *Pages) fullBytes() int { return min(p.pool.whole/filesPerBudget, 24<<20) }

// giveBack ends the writing of a file, and lets go of those in which the copy has no pages left.
func (p *Pages) giveBack(f *pageFile, hasFailed bool) {
	pool := p.pool
	pool.mu.Lock()
	defer p.unlock()
	if hasFailed || f.size >= p.fullBytes() || p.family.unfilled != nil {
		pool.leave(f)
	} else {
		p.family.unfilled = f
	}
	for i, h := range p.held.files {
		if h.pageFile != nil && h.live == 0 {
			pool.leave(h.pageFile)
			p.held.files[i] = held{}
		}
	}
	if p.held.files[p.swept.file].live == 0 { // another may take its place
		p.swept = spot{}
	}
}

func (p *Pool) letGo(h *holdings) {
	if h.users--; h.users == 0 {
		for _, h := range h.files {
			p.leave(h.pageFile)
		}
	}
}

// leave lets go of a file, which may be nil.
func (p *Pool) leave(f *pageFile) {
	if f == nil {
		return
	}
	if f.users--; f.users == 0 {
		p.spent, p.pagesOnDisk = append(p.spent, &f.file), p.pagesOnDisk-f.size
	}
}
