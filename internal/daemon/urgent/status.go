package urgent

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/replica"
)

// Status is the bulk's, with the lane's state, its alarms, and what only it holds.
func (l *Leaf) Status(ctx context.Context, fullClock bool) (api.Status, error) {
	s := l.state.Load()
	status, err := l.Node.Status(ctx, fullClock)
	if err != nil || len(s.prefixes) == 0 {
		return status, err
	}
	urgent := &api.UrgentStatus{Prefixes: s.prefixes, State: api.StateJoining}
	status.Leaf = new(*status.Leaf) // the node may give its own to others too
	if status.Leaf.Urgent = urgent; s.changing && status.State != api.StateJoining {
		status.State, status.Stale = api.StateRejoining, true
	}
	if s.lane == nil {
		return status, nil
	}
	lane, err := s.lane.Status(ctx, false)
	if err != nil {
		return status, err
	} else if !s.changing {
		urgent.State, urgent.AgeSeconds = lane.State, lane.Leaf.AgeSeconds
	}
	u := &status.Unshared
	u.Changes, u.Unsent, u.Seconds = u.Changes+lane.Unshared.Changes, u.Unsent+lane.Unshared.Unsent, max(u.Seconds, lane.Unshared.Seconds)
	status.Alarms, status.AlarmCodes = slices.Clip(status.Alarms), slices.Clip(status.AlarmCodes)
	for i, code := range lane.AlarmCodes {
		if !slices.Contains(status.AlarmCodes, code) {
			status.Alarms, status.AlarmCodes = append(status.Alarms, "for the urgent prefixes: "+lane.Alarms[i]), append(status.AlarmCodes, code)
		}
	}
	return status, nil
}

// Stats is the bulk's, with what only the lane holds.
func (l *Leaf) Stats(ctx context.Context) (replica.Stats, transport.Stats, error) {
	stats, links, err := l.Node.Stats(ctx)
	if n := l.state.Load().lane; n != nil && err == nil {
		var lane replica.Stats
		lane, _, err = n.Stats(ctx)
		stats.Unshared, stats.Unsent, stats.Store.Failure = stats.Unshared+lane.Unshared, stats.Unsent+lane.Unsent, cmp.Or(stats.Store.Failure, lane.Store.Failure)
	}
	return stats, links, err
}

// Stuck is [node.Node.Stuck], of either.
func (l *Leaf) Stuck() error {
	if s := l.state.Load(); s.lane != nil && !s.changing {
		return cmp.Or(l.Node.Stuck(), s.lane.Stuck())
	}
	return l.Node.Stuck()
}
