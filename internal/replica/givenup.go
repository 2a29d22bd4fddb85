package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// A hole may be filled while some node has the real changes. So an epoch follows at once, which makes all nodes
// agree, and then any that had the real changes lists them in the quarantine. Until then it is stale. See [crdt.Mark].

const (
	// Nodes take turns at both, so that one usually does it for all.
	givenUpTurn, givenUpTurns = 2 * time.Second, 8
	askVerdictEvery           = 10 * time.Second
)

// givenUpPause is how long this node leaves it to others.
func (r *Replica) givenUpPause() time.Duration {
	place := slices.IndexFunc(r.members.List(), func(m roster.Member) bool { return m.Name == r.cfg.Store.Name })
	return time.Duration(1+max(place, 0)%givenUpTurns) * givenUpTurn
}

// mayHoldAHole reports that some changes beyond the cut are of a writer that has lost some.
func (r *Replica) mayHoldAHole() bool {
	return slices.ContainsFunc(r.members.Losses(), func(l roster.Reported) bool {
		w := clock.WriterID(l.Writer)
		return r.store.Seq(w) > r.manifest.Cut[w]
	})
}

// mayFoldDifferently allows for a report that came with the cut's last changes, and has yet to be read.
func (r *Replica) mayFoldDifferently() bool {
	return r.mayHoldAHole() || r.members.Outdated()
}

// askVerdict asks for an epoch if this node holds either version of a hole that none has decided on.
// None may come for long, so it first names the filled holes on the roster.
func (r *Replica) askVerdict() {
	c := &r.chores
	if r.leaf != nil || !c.verdict.ready(r) || r.state != api.StateCurrent || !r.mayHoldAHole() {
		return
	}
	var open crdt.Marks
	dueOn, known, losses := c.verdictDueOn, r.filledHoles(), r.members.Losses()
	hasWaited := dueOn == r.epoch
	c.verdict.start(r, "look for filled holes", func(ctx context.Context) (err error) {
		if open, err = r.store.Repairs.OpenHoles(ctx); err != nil || !hasWaited {
			return err
		}
		return r.nameHoles(known.Lack(open), losses)
	}, func(error) {
		now := r.host.Now()
		c.verdict.notBefore = now.Add(r.givenUpPause())
		if c.verdictDueOn = (epoch.ID{}); len(open) == 0 && !r.inDispute() {
			return
		}
		if c.verdictDueOn = r.epoch; dueOn != r.epoch || c.askingVerdict || now.Sub(c.verdictAsked) < askVerdictEvery {
			return
		}
		c.askingVerdict = true
		r.Compact(func(epoch.ID, error) { c.askingVerdict, c.verdictAsked = false, r.host.Now() })
	})
}

// nameHoles runs beside the loop.
func (r *Replica) nameHoles(holes crdt.Marks, losses []roster.Reported) error {
	for _, h := range holes {
		if i := slices.IndexFunc(losses, func(l roster.Reported) bool { return l.Writer == roster.Writer(h.Writer) }); i >= 0 {
			filled := roster.Loss{Filled: map[clock.Seq]clock.Seq{h.To: h.From}}
			if _, err := r.store.WriteSystem(roster.LossPatch(losses[i].Member, losses[i].Writer, filled)); err != nil {
				return err
			}
		}
	}
	return nil
}

// filledHoles is the holes that the roster names, as far as they lie between this node's cut and its clock.
func (r *Replica) filledHoles() (holes crdt.Marks) {
	for _, l := range r.members.Losses() {
		w := clock.WriterID(l.Writer)
		for to, from := range l.Filled {
			if h := (crdt.Mark{Writer: w, From: max(from, r.manifest.Cut[w]), To: min(to, r.store.Seq(w))}); h.From < h.To {
				holes = append(holes, h)
			}
		}
	}
	slices.SortFunc(holes, func(a, b crdt.Mark) int { return a.Dot().Compare(b.Dot()) })
	return holes.Holes()
}

// dispute is the last finding on whether this node has the real changes of holes that others have filled.
type dispute struct {
	holes crdt.Marks
	falls uint64 // see [store.Store.Falls]
	holds bool
}

// lookForDispute renews that finding whenever it may have changed.
func (r *Replica) lookForDispute() {
	c, next := &r.chores, dispute{holes: r.filledHoles(), falls: r.store.Falls()}
	if len(next.holes) == 0 {
		c.dispute = dispute{}
	} else if c.disputing.ready(r) && (!slices.Equal(next.holes, c.dispute.holes) || next.falls != c.dispute.falls) {
		c.disputing.start(r, "look for writes that others have given up", func(ctx context.Context) (err error) {
			next.holds, err = r.store.Repairs.HoldsBeneath(ctx, next.holes)
			return err
		}, func(err error) {
			if err == nil {
				c.dispute = next
			}
		})
	}
}

// inDispute reports that other nodes with this one's clock show other documents, and that the next epoch may take their side.
// Clients are told that it is stale. To its peers it stays current, since that epoch may need it.
func (r *Replica) inDispute() bool { return r.chores.dispute.holds }

func (r *Replica) disputeAlarm() api.Alarm {
	if !r.inDispute() {
		return api.Alarm{}
	}
	return api.Alarm{Code: api.AlarmWritesDisputed, Text: "this node has writes that other depots have given up for lost, so it is stale until the next epoch. " +
		"They will then show everywhere, or be listed in the quarantine as recovered"}
}

// listGivenUp waits its turn after the node has caught up, and so hears of what others have listed.
func (r *Replica) listGivenUp() {
	c, now := &r.chores, r.host.Now()
	switch {
	case r.state == api.StateOffline || !r.store.Repairs.MayHaveGivenUp():
		c.givenUpSince = time.Time{}
	case r.state != api.StateCurrent || !c.givenUp.ready(r):
	case c.givenUpSince.IsZero():
		c.givenUpSince = now
	case now.Sub(c.givenUpSince) >= r.givenUpPause():
		c.givenUpSince = time.Time{}
		c.givenUp.start(r, "list writes that had been given up", func(context.Context) error { return r.store.Repairs.ListGivenUp() }, nil)
	}
}
