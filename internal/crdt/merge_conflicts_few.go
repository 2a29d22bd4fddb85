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
	var counts []int
	var times []int64
	for field, winner := range s.rivals {
		before := len(times)
		for i := range field {
			if l := &field[i]; s.isConflict(l, winner) {
				times = append(slices.Grow(times, len(s.leaves)-len(times)), l.from.Time)
			}
		}
		if len(times) > before {
			counts = append(counts, len(times)-before)
		}
	}
	if len(times) == 0 {
		return nil, 0
	}
	share, all := shareOf(enough, counts), len(times)
	var last *leaf
	var oldest int64
	var ties int
	listed = s.conflictsWhere(func(l *leaf) bool {
		if last == nil || last.path != l.path {
			oldest, ties = latestOf(times[:counts[0]], share)
			times, counts = times[counts[0]:], counts[1:]
		}
		if last = l; l.from.Time == oldest && ties > 0 {
			ties--
			return true
		}
		return l.from.Time > oldest || mustList(l.from.Writer)
	})
	return listed, all - len(listed)
}

// shareOf is the most that one field need list, if the fields are to list enough between them.
func shareOf(enough int, counts []int) (share int) {
	for share = fewestInAField; share < enough; share++ {
		listed := 0
		for _, n := range counts {
			listed += min(n, share)
		}
		if listed >= enough {
			break
		}
	}
	return share
}

// latestOf returns the earliest of the n latest times, and how many of those n are equal to it. It sorts them.
func latestOf(times []int64, n int) (oldest int64, ties int) {
	slices.Sort(times)
	latest := times[max(0, len(times)-n):]
	for ties < len(latest) && latest[ties] == latest[0] {
		ties++
	}
	return latest[0], ties
}
