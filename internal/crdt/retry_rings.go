package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Say two entries have a value for one field, and two depots retry both in opposite orders. Each value has then
// replaced a twin of the other, and if that took all the twins the field would have neither. This is a *ring*.
//
// So a replaced copy takes its twins only if its successors lead somewhere: to a value that is no copy, to a removal, or
// to a copy that stays. Nothing leads out of a ring, so there each depot's last retry shows, or is listed as a conflict.
//
// Other writes may lie between two retries, and a fold forgets those. So a retry names the copies that it comes after,
// and if it cannot tell which they are, it may have come after any. Whatever is next written in sight of a copy
// that has gone only with its twin replaces it for good.
//
// A ring may close epochs later, so a fold keeps such a copy, if it came after another, for as long as only retries have taken its place. Otherwise the
// value must be erased. Its note then says that the copy was not itself replaced, or that would seem a way out of a ring that closes later.

// isField reports whether a note is of a value or an object in a field.
func (n *note) isField() bool { return n.path != "" && (n.form == formValue || n.form == formObject) }

// overwrittenBy lists the copies in the document that a retry with these notes writes over, and the replaced ones that no other has named.
// The values that it writes over, or its originals, may have taken the place of further copies. Where it knows in which
// field, it lists that with no retry, and then each writer's last retry that it holds, with no path. Otherwise it is unsure of all.
func (s *State) overwrittenBy(notes []note) (places []copyPlace, unsure bool) {
	var extents []Path
	originals := map[clock.Dot]bool{}
	for i := range notes {
		if n := &notes[i]; n.isField() {
			extents, originals[n.origin] = append(extents, extent(n.path, n.form)), true
		}
	}
	named := map[copyPlace]bool{}
	for _, by := range s.copies.settles {
		for i := 0; i < len(by.overwrote) && by.stands; i++ {
			named[by.overwrote[i]] = true
		}
	}
	follows, unsure := s.predecessors(newPathSet(extents), originals)
	for i := range extents {
		extents[i] = s.copies.comparable(extents[i])
	}
	written, doubted := newPathSet(extents), map[Path]bool{}
	var held []clock.Dot
	for _, c := range s.copies.list {
		if !c.isField() || !written.overlaps(s.copies.comparable(extent(c.path, c.form))) {
			continue
		}
		held = raise(held, c.by.dot)
		place := copyPlace{retry: c.by.dot, path: c.path}
		switch isUnnamed := !named[place] && s.isReplaced(c) && s.removedOriginals[originOf(&c.note)] != removed; {
		case !s.isInDocument(c):
			if doubt := (copyPlace{path: outermostField(c.path)}); isUnnamed && follows(c.by.into) && !doubted[doubt.path] {
				places, doubted[doubt.path] = append(places, doubt), true
			}
		case isUnnamed || s.isInSight(c) || c.wentWithTwin || c.at >= 0 && s.status[c.at].withTwin:
			places = append(places, place)
		}
	}
	for i := 0; i < len(held) && len(doubted) > 0; i++ {
		places = append(places, copyPlace{retry: held[i]})
	}
	return places, unsure
}

// hadHeardOf reports whether a retry's doubt about a field may be about a copy. It was raised by those that the retry held.
// If it came after any other, then something that it wrote over names what it lacked, and it is unsure of all.
func (d *settling) hadHeardOf(c *copied) bool {
	says := false
	for _, place := range d.overwrote {
		if place.isBound() && place.retry.Writer == c.by.dot.Writer {
			return c.by.dot.Seq <= place.retry.Seq
		}
		says = says || place.isBound()
	}
	return !says
}

// isBound reports whether one of [settling.overwrote] only says how far a doubt reaches.
func (p copyPlace) isBound() bool { return p.path == "" && p.retry != clock.Dot{} }

// outermostField is the member of the document that a path lies in. No ring leaves that.
func outermostField(p Path) Path {
	if p == "" {
		return p
	}
	return Path("").toward(p)
}

