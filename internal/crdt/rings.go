package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Say two entries have a value for one field, and two depots retry both in opposite orders. Each value has then
// replaced a twin of the other, and if that took all the twins the field would have neither. This is a *ring*.
// A copy that was overwritten in one takes no twin with it, so each depot's last retry shows, or is listed as a conflict.
// Other writes may lie between two retries, so a retry also counts as writing over the replaced copies that no other has named.
// Increments need no such rule, since they replace nothing by themselves.

// isField reports whether a note is of a value or an object in a field.
func (n *note) isField() bool { return n.path != "" && (n.form == formValue || n.form == formObject) }

// overwrittenBy lists the copies in the document that a retry with these notes writes over.
func (s *State) overwrittenBy(notes []note) (places []copyPlace) {
	var extents []Path
	for i := range notes {
		if n := &notes[i]; n.isField() {
			extents = append(extents, extent(n.path, n.form))
		}
	}
	if len(extents) == 0 {
		return nil
	}
	written, named := newPathSet(extents), map[copyPlace]bool{}
	for _, by := range s.copies.settles {
		for i := 0; i < len(by.overwrote) && by.stands; i++ {
			named[by.overwrote[i]] = true
		}
	}
	for _, c := range s.copies.list {
		place := copyPlace{retry: c.by.dot, path: c.path}
		if c.isField() && s.isInDocument(c) && written.overlaps(extent(c.path, c.form)) && (s.isInSight(c) || !named[place] && s.isReplaced(c)) {
			places = append(places, place)
		}
	}
	return append(places, s.replacedUnheard(written)...)
}

// replacedUnheard lists the changes that have yet to arrive, and that the writers of some fields' values had replaced. They may be copies.
func (s *State) replacedUnheard(written pathSet) (places []copyPlace) {
	sets := map[clock.Dot]bool{}
	for _, l := range s.leaves {
		if l.form != formCount && written.overlaps(extent(l.path, l.form)) {
			sets[l.from.Dot()] = true
		}
	}
	for i := 0; i < len(s.entries) && len(sets) > 0; i++ {
		e := &s.entries[i]
		if !sets[e.Dot()] || e.Kind != Removal && e.Kind.class() != Value || !written.overlaps(e.Path) {
			continue
		}
		for _, named := range e.CausalContext {
			if !s.outlook.Covers(named) {
				places = append(places, copyPlace{retry: named, path: e.Path})
			}
		}
	}
	return places
}

// successors returns the originals whose copies a retry wrote in the place of another.
func (all *copies) successors(by *retried, c *copied) (found []original) {
	for above := range c.path.parents() {
		if next := all.byPlace[copyPlace{retry: by.dot, path: above}]; next != nil && next.form == formValue {
			return []original{originOf(&next.note)}
		}
	}
	next := all.byPlace[copyPlace{retry: by.dot, path: c.path}]
	if next == nil {
		return nil
	}
	if c.form == formObject || next.form != formObject {
		return []original{originOf(&next.note)}
	}
	for i := range by.notes {
		if n := &by.notes[i]; n.isField() && n.path.within(c.path) {
			found = append(found, originOf(n))
		}
	}
	return found
}

// findRings sets [copied.inRing].
func (all *copies) findRings() {
	if !slices.ContainsFunc(all.list, func(c *copied) bool { return len(all.twins[originOf(&c.note)]) > 1 }) {
		return
	}
	overwritten, next := map[*copied][]original{}, map[original][]original{}
	for _, by := range all.settles {
		for _, place := range by.overwrote {
			if c := all.byPlace[place]; c != nil && by.stands && c.by.stands {
				successors := all.successors(by, c)
				overwritten[c] = append(overwritten[c], successors...)
				next[originOf(&c.note)] = append(next[originOf(&c.note)], successors...)
			}
		}
	}
	ring := ringsOf(next)
	for c, successors := range overwritten {
		for _, successor := range successors {
			c.inRing = c.inRing || ring[successor] == ring[originOf(&c.note)]
		}
	}
}

// ringsOf numbers a graph's nodes so that two have the same number if each leads to the other. It is Tarjan's algorithm.
func ringsOf(next map[original][]original) map[original]int {
	ring, reached := map[original]int{}, map[original]int{}
	var open []original
	var visit func(o original) int
	visit = func(o original) (earliest int) {
		if _, done := ring[o]; done {
			return len(reached)
		}
		if at, isOpen := reached[o]; isOpen {
			return at
		}
		earliest, depth := len(reached), len(open)
		reached[o], open = earliest, append(open, o)
		for _, successor := range next[o] {
			earliest = min(earliest, visit(successor))
		}
		if earliest == reached[o] {
			for _, member := range open[depth:] {
				ring[member] = earliest
			}
			open = open[:depth]
		}
		return earliest
	}
	for o := range next {
		visit(o)
	}
	return ring
}
