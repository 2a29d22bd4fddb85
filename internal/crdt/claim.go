package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// judgePatches plays the conditional patches in rank order. One stands unless
// it touches a field that a rival still holds. Only then do its guarded entries
// replace what it saw, so that a loser leaves the document as it found it.
//
// Playing them in order, rather than ranking the survivors, is what lets a
// holder renew its claim without losing to a rival made in between.
func (s *State) judgePatches(patches []*life) {
	guarded := map[clock.Dot][]int{}
	for i := range s.entries {
		if s.status[i] == undecided {
			guarded[s.entries[i].Dot()] = append(guarded[s.entries[i].Dot()], i)
		}
	}
	slices.SortFunc(patches, compareRank)
	var holders []*life
	for _, l := range patches {
		// Final patches have no rivals, and a set that was built by them has thousands.
		if !l.final {
			holders = slices.DeleteFunc(holders, func(h *life) bool { return !s.holdsValues(h) })
		}
		l.fate = s.patchFate(l, holders)
		if l.fate == standing || l.fate == deleted {
			for _, i := range guarded[l.id] {
				s.enact(i)
			}
		}
		if l.fate == standing {
			holders = append(holders, l)
		}
	}
	for _, l := range patches {
		if l.fate != lost {
			continue
		}
		for _, i := range guarded[l.id] {
			// A loser still replaces the losers that it saw: its own earlier claims.
			if s.status[i] = void; s.life(s.entries[i].Life).fate == lost {
				s.enact(i)
			}
		}
	}
}

func (s *State) patchFate(l *life, holders []*life) fate {
	inherited := s.unborn(l.parent)
	if parent := s.life(l.parent); parent != nil {
		inherited = parent.fate
	}
	switch {
	case l.judged || inherited == lost:
		return lost
	case l.ended:
		return deleted
	case inherited != standing || l.final:
		return inherited
	}
	for _, h := range holders {
		if !covers(l.born.Marks, h.id) && !covers(h.born.Marks, l.id) && s.overlap(l, h) {
			return lost
		}
	}
	return standing
}

// holdsValues reports whether any of the life's values has not been replaced.
func (s *State) holdsValues(l *life) bool {
	for i := l.lo; i < l.hi; i++ {
		if s.isCell(i) {
			return true
		}
	}
	return false
}

// overlap reports whether two lives hold the same field, or one a field inside
// the other's. Sharing an enclosing object is no quarrel.
func (s *State) overlap(a, b *life) bool {
	x, y := s.appendCells(nil, a), s.appendCells(nil, b)
	intrudes := func(leaves, others []int) bool {
		return slices.ContainsFunc(leaves, func(i int) bool {
			e := &s.entries[i]
			return e.Kind != Object && len(s.within(others, e.Path)) > 0
		})
	}
	return intrudes(x, y) || intrudes(y, x)
}
