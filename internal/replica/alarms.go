package replica

import (
	"fmt"
	"maps"
	"slices"
)

// ownAlarms lists what the replica itself has for an operator, beside the alarms of its parts.
func (r *Replica) ownAlarms() []string {
	alarms := slices.Sorted(maps.Values(r.epochs.rejected))
	alarms = append(alarms, r.catchup.Alarms()...)
	alarms = append(alarms, r.epochs.unreadable, r.ticketAlarm(), r.removalAlarm(), r.clock.Alarm(r.mesh.Neighbours()), r.sizeAlarm(), r.litterAlarm(), r.leavingAlarm(), r.disputeAlarm(), r.lapsed.Alarm())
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
