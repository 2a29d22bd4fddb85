package replica

import (
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// judgeFetchAfter is the least time for which a fetch is watched, before its link is called too slow.
const judgeFetchAfter = time.Minute

// pursuit is the fetches that a node has made from one epoch. All but the last were overtaken.
type pursuit struct {
	base epoch.ID
	// began is when the first did, and before what the node had fetched by then.
	began  time.Time
	before int64
}

// noteOutrun compares the time of a pursuit with that in which the swarm wrote what it brings.
func (r *Replica) noteOutrun() {
	alarm, all, target, now := &r.straggling.outrun, &r.straggling.pursuit, r.absence.sighted, r.host.Now()
	if r.state == api.StateCurrent {
		*alarm = api.Alarm{}
	}
	if all.base != r.epoch || r.newest() == r.epoch {
		*all = pursuit{r.epoch, now, r.rejoin.Stats().FetchedBytes}
	}
	if !r.epochs.fetching || r.manifest == nil || target == nil || r.absence.sightedID != r.rejoin.Target() {
		return
	}
	p, writtenIn := r.rejoin.Progress(), time.Duration(target.Time-r.manifest.Time)*time.Millisecond
	elapsed := max(now.Sub(all.began), p.Elapsed)
	if p.Elapsed < judgeFetchAfter || p.Left == 0 || p.BytesFetched == 0 || writtenIn <= 0 {
		return
	}
	hasBetterFigures := alarm.Code != "" && elapsed > p.Elapsed+sourcesAnswerWithin // an overtaken fetch has wasted some bytes
	if elapsed+p.Left <= writtenIn {
		*alarm = api.Alarm{}
	} else if elapsed > writtenIn && r.newest() != r.rejoin.Target() && !hasBetterFigures {
		carried := float64(r.rejoin.Stats().FetchedBytes-all.before) * 8 / 1000 / elapsed.Seconds()
		*alarm = api.Alarmf(api.AlarmLagging, "this depot is falling further behind: the swarm's writes need %.0f kbit/s, and it has been fetching them at %.0f kbit/s. "+
			"Give it a faster or steadier link, raise its --downlink, or make it a partial leaf", carried*(elapsed+p.Left).Seconds()/writtenIn.Seconds(), carried)
	}
}
