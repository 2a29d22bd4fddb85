package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// ownAlarms lists what the replica itself has for an operator, beside the alarms of its parts.
func (r *Replica) ownAlarms() []string {
	alarms := slices.Sorted(maps.Values(r.epochs.rejected))
	alarms = append(alarms, r.catchup.Alarms()...)
	alarms = append(alarms, r.epochs.unreadable, r.ticketAlarm(), r.removalAlarm(), r.clockAlarm(), r.sizeAlarm(), r.litterAlarm(), r.leavingAlarm(), r.disputeAlarm(), r.lapsed.Alarm())
	alarms = append(alarms, r.members.IntentAlarms()...)
	return slices.DeleteFunc(alarms, func(alarm string) bool { return alarm == "" })
}

// namedKeys is how many an alarm lists.
const namedKeys = 16

func (r *Replica) litterAlarm() string {
	keys := r.store.Littered()
	if len(keys) == 0 {
		return ""
	}
	return fmt.Sprintf("documents have had very many counters or conditionally written fields removed, and keep a mark of each, %d in all: %.300q. "+
		"They grow slow, and will come to refuse such fields. Delete each and put it again, in one batch", len(keys), keys[:min(len(keys), namedKeys)])
}

func (r *Replica) sizeAlarm() string {
	keys := r.store.Oversized()
	if len(keys) == 0 {
		return ""
	}
	return fmt.Sprintf("concurrent writes have taken documents past the size limit, %d in all: %.300q. "+
		"They can be read, but take only writes that shrink them", len(keys), keys[:min(len(keys), namedKeys)])
}

// clockOffset is how far this node's clock is ahead of its neighbours', going by their
// median. Where there are two middle ones it goes by the nearer, so that it takes most
// neighbours to call a clock wrong.
func clockOffset(neighbours []mesh.Neighbour) time.Duration {
	var offsets []time.Duration
	for _, n := range neighbours {
		offsets = append(offsets, -n.ClockOffset)
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	low, high := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	return max(low, min(high, 0))
}

func (r *Replica) offsetAlarm() string {
	offset := clockOffset(r.mesh.Neighbours())
	if offset.Abs() <= maxClockOffset {
		return ""
	}
	direction := "ahead of"
	if offset < 0 {
		direction = "behind"
	}
	return fmt.Sprintf("this node's clock is %v %s its neighbours', so if it restarts out of touch, the wrong one of "+
		"two concurrent writes may win, and documents may expire at the wrong time. Check the time service here, or at the neighbour if there is only one", offset.Abs().Round(time.Second), direction)
}
