package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// A hole may be filled while some node has the real changes. So an epoch follows at once, which makes all nodes
// agree, and then any that had the real changes lists them in the quarantine. See [crdt.Mark].

const (
	// Nodes take turns at both, so that one usually does it for all.
	givenUpTurn, givenUpTurns = 2 * time.Second, 8
	askVerdictEvery           = 10 * time.Second
)

// givenUpPause is how long this node leaves it to others.
func (r *Replica) givenUpPause() time.Duration {
	place := slices.IndexFunc(r.members.list, func(m roster.Member) bool { return m.Name == r.cfg.Store.Name })
	return time.Duration(1+max(place, 0)%givenUpTurns) * givenUpTurn
}

// mayHoldAHole reports that some changes beyond the cut are of a writer that has lost some.
func (r *Replica) mayHoldAHole() bool {
	return slices.ContainsFunc(r.members.losses, func(l roster.Reported) bool {
		w := clock.WriterID(l.Writer)
		return r.store.Seq(w) > r.manifest.Cut[w]
	})
}

// mayFoldDifferently allows for a report that came with the cut's last changes, and has yet to be read.
func (r *Replica) mayFoldDifferently() bool {
	return r.mayHoldAHole() || r.members.changed.Load() || r.members.read.running
}

// askVerdict asks for an epoch if this node holds a filled hole that none has decided on.
func (r *Replica) askVerdict() {
	c := &r.chores
	if c.askingVerdict || !c.verdict.ready(r) || r.state != api.StateCurrent || !r.mayHoldAHole() {
		return
	}
	var awaits bool
	c.verdict.start(r, "look for filled holes", func(ctx context.Context) (err error) {
		awaits, err = r.store.AwaitsVerdict(ctx)
		return err
	}, func(error) {
		c.verdict.notBefore = r.host.Now().Add(r.givenUpPause())
		hasWaited := c.verdictDueOn == r.epoch
		if c.verdictDueOn = (epoch.ID{}); !awaits {
			return
		}
		if c.verdictDueOn = r.epoch; !hasWaited {
			return
		}
		c.askingVerdict = true
		r.Compact(func(epoch.ID, error) {
			c.askingVerdict, c.verdict.notBefore = false, r.host.Now().Add(askVerdictEvery)
		})
	})
}

// listGivenUp waits its turn after the node has caught up, and so hears of what others have listed.
func (r *Replica) listGivenUp() {
	c, now := &r.chores, r.host.Now()
	switch {
	case r.state == api.StateOffline || !r.store.MayHaveGivenUp():
		c.givenUpSince = time.Time{}
	case r.state != api.StateCurrent || !c.givenUp.ready(r):
	case c.givenUpSince.IsZero():
		c.givenUpSince = now
	case now.Sub(c.givenUpSince) >= r.givenUpPause():
		c.givenUpSince = time.Time{}
		c.givenUp.start(r, "list writes that had been given up", func(context.Context) error { return r.store.ListGivenUp() }, nil)
	}
}
