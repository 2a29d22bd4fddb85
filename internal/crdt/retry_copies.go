package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Two retries of one entry are the same write. Depots that are out of touch cannot agree on who
// makes it, so each writes *copies*, and both stand. Copies of one original are *twins*:
//
//   - Only one of them shows or is listed.
//   - Whatever replaces one replaces them all, even those that arrive epochs later. A retry's
//     notes outlast its copies, so a note without its copy tells that this has been replaced. But see retry_rings.go.
//   - If a delete takes one, it also ends any document that was created for another: see retry_twins.go.
//
// Twins are matched one by one, so one retry may have had more of the entry than the other.
// Expiry takes no twin from a document, since each copy was promised the life of its own. But see retry_copies_lapsed.go.
// Increments follow the same rules, in retry_copies_counter.go. For retries that do not stand, see retry_stranded.go.

// retried is one of a document's retries or discards.
type retried struct {
	settling
	dot    clock.Dot
	at     int // its Settle
	stands bool
}

// copied is a note, with what has become of its copy.
type copied struct {
	note
	by *retried
	at int // the copy, or -1 if it is gone
	// handedOver and handed are what a [handover] has taken: the value, or some increments.
	handedOver bool
	handed     []parcel
	// handedBeforeAnEnd is those of them that were not taken in sight of a twin's delete, and so no longer tie it to one.
	handedBeforeAnEnd []parcel
}

type copyPlace struct {
	retry  clock.Dot
	path   Path
	counts bool
}

// fieldID names a field of an incarnation.
type fieldID struct {
	incarnation clock.Dot
	path        Path
}

type original struct {
	change clock.Dot
	path   Path
}

func originOf(n *note) original { return original{n.origin, n.path} }

// copies is all that a document's retries wrote. It is empty in nearly every document.
type copies struct {
	settles  []*retried // the oldest first
	list     []*copied  // likewise
	retries  map[clock.Dot]bool
	byPlace  map[copyPlace]*copied
	twins    map[original][]*copied
	counters map[Path][]*copied
	// paths has those of all the notes. A cache keeps these fields whole.
	paths map[Path]bool
	// notLeft remembers [State.notLeft], since a counter may have thousands of copies.
	notLeft map[fieldID]sighting
	// outdated is [State.outdatedCopies].
	outdated map[copyPlace]bool
	// hasHashes says that some names are missing: see retry_names.go.
	hasHashes bool
	// ended says that the state has an End that was worked out, and is in nobody's changes.
	ended bool
}

// of returns the note on an entry, or nil if that is no copy.
func (all *copies) of(e *Entry) *copied {
	return all.byPlace[copyPlace{e.Dot(), e.Path, e.Kind == Shard}]
}

// involve reports whether a value, or the Reset that was written with it, is a copy or has been copied.
func (all *copies) involve(e *Entry) bool {
	return all.of(e) != nil || len(all.twins[original{e.Dot(), e.Path}]) > 0
}

// hasTwins reports whether another retry has copied some of the same.
func (all *copies) hasTwins(c *copied, cuts *Cuts) bool {
	family := all.twins[originOf(&c.note)]
	if c.form == formCount {
		family = all.counters[c.path]
	}
	return slices.ContainsFunc(family, func(other *copied) bool {
		return other != c && other.by.stands && (c.form != formCount || overlap(c.increments, other.increments, cuts))
	})
}

// areOne reports whether two changes wrote the same value at a path: they are one change, or its copies are twins.
func (all *copies) areOne(p Path, a, b clock.Dot) bool {
	x, y := all.byPlace[copyPlace{retry: a, path: p}], all.byPlace[copyPlace{retry: b, path: p}]
	return a == b || x != nil && y != nil && x.origin == y.origin
}

