package replica

import (
	"maps"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// maxTimeToLeave is how long a depot that has neighbours may pass on none of its waiting
// changes before that raises an alarm. It is twice the time that is promised for all of them.
const maxTimeToLeave = 2 * time.Minute

// leaving watches this disk's changes on their way to other depots.
type leaving struct {
	checkedAt time.Time
	shared    clock.Vector // sharing.shared at that time
	// stuckFor is for how long, since any last left, changes have waited while there was a neighbour.
	// It adds up across links, since a fault that keeps changes at home may well drop those too.
	stuckFor time.Duration
}

func (r *Replica) watchLeaving() {
	l, now := &r.leaving, r.host.Now()
	if now.Sub(l.checkedAt) < time.Second {
		return
	}
	l.checkedAt = now
	switch unsent, _ := r.Unsent(); {
	case unsent == 0 || !maps.Equal(l.shared, r.sharing.shared):
		l.stuckFor = 0
	case len(r.mesh.Neighbours()) > 0, r.leaf != nil && r.leaf.Upstream() != nil:
		l.stuckFor += time.Second
	}
	l.shared = r.sharing.shared
}

func (r *Replica) leavingAlarm() api.Alarm {
	if r.leaving.stuckFor < maxTimeToLeave {
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmWritesNotLeaving, "this depot's writes are not leaving it: it has had neighbours for over %v, and none of them has taken any. "+
		"Up to %d changes exist nowhere else. Check its uplink, that --uplink is true, and its neighbours' disks", maxTimeToLeave, r.Unshared().Unsent)
}
