package crdt

import (
	"cmp"
	"slices"
)

// cell is one thing that competes for a place in the document: a live Value or Object,
// a Reset that removed a counter, or a Shard that stands for all unseen increments.
type cell struct {
	*Entry
	added amount // of a Shard
}

// leaf is one thing to show: a value, or the start of an object.
type leaf struct {
	path Path
	// from is the entry behind it: for an object the latest, and for a counter the
	// set if there is one.
	from         *Entry
	text         string // JSON; empty if the value was left on disk
	valuePointer uint32
	form         form
	// beaten leaves are conflicts, and no part of the document.
	beaten bool
	// added is the increments among the text, if any.
	added amount
	note  *Entry // that gave it its text, if any: see merge_spelling.go
}

type form uint8

const (
	formValue form = iota
	formObject
	formCount  // increments alone, with no value set beneath them
	formAbsent // a claim's removal; shown only in quarantine
)

// later reports whether a beats b. Anything beats nil.
func later(a, b *Entry) bool {
	switch {
	case a == nil || b == nil:
		return b == nil
	case a.Time != b.Time:
		return a.Time > b.Time
	case (a.Kind == Shard) != (b.Kind == Shard):
		return b.Kind == Shard // increments lose every tie, since a fold takes away the name that would break it
	}
	return a.Dot().Compare(b.Dot()) > 0
}

func sortCells(cells []cell) {
	slices.SortStableFunc(cells, func(a, b cell) int { return cmp.Compare(a.Path, b.Path) })
}

// gatherCells lists what the standing incarnations hold.
func (s *State) gatherCells() {
	s.cells = slices.Grow(s.cells, s.lasting())
	s.copies.outdated = s.outdatedCopies()
	counters := false
	for _, l := range s.roots {
		for i := l.lo; i < l.hi; i++ {
			e := &s.entries[i]
			firstShard := e.Kind == Shard && (len(s.cells) == 0 || s.cells[len(s.cells)-1].Kind != Shard || CompareField(s.cells[len(s.cells)-1].Entry, e) != 0)
			if (e.Kind.class() == Value || e.Kind == Reset || firstShard) && s.isLive(i) && !s.status[i].repeats {
				s.cells = append(s.cells, cell{Entry: s.ranked(e)})
				counters = counters || e.Kind >= Shard
			}
		}
	}
	if len(s.roots) > 1 {
		sortCells(s.cells)
	}
	if counters {
		s.countIncrements()
	}
}

// countIncrements gives each counter one cell for the increments that its latest set
// had not seen, and keeps a Reset only where the latest set was a removal.
func (s *State) countIncrements() {
	out := s.cells[:0]
	for rest := s.cells; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Path == rest[0].Path {
			n++
		}
		field := rest[:n]
		rest = rest[n:]

		var set *Entry
		for _, c := range field {
			sameChange := set != nil && c.Dot() == set.Dot()
			if c.Kind != Shard && (later(c.Entry, set) || sameChange && c.Kind != Reset) {
				set = c.Entry
			}
		}
		var count cell
		copies := s.unseenCopies(field[0].Path, set)
		for _, c := range field {
			if c.Kind == Shard {
				lo, _ := s.slot(c.Entry)
				added, latest := s.unseen(lo, fieldEnd(s.entries, lo), set, copies)
				count.added = count.added.plus(added)
				if latest != nil && later(latest, count.Entry) {
					count.Entry = latest
				}
			} else if c.Kind != Reset || c.Entry == set {
				out = append(out, c)
			}
		}
		if count.added.count > 0 {
			out = append(out, count)
		}
	}
	s.cells = out
}

// layout decides, field by field, which cells show and which are conflicts. The
// leaves come in path order, each object before its members.
func (base baseReader) layout(dst []leaf, cells []cell) []leaf {
	return base.layoutMembers(slices.Grow(dst, len(cells)), "", cells, false)
}

// layoutMembers lays out cells that all lie beneath p.
func (base baseReader) layoutMembers(dst []leaf, p Path, cells []cell, beaten bool) []leaf {
	for len(cells) > 0 {
		member, n := p.toward(cells[0].Path), 1
		for n < len(cells) && cells[n].Path.within(member) {
			n++
		}
		if e := cells[0].Entry; n == 1 && e.Kind == Value && len(e.Path) == len(member) {
			dst = append(dst, valueLeaf(e, beaten)) // most fields: nothing to decide
		} else {
			dst = base.layoutMember(dst, member, cells[:n], beaten)
		}
		cells = cells[n:]
	}
	return dst
}

func valueLeaf(e *Entry, beaten bool) leaf {
	return leaf{path: e.Path, from: e, text: e.Value, valuePointer: e.ValuePointer, beaten: beaten}
}

// layoutMember lays out the field p. It may have been given values, increments and
// members concurrently, and the latest of the three shows.
func (base baseReader) layoutMember(dst []leaf, p Path, cells []cell, beaten bool) []leaf {
	var set, object *Entry
	var increments cell
	own := 0 // how many cells are at p itself
	for _, c := range cells {
		switch atP := len(c.Path) == len(p); {
		case c.Kind == Reset && !atP: // a removed counter does not keep its parent in being
		case !atP || c.Kind == Object:
			if later(c.Entry, object) {
				object = c.Entry
			}
		case c.Kind == Shard:
			increments = c
		case later(c.Entry, set):
			set = c.Entry
		}
		if len(c.Path) == len(p) {
			own++
		}
	}
	// The winner is nil if the latest set removed the counter, and nothing came since.
	winner := set
	if set != nil && set.Kind == Reset {
		winner = nil
	}
	var count leaf
	if increments.Entry != nil {
		count = base.countLeaf(increments, winner)
		if later(increments.Entry, winner) {
			winner = increments.Entry
		}
	}
	if object != nil && later(object, winner) {
		winner = object
	}

	if increments.Entry != nil {
		count.beaten = beaten || winner != increments.Entry && winner != count.from
		dst = append(dst, count)
	}
	for _, c := range cells[:own] {
		if c.Kind == Value && c.Entry != count.from {
			dst = append(dst, valueLeaf(c.Entry, beaten || c.Entry != winner))
		} else if c.Kind == Removal {
			dst = append(dst, leaf{path: p, from: c.Entry, text: "null", form: formAbsent, beaten: beaten || c.Entry != winner})
		}
	}
	if object == nil {
		return dst
	}
	beaten = beaten || object != winner
	isMember := func(c cell) bool { return c.Kind != Reset }
	if !beaten || !slices.ContainsFunc(cells[own:], isMember) { // a beaten object is listed through its members
		dst = append(dst, leaf{path: p, from: object, text: "{}", form: formObject, beaten: beaten})
	}
	return base.layoutMembers(dst, p, cells[own:], beaten)
}

// countLeaf adds increments to the latest set, if that is a whole number.
func (base baseReader) countLeaf(increments cell, set *Entry) leaf {
	count := leaf{path: increments.Path, from: increments.Entry, form: formCount, added: increments.added}
	sum := count.added
	if set != nil {
		if n, ok := base(set.Value); ok {
			count.from, count.form = set, formValue
			sum = sum.plus(oneIncrement(n))
		}
	}
	count.text = sum.String()
	return count
}
