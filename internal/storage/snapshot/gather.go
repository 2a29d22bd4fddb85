package snapshot

import (
	"slices"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// gather copies some lists of blocks, with their keys and extents, into one allocation that
// the garbage collector does not look into. A full-size snapshot has 100,000 blocks, and to follow
// their pointers took about 25 ms in every collection, while clients' requests waited. See journal 107.
//
// The collector need not see those pointers, because they all lead into that same allocation,
// which lives for as long as any part of it is in use. So nobody may give one of these
// blocks another key, or another slice of extents. The extents themselves may be changed.
func gather(lists ...[]block) []block {
	var size arenaSize
	for _, list := range lists {
		size.add(list)
	}
	a := newArena(size)
	for _, list := range lists {
		a.add(list)
	}
	return a.blocks
}

// arena is such an allocation that is being filled. Its zero value has no room.
type arena struct {
	blocks  []block
	extents []extent
	keys    []byte
}

type arenaSize struct{ blocks, extents, keyBytes int }

func (s *arenaSize) add(list []block) {
	s.blocks += len(list)
	for i := range list {
		s.extents += len(list[i].cold)
		s.keyBytes += len(list[i].last)
	}
}

func newArena(size arenaSize) arena {
	if size.blocks == 0 {
		return arena{}
	}
	const wordBytes = 8
	extentsAt := size.blocks * int(unsafe.Sizeof(block{}))
	keysAt := extentsAt + size.extents*int(unsafe.Sizeof(extent{}))
	// The spare words keep even an empty key or list of extents at the very end inside the allocation.
	start := unsafe.Pointer(unsafe.SliceData(make([]uint64, (keysAt+size.keyBytes+int(unsafe.Sizeof(extent{})))/wordBytes+2)))
	return arena{
		blocks:  unsafe.Slice((*block)(start), size.blocks)[:0],
		extents: unsafe.Slice((*extent)(unsafe.Add(start, extentsAt)), size.extents)[:0],
		keys:    unsafe.Slice((*byte)(unsafe.Add(start, keysAt)), size.keyBytes+1)[:0],
	}
}

// add copies all of a list, or reports that there is no room.
func (a *arena) add(list []block) bool {
	size := arenaSize{len(a.blocks), len(a.extents), len(a.keys)}
	if size.add(list); size.blocks > cap(a.blocks) || size.extents > cap(a.extents) || size.keyBytes > cap(a.keys) {
		return false
	}
	for _, b := range list {
		a.keys, a.extents = append(a.keys, b.last...), append(a.extents, b.cold...)
		b.last = column.StringOf(a.keys[len(a.keys)-len(b.last):])
		if len(b.cold) > 0 {
			b.cold = slices.Clip(a.extents[len(a.extents)-len(b.cold):])
		} else {
			b.cold = nil
		}
		a.blocks = append(a.blocks, b)
	}
	return true
}

// gathering collects a fold's blocks. They are gathered only once if they fit its arena, and otherwise twice.
type gathering struct {
	arena
	beyond [][]block
}

// expect makes room for a few more blocks than there are in a list.
func (g *gathering) expect(like []block) {
	var size arenaSize
	size.add(like)
	g.arena = newArena(arenaSize{size.blocks + size.blocks/32, size.extents + size.blocks/2, size.keyBytes + size.keyBytes/4})
}

func (g *gathering) add(list []block) {
	if len(g.beyond) > 0 || !g.arena.add(list) {
		g.beyond = append(g.beyond, gather(list))
	}
}

// finish takes the last of them, and lets go of all.
func (g *gathering) finish(last []block) []block {
	defer func() { *g = gathering{} }()
	if len(g.beyond) == 0 && g.arena.add(last) {
		return slices.Clip(g.blocks)
	}
	return g.copyWith(last)
}

func (g *gathering) copyWith(last []block) []block {
	return gather(slices.Concat([][]block{g.blocks}, g.beyond, [][]block{last})...)
}