// readCopies finds the copies, and takes away those that have been handed over.
func (s *State) readCopies(settles []int) {
	all := copies{byPlace: map[copyPlace]*copied{}, twins: map[original][]*copied{}, counters: map[Path][]*copied{}, paths: map[Path]bool{}, notLeft: map[fieldID]sighting{}}
	for _, i := range settles {
		all.settles = append(all.settles, &retried{wholeSettlingOf(&s.entries[i]), s.entries[i].Dot(), i, s.inForce(i)})
	}
	slices.SortFunc(all.settles, func(a, b *retried) int {
		return cmp.Or(cmp.Compare(s.entries[a.at].Time, s.entries[b.at].Time), a.dot.Compare(b.dot))
	})
	all.retries = map[clock.Dot]bool{}
	for _, by := range all.settles {
		if by.is(retries) {
			all.retries[by.dot] = true
		}
		for _, n := range by.notes {
			c := &copied{note: n, by: by, at: s.findCopy(by, &n)}
			all.list, all.byPlace[copyPlace{by.dot, n.path, n.form == formCount}] = append(all.list, c), c
			if all.paths[n.path] = true; n.form == formCount {
				all.counters[n.path] = append(all.counters[n.path], c)
			} else {
				all.twins[originOf(&n)] = append(all.twins[originOf(&n)], c)
			}
		}
	}
	for _, by := range all.settles {
		for _, h := range by.handovers {
			c := all.byPlace[copyPlace{h.retry, h.path, len(h.increments) > 0}]
			switch {
			case c == nil || !by.stands || h.ifFallen && c.by.stands:
			case c.form == formCount:
				if c.handed = append(c.handed, h.increments...); !by.is(followsATwinsDelete) {
					c.handedBeforeAnEnd = append(c.handedBeforeAnEnd, h.increments...)
				}
			default:
				c.handedOver = true
				s.wearCopy(c)
			}
		}
	}
	s.copies = all
}

// findCopy returns the entry that a note describes, or -1.
func (s *State) findCopy(by *retried, n *note) int {
	e := Entry{Incarnation: by.into, Path: n.path, Kind: Value, Writer: by.dot.Writer}
	switch {
	case n.form == formAbsent:
		return -1
	case n.form == formCount:
		e.Kind = Shard
	case n.path == "":
		e.Kind = Create
	}
	return s.findChange(e, by.dot)
}

// findChange returns the entry that a change which is a transaction by itself has in a slot, before or after a fold, or -1.
func (s *State) findChange(e Entry, change clock.Dot) int {
	for _, e.Tag = range [...]uint64{uint64(change.Seq), 0} {
		if i, found := s.slot(&e); found && s.entries[i].Seq == change.Seq {
			return i
		}
	}
	return -1
}

// withResets visits a copied value and the Resets that were written with it, which by themselves would be removals.
func (s *State) withResets(c *copied, visit func(i int)) {
	if c.at < 0 {
		return
	}
	visit(c.at)
	for k := 0; k < len(s.incarnations) && c.path != ""; k++ {
		if i := s.findChange(Entry{Incarnation: s.incarnations[k].id, Path: c.path, Kind: Reset, Writer: c.by.dot.Writer}, c.by.dot); i >= 0 {
			visit(i)
		}
	}
}

func (s *State) wearCopy(c *copied) { s.withResets(c, func(i int) { s.wearDown(i, shadowed) }) }

func (s *State) hasFallen(c *copied) bool { return s.status[c.by.at].verdict == Falls }

// carries reports whether a note is of a value that its retry still answers for.
func (c *copied) carries() bool { return c.by.stands && !c.handedOver && c.form != formAbsent }

// hasLapsed reports whether the document that a retry wrote to has expired, and no delete had seen the retry there.
func (s *State) hasLapsed(by *retried) bool {
	l := s.incarnation(by.into)
	ranOut := l != nil && (l.over != nil || l.fate == deleted && s.ranOut(l))
	return !by.is(documentDeleted) && (by.is(documentExpired) || ranOut) && len(s.deletesOf(by)) == 0
}

// isReplaced reports whether a writer that saw a copied value has replaced, removed or deleted it.
func (s *State) isReplaced(c *copied) bool {
	switch {
	case c.replaced:
		return c.carries()
	case !c.carries() || c.by.is(documentExpired) && s.hasLapsed(c.by) || c.at >= 0 && s.isUnreplaced(c.at):
		return false
	case !c.wentWithTwin && (c.at < 0 || !s.hasLapsed(c.by)):
		return true
	}
	lo, hi := s.field(c.by.into, c.path)
	for i := lo; i < hi; i++ {
		if s.inForce(i) && overwrites(&s.entries[i], c.by.dot) {
			return true
		}
	}
	return false
}

// overwrites reports whether an entry replaces the value that a change wrote in its field.
func overwrites(e *Entry, change clock.Dot) bool {
	isValue := e.Kind.class() == Value
	return (isValue || e.Kind == Removal) && covers(e.CausalContext, change) || isValue && e.Writer == change.Writer && e.Seq > change.Seq
}

