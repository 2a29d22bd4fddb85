package metrics

import (
	"context"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
)

// stateOutOfTouch is the state of a depot that the hub has lost word of.
const stateOutOfTouch = "out_of_touch"

// reporters is about how many hubs report each depot, once there are more than that. Otherwise 600
// depots that can all be dialled would make over a million series. See journal/175-alarms-by-gossip.md.
const reporters = 32

// readDepots gives a hub's word of each depot, since Prometheus cannot reach one that is behind NAT.
func (s scraper) readDepots(ctx context.Context, out sink) error {
	members, err := s.node.Members(ctx)
	if err == nil {
		out.depots(s.node.Name(), members)
	}
	return err
}

func (out sink) depots(name string, members []api.Member) {
	i := slices.IndexFunc(members, func(m api.Member) bool { return m.Name == name })
	if i < 0 || !members[i].Reachable {
		return
	}
	hubs := 0
	for _, m := range members {
		if m.Reachable && m.InTouch {
			hubs++
		}
	}
	self := members[i]
	for _, m := range members {
		// Each pair has its own draw, so few series move when a hub comes or goes.
		draw := float64(xxh3.HashString(name+"\x00"+m.Name)) / math.MaxUint64
		if !m.Removed && draw*float64(hubs) <= reporters {
			out.depot(m, self)
		}
	}
}

func (out sink) depot(m, self api.Member) {
	const state = "1 for the state that a depot last said it was in, or for out_of_touch."
	if !m.LastHeard.IsZero() { // a node has always just heard of itself
		out.gauge("tideline_depot_silence_seconds", "The age of this hub's latest word of a depot.", max(0, self.LastHeard.Sub(m.LastHeard).Seconds()), "depot", m.Name)
	}
	if !m.InTouch { // what it last said may no longer be true
		out.gauge("tideline_depot_state", state, 1, "depot", m.Name, "state", stateOutOfTouch)
		return
	}
	out.gauge("tideline_depot_state", state, 1, "depot", m.Name, "state", m.State)
	out.gauge("tideline_depot_lag_seconds", "How long a depot has waited for changes that most of its neighbours have.", m.LagSeconds, "depot", m.Name)
	out.flag("tideline_depot_alarms_known", "0 while this hub has no word of a depot's alarms.", m.AlarmCodes != nil, "depot", m.Name)
	for _, code := range m.AlarmCodes {
		out.gauge("tideline_depot_alarm", "1 for each code of alarm that a depot has.", 1, "depot", m.Name, "code", string(code))
	}
}
