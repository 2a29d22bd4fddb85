package workload

import (
	"fmt"
	"iter"
	"sync"
)

// An hour is played in seconds. If each depot sent its own last value of a field, all those would race, where in real time
// nearly all would replace the one before. On freight that left conflicts in an eighth of the documents: see journal 240.

// SpreadSeconds is how long a change takes to reach 99 in 100 of the depots in touch. Two writes of a field within that time race.
const SpreadSeconds = 2

// A stretch is each depot's writes in [from, to).
type stretch struct {
	of       *Workload
	from, to int64
}

// writesIn lists a depot's writes in some stretches, each with its turn, from 1. Those of one turn are made at the same time.
func writesIn(stretches []stretch, depot int) iter.Seq2[int32, Write] {
	return func(yield func(int32, Write) bool) {
		turn := int32(1)
		for _, s := range stretches {
			for index := s.from; index < s.to; index, turn = index+1, turn+1 {
				if !yield(turn, s.of.Write(depot, index)) {
					return
				}
			}
		}
	}
}

// unreplaced is [writesIn] without the values that some depot sees and then writes over, given when each field is last set.
func (w *Workload) unreplaced(stretches []stretch, depot int, last turns) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for turn, write := range writesIn(stretches, depot) {
			for f, v := range write.Set {
				if v != 0 && turn+int32(SpreadSeconds*w.Rate) <= last[w.rowOf(write.Doc)][f] {
					write.Set[f] = 0
				}
			}
			if replaced := (write.Op == Patch && write.Set == [Fields]Value{}); !replaced && !yield(write) {
				return
			}
		}
	}
}

// turns has a row for each document that is ever patched.
type turns [][Fields]int32

// An edit is what matters of a patch or an increment for finding the last.
type edit struct {
	row, turn int32
	sets      [Fields]bool
	by        int32
}

// editsIn lists a depot's edits, some hundreds at a time. Their rows lie far apart in memory,
// and a loop that does nothing but visit those waits for many at once.
func (w *Workload) editsIn(stretches []stretch, depot int) iter.Seq[[]edit] {
	return func(yield func([]edit) bool) {
		edits := make([]edit, 0, 512)
		for turn, write := range writesIn(stretches, depot) {
			if write.Op != Patch && write.Op != Increment {
				continue
			}
			edits = append(edits, edit{row: int32(w.rowOf(write.Doc)), turn: turn, by: int32(write.By)})
			for f, v := range write.Set {
				edits[len(edits)-1].sets[f] = v != 0
			}
			if len(edits) == cap(edits) {
				if !yield(edits) {
					return
				}
				edits = edits[:0]
			}
		}
		yield(edits)
	}
}

// onlyIf spares the loops over edits a branch that cannot be predicted.
func onlyIf(applies bool, n int32) (result int32) {
	if applies {
		result = n
	}
	return result
}

func (t turns) note(edits []edit) {
	for i := range edits {
		e, row := &edits[i], &t[edits[i].row]
		for f := range row {
			row[f] = max(row[f], onlyIf(e.sets[f], e.turn))
		}
	}
}

func (w *Workload) rowOf(d Doc) int {
	if d == Board {
		return w.Depots * w.Docs
	}
	return int(d.Depot)*w.Docs + int(d.Number)
}

// sharedTurns lets the depots of one machine share the work of [Workload.lastTurns], which makes the whole swarm's writes.
type sharedTurns struct {
	mu      sync.Mutex
	bounds  string
	byGroup map[string]func() turns
}

// lastTurns finds when a group last sets each field.
func (w *Workload) lastTurns(stretches []stretch, group []int) turns {
	shared, name, bounds := w.shared, fmt.Sprint(group), ""
	for _, s := range stretches {
		bounds += fmt.Sprintln(s.from, s.to)
	}
	shared.mu.Lock()
	if shared.byGroup == nil || shared.bounds != bounds {
		shared.bounds, shared.byGroup = bounds, map[string]func() turns{}
	}
	if shared.byGroup[name] == nil {
		shared.byGroup[name] = sync.OnceValue(func() turns { return w.findLastTurns(stretches, group) })
	}
	find := shared.byGroup[name]
	shared.mu.Unlock()
	return find()
}

func (w *Workload) findLastTurns(stretches []stretch, group []int) turns {
	last := make(turns, w.rowOf(Board)+1)
	for _, depot := range group {
		for edits := range w.editsIn(stretches, depot) {
			last.note(edits)
		}
	}
	return last
}
