package replica

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/api"
)

// ownAlarms lists what the replica itself has for an operator, beside the alarms of its parts. Some may be zero.
func (r *Replica) ownAlarms() (alarms []api.Alarm) {
	if texts := slices.Sorted(maps.Values(r.epochs.rejected)); len(texts) > 0 { // the other side goes on making epochs, and one says it all
		alarms = append(alarms, api.Alarm{Code: api.AlarmFork, Text: texts[0]})
	}
	if text := r.epochs.unreadable; text != "" {
		alarms = append(alarms, api.Alarm{Code: api.AlarmUpgradeNeeded, Text: text})
	}
	if r.leaf == nil {
		alarms = append(alarms, r.catchup.Alarms()...)
	}
	alarms = append(alarms, r.homes.Alarms()...)
	alarms = append(alarms, r.straggling.outrun, r.ticketAlarm(), r.leafAheadAlarm(), r.removalAlarm(), r.clock.Alarm(r.company.Neighbours()), r.clock.GraceAlarm(), r.sizeAlarm(), r.litterAlarm(), r.leavingAlarm(), r.losses.DisputeAlarm(), r.lapsed.Alarm(), r.homecoming.Alarm())
	return append(alarms, r.members.IntentAlarms()...)
}

// namedKeys is how many an alarm lists.
const namedKeys = 16

func (r *Replica) litterAlarm() api.Alarm {
	keys := r.store.Littered()
	if len(keys) == 0 {
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmDocumentLittered, "documents have had very many counters or conditionally written fields removed, and keep a mark of each, %d in all: %.300q. "+
		"They grow slow, and will come to refuse such fields. Delete each and put it again, in one batch", len(keys), keys[:min(len(keys), namedKeys)])
}

func (r *Replica) sizeAlarm() api.Alarm {
	keys := r.store.Oversized()
	if len(keys) == 0 {
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmDocumentOversized, "concurrent writes have taken documents past the size limit, %d in all: %.300q. "+
		"They can be read, but take only writes that shrink them", len(keys), keys[:min(len(keys), namedKeys)])
}
