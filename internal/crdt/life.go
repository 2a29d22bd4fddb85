package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// birth is the detail of a Birth entry.
//
// A birth with no parent creates the document. Its marks name the ends of
// earlier lives, and it waits for them: otherwise a re-creation that outran the
// delete would lose a claim to the very life that it follows.
//
// A birth with a parent is a conditional patch, whose fields are its own life
// so that they can lose together. Its marks name the lives that it had seen,
// none of which is its rival.
type birth struct {
	claim  bool
	final  bool // it stood in a committed epoch, so no rival can oust it
	spent  bool // a delete or discard saw it, so it is not itself quarantined
	epoch  uint64
	parent clock.Dot
}

func (b birth) encode() string {
	out := wire.AppendBool(wire.AppendBool(wire.AppendBool(nil, b.claim), b.final), b.spent)
	out = wire.AppendUvarint(out, b.epoch)
	if b.isPatch() {
		out = b.parent.Append(out)
	}
	return string(out)
}

func decodeBirth(s string) birth {
	r := wire.NewReader(s)
	b := birth{claim: r.Bool(), final: r.Bool(), spent: r.Bool(), epoch: r.Uvarint()}
	if r.Len() > 0 {
		b.parent = clock.ReadDot(r)
	}
	return b
}

func (b birth) isPatch() bool { return b.parent != clock.Dot{} }

// fate is what has become of a life.
type fate uint8

const (
	// An orphaned life lacks its birth, or what that builds on. Those may be lost,
	// so its values are quarantined; they may be late, so no fold settles its fate.
	orphaned fate = iota
	standing
	deleted
	lost
)

// life is the entries that share one Life.
type life struct {
	id     clock.Dot
	lo, hi int    // its entries
	born   *Entry // nil before the birth arrives, and after a fold forgets it
	birth
	fate fate
	// early is a creation that has arrived before the ends that it names.
	early bool
	// ended and judged say that an End, and a Lost, is in force.
	ended, judged bool
}

// compareRank orders rivals, winner first: held by a committed epoch, then made
// on the newer epoch, then earliest. The second rule keeps a depot that was away
// from ousting a claim made since, merely because its own clock read earlier.
func compareRank(a, b *life) int {
	return cmp.Or(compareTrueFirst(a.final, b.final), cmp.Compare(b.epoch, a.epoch),
		cmp.Compare(a.born.Time, b.born.Time), a.id.Compare(b.id))
}

func compareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// findLives splits the entries by life.
func (s *State) findLives() {
	for lo := 0; lo < len(s.entries); {
		e := &s.entries[lo]
		l := life{id: e.Life, lo: lo, hi: lo + 1}
		for l.hi < len(s.entries) && s.entries[l.hi].Life == l.id {
			l.hi++
		}
		if e.Kind == Birth {
			l.born, l.birth = e, decodeBirth(e.Value)
			l.early = !l.isPatch() && len(unknown(e.Marks, s.known)) > 0
		}
		s.lives = append(s.lives, l)
		lo = l.hi
	}
}

func (s *State) life(id clock.Dot) *life {
	i, ok := slices.BinarySearchFunc(s.lives, id, func(l life, id clock.Dot) int { return l.id.Compare(id) })
	if !ok {
		return nil
	}
	return &s.lives[i]
}

// unborn is the fate of a life whose birth is not among the entries.
func (s *State) unborn(id clock.Dot) fate {
	if s.known.Covers(id) {
		return deleted // only a life that has ended is ever forgotten
	}
	return orphaned
}

// applyEnds replaces the values that the life's deletes and discards saw.
func (s *State) applyEnds(l *life) {
	// Only a fold's own verdict can change why a life ended once an epoch has
	// settled that. No fold forgets that a creation lost, so silence settles it too.
	settled := l.final || l.born == nil && s.known.Covers(l.id)
	var marks []clock.Dot
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Lost; i++ {
		e := &s.entries[i]
		if e.Kind == Lost && l.final && !l.ended {
			s.overrule(l, e.Dot())
		}
		switch {
		case e.Kind == Birth || s.status[i] != live:
			continue
		case e.Kind == End:
			l.ended, settled = true, settled || e.Writer == 0
		case e.Writer == 0 || !settled:
			l.judged = true
		}
		marks = joinMarks(marks, e.Marks)
	}
	if len(marks) == 0 {
		return
	}
	l.spent = l.spent || covers(marks, l.id)
	for i := l.lo; i < l.hi; i++ {
		if e := &s.entries[i]; e.Kind.class() == Value && covers(marks, e.Dot()) {
			s.replace(i)
		}
	}
}

// overrule voids what a change did to a life that it took for a loser. Its writer
// had not heard of the epoch that made the life final.
func (s *State) overrule(l *life, change clock.Dot) {
	for i := l.lo; i < l.hi; i++ {
		if e := &s.entries[i]; (e.Kind == Lost || e.Kind == Take) && e.Dot() == change {
			s.status[i] = void
		}
	}
}

// judge gives every life its fate.
func (s *State) judge() {
	var patches []*life
	for i := range s.lives {
		switch l := &s.lives[i]; {
		case l.isPatch():
			patches = append(patches, l)
		case l.judged:
			l.fate = lost
		case l.ended:
			l.fate = deleted
		case l.born == nil:
			l.fate = s.unborn(l.id)
		case !l.early:
			s.roots = append(s.roots, l)
		}
	}
	// The first stands. Plain creations merge with it, unless it is a claim.
	slices.SortFunc(s.roots, compareRank)
	for i, l := range s.roots {
		l.fate = standing
		if i > 0 && (l.claim || s.roots[0].claim) {
			l.fate = lost
		}
	}
	s.roots = slices.DeleteFunc(s.roots, func(l *life) bool { return l.fate != standing })
	if len(patches) > 0 {
		s.judgePatches(patches)
	}
}

// unknown returns the marks whose targets have not arrived.
func unknown(marks []clock.Dot, known Known) []clock.Dot {
	var out []clock.Dot
	for _, m := range marks {
		if !known.Covers(m) {
			out = append(out, m)
		}
	}
	return out
}

func covers(marks []clock.Dot, d clock.Dot) bool {
	i, ok := slices.BinarySearchFunc(marks, d.Writer, func(m clock.Dot, w clock.WriterID) int { return cmp.Compare(m.Writer, w) })
	return ok && d.Seq <= marks[i].Seq
}
