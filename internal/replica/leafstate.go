package replica

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
)

// entrance is a leaf's way from an empty or old disk. It answers no client until it holds all that a current upstream did
// since it began to join, and all that its upstream knows it to have written.
type entrance struct {
	joiningSince time.Time
	// enough is an epoch whose vote must have begun since then. On a link too thin for any update, that has to do. It is zero until one is known.
	enough uint64
}

func (l *leafing) join() {
	r, lacksOwn := l.r, l.lacksOwn()
	if _, behind := r.store.Behind(); behind == nil && lacksOwn && !r.chores.superblock.running {
		r.log.Warn("the upstream has writes of this leaf's that this disk lacks, so the disk is an old copy. It turns clients away until it has caught up")
		r.store.JoinAgain()
		l.entrance = entrance{joiningSince: r.host.Now()}
		l.doubt()
	}
	if !r.catchup.TurnsClientsAway() && !lacksOwn && (!l.AsOf().IsZero() || r.vouched()) {
		r.catchup.MadeUpForCopy()
	}
	if !r.catchup.TurnsClientsAway() || !l.InMajority() {
		return
	}
	if l.enough == 0 {
		l.enough = l.Upstream().Epoch.Number + 2
	}
	caughtUp := !l.AsOf().IsZero() || r.epoch.Number >= l.enough
	if caughtUp && !lacksOwn && r.chores.superblock.ready(r) && !r.chores.dropping && !r.damaged() {
		r.resumeStore(false, func() {})
	}
}

// lacksOwn reports whether the upstream has shown changes of this leaf's that the disk has no cause to lack.
func (l *leafing) lacksOwn() bool {
	up, s := l.Upstream(), l.r.store
	if up == nil || len(up.Own) == 0 {
		return false
	}
	explained := catchup.MayLack(s)
	if other, settled := l.r.sibling(); other != nil { // it writes under the same name
		up.Own = slices.DeleteFunc(up.Own, func(d clock.Dot) bool { return other.store.Seq(d.Writer) >= d.Seq })
	} else if !settled {
		return false
	}
	up.Own = slices.DeleteFunc(up.Own, func(d clock.Dot) bool { return s.Shows(d) || slices.Contains(explained, d.Writer) })
	return len(up.Own) > 0
}

// decide stands in for [catchup.Tracker.Decide]. To its own chores, a leaf that keeps its pace is current.
func (l *leafing) decide() catchup.Verdict {
	r, state := l.r, api.StateCurrent
	_, behind := r.store.Behind()
	switch {
	case r.catchup.TurnsClientsAway():
		state = api.StateJoining
	case !l.InMajority() || r.members.ShutOut() || !l.Follows(l.Upstream().Epoch) || !l.MayTakeUpdates():
		state = api.StateOffline
	case r.newest() != r.epoch || r.cfg.Follow.leadsFrom(r.manifest) || behind != nil || r.store.Failure() != nil || r.damaged() || l.lacksPrefixes():
		state = api.StateRejoining
	case l.IsCatchingUp() && l.IsHeldBack():
		return catchup.Verdict{State: api.StateRejoining, Shown: api.StatePaced}
	case l.IsCatchingUp():
		state = api.StateRejoining
	case r.losses.InDispute():
		return catchup.Verdict{State: state, Shown: api.StateRejoining}
	case r.host.Now().Sub(l.AsOf()) > leaf.FreshFor || l.Upstream().Epoch != r.epoch:
		return catchup.Verdict{State: state, Shown: api.StatePaced}
	}
	return catchup.Verdict{State: state, Shown: state}
}

// show adds the leaf's part to a status.
func (l *leafing) show(s *api.Status) {
	r := l.r
	s.Leaf, s.Compaction = l.Status(), api.Compaction{}
	s.Leaf.Share = api.Share{Read: r.cfg.Share.Read, Write: r.cfg.Share.Write}
	if s.Raise(l.Alarms()...); s.State == api.StatePaced {
		s.Rejoin = nil
	}
	if l.forwarder != nil {
		s.Raise(l.forwarder.Alarm())
	}
	if s.State == api.StateJoining && !l.InMajority() && r.host.Now().Sub(l.joiningSince) > catchup.AlarmAfter {
		s.Raise(api.Alarm{Code: api.AlarmJoinBlocked, Text: "this leaf has an empty or an old disk, and no upstream that is current, so it cannot tell what it lacks. " +
			"Check its link, the addresses given as --upstream, and that those depots run a release that has leaves"})
	}
}

// markUpstream fills in the one member of which a leaf has word.
func (l *leafing) markUpstream(members []api.Member) {
	for _, n := range l.Neighbours() {
		if i := slices.IndexFunc(members, func(m api.Member) bool { return m.Name == n.Name }); i >= 0 {
			m := &members[i]
			m.Neighbour, m.InTouch, m.Reachable, m.State, m.Epoch = true, true, true, n.State, n.Epoch.Number
			m.LastHeard = l.r.TimeOfDay().Add(-min(l.r.host.Quiet(n.Link), leaf.FreshFor)).UTC()
		}
	}
}
