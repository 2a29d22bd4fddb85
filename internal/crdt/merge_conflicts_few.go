package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// fewestInAField of its conflicts are listed, however many other fields have some.
const fewestInAField = 20

// FewConflicts is [State.Conflicts] if there are no more than some number. Otherwise it lists at least so many, which are the latest
// of each field, and also all those of the writers that must be listed. It counts the rest.
func (s *State) FewConflicts(enough int, mustList func(clock.WriterID) bool) (listed []Conflict, more int) {
	var fields [][]*leaf
	var all []*leaf
	for field, winner := range s.rivals {
		start := len(all)
		for i := range field {
			if l := &field[i]; s.isConflict(l, winner) {
				all = append(slices.Grow(all, len(s.leaves)-len(all)), l)
			}
		}
		if len(all) > start {
			fields = append(fields, all[start:])
		}
	}
	share := shareOf(enough, fields)
	for _, field := range fields {
		oldest, ties := latestOf(field, share)
		winner := s.shown(field[0].path)
		for _, l := range field {
			isTied := l.from.Time == oldest && ties > 0
			if isTied {
				ties--
			}
			if isTied || l.from.Time > oldest || mustList(l.from.Writer) {
				listed = append(listed, s.listedConflict(l, winner))
			}
		}
	}
	return listed, len(all) - len(listed)
}

// shareOf is the most that one field need list, if the fields are to list enough between them.
func shareOf(enough int, fields [][]*leaf) (share int) {
	for share = fewestInAField; share < enough && len(fields) > 0; share++ {
		listed := 0
		for _, field := range fields {
			listed += min(len(field), share)
		}
		if listed >= enough {
			break
		}
	}
	return share
}

// latestOf returns the time of the earliest of a field's n latest leaves, and how many of those n have it.
func latestOf(field []*leaf, n int) (oldest int64, ties int) {
	latest := make([]int64, 0, n+1) // the earliest first
	for _, l := range field {
		if len(latest) == n && l.from.Time <= latest[0] {
			continue
		}
		at, _ := slices.BinarySearch(latest, l.from.Time)
		if latest = slices.Insert(latest, at, l.from.Time); len(latest) > n {
			latest = slices.Delete(latest, 0, 1)
		}
	}
	for ties < len(latest) && latest[ties] == latest[0] {
		ties++
	}
	return latest[0], ties
}
