package crdt

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Most of a large return's values have been beaten, and the rest beat many of the other depots'. So the fold that takes in
// the backlogs may drop those that their depot could withdraw. It hands them out as it does lapsed values. Their own depot
// finds them for itself, by comparing what it holds with the new snapshot, and a [Tally] tells it whether it has found them all. See journal 212.

// Backlog is a writer's changes From+1 through To, whose beaten values the fold of one epoch drops.
// They should be ones that the other side of the outage has not seen, or their depot would take those that it overwrote for beaten.
type Backlog struct {
	Epoch    uint64
	Writer   clock.WriterID
	From, To clock.Seq
	// Shared says that it begins inside the parent's cut, so every depot has had it.
	Shared  bool
	Dropped Tally
}

func (b *Backlog) has(e *Entry) bool { return e.Writer == b.Writer && b.From < e.Seq && e.Seq <= b.To }

// Tally identifies a set of values.
type Tally struct{ Count, Sum uint64 }

// TallyOf is that of one value.
func TallyOf(key string, c *Conflict) Tally {
	return Tally{1, xxh3.HashStringSeed(key, xxh3.HashStringSeed(string(c.Path), uint64(c.Writer)+uint64(c.Seq)))}
}

// Plus is that of two sets together.
func (t Tally) Plus(o Tally) Tally { return Tally{t.Count + o.Count, t.Sum + o.Sum} }

// Backlogs has some of those, by writer.
type Backlogs map[clock.WriterID][]Backlog

// Add includes another.
func (all Backlogs) Add(b Backlog) { all[b.Writer] = append(all[b.Writer], b) }

// mayDrop reports whether an entry is a plain value of some backlog, which none of a document's transactions
// may have replaced. Without the verdicts, its depot could not tell whether one had.
func (all Backlogs) mayDrop(e *Entry, guarded []*Entry) bool {
	if e.Kind != Value || e.Guarded || e.ValuePointer != 0 {
		return false
	}
	ofWriter := all[e.Writer]
	for i := range ofWriter {
		b := &ofWriter[i]
		if b.has(e) && !slices.ContainsFunc(guarded, func(g *Entry) bool { return b.has(g) || covers(g.CausalContext, e.Dot()) }) {
			return true
		}
	}
	return false
}

// mayDrop also spares the parent's values that some layout would leave on disk, unread.
func (f *Folding) mayDrop(e *Entry, guarded []*Entry) bool {
	return (isShort(e) || !f.Committed(e.Dot())) && f.Backlogs.mayDrop(e, guarded)
}

func isShort(e *Entry) bool {
	const longestFirst, longestEdit = 24, 96
	return len(e.Value) <= longestFirst || len(e.Value) <= longestEdit && e.Dot() != e.Incarnation
}

func guardedAmong(entries []Entry, cut clock.Vector) (guarded []*Entry) {
	for i := range entries {
		if entries[i].Guarded && cut.Covers(entries[i].Dot()) {
			guarded = append(guarded, &entries[i])
		}
	}
	return guarded
}

// Drop takes the backlogs' beaten values out of what [State.Fold] has made of some entries, in place, and hands them out.
// It overwrites s with the state of the result.
func (s *State) Drop(key string, folded, changes []Entry, at *Folding) []Entry {
	s.Resolve(folded, at.after())
	if len(at.Backlogs) == 0 || key >= SystemPrefix {
		return folded
	}
	var dropped []int
	guarded := guardedAmong(changes, at.Cut)
	for l := range s.hopeless(func(w clock.WriterID) bool { return at.Backlogs[w] != nil }) {
		if at.mayDrop(l.from, guarded) && !s.setsACounter(l.from) && latestValue(s.fieldOf(l.from)).Dot() != l.from.Dot() {
			i, _ := s.slot(l.from)
			dropped, at.Lapses.beaten = append(dropped, i), append(at.Lapses.beaten, s.conflict(l))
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

// TakeBeaten returns the values that have been dropped since it was last called, wanted or not. They are valid until the next document.
func (p *Lapses) TakeBeaten() []Conflict {
	beaten := p.beaten
	p.beaten = p.beaten[:0]
	return beaten
}

// Unreplaced appends the backlogs' values that a fold may have dropped, of all that a depot holds
// of a document, and that nothing there has replaced. Changes is the part of that which no epoch has.
func (all Backlogs) Unreplaced(values, held, changes []Entry, cut clock.Vector) []Entry {
	guarded := guardedAmong(changes, cut)
	for i := range held {
		if e := &held[i]; all.mayDrop(e, guarded) && !IsReplaced(e, held) {
			values = append(values, *e)
		}
	}
	return values
}

// IsReplaced reports whether a plain write among some entries has replaced a value, having seen it.
func IsReplaced(e *Entry, entries []Entry) bool {
	replaces := func(field []Entry) bool {
		for i := range field {
			by := &field[i]
			isValue := by.Kind.class() == Value
			takes := isValue || isTombstone(*by) && !isSparing(by) && !isClearing(by)
			names := takes && covers(by.CausalContext, e.Dot()) && (!isValue || !removedByItsWriter(entries, by))
			if !by.Guarded && (names || isValue && by.Writer == e.Writer && by.Seq > e.Seq) {
				return true
			}
		}
		return false
	}
	return replaces(fieldIn(entries, e.Incarnation, e.Path)) || replaces(fieldIn(entries, e.Incarnation, ""))
}

// Fate says what a later snapshot has in place of a value. The conflict has no winner if that is nothing.
func Fate(e *Entry, folded []Entry) (c Conflict, stays bool) {
	field := fieldIn(folded, e.Incarnation, e.Path)
	c = Conflict{Path: e.Path, Value: e.Value, Dot: e.Dot(), Time: e.Time, Incarnation: e.Incarnation}
	if winner := latestValue(field); winner != nil {
		c.Winner = winner.Writer
	}
	return c, slices.ContainsFunc(field, func(kept Entry) bool { return kept.Kind == Value && kept.Dot() == e.Dot() })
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
