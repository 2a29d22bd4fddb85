package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A partial leaf may be told to drop the changes on which its put rests, and cannot hand them back. To know that even after a
// restart, it has such a put leave a Touch, as a second put of the same document would. That is dated no earlier than those changes.
// From format 11 on its causal context names them, since later rows may take their slots. No merge reads those, and a fold drops them.
// A full leaf leaves one too, to know whether it must hand back a revoked upstream's changes. That names all the news that the put found.

// maxTraceLead bounds, in milliseconds, how far another's clock can take that Touch ahead of its writer's.
const maxTraceLead = 60_000

func (by *Author) isAnyLeaf() bool { return by.Partial || by.Leaf }

// trace writes the Touch, if the put has found any news of another writer's.
func (ed *editor) trace() {
	var news []clock.Dot
	ed.traced = true
	ed.found.ShowsBy(ed.by, func(d clock.Dot) { news = raise(news, d) })
	if len(news) == 0 || !ed.found.Exists() {
		return
	}
	at := ed.by.Time
	for i := range ed.found.entries {
		if e := &ed.found.entries[i]; covers(news, e.Dot()) {
			at = max(at, min(e.Time, ed.by.Time+maxTraceLead))
		}
	}
	if !ed.follows(touchesNameNews) {
		news = nil
	} else if ed.by.Partial { // only what the put has left alone
		news = nil
		after := Resolve(Join(nil, ed.found.entries, Squash(slices.Clone(ed.out))), ed.outlook)
		for _, e := range after.Authors() {
			if e.Path.isField() && e.Kind != Removal && e.Writer != ed.by.Writer && e.Writer != 0 && !ed.outlook.Committed(e.Dot()) {
				news = raise(news, e.Dot())
			}
		}
	}
	if i := slices.IndexFunc(ed.out, func(e Entry) bool { return e.Kind == Touch && e.Incarnation == ed.into }); i >= 0 {
		ed.out[i].Time, ed.out[i].CausalContext = at, news
		return
	}
	if ed.follows(touchesNameNews) {
		news = raise(news, ed.by.Dot)
	}
	ed.emit(Entry{Incarnation: ed.into, Kind: Touch, Time: at, CausalContext: news})
}

// isOnlyATrace reports whether a Touch names its own change, which says that its put left no value alone: see write_restate.go.
func (e *Entry) isOnlyATrace() bool { return covers(e.CausalContext, e.Dot()) }

// foldedTrace is what a fold keeps of a Touch's causal context.
func foldedTrace(e *Entry) []clock.Dot {
	if !e.isOnlyATrace() {
		return nil
	}
	return []clock.Dot{e.Dot()}
}

// keepTraces has a Touch go on naming what the one did whose slot it takes. A put's does not, since that rests only on what it found itself.
func (ed *editor) keepTraces(out []Entry) {
	for i := 0; i < len(out) && ed.by.isAnyLeaf() && !ed.traced; i++ {
		if at, found := ed.found.slot(&out[i]); found && out[i].Kind == Touch {
			out[i].CausalContext = joinContexts(out[i].CausalContext, ed.found.entries[at].CausalContext)
		}
	}
}

// LeftTo returns what a node's puts have left to some changes that are to be dropped, as [Change.Recover] takes it, and the last of each writer's among those.
// It is empty if the document would show the same without them, or if the node has listed that already.
func (s *State) LeftTo(isGoing, isOwn func(clock.Dot) bool) (left []Entry, needs []clock.Dot) {
	var putAt, latest int64
	rest := slices.DeleteFunc(slices.Clone(s.entries), func(e Entry) bool { return isGoing(e.Dot()) })
	without, named := Resolve(rest, s.outlook), map[clock.WriterID]bool{}
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == Touch && isOwn(e.Dot()) && (s.isRoot(e.Incarnation) || without.isRoot(e.Incarnation)) {
			for _, d := range e.CausalContext {
				named[d.Writer] = named[d.Writer] || isGoing(d)
			}
			if !e.hasLifetime() && s.isRoot(e.Incarnation) {
				putAt = max(putAt, e.Time)
			}
		}
	}
	var found []Entry
	for _, e := range s.entries {
		if isGoing(e.Dot()) && (named[e.Writer] || putAt != 0 && e.Time <= putAt) {
			found, needs = append(found, e), raise(needs, e.Dot())
		}
	}
	left = without.Recoverable(found)
	for i := range left {
		latest = max(latest, left[i].Time)
	}
	isListing := func(e Entry) bool {
		return e.Kind == Create && e.Value == recovered && e.Time == latest && isOwn(e.Dot())
	}
	matters := func(e Entry) bool { return e.Path.isField() || e.Kind == End && !s.Exists() } // a later delete is all that is left of such values
	if !slices.ContainsFunc(left, matters) || slices.ContainsFunc(rest, isListing) {
		return nil, nil
	}
	return left, needs
}

// A delete, or a patch's null, may find that another writer's news has left it nothing to do. At a leaf it takes the same values again.

// isDroppable reports whether the writer is a leaf that may yet have to drop an entry.
func (ed *editor) isDroppable(e *Entry) bool {
	return ed.by.isAnyLeaf() && !e.Guarded && e.Writer != ed.by.Writer && e.Writer != 0 && !ed.outlook.Committed(e.Dot())
}

// mayLoseItsEnd reports whether only such deletes have ended an incarnation.
func (ed *editor) mayLoseItsEnd(l *incarnation) (may bool) {
	for end := range ed.ends(l) {
		if may = ed.isDroppable(end) && !endingOf(end).expired; !may {
			break
		}
	}
	return may
}

// removeAgain repeats such removals in the field from lo to hi.
func (ed *editor) removeAgain(lo, hi int) {
	for i := lo; i < hi; i++ {
		switch e := &ed.entries[i]; {
		case !ed.isDroppable(e) || !ed.inForce(i):
		case e.Kind == Removal && !isSparing(e):
			ed.change.repeatsNames = true
			ed.emit(Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Removal, Time: ed.by.Time, CausalContext: e.CausalContext})
		case e.Kind == Reset && ed.shown(e.Path) == nil:
			ed.resetAgain(lo, hi)
		}
	}
}
