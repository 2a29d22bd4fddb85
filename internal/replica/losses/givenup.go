package losses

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
func (ls *Losses) givenUpPause() time.Duration {
	place := slices.IndexFunc(ls.members.List(), func(m roster.Member) bool { return m.Name == ls.node.Name })
	return time.Duration(1+max(place, 0)%givenUpTurns) * givenUpTurn
}

// MayHoldAHole reports that some changes beyond the cut are of a writer that has lost some.
func (ls *Losses) MayHoldAHole() bool {
	return slices.ContainsFunc(ls.members.Losses(), func(l roster.Reported) bool {
		w := clock.WriterID(l.Writer)
		return ls.store.Seq(w) > ls.node.Cut()[w]
	})
}

// MayFoldDifferently allows for a report that came with the cut's last changes, and has yet to be read.
func (ls *Losses) MayFoldDifferently() bool {
	return ls.MayHoldAHole() || ls.members.Outdated()
}

// askVerdict asks for an epoch if this node holds either version of a hole that none has decided on.
// None may come for long, so it first names the filled holes on the roster.
func (ls *Losses) askVerdict() {
	if ls.node.IsLeaf || !ls.Verdict.Ready() || ls.node.State() != api.StateCurrent || !ls.MayHoldAHole() {
		return
	}
	var open crdt.Marks
	dueOn, known, losses := ls.verdictDueOn, ls.filledHoles(), ls.members.Losses()
	hasWaited := dueOn == ls.node.Epoch()
	ls.Verdict.Start("look for filled holes", func(ctx context.Context) (err error) {
		if open, err = ls.store.Repairs.OpenHoles(ctx); err != nil || !hasWaited {
			return err
		}
		return ls.nameHoles(known.Lack(open), losses)
	}, func(error) {
		now := ls.host.Now()
		ls.Verdict.Pause(ls.givenUpPause())
		if ls.verdictDueOn = (epoch.ID{}); len(open) == 0 && !ls.InDispute() {
			return
		}
		if ls.verdictDueOn = ls.node.Epoch(); dueOn != ls.node.Epoch() || ls.askingVerdict || now.Sub(ls.verdictAsked) < askVerdictEvery {
			return
		}
		ls.askingVerdict = true
		ls.node.Compact(func(epoch.ID, error) { ls.askingVerdict, ls.verdictAsked = false, ls.host.Now() })
	})
}

// nameHoles runs beside the loop.
func (ls *Losses) nameHoles(holes crdt.Marks, losses []roster.Reported) error {
	for _, h := range holes {
		if i := slices.IndexFunc(losses, func(l roster.Reported) bool { return l.Writer == roster.Writer(h.Writer) }); i >= 0 {
			filled := roster.Loss{Filled: map[clock.Seq]clock.Seq{h.To: h.From}}
			if _, err := ls.store.WriteSystem(roster.LossPatch(losses[i].Member, losses[i].Writer, filled)); err != nil {
				return err
			}
		}
	}
	return nil
}

// filledHoles is the holes that the roster names, as far as they lie between this node's cut and its clock.
func (ls *Losses) filledHoles() (holes crdt.Marks) {
	for _, l := range ls.members.Losses() {
		w := clock.WriterID(l.Writer)
		for to, from := range l.Filled {
			if h := (crdt.Mark{Writer: w, From: max(from, ls.node.Cut()[w]), To: min(to, ls.store.Seq(w))}); h.From < h.To {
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
func (ls *Losses) lookForDispute() {
	next := dispute{holes: ls.filledHoles(), falls: ls.store.Falls()}
	if len(next.holes) == 0 {
		ls.dispute = dispute{}
	} else if ls.disputing.Ready() && (!slices.Equal(next.holes, ls.dispute.holes) || next.falls != ls.dispute.falls) {
		ls.disputing.Start("look for writes that others have given up", func(ctx context.Context) (err error) {
			next.holds, err = ls.store.Repairs.HoldsBeneath(ctx, next.holes)
			return err
		}, func(err error) {
			if err == nil {
				ls.dispute = next
			}
		})
	}
}

// InDispute reports that other nodes with this one's clock show other documents, and that the next epoch may take their side.
// Clients are told that it is stale. To its peers it stays current, since that epoch may need it.
func (ls *Losses) InDispute() bool { return ls.dispute.holds }

// DisputeAlarm is zero unless the node is in dispute.
func (ls *Losses) DisputeAlarm() api.Alarm {
	if !ls.InDispute() {
		return api.Alarm{}
	}
	return api.Alarm{Code: api.AlarmWritesDisputed, Text: "this node has writes that other depots have given up for lost, so it is stale until the next epoch. " +
		"They will then show everywhere, or be listed in the quarantine as recovered"}
}

// listGivenUp waits its turn after the node has caught up, and so hears of what others have listed.
func (ls *Losses) listGivenUp() {
	now := ls.host.Now()
	switch {
	case ls.node.State() == api.StateOffline || !ls.store.Repairs.MayHaveGivenUp():
		ls.givenUpSince = time.Time{}
	case ls.node.State() != api.StateCurrent || !ls.givenUp.Ready():
	case ls.givenUpSince.IsZero():
		ls.givenUpSince = now
	case now.Sub(ls.givenUpSince) >= ls.givenUpPause():
		ls.givenUpSince = time.Time{}
		ls.givenUp.Start("list writes that had been given up", func(context.Context) error { return ls.store.Repairs.ListGivenUp() }, nil)
	}
}
