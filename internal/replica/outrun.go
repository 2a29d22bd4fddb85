package replica

import (
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// judgeFetchAfter is the least time for which a fetch is watched, before its link is called too slow.
const judgeFetchAfter = time.Minute

// noteOutrun compares the rate of a fetch with that at which the swarm wrote what it brings.
func (r *Replica) noteOutrun() {
	alarm, target := &r.straggling.outrun, r.absence.sighted
	if r.state == api.StateCurrent {
		*alarm = api.Alarm{}
	}
	if !r.epochs.fetching || r.manifest == nil || target == nil || r.absence.sightedID != r.rejoin.Target() {
		return
	}
	p, writtenIn := r.rejoin.Progress(), time.Duration(target.Time-r.manifest.Time)*time.Millisecond
	if p.Elapsed < judgeFetchAfter || p.Left == 0 || p.BytesFetched == 0 || writtenIn <= 0 {
		return
	}
	takes := p.Elapsed + p.Left
	if takes <= writtenIn {
		*alarm = api.Alarm{}
	} else if p.Elapsed > writtenIn && r.newest() != r.rejoin.Target() {
		carried := float64(p.BytesFetched) * 8 / 1000 / p.Elapsed.Seconds()
		*alarm = api.Alarmf(api.AlarmLagging, "this depot is falling further behind: the swarm's writes need %.0f kbit/s, and it has been fetching them at %.0f kbit/s. "+
			"Give it a faster or steadier link, raise its --downlink, or make it a partial leaf", carried*takes.Seconds()/writtenIn.Seconds(), carried)
	}
}