// weighCopies makes twins one value. It returns the Ends that follow from that, which the entries must be weighed again with.
func (s *State) weighCopies() (ends []Entry) {
	if clear(s.copies.notLeft); len(s.copies.list) < 2 && len(s.removedOriginals) == 0 {
		return nil
	}
	takenWith := map[*retried][]*retried{} // for each retry, the others whose replaced copies were twins of its own
	for i := range s.status {
		st := &s.status[i]
		if st.withTwin {
			st.wear = live
		}
		st.repeats, st.spent, st.withTwin = false, false, false
	}
	inRing := s.originalsInRings()
	for _, c := range s.copies.list {
		if twins := s.copies.twins[originOf(&c.note)]; c.form != formCount && (len(twins) > 1 || s.wasRemoved(&c.note)) && twins[0] == c {
			s.weighTwins(twins, inRing[originOf(&c.note)], takenWith)
		}
	}
	for _, c := range s.copies.list {
		if family := s.copies.counters[c.path]; c.form == formCount && len(family) > 1 && family[0] == c {
			s.weighCopiedIncrements(family, takenWith)
		}
	}
	s.hideEmptyRetries()
	for _, by := range s.copies.settles {
		for _, twin := range takenWith[by] {
			ends = s.endWith(ends, by, twin)
		}
	}
	return Squash(ends)
}

func (s *State) weighTwins(twins []*copied, inRing bool, takenWith map[*retried][]*retried) {
	var replaced []*retried
	var first *copied // one that is in the document, if any is
	for _, c := range twins {
		if !inRing && s.isReplaced(c) {
			replaced = append(replaced, c.by)
		} else if s.isInSight(c) && (first == nil || s.isInDocument(c) && !s.isInDocument(first)) {
			first = c
		}
	}
	lapsed := s.twinThatLapses(twins, first)
	if lapsed != nil {
		first = lapsed
	}
	for _, c := range twins {
		switch {
		case !c.carries():
		case len(replaced) > 0 || s.wasRemoved(&c.note) && !c.lost: // a lost claim may have been listed again since
			mayReturn := c.isField() && !s.wasRemoved(&c.note)
			s.withResets(c, func(i int) { s.status[i].withTwin = mayReturn && s.status[i].wear == live })
			s.wearCopy(c)
			takenWith[c.by] = append(takenWith[c.by], replaced...)
		case lapsed != nil && lapsed.lapsed && s.isInSight(c) && !s.mayStand(c.by.into):
			s.withResets(c, func(i int) { s.status[i].repeats, s.status[i].spent = true, true })
		case c != first && first != nil:
			s.withResets(c, func(i int) { s.status[i].repeats = true })
		}
	}
}

func (s *State) isInDocument(c *copied) bool { return !s.expired && s.isRoot(c.by.into) }

// isInSight reports whether a copied value shows or is listed, unless a twin does.
func (s *State) isInSight(c *copied) bool {
	if !c.carries() || c.at < 0 || !s.isLive(c.at) {
		return false
	}
	l := s.incarnation(c.by.into)
	return l != nil && (l.over == nil || s.outlives(l, &s.entries[c.at]))
}

// deletesOf returns the Ends of the document that a retry wrote to, if their writers had seen it there.
func (s *State) deletesOf(by *retried) (ends []*Entry) {
	l := s.incarnation(by.into)
	if l == nil || l.fate != deleted {
		return nil
	}
	for end := range s.ends(l) {
		if detail := endingOf(end); !detail.expired && (by.into == by.dot || slices.Contains(detail.took, by.dot)) {
			ends = append(ends, end)
		}
	}
	return ends
}

// withOutcome writes into a retry's Settle what a later epoch could no longer tell.
func (f *folder) withOutcome(by *retried) Entry {
	e, d := f.entries[by.at], by.settling
	if d.claims = f.fallenClaims(by); len(d.notes) == 0 {
		e.Value = d.encode()
		return e
	}
	l := f.incarnation(by.into)
	if len(f.deletesOf(by)) > 0 {
		d.flags |= documentDeleted
	} else if l != nil && l.fate == deleted && !l.cleared && f.ranOut(l) && !by.is(documentDeleted) {
		d.flags |= documentExpired
	}
	if len(f.takersOf(by)) > 0 {
		d.flags |= takenByADelete
	}
	d.notes = slices.Clone(d.notes)
	for i := range d.notes {
		if f.wasOverwritten(&d.notes[i]) {
			d.notes[i].time = 0
		}
		if n := &d.notes[i]; n.isField() {
			c := f.copies.byPlace[copyPlace{retry: by.dot, path: n.path}]
			if d.is(documentExpired) {
				n.replaced = f.isReplaced(c)
			}
			n.wentWithTwin = c.wentWithTwin && !f.isReplaced(c)
		}
	}
	e.Value = d.encode()
	return e
}
