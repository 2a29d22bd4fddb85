package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// To remove a copy is to remove its original. A causal context cannot say so: it names only the copy, whose retry may yet
// fall, and a fold forgets it. So a write that removes or deletes copies also leaves a *farewell* to each original, which lasts.
// It takes the original if that lands after all, and it takes the twins even in a ring.
// A write that sets the field leaves one only while the original may land, and that takes nothing else: a ring may pass through it.
//
// The writer may also hold copies that do not count for now: their retry waits or has fallen, or a later one has taken them over.
// A verdict may put one of those in the place of the value that it saw, so each gets a farewell too.
//
// A farewell is a Removal that lies in the [txnGroup] of the change that wrote the value, and names that.
// Increments have no names, so theirs is a Taken where they lie. It repeats the retry's own, which goes if that falls.
// Where it can, a set or removal adds them to its Reset instead.

// farewell is the detail of such a Removal.
type farewell struct {
	// into is the incarnation that the copy was in. The rest of the write waits for that, and so must this.
	into clock.Dot
	sets bool
}

func (d farewell) encode() string { return string(wire.AppendBool(d.into.Append(nil), d.sets)) }

func farewellOf(e *Entry) farewell {
	r := wire.NewReader(e.Value)
	return farewell{into: clock.ReadDot(r), sets: r.Bool()}
}

func isFarewell(e *Entry) bool { return e.Kind == Removal && e.Incarnation.Writer == 0 }

// takeLeave adds the farewells that go with the editor's other entries.
func (ed *editor) takeLeave() {
	s := ed.found
	if len(s.copies.list) == 0 {
		return
	}
	ended, written, deletes := map[clock.Dot]bool{}, map[Path]Kind{}, false
	for i := range ed.out {
		switch e := &ed.out[i]; {
		case e.Kind == End:
			ended[e.Incarnation] = !isClearing(e)
			deletes = deletes || !isClearing(e) && s.isRoot(e.Incarnation)
		case ed.hasReplacedIn[e.Incarnation] || slices.Contains(ed.confirmed, e.Path): // which leaves what the field shows
		case e.Kind.class() == Value || e.Kind == Shard || e.Kind == Removal && written[e.Path] == 0:
			written[e.Path] = e.Kind
		case e.Kind == Reset && written[e.Path] == 0 && s.outlook.Format() != epoch.Format8: // increments leave a Removal nothing to name
			written[e.Path] = Removal
		}
	}
	taken := takings{}
	for _, c := range s.copies.list {
		if c.form == formCount && s.mayFallFromTheDocument(c.by) {
			removes, sets := whatBecomesOf(c.path, written)
			for _, pc := range c.increments {
				// A set may lose with its document, and must then have replaced nothing in another.
				if s.mayStand(pc.lay) && (removes || ended[c.by.into] || sets && !ed.retrying && s.isRoot(pc.lay)) {
					taken.add(fieldID{pc.lay, c.path}, pc.from, pc.upto, ed.outlook.Cuts())
				}
			}
		}
		if !c.carries() && !ed.retrying && s.outlook.Format() != epoch.Format8 {
			ed.takeLeaveOfUnshown(c, written, deletes, taken)
		}
		if !c.isField() || !c.carries() || !s.isInDocument(c) || s.removedOriginals[originOf(&c.note)] == removed || c.origin.Seq == 0 {
			continue
		}
		removes, sets := whatBecomesOf(c.path, written)
		if removes || ended[c.by.into] || sets && !ed.retrying && s.isInSight(c) && s.originalMayLand(c) {
			ed.bidFarewell(originOf(&c.note), farewell{into: c.by.into, sets: sets})
		}
	}
	ed.takeWithResets(taken, ended)
	ed.takeWithTheDeleted(taken)
	ed.emitTaken(taken)
}

// takeWithResets moves what a set or removal takes into its Reset, so that it counts again if a later set beats this one.
func (ed *editor) takeWithResets(taken takings, ended map[clock.Dot]bool) {
	for at, v := range taken {
		if _, ends := ended[at.incarnation]; ends || ed.retrying || !ed.found.isRoot(at.incarnation) || !v.dropEmptyStart() {
			continue
		}
		for i := range ed.out {
			if e := &ed.out[i]; e.Kind == Reset && (fieldID{e.Incarnation, e.Path}) == at {
				e.Value = sightingOf(e).with(*v, ed.outlook.Cuts()).encode()
				delete(taken, at)
			}
		}
	}
}

// takeLeaveOfUnshown does so for a copy that does not count for now.
func (ed *editor) takeLeaveOfUnshown(c *copied, written map[Path]Kind, deletes bool, taken takings) {
	s := ed.found
	removes, sets := whatBecomesOf(c.path, written)
	removes = removes || deletes && s.follows(deletesTakeUnshownCopies)
	if !removes && !sets || c.at < 0 || !s.Exists() {
		return
	}
	if into, shows := s.showsInPlaceOf(c); shows {
		ed.bidFarewell(original{c.by.dot, c.path}, farewell{into: into, sets: sets})
	} else if c.form == formCount && !c.by.stands && s.countsOriginalsOf(c) {
		taken.add(fieldID{c.by.into, c.path}, sighting{}, sighting{open: []reading{readingOf(&s.entries[c.at])}}, ed.outlook.Cuts())
	}
}

// countsOriginalsOf reports whether all the increments that were copied are in force in the document.
func (s *State) countsOriginalsOf(c *copied) bool {
	return !slices.ContainsFunc(c.increments, func(pc parcel) bool {
		if !pc.isOfATotal() || !s.isRoot(pc.lay) {
			return true
		}
		i, found := s.slot(totalOf(&Entry{Incarnation: pc.lay, Path: c.path}, pc.upto.open[0]))
		return !found || !s.isLive(i) || total(&s.entries[i]).count < pc.upto.open[0].count
	})
}

