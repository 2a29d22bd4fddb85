package membership

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// Newcomers count toward a majority, since an epoch that this node has not heard of may have seated them. So when
// some are lost, a majority of the voters may be stale, and the epoch that seated those would be the last.
//
// The voters then make sure, by a ballot, that there is no such epoch. The ballot's owner lists the absent newcomers as
// joining again, so that they are neither counted nor seated. Each corrects its own listing when it returns.
//
// If some of them have restarted, they may be no quorum. They then go on only if those that are away, newcomers included, could
// be no majority of any such epoch. Nobody else can then be fresh, and they risk no more than they would with no newcomers.
//
// A sole voter never does this. It has nobody to ask, and is most likely a founder that is cut off from its swarm.

// deferral is a voter's progress toward that.
type deferral struct {
	checkedAt time.Time
	// dueAt is when the newcomers will have been missed for long enough, or zero if none is.
	dueAt time.Time
	write host.Chore
}

func (m *Members) deferAbsentNewcomers() {
	d, now := &m.deferral, m.host.Now()
	if now.Sub(d.checkedAt) < rollCallEvery || !d.write.Ready() {
		return
	}
	d.checkedAt = now
	switch absent, outnumbered := m.missedNewcomers(); {
	case len(absent) == 0:
		d.dueAt = time.Time{}
	case d.dueAt.IsZero():
		d.dueAt = now.Add(deferNewcomersAfter)
	case !m.compact.NewestAt().Before(d.dueAt), !outnumbered && !now.Before(d.dueAt) && m.compact.LacksQuorum():
		d.dueAt = time.Time{}
		m.log.Warn("these newcomers are out of touch, and will get no vote until they return", "depots", absent)
		d.write.Start("put off the votes of absent newcomers", func(context.Context) error {
			for _, name := range absent {
				if _, err := m.store.WriteSystem(roster.Deferral(name)); err != nil {
					return err
				}
			}
			return nil
		}, nil)
	}
	m.compact.Inquire(d.dueAt)
}

// missedNewcomers lists those that are out of touch, if the node would have a majority but for them.
// outnumbered reports that they and the voters that are away are more than the voters in touch. No depot counts that has been removed.
func (m *Members) missedNewcomers() (absent []string, outnumbered bool) {
	if len(m.newcomers) == 0 || len(m.manifest.Voters) == 1 || m.mesh.InMajority() {
		return nil, false
	}
	inTouch := map[string]bool{}
	for _, p := range m.mesh.Presence() {
		inTouch[p.Name] = p.InTouch
	}
	away := slices.DeleteFunc(slices.Clone(m.manifest.Voters), func(v epoch.Voter) bool { return inTouch[v.Name] })
	if 2*len(away) >= len(m.manifest.Voters) {
		return nil, false
	}
	for _, v := range m.newcomers {
		if !inTouch[v.Name] {
			absent = append(absent, v.Name)
		}
	}
	return absent, len(away)-len(m.replaced)+len(absent) > len(m.manifest.Voters)-len(away)
}
