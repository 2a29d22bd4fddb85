package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// A removal that is cut short leaves its intent on the roster, and that keeps a newcomer from its seat, or all seats as they are. No time can
// end it, since the remover may have finished, and have yet to pass that on. So it lasts until the remover is back, or is
// itself removed, or an operator finishes the removal. Meanwhile it is an alarm.

// intents follows the removals that have been begun, and neither finished nor taken back.
type intents struct {
	open []openIntent
	// checked says that this node has found none of them to be dead.
	checked bool
	drop    chore
}

type openIntent struct {
	member  string
	remover roster.Writer
	seenAt  time.Time
}

func (in *intents) note(list roster.Roster, now time.Time) {
	before := in.open
	in.open, in.checked = nil, false
	for _, m := range list {
		if m.Removed {
			continue
		}
		for _, remover := range slices.Sorted(maps.Keys(m.Removers)) {
			intent := openIntent{m.Name, remover, now}
			if i := slices.IndexFunc(before, func(o openIntent) bool { return o.member == m.Name && o.remover == remover }); i >= 0 {
				intent = before[i]
			}
			in.open = append(in.open, intent)
		}
	}
}

// depotOf names the depot that a writer ran at, or is empty if the node cannot tell.
func (r *Replica) depotOf(w roster.Writer) (depot string) {
	r.store.WrittenBy(clock.Vector{clock.WriterID(w): 1}, func(name string) bool {
		depot = name
		return false
	})
	return depot
}

// dropDeadIntents takes back those that nobody can finish. It waits for a proof, since the node may lack a removal that was finished.
func (r *Replica) dropDeadIntents() {
	m, in := &r.members, &r.members.intents
	if !r.catchup.Proved() || in.checked || m.unread || m.changed.Load() || m.read.running || !in.drop.ready(r) {
		return
	}
	for _, intent := range in.open {
		remover := m.list.Find(r.depotOf(intent.remover))
		earlierStart := remover.Name == r.cfg.Store.Name && intent.remover != roster.Writer(r.cfg.Store.Writer)
		if earlierStart || remover.Removed {
			in.drop.start(r, "take back a removal that was cut short", func(context.Context) error {
				_, err := r.store.WriteSystem(roster.Intent(intent.member, intent.remover, false))
				return err
			}, nil)
			return
		}
	}
	in.checked = true
}

func (r *Replica) intentAlarms() (alarms []string) {
	for _, intent := range r.members.intents.open {
		if r.host.Now().Sub(intent.seenAt) > unfinishedAfter {
			alarms = append(alarms, fmt.Sprintf("%[1]s began to remove %[2]s and has not been heard to finish, so no epoch gives %[2]s a vote, or changes the voters if it has one. "+
				"To finish it, run: tideline members remove %[2]s. To take it back, bring %[1]s back, or remove that one if it is gone for good",
				r.depotOf(intent.remover), intent.member))
		}
	}
	return alarms
}
