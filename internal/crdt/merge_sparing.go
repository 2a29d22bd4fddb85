package crdt

import (
	"iter"
	"slices"
	"sort"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// To name a change in a causal context is to name all of its writer's earlier ones in the field.
// Say A's first batch has lost, for now, and its second stands. B replaces the second's value, and has
// seen the first's only in the quarantine. If the verdicts then change places, the first must show.
//
// So B names such a value in a Removal that lists the changes which it spares. That has a slot of
// its own, since to join it with another Removal would lose which of the two spared what.
//
// A field that depots compete for has ever more to list. So a Removal starts where an earlier one left
// off, if that is in force wherever this one is. It leaves alone all that lies up to there, its floor.

// exemption is the detail of such a Removal.
type exemption struct {
	spared []clock.Dot // in order
	floors []clock.Dot // a causal context
}

func (x exemption) encode() string {
	b := clock.AppendDots(nil, x.spared)
	if len(x.floors) > 0 {
		b = clock.AppendDots(b, x.floors)
	}
	return string(b)
}

func isSparing(e *Entry) bool { return e.Kind == Removal && e.Value != "" }

func exemptionOf(removal *Entry) (x exemption) {
	if !isSparing(removal) {
		return x
	}
	r := wire.NewReader(removal.Value)
	if x.spared = clock.ReadDots(r); r.Len() > 0 {
		x.floors = clock.ReadDots(r)
	}
	return x
}

func (x exemption) lists(change clock.Dot) bool {
	_, found := slices.BinarySearchFunc(x.spared, change, clock.Dot.Compare)
	return found
}

// isRemovable reports whether a Removal can take an entry.
func isRemovable(e *Entry) bool { return e.Kind.class() == Value || e.Kind == Reset }

// removables is the values and Resets of one field, in the order of their changes. It lets
// thousands of Removals each find their own few. It sorts them only when it is first asked.
type removables struct {
	entries []Entry
	lo, hi  int
	sorted  []int
}

func (s *State) removablesIn(lo, hi int) *removables {
	return &removables{entries: s.entries, lo: lo, hi: hi}
}

func (r *removables) all() []int {
	if r.sorted == nil {
		r.sorted = []int{}
		for i := r.lo; i < r.hi; i++ {
			if isRemovable(&r.entries[i]) {
				r.sorted = append(r.sorted, i)
			}
		}
		slices.SortFunc(r.sorted, func(i, k int) int { return r.entries[i].Dot().Compare(r.entries[k].Dot()) })
	}
	return r.sorted
}

// past is how many of them come up to a change.
func (r *removables) past(d clock.Dot) int {
	all := r.all()
	return sort.Search(len(all), func(k int) bool { return r.entries[all[k]].Dot().Compare(d) > 0 })
}

// within yields the positions of those that lie above some floors, and that a context covers.
func (r *removables) within(floors, context []clock.Dot) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, named := range context {
			for k, end := r.past(dotIn(floors, named.Writer)), r.past(named); k < end; k++ {
				if !yield(r.sorted[k]) {
					return
				}
			}
		}
	}
}

// applySparing wears down what such a Removal names in its field.
func (s *State) applySparing(removal *Entry, w wear, field *removables) {
	x := exemptionOf(removal)
	for i := range field.within(x.floors, removal.CausalContext) {
		if s.inForce(i) && !x.lists(s.entries[i].Dot()) {
			s.wearDown(i, w)
		}
	}
}

// isHidden reports whether entry i does not show, and yet may.
func (s *State) isHidden(i int) bool { return s.mayYetStand(i) || s.status[i].verdict == Waits }

// fallsWith reports whether the write is sure to fall if a guarded entry's transaction does.
func (c *Change) fallsWith(e *Entry) bool {
	if c.claims && c.rec.owns(e.Dot()) {
		return true
	}
	i, found := c.afterAt[e.txn()]
	return found && (c.rec.after[i].needs == mustStand || c.rec.after[i].needs == mustHold)
}

// sparing gathers the names, in the field from lo to hi, that need such a Removal.
type sparing struct {
	*editor
	lo, hi  int
	context []clock.Dot
	// firstHidden has each writer's first hidden value, and floors is [editor.floorsIn] if there are any.
	firstHidden map[clock.WriterID]int
	floors      []clock.Dot
}

func (ed *editor) sparingIn(lo, hi int) sparing {
	r := sparing{editor: ed, lo: lo, hi: hi}
	for i := hi - 1; i >= lo && ed.guarded; i-- {
		if e := &ed.entries[i]; e.Kind.class() == Value && ed.isHidden(i) {
			if r.firstHidden == nil {
				r.firstHidden = map[clock.WriterID]int{}
			}
			r.firstHidden[e.Writer] = i
		}
	}
	if r.firstHidden != nil {
		r.floors = ed.floorsIn(lo, hi)
	}
	return r
}

// takes sees to entry i, if an ordinary name for it would cover a hidden value that shows once entry i has fallen.
func (r *sparing) takes(i int) bool {
	e := &r.entries[i]
	hidden, hides := r.firstHidden[e.Writer]
	switch {
	case !hides || hidden > i || !r.status[i].mayFall || !r.inForce(i) || e.Kind.class() != Value:
		return false
	case covers(r.floors, e.Dot()):
	case r.change.fallsWith(e):
		// It need not fall with those that this one stands in for.
		r.change.needsWhole = r.change.needsWhole || e.StandsIn
		return false
	default:
		r.context = raise(r.context, e.Dot())
	}
	return true
}

