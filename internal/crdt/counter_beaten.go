package crdt

import (
	"cmp"
	"slices"
)

// A counter that a value has beaten is one conflict, but a lost write of every depot that added to it.
// The sum names no writers, so a fold leaves such a counter's totals apart. They cannot pile up,
// as nobody who has seen the winner can add to the counter.

// isBeaten reports whether the counter at a path is no part of the document, and is listed as a conflict.
func (f *folder) isBeaten(p Path) bool {
	if !f.laidOut {
		outdated := f.copies.outdated
		f.gatherCells()
		f.leaves = f.baseReader().layout(f.leaves, f.cells)
		for i := range f.leaves {
			if l := &f.leaves[i]; l.beaten && l.added.count > 0 {
				if f.beaten == nil {
					f.beaten = map[Path]bool{}
				}
				f.beaten[l.path] = true
			}
		}
		f.laidOut, f.copies.outdated, f.cells, f.leaves = true, outdated, f.cells[:0], f.leaves[:0]
	}
	return f.beaten[p]
}

// withAdders fills in [Conflict.Adders]. A conflict of increments alone is named for the last of them.
func (s *State) withAdders(c Conflict, counter *leaf) Conflict {
	if counter.added.count == 0 {
		return c
	}
	var last *Entry
	set := s.latestSet(counter.path)
	for _, l := range s.roots {
		lo, hi := s.field(l.id, counter.path)
		seen := s.seenBySet(lo, hi, set)
		for i := lo; i < hi; i++ {
			e := &s.entries[i]
			if e.Kind != Shard || e.Writer == 0 || !s.isLive(i) || seen.leaves(e).count == 0 {
				continue
			}
			if c.Adders = append(c.Adders, e.Writer); later(e, last) {
				last = e
			}
		}
	}
	if last != nil && counter.form == formCount {
		c.Dot = last.Dot()
	}
	slices.Sort(c.Adders)
	c.Adders = slices.Compact(c.Adders)
	return c
}

// latestSet is the value or removal that a counter's increments are added to, or nil.
func (s *State) latestSet(p Path) (set *Entry) {
	i, _ := slices.BinarySearchFunc(s.cells, p, func(c cell, p Path) int { return cmp.Compare(c.Path, p) })
	for ; i < len(s.cells) && s.cells[i].Path == p; i++ {
		if c := s.cells[i]; c.Kind != Shard && later(c.Entry, set) {
			set = c.Entry
		}
	}
	return set
}