// predecessors says in which incarnations there may be something that a retry comes after, through its originals or
// through the values that it writes over, and whether any of that has yet to arrive.
func (s *State) predecessors(written pathSet, originals map[clock.Dot]bool) (mayHave func(incarnation clock.Dot) bool, someAreUnheard bool) {
	var overwrites bool
	ofOriginals, namesTheUnheard := map[clock.Dot]bool{}, map[clock.Dot]bool{}
	for i := range s.entries {
		e := &s.entries[i]
		if e.Kind != Removal && e.Kind.class() != Value || isFarewell(e) || !written.overlaps(e.Path) {
			continue
		}
		overwrites = overwrites || e.Kind != Removal && s.status[i].wear != removed && s.isRoot(e.Incarnation)
		ofOriginals[e.Incarnation] = ofOriginals[e.Incarnation] || originals[e.Dot()]
		namesTheUnheard[e.Incarnation] = namesTheUnheard[e.Incarnation] || !allKnown(e.CausalContext, s.outlook)
	}
	mayHave = func(id clock.Dot) bool { return ofOriginals[id] || overwrites && !s.isOrphaned(id) }
	return mayHave, slices.ContainsFunc(s.incarnations, func(l incarnation) bool { return namesTheUnheard[l.id] && mayHave(l.id) })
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

// succession returns, for each of some replaced copies, the originals that retries wrote in its place. Where
// there is none, guessed has those of the retries that may have come after it unawares.
func (all *copies) succession(replaced []*copied) (known, guessed map[*copied][]original) {
	known, guessed = map[*copied][]original{}, map[*copied][]original{}
	var unsure []*retried
	doubted, doubtedHeld := map[copyPlace]bool{}, map[copyPlace]bool{} // by the retry that doubts, and the field
	for _, by := range all.settles {
		isUnsure := by.is(mayFollowAny)
		for _, place := range by.overwrote {
			field := copyPlace{retry: by.dot, path: outermostField(place.path)}
			switch c := all.byPlace[place]; {
			case place.isBound():
			case place.retry == clock.Dot{}: // it could name no retry
				isUnsure, doubtedHeld[field] = true, true
			case c == nil || !c.by.stands: // it has left to this one the naming of earlier ones
				isUnsure, doubted[field] = true, true
			case by.stands:
				known[c] = append(known[c], all.successors(by, c)...)
			}
		}
		if by.stands && isUnsure {
			unsure = append(unsure, by)
		}
	}
	for _, c := range replaced {
		for i := 0; i < len(unsure) && len(known[c]) == 0; i++ {
			by := unsure[i]
			field := copyPlace{retry: by.dot, path: outermostField(c.path)}
			doubts := by.is(mayFollowAny) || doubted[field] || doubtedHeld[field] && by.hadHeardOf(c)
			if doubts && (by.dot.Writer != c.by.dot.Writer || by.dot.Seq > c.by.dot.Seq) {
				guessed[c] = append(guessed[c], all.successors(by, c)...)
			}
		}
	}
	return known, guessed
}

// replacedCopies leaves out those whose originals have been removed.
func (s *State) replacedCopies() []*copied {
	return slices.DeleteFunc(slices.Clone(s.copies.list), func(c *copied) bool { return !c.isField() || !s.isReplaced(c) || s.wasRemoved(&c.note) })
}

// overwrittenOriginals returns those whose place a client's write has taken, at once or after further retries.
func (s *State) overwrittenOriginals() map[original]bool {
	replaced := s.replacedCopies()
	known, guessed := s.copies.succession(replaced)
	var reached []original
	earlier := map[original][]original{}
	for _, c := range replaced {
		if len(known[c])+len(guessed[c]) == 0 || slices.ContainsFunc(known[c], func(o original) bool { return s.removedOriginals[o] != live }) {
			reached = append(reached, originOf(&c.note))
		}
		for _, next := range known[c] {
			earlier[next] = append(earlier[next], originOf(&c.note))
		}
	}
	overwritten := map[original]bool{}
	for i := 0; i < len(reached); i++ {
		if o := reached[i]; !overwritten[o] {
			overwritten[o], reached = true, append(reached, earlier[o]...)
		}
	}
	return overwritten
}

// mayFollowACopy reports whether a copy may have been written over another. If not, it is in no ring: a retry that leads to its value brings a twin.
func (c *copied) mayFollowACopy() bool {
	inItsField := func(place copyPlace) bool { return outermostField(place.path) == outermostField(c.path) }
	return c.by.is(mayFollowAny) || slices.ContainsFunc(c.by.overwrote, inItsField)
}

// dropOverwrittenTwins is for a fold. Formats 8 and 9 have no mark for it, and so keep those copies.
func (s *State) dropOverwrittenTwins(at *Folding) {
	isHidden := func(c *copied) bool { return c.at >= 0 && s.status[c.at].withTwin }
	if !slices.ContainsFunc(s.copies.list, isHidden) {
		return
	}
	overwritten := s.overwrittenOriginals()
	for _, c := range s.copies.list {
		if isHidden(c) && (overwritten[originOf(&c.note)] || !c.mayFollowACopy() && at.keepsBy(ringlessCopiesGo)) {
			c.wentWithTwin = true
			s.withResets(c, func(i int) { s.status[i].withTwin = false })
		}
	}
}

// mayHaveTwins reports whether a folded document has had several retries.
func mayHaveTwins(entries []Entry) bool {
	first := slices.IndexFunc(entries, isARetrysSettle)
	return first >= 0 && slices.ContainsFunc(entries[first+1:], isARetrysSettle)
}

func isARetrysSettle(e Entry) bool { return e.Kind == Settle && settlingOf(&e).is(retries) }

// wasRetried reports whether a folded document has had any.
func wasRetried(entries []Entry) bool {
	return slices.ContainsFunc(entries, func(e Entry) bool { return isARetrysSettle(e) || isFarewell(&e) })
}

// originalsInRings returns those whose replaced copies must take no twins.
func (s *State) originalsInRings() map[original]bool {
	if !slices.ContainsFunc(s.copies.list, func(c *copied) bool { return c.isField() && len(s.copies.twins[originOf(&c.note)]) > 1 }) {
		return nil
	}
	replaced := s.replacedCopies()
	known, guessed := s.copies.succession(replaced)
	next := map[original][]original{}
	for _, c := range replaced {
		next[originOf(&c.note)] = append(append(next[originOf(&c.note)], known[c]...), guessed[c]...)
	}
	ring, leadsOut, restsOnAGuess := ringsOf(next), map[int]bool{}, map[int]bool{}
	for _, c := range replaced {
		own := ring[originOf(&c.note)]
		if slices.ContainsFunc(guessed[c], func(o original) bool { return ring[o] == own }) {
			restsOnAGuess[own] = true // it may really be several, and the way out may serve only one
		} else if len(known[c]) == 0 || slices.ContainsFunc(known[c], func(o original) bool { return ring[o] != own }) {
			leadsOut[own] = true
		}
	}
	inRing := map[original]bool{}
	for o := range next {
		inRing[o] = !leadsOut[ring[o]] || restsOnAGuess[ring[o]]
	}
	return inRing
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
