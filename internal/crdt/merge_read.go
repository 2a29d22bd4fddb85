package crdt

import (
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// JSON is the document, with members in name order. Long values must be loaded.
func (s *State) JSON() []byte { return render(s.leaves) }

func render(leaves []leaf) []byte {
	return appendLeaves(make([]byte, 0, measure(leaves, nil).JSON), leaves, nil)
}

func appendLeaves(b []byte, leaves []leaf, pick *Pick) []byte {
	b = append(b, '{')
	var open []Path
	for i := range leaves {
		l := &leaves[i]
		if l.beaten || !pick.Has(l.path) {
			continue
		}
		for len(open) > 0 && !l.path.within(open[len(open)-1]) {
			b, open = append(b, '}'), open[:len(open)-1]
		}
		if b[len(b)-1] != '{' {
			b = append(b, ',')
		}
		b = append(appendQuoted(b, l.path.name()), ':')
		if l.form == formObject {
			b, open = append(b, '{'), append(open, l.path)
		} else {
			b = append(b, l.text...)
		}
	}
	for range len(open) + 1 {
		b = append(b, '}')
	}
	return b
}

func appendQuoted(b []byte, s string) []byte {
	b = append(b, '"')
	for i := range len(s) {
		switch c := s[i]; {
		case c == '"' || c == '\\':
			b = append(b, '\\', c)
		case c < ' ':
			b = fmt.Appendf(b, `\u%04x`, c)
		default:
			b = append(b, c)
		}
	}
	return append(b, '"')
}

// shown is the leaf that the document has at p, or nil.
func (s *State) shown(p Path) *leaf {
	i := sort.Search(len(s.leaves), func(i int) bool { return s.leaves[i].path >= p })
	for ; i < len(s.leaves) && s.leaves[i].path == p; i++ {
		if !s.leaves[i].beaten {
			return &s.leaves[i]
		}
	}
	return nil
}

// Conflict is a value that a concurrent one has beaten.
type Conflict struct {
	Path  Path
	Value string // JSON
	clock.Dot
	Time        int64
	Incarnation clock.Dot
	// Winner wrote what shows instead. It is zero if that is a sum.
	Winner clock.WriterID
	// Adders has, for a counter, the writers whose increments are known to be in it.
	Adders []clock.WriterID
}

// rivals yields the leaves of each path in turn, with the one of them that shows, or nil.
func (s *State) rivals(yield func([]leaf, *leaf) bool) {
	for lo, hi := 0, 0; lo < len(s.leaves); lo = hi {
		var winner *leaf
		for ; hi < len(s.leaves) && (hi == lo || s.leaves[hi].path == s.leaves[lo].path); hi++ {
			if winner == nil && !s.leaves[hi].beaten {
				winner = &s.leaves[hi]
			}
		}
		if !yield(s.leaves[lo:hi], winner) {
			return
		}
	}
}

func (s *State) conflict(l *leaf) Conflict { return l.conflictWith(s.shown(l.path)) }

func (l *leaf) conflictWith(winner *leaf) Conflict {
	c := Conflict{Path: l.path, Value: l.text, Dot: l.from.Dot(), Time: l.from.Time, Incarnation: l.from.Incarnation}
	if winner != nil {
		c.Winner = winner.from.Writer
	}
	return c
}

// isConflict reports whether a leaf is beaten by a value that differs from it, given what shows at its path.
// A long value that is not loaded is taken to differ.
func (s *State) isConflict(l, winner *leaf) bool {
	return l.beaten && (winner == nil || l.text == "" || !jsonvalue.Same(winner.text, l.text)) && !s.awaitsItsRemoval(l)
}

// shownFor returns what shows at a path, or else the value that shows in place of an object that it lay in.
func (s *State) shownFor(p Path) *leaf {
	for parent := range p.parents() {
		if l := s.shown(parent); l != nil && l.form != formObject {
			return l
		}
	}
	return s.shown(p)
}

// awaitsItsRemoval reports whether a value is live only because a write of its own writer's waits here, while a still later one shows.
func (s *State) awaitsItsRemoval(l *leaf) bool {
	e := l.from
	if !s.guarded || e.Kind != Value && e.Kind != Object {
		return false
	}
	winner := s.shownFor(l.path)
	if winner == nil || e.Writer != winner.from.Writer || e.Seq >= winner.from.Seq {
		return false
	}
	if winner.form == formCount && s.outlook.Format() != epoch.Format8 { // a fold forgets who made increments
		return false
	}
	at, _ := s.slot(e)
	for i := fieldEnd(s.entries, at) - 1; i >= 0 && CompareField(&s.entries[i], e) == 0; i-- {
		by := &s.entries[i]
		replaces := by.Kind == Value || by.Kind == Object || by.Kind == Removal && covers(by.CausalContext, e.Dot())
		if replaces && by.Writer == e.Writer && by.Seq > e.Seq && s.status[i].verdict == Waits {
			return true
		}
	}
	return false
}

// HasConflicts reports whether [State.Conflicts] may list any. It is exact once long
// values are loaded.
func (s *State) HasConflicts() bool {
	for field, winner := range s.rivals {
		for i := range field {
			if s.isConflict(&field[i], winner) {
				return true
			}
		}
	}
	return false
}

// Conflicts lists the beaten values in path order. Long values must be loaded.
func (s *State) Conflicts() []Conflict {
	var out []Conflict
	for field, winner := range s.rivals {
		for i := range field {
			if l := &field[i]; s.isConflict(l, winner) {
				out = append(slices.Grow(out, len(field)-i), s.listedConflict(l, winner))
			}
		}
	}
	return out
}

// listedConflict takes a leaf that is a conflict, and what shows at its path.
func (s *State) listedConflict(l, winner *leaf) Conflict {
	if winner == nil {
		winner = s.shownFor(l.path)
	}
	return s.withAdders(l.conflictWith(winner), l)
}

// Version identifies the writes that the document shows. It is the same on every
// replica that shows them, and no fold changes it. It is zero if there is no document.
func (s *State) Version() uint64 {
	if !s.Exists() {
		return 0
	}
	var sum uint64
	b := make([]byte, 0, 128)
	for _, l := range s.roots {
		sum += xxh3.Hash(l.id.Append(b))
		if e := s.editionOf(l); e != nil {
			sum += xxh3.Hash(append(e.Dot().Append(b), byte(Spelling)))
		}
	}
	if e := s.latestExpiry(); e != nil {
		sum += xxh3.Hash(append(e.Dot().Append(b), byte(Expiry)))
	}
	for i := range s.leaves {
		l := &s.leaves[i]
		if l.beaten {
			continue
		}
		// A fold forgets who made increments, so they are known by their amount.
		fact := l.added.append(wire.AppendString(b, string(l.path)))
		if s.isInTheVersion(i) {
			fact = l.from.Dot().Append(fact)
		}
		if l.note != nil {
			fact = l.note.Dot().Append(fact)
		}
		sum += xxh3.Hash(fact)
	}
	return max(sum, 1)
}

// isInTheVersion reports whether the write behind leaf i is part of the version: that of a value, or of an object with no members.
func (s *State) isInTheVersion(i int) bool {
	l := &s.leaves[i]
	return l.form == formValue || l.form == formObject && (i+1 == len(s.leaves) || !s.leaves[i+1].path.within(l.path))
}

// Provisional reports whether a transaction that may yet fall is in force, or a document that seems to have expired may yet come back, or has.
// So is one whose creator has fallen only for now. An epoch in which that waited has no such document.
func (s *State) Provisional() bool {
	return s.lastGuarded() >= 0 || s.guarded && slices.ContainsFunc(s.roots, s.awaitsItsCreator) || s.mayBeRevived() || s.clears && len(s.voidClearings()) > 0
}

// MayBeFinal is a cheap first test for [State.IsFinal]: the epoch holds the document's creation, and no
// edit that may yet fall is in force. The version cannot tell that, as a removal leaves no mark on it.
func (s *State) MayBeFinal() bool {
	for i := 0; s.guarded && i < len(s.entries); i++ {
		kind := s.entries[i].Kind
		if onlySettles := kind == Settle || kind == Taken || kind == Lost; s.status[i].mayFall && s.inForce(i) && !onlySettles {
			return false
		}
	}
	return !s.mayBeRevived() && !slices.ContainsFunc(s.roots, func(l *incarnation) bool { return !s.outlook.Committed(l.creation()) })
}

// IsFinal reports whether an epoch holds all of this version, given the document as the snapshot has it.
func (s *State) IsFinal(committed *State) bool {
	return s.MayBeFinal() && committed.Version() == s.Version()
}

// Patch is the merge patch that would write the value again.
func (c Conflict) Patch() []byte {
	cells := []cell{{Entry: &Entry{Path: c.Path, Kind: Value, Value: c.Value}}}
	return render(baseReader(WholeNumber).layout(nil, cells))
}