// takesRemoval sees to the name of a Removal, if that might cover a hidden value.
func (r *sparing) takesRemoval(e *Entry) bool {
	_, hides := r.firstHidden[e.Writer]
	if hides && !covers(r.floors, e.Dot()) {
		r.context = raise(r.context, e.Dot())
	}
	return hides
}

// inherited is what the writer's own value in the field passes on. Its next takes over that slot, or hides it.
func (r *sparing) inherited() []clock.Dot {
	own := -1
	for i := r.lo; i < r.hi; i++ {
		if e := &r.entries[i]; e.Writer == r.by.Writer && e.Kind.class() == Value && r.inForce(i) {
			if own = i; !e.Guarded {
				break
			}
		}
	}
	if own < 0 {
		return nil
	}
	return r.passedOnBy(own)
}

// passedOnBy is the names that the edit takes over from its writer's value i. If the edit may outlast
// that value, it takes none for a writer with a hidden one: what fells the first may let the second stand.
// A claim on the field outlasts none, since it falls with all that it found there.
func (r *sparing) passedOnBy(i int) []clock.Dot {
	own := &r.entries[i]
	if r.firstHidden == nil || !r.status[i].mayFall || r.change.rec.owns(own.Dot()) || r.change.fallsWith(own) || r.isClaimed(own.Path) {
		return own.CausalContext
	}
	// A claim may fall with those that this one stands in for.
	r.change.needsWhole = r.change.needsWhole || own.StandsIn && r.change.claims && slices.ContainsFunc(own.CausalContext, r.mayCoverAHiddenValue)
	return slices.DeleteFunc(slices.Clone(own.CausalContext), r.mayCoverAHiddenValue)
}

func (r *sparing) mayCoverAHiddenValue(named clock.Dot) bool {
	_, hides := r.firstHidden[named.Writer]
	return hides && r.outlook.Covers(named)
}

// write emits the Removal, if there is need of one.
func (r *sparing) write() {
	if len(r.context) == 0 {
		return
	}
	field := &r.entries[r.lo]
	var x exemption
	for _, named := range r.context {
		floor := dotIn(r.floors, named.Writer)
		if floor.Seq > 0 {
			x.floors = append(x.floors, floor)
		}
		x.spared = r.annex().appendHidden(x.spared, field, floor, named.Seq)
	}
	for i := range r.removablesIn(r.lo, r.hi).within(x.floors, r.context) {
		if e := &r.entries[i]; e.Kind.class() == Value && r.isHidden(i) {
			x.spared = append(x.spared, e.Dot())
		}
	}
	slices.SortFunc(x.spared, clock.Dot.Compare)
	x.spared = slices.Compact(x.spared)
	r.emit(Entry{Incarnation: field.Incarnation, Path: field.Path, Kind: Removal, Tag: uint64(r.by.Seq), Time: r.by.Time, CausalContext: r.context, Value: x.encode()})
}

// floorsIn returns how far earlier Removals have seen to each writer's values in the field from lo to hi.
func (ed *editor) floorsIn(lo, hi int) (floors []clock.Dot) {
	var own *Entry // the write's next takes its slot, and so must say again all that it did
	field, taken, listed := ed.removablesIn(lo, hi), make([]bool, hi-lo), make([]bool, hi-lo)
	for k := lo; k < hi; k++ {
		removal := &ed.entries[k]
		if removal.Kind != Removal || !ed.inForce(k) {
			continue
		}
		x, goesOn := exemptionOf(removal), ed.change.txn && ed.change.rec.owns(removal.Dot())
		counts := !goesOn && ed.canCountOn(removal)
		if goesOn && isSparing(removal) {
			own = removal
		}
		if counts {
			floors = joinContexts(floors, removal.CausalContext)
			ed.change.repeatsNames = ed.change.repeatsNames || !removal.Guarded
		}
		for i := range field.within(x.floors, removal.CausalContext) {
			spared := x.lists(ed.entries[i].Dot())
			listed[i-lo], taken[i-lo] = listed[i-lo] || spared, taken[i-lo] || counts && !spared
		}
	}
	floors = slices.Clone(floors)
	lower := func(w clock.WriterID, to clock.Seq) {
		if at, found := findDot(floors, w); found {
			floors[at].Seq = min(floors[at].Seq, to)
		}
	}
	// What was spared may have come to stand. An epoch that has made that final may have dropped the list.
	for i := lo; i < hi; i++ {
		e, worn := &ed.entries[i], ed.status[i].wear
		wasSpared := listed[i-lo] || worn == live || !e.Guarded && worn != removed
		if isRemovable(e) && ed.inForce(i) && wasSpared && !taken[i-lo] && covers(floors, e.Dot()) {
			lower(e.Writer, 0)
		}
	}
	for k := 0; own != nil && k < len(own.CausalContext); k++ {
		w := own.CausalContext[k].Writer
		lower(w, dotIn(exemptionOf(own).floors, w).Seq)
	}
	return floors
}

// canCountOn reports whether a Removal that is in force here will be so wherever the edit is. A writer's changes
// arrive in order. And a claim falls with all that it found in its fields: see [editor.restOn] and [editor.follow].
func (ed *editor) canCountOn(removal *Entry) bool {
	if !removal.Guarded {
		return removal.Writer == ed.by.Writer
	}
	return ed.isClaimed(removal.Path)
}

// isClaimed reports whether the edit's claim includes a path.
func (ed *editor) isClaimed(path Path) bool {
	if ed.claimedSet == nil {
		ed.claimedSet = map[Path]bool{}
		for _, p := range ed.claimed {
			ed.claimedSet[p] = true
		}
	}
	return path.claimedByAny(ed.claimedSet)
}
