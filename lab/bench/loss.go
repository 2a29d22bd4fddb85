package bench

import (
	"slices"
)

// A run on many machines goes on when some are lost, as the swarm would. A lost depot is in no figure, and nobody waits
// for its writes. The rules that need its account of them are judged as far as they can be: see [judge.judgeTallies].

// A Loss is a depot whose machine stopped answering.
type Loss struct {
	Depot int    `json:"depot"`
	Host  string `json:"host"`
	// Step and Phase are where the others found it gone.
	Step  string `json:"step"`
	Phase Phase  `json:"phase"`
}

// noteLosses follows each step.
func (d *depot) noteLosses(step string) {
	for _, depot := range d.seat.Absent() {
		if !d.record.hasLost(depot) {
			d.say("LOST depot %d, on %s, at %q; going on without it", depot, d.hostOf(depot), step)
			d.note(func(r *Record) { r.Losses = append(r.Losses, Loss{depot, d.hostOf(depot), step, d.phase}) })
		}
	}
}

func (r *Record) hasLost(depot int) bool {
	return slices.ContainsFunc(r.Losses, func(l Loss) bool { return l.Depot == depot })
}

// present lists the depots that took part in the last step. It belongs to the script's goroutine.
func (d *depot) present() []int {
	return slices.DeleteFunc(d.inTouch(d.index, -1), func(depot int) bool { return slices.Contains(d.seat.Absent(), depot) })
}

// leads reports whether the depot is the first of those. It does what only one need do.
func (d *depot) leads() bool { return d.index == d.present()[0] }

// lead has the leading depot do something, and the next do it again if that one is lost meanwhile.
func (d *depot) lead(name string, do func() error) {
	for leader := -1; d.halted == nil && leader != d.present()[0]; {
		leader = d.present()[0]
		d.step(name, func() error {
			if d.index != leader {
				return nil
			}
			return do()
		})
	}
}

// living leaves out of some depots those that are known to be lost, even in the middle of a step.
func (d *depot) living(depots []int) []int {
	return slices.DeleteFunc(slices.Clone(depots), d.seat.IsLost)
}
