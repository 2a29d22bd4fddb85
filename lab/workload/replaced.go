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

// writesIn lists a depot's writes in some stretches, each with its turn. Those of one turn are made at the same time.
func writesIn(stretches []stretch, depot int) iter.Seq2[int32, Write] {
	return func(yield func(int32, Write) bool) {
		var turn int32
		for _, s := range stretches {
			for index := s.from; index < s.to; index, turn = index+1, turn+1 {
				if !yield(turn, s.of.Write(depot, index)) {
					return
				}
			}
		}
	}
}

// unreplaced is [writesIn] without the values that some depot of a group sees and then writes over.
func (w *Workload) unreplaced(stretches []stretch, depot int, group []int) iter.Seq[Write] {
	last := w.lastTurns(stretches, group)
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
		for turn, write := range writesIn(stretches, depot) {
			for f, v := range write.Set {
				if v != 0 {
					row := &last[w.rowOf(write.Doc)]
					row[f] = max(row[f], turn)
				}
			}
		}
	}
	return last
}