func (ed *editor) bidFarewell(to original, detail farewell) {
	ed.emit(Entry{Incarnation: txnGroup(to.change), Path: to.path, Kind: Removal, Tag: uint64(ed.by.Seq), Time: ed.by.Time, CausalContext: []clock.Dot{to.change}, Value: detail.encode()})
}

// showsInPlaceOf reports whether the document has the original, or a twin, of a copied value that does not count for now, and in which incarnation.
func (s *State) showsInPlaceOf(c *copied) (into clock.Dot, shows bool) {
	if !c.isField() {
		return into, false
	}
	for _, e := range s.cellsAt(c.path) {
		if e.Kind.class() != Value {
			continue
		}
		// A retry copies the objects around its values, whoever wrote those.
		if twin := s.copies.of(e.Entry); e.Dot() == c.origin || twin != nil && twin.origin == c.origin || e.Kind == Object && c.form == formObject && s.showsACopyWithin(c) {
			return e.Incarnation, true
		}
	}
	return into, false
}

// showsACopyWithin is [State.showsInPlaceOf] for any member that the retry of a copied object wrote.
func (s *State) showsACopyWithin(object *copied) bool {
	return slices.ContainsFunc(object.by.notes, func(n note) bool {
		if n.form == formCount || n.path == object.path || !n.path.within(object.path) || object.path.toward(n.path) != n.path {
			return false
		}
		_, shows := s.showsInPlaceOf(s.copies.byPlace[copyPlace{retry: object.by.dot, path: n.path}])
		return shows
	})
}

// mayFallFromTheDocument reports whether a retry wrote to the document, and may yet fall. Format 8 makes no allowance for that but in values.
func (s *State) mayFallFromTheDocument(by *retried) bool {
	return by.stands && by.is(retries) && s.status[by.at].mayFall && !s.expired && s.isRoot(by.into) && s.outlook.Format() != epoch.Format8
}

// whatBecomesOf tells what a write does to a field, from the kinds of entry that it has at each path.
func whatBecomesOf(p Path, written map[Path]Kind) (removes, sets bool) {
	for _, at := range append(slices.Collect(p.parents()), p) {
		if kind, found := written[at]; found && (kind != Object || at == p) {
			return kind == Removal, kind.class() == Value
		}
	}
	return false, false
}

// originalMayLand reports whether a copy's retry may yet fall, and leave the original to show.
func (s *State) originalMayLand(c *copied) bool {
	return s.status[c.by.at].mayFall && s.mayStand(c.lay)
}

// mayStand reports whether an incarnation is known, and has not been deleted for good.
func (s *State) mayStand(id clock.Dot) bool {
	l := s.incarnation(id)
	return l != nil && (l.fate != deleted || l.provisional || l.cleared)
}

// applyFarewells takes the originals that they name, and fills in [State.removedOriginals].
// A part of a transaction that does not stand is left, since that is listed whole.
func (s *State) applyFarewells() {
	var taken map[original]wear
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation.Writer == 0 && s.removes; i++ {
		e := &s.entries[i]
		if !isFarewell(e) || !s.inForce(i) {
			continue
		}
		d, w := farewellOf(e), removed
		if l := s.incarnation(d.into); l != nil && d.sets && l.fate == lost || s.farewellWaits(e) {
			continue
		}
		if e.Guarded {
			w = shadowed
		}
		if taken == nil {
			taken, s.removedOriginals = map[original]wear{}, map[original]wear{}
		}
		for _, change := range e.CausalContext {
			o := original{change, e.Path}
			if taken[o] = max(taken[o], w); !d.sets {
				s.removedOriginals[o] = max(s.removedOriginals[o], w)
			}
		}
	}
	for i := 0; i < len(s.entries) && taken != nil; i++ {
		if e := &s.entries[i]; (e.Kind.class() == Value || e.Kind == Reset) && s.inForce(i) {
			s.wearDown(i, taken[original{e.Dot(), e.Path}])
		}
	}
}

// wasRemoved reports whether a client has removed or deleted some copy of a note's original.
func (s *State) wasRemoved(n *note) bool { return s.removedOriginals[originOf(n)] != live }

// keepFarewells keeps them for good, but that of a set only until its original has come and been judged.
func (f *folder) keepFarewells() {
	for i := 0; i < len(f.entries) && f.entries[i].Incarnation.Writer == 0; i++ {
		if e := &f.entries[i]; isFarewell(e) && f.inForce(i) && (!farewellOf(e).sets || f.waiting || !allKnown(e.CausalContext, f.at) || f.farewellWaits(e)) {
			f.keep(*e)
		}
	}
}

// farewellWaits reports whether the rest of its write has yet to take effect. That needs the creation of the copy's document.
// A delete needs the retries that it took as well: it could take the values out of a twin's document without them, but not end it.
func (s *State) farewellWaits(e *Entry) bool {
	l := s.incarnation(farewellOf(e).into)
	if l == nil {
		return false
	}
	if l.fate == orphaned || l.created == nil && !s.outlook.Covers(l.id) {
		return true
	}
	for end := range s.ends(l) {
		if end.Dot() == e.Dot() && !allKnown(endingOf(end).took, s.outlook) {
			return true
		}
	}
	return false
}

func (s *State) isOrphaned(id clock.Dot) bool {
	l := s.incarnation(id)
	return l != nil && l.fate == orphaned
}
