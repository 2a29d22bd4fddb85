package membership

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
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
	drop    host.Chore
}

type openIntent struct {
	member  string
	remover roster.Writer
	seenAt  time.Time
}

func (in *intents) note(list roster.Roster, now time.Time) {
	before := in.open
	in.open, in.checked = nil, false
	for _, member := range list {
		if member.Removed {
			continue
		}
		for _, remover := range slices.Sorted(maps.Keys(member.Removers)) {
			intent := openIntent{member.Name, remover, now}
			if i := slices.IndexFunc(before, func(o openIntent) bool { return o.member == member.Name && o.remover == remover }); i >= 0 {
				intent = before[i]
			}
			in.open = append(in.open, intent)
		}
	}
}

// depotOf names the depot that a writer ran at, or is empty if the node cannot tell.
func (m *Members) depotOf(w roster.Writer) (depot string) {
	m.store.WrittenBy(clock.Vector{clock.WriterID(w): 1}, func(name string) bool {
		depot = name
		return false
	})
	return depot
}

// dropDeadIntents takes back those that nobody can finish. It waits for a proof, since the node may lack a removal that was finished.
func (m *Members) dropDeadIntents() {
	in := &m.intents
	if !m.catchup.Proved() || in.checked || m.unread || m.Outdated() || !in.drop.Ready() {
		return
	}
	for _, intent := range in.open {
		remover := m.list.Find(m.depotOf(intent.remover))
		earlierStart := remover.Name == m.cfg.Self.Name && intent.remover != roster.Writer(m.cfg.Self.Writer)
		if earlierStart || remover.Removed {
			in.drop.Start("take back a removal that was cut short", func(context.Context) error {
				_, err := m.store.WriteSystem(roster.Intent(intent.member, intent.remover, false))
				return err
			}, nil)
			return
		}
	}
	in.checked = true
}

// IntentAlarms tells of the removals that were cut short.
func (m *Members) IntentAlarms() (alarms []api.Alarm) {
	for _, intent := range m.intents.open {
		if m.host.Now().Sub(intent.seenAt) > UnfinishedAfter {
			alarms = append(alarms, api.Alarmf(api.AlarmRemovalUnfinished, "%[1]s began to remove %[2]s and has not been heard to finish, so no epoch gives %[2]s a vote, or changes the voters if it has one. "+
				"To finish it, run: tideline members remove %[2]s. To take it back, bring %[1]s back, or remove that one if it is gone for good",
				m.depotOf(intent.remover), intent.member))
		}
	}
	return alarms
}
