package sim

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
)

// clocks is what the depot's machine says of itself. Half the machines say nothing, as on other systems than Linux.
func (d *depot) clocks() walltime.Machine {
	if d.Name[0]%2 == 0 {
		return walltime.Machine{}
	}
	machine := uint64(slices.Index(d.s.world.Nodes(), d.Node)+1) << 32
	return walltime.Machine{
		Slept:  func() time.Duration { return 0 },
		Uptime: func() (uint64, time.Duration) { return machine + d.boots, d.s.now() },
	}
}

// markPostponed counts the deadlines that depots have written again, because their clocks were or may have been slow.
const markPostponed = "time: a deadline was postponed"

// notePostponement is told of each of a depot's own changes. Package model knows only clients' writes, so it cannot
// say what a key must show once its deadline has been postponed. It still requires in the end that no value has been lost.
func (d *depot) notePostponement(w *write) {
	for _, c := range w.changes {
		if w.request != nil || !slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return e.Kind == crdt.Expiry }) || c.isRecovery() {
			continue
		}
		d.s.marks[markPostponed]++
		d.s.clients.postponed[c.key] = true
		for _, e := range c.entries {
			if e.Kind == crdt.Expiry {
				d.s.rules.MoveDeadline(c.key, d.Name, e.Deadline())
			}
		}
	}
}
