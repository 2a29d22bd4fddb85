package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A Removal that spares something speaks of one stretch of each writer's values: see merge_sparing.go. No
// later one says as much. But once a stretch has been left out, the Removal only sets a floor, and later ones set a higher.

// sparedButStanding has the entries, in the field from lo to hi, that are in force though a Removal spared them. They must stay: see [editor.floorsIn].
func (s *State) sparedButStanding(lo, hi int) (standing map[int]bool) {
	field := s.removablesIn(lo, hi)
	for k := lo; k < hi; k++ {
		if !isSparing(&s.entries[k]) {
			continue
		}
		x := exemptionOf(&s.entries[k])
		for i := range field.within(x.floors, s.entries[k].CausalContext) {
			if s.inForce(i) && x.lists(s.entries[i].Dot()) {
				if standing == nil {
					standing = map[int]bool{}
				}
				standing[i] = true
			}
		}
	}
	return standing
}

// successors is the later Removals of one sort that stay, but for the last, which a rival may be about to fell.
type successors struct {
	latest int
	named  []clock.Dot
	time   int64
	takes  map[int]bool
}

// thinRemovals leaves out such Removals in the field from lo to hi. The rest of it must have been thinned.
func (a *abridger) thinRemovals(lo, hi int) {
	if !slices.ContainsFunc(a.entries[lo:hi], func(e Entry) bool { return isSparing(&e) }) || a.copies.paths[a.entries[lo].Path] {
		return
	}
	field, sorts := a.removablesIn(lo, hi), map[manner]*successors{}
	field.sorted = slices.DeleteFunc(field.all(), func(i int) bool { return a.gone[i] })
	for i := hi - 1; i >= lo; i-- {
		e := &a.entries[i]
		if e.Kind != Removal || a.gone[i] || !a.inForce(i) {
			continue
		}
		switch later := sorts[a.mannerOf(i)]; {
		case later == nil:
			sorts[a.mannerOf(i)] = &successors{takes: map[int]bool{}}
		case a.onlySetsAFloor(i, field, later):
			a.gone[i] = true
			a.relyOn(i)
			a.relyOn(later.latest) // and so on its writer's earlier ones
		default:
			later.latest, later.named, later.time = max(later.latest, i), joinContexts(later.named, e.CausalContext), max(later.time, e.Time)
			x := exemptionOf(e)
			for k := range field.within(x.floors, e.CausalContext) {
				later.takes[k] = later.takes[k] || !x.lists(a.entries[k].Dot())
			}
		}
	}
}

// onlySetsAFloor reports whether the Removal at i does nothing to what stays that its successors do not, and no claim would name it.
func (a *abridger) onlySetsAFloor(i int, field *removables, later *successors) bool {
	e := &a.entries[i]
	if !isSparing(e) || !allKnown(e.CausalContext, a.outlook) || !coversAll(later.named, e.CausalContext) || e.Time > later.time {
		return false
	}
	x := exemptionOf(e)
	for k := range field.within(x.floors, e.CausalContext) {
		if held := &a.entries[k]; !later.takes[k] || x.lists(held.Dot()) || together(held, e) {
			return false
		}
	}
	return !e.Guarded || a.claimedByItsTxn(e) && !a.decidesASuccession(i, field.lo)
}

// decidesASuccession reports whether a claim would ask if the Removal at i, in the field that starts at lo, says as much as the one before: see [editor.restOn].
func (a *abridger) decidesASuccession(i, lo int) bool {
	for k := i - 1; k >= lo && sameSort(&a.entries[k], &a.entries[i]); k-- {
		if e := &a.entries[k]; e.Guarded && a.inForce(k) && !a.gone[k] && a.status[k].mayFall == a.status[i].mayFall {
			return !a.claimedByItsTxn(e)
		}
	}
	return false
}
