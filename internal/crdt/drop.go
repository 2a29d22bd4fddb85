package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Most of a large return's values have been beaten. So the fold that takes in a backlog may drop those that their depot
// could withdraw, and they never reach the other nodes. It hands them out as it does lapsed values. Their own depot
// finds them for itself, by comparing its changes with the new snapshot. See journal 212.

// Backlog is a writer's changes From+1 through To, whose beaten values the fold of one epoch drops.
type Backlog struct {
	Epoch    uint64
	Writer   clock.WriterID
	From, To clock.Seq
}

// Backlogs has some of those, by writer.
type Backlogs map[clock.WriterID][]Backlog

// Add includes another.
func (all Backlogs) Add(b Backlog) { all[b.Writer] = append(all[b.Writer], b) }

// mayDrop reports whether an entry is a plain value of some backlog that has no transaction among a document's changes.
// Without the verdicts, its depot could not tell whether that had replaced it.
func (all Backlogs) mayDrop(e *Entry, guarded []*Entry) bool {
	return e.Kind == Value && !e.Guarded && slices.ContainsFunc(all[e.Writer], func(b Backlog) bool {
		return b.From < e.Seq && e.Seq <= b.To && !slices.ContainsFunc(guarded, func(g *Entry) bool {
			return g.Writer == b.Writer && b.From < g.Seq && g.Seq <= b.To
		})
	})
}

func guardedAmong(entries []Entry) (guarded []*Entry) {
	for i := range entries {
		if entries[i].Guarded {
			guarded = append(guarded, &entries[i])
		}
	}
	return guarded
}

// Drop takes the backlogs' beaten values out of what [State.Fold] has made of some changes, in place, and hands them out.
// It overwrites s with the state of the result.
func (s *State) Drop(key string, folded, changes []Entry, at *Folding) []Entry {
	s.Resolve(folded, at.after())
	if len(at.Backlogs) == 0 || key >= SystemPrefix {
		return folded
	}
	var dropped []int
	guarded := guardedAmong(changes)
	for l := range s.hopeless(func(w clock.WriterID) bool { return at.Backlogs[w] != nil }) {
		if !at.Backlogs.mayDrop(l.from, guarded) || s.setsACounter(l.from) || latestValue(s.fieldOf(l.from)).Dot() == l.from.Dot() {
			continue
		}
		i, _ := s.slot(l.from)
		if dropped = append(dropped, i); at.Lapses.Wanted != nil && at.Lapses.Wanted(l.from.Writer) {
			at.Lapses.beaten = append(at.Lapses.beaten, s.conflict(l))
		}
	}
	if len(dropped) == 0 {
		return folded
	}
	for _, i := range dropped {
		folded[i].Kind = Kinds
	}
	folded = slices.DeleteFunc(folded, func(e Entry) bool { return e.Kind == Kinds })
	s.Resolve(folded, at.after())
	return folded
}

// TakeBeaten returns the values that have been dropped since it was last called. They are valid until the next document.
func (p *Lapses) TakeBeaten() []Conflict {
	beaten := p.beaten
	p.beaten = p.beaten[:0]
	return beaten
}

// MayHaveDropped is false only if [Backlogs.Dropped] would add nothing, whatever the snapshot has.
func (all Backlogs) MayHaveDropped(changes []Entry) bool {
	return slices.ContainsFunc(changes, func(e Entry) bool { return all.mayDrop(&e, nil) })
}

// Dropped appends the backlogs' values that nothing among a document's changes has replaced, and in place of which a later snapshot has another.
// If that snapshot is of the backlogs' own epoch, these include all that its fold dropped and that are still wanted.
func (all Backlogs) Dropped(found []Conflict, changes, folded []Entry) []Conflict {
	guarded := guardedAmong(changes)
	for i := range changes {
		e := &changes[i]
		if !all.mayDrop(e, guarded) {
			continue
		}
		field := fieldIn(folded, e.Incarnation, e.Path)
		winner, stays := latestValue(field), slices.ContainsFunc(field, func(kept Entry) bool { return kept.Kind == Value && kept.Dot() == e.Dot() })
		replaces := func(by Entry) bool {
			return !by.Guarded && (by.Kind.class() == Value || isTombstone(by) && !isSparing(&by) && !isClearing(&by)) && covers(by.CausalContext, e.Dot())
		}
		if winner != nil && !stays && !slices.ContainsFunc(fieldIn(changes, e.Incarnation, e.Path), replaces) && !slices.ContainsFunc(fieldIn(changes, e.Incarnation, ""), replaces) {
			found = append(found, Conflict{Path: e.Path, Value: e.Value, Dot: e.Dot(), Time: e.Time, Winner: winner.Writer})
		}
	}
	return found
}

// latestValue is that of a field's plain ones, or nil. It is never dropped, even if an object has
// beaten it, since it is how a depot tells a value that was dropped from one that was removed.
func latestValue(field []Entry) (latest *Entry) {
	for i := range field {
		if e := &field[i]; e.Kind == Value && !e.Guarded && later(e, latest) {
			latest = e
		}
	}
	return latest
}

// fieldIn returns one field's entries.
func fieldIn(entries []Entry, incarnation clock.Dot, path Path) []Entry {
	first := Entry{Incarnation: incarnation, Path: path}
	lo, _ := findSlot(entries, &first)
	if lo == len(entries) || CompareField(&entries[lo], &first) != 0 {
		return nil
	}
	return entries[lo:fieldEnd(entries, lo)]
}
