package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/membership"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// When damage has taken every copy of some of a node's own writes, the store records a
// loss. This file carries it to the swarm, through the roster:
//
//  1. The damaged node writes a report. Every node then shows an alarm, until an
//     operator clears it.
//  2. If sound writes are stranded behind the lost ones, each other member answers
//     how much of that writer it holds.
//  3. The damaged node releases the stranded writes once the lost ones have come back
//     from a peer, or once no member that is in touch has them.
//
// A depot that is away with the only copy lists it in the quarantine when it returns: see givenup.go.

// answerWithin is how long the stranded writes wait for members that do not answer, or do not send what they hold.
const answerWithin = 20 * time.Second

// tendLosses takes at most one of those steps.
func (r *Replica) tendLosses() {
	r.noteAsked()
	// The roster must show what the last step wrote.
	rosterFresh := !r.members.Outdated()
	if !r.chores.loss.ready(r) || !rosterFresh {
		return
	}
	for _, loss := range r.store.Repairs.Losses() {
		if r.tendOwnLoss(loss) {
			return
		}
	}
	for _, loss := range r.members.Losses() {
		if r.leaf == nil && r.answerLoss(loss) || r.closeReport(loss) {
			return
		}
	}
}

func (r *Replica) tendOwnLoss(loss store.Loss) (started bool) {
	want := r.reportOf(loss)
	listed := want
	listed.Loss = r.members.List().Find(want.Member).Losses[want.Writer]
	// A repair may have dropped part of the roster, and with it members that must answer.
	knowsAllMembers := r.state == api.StateCurrent
	mayFill := loss.Stranded > 0 && knowsAllMembers && !r.awaitsReread() && !r.awaitsMoreOf(loss.Writer)
	switch {
	case loss.Releasable:
		r.release(func() error { return r.store.Repairs.Release(loss, false) })
	case listed.Report == nil || *listed.Report != *want.Report:
		r.writeLoss(want)
	case mayFill && r.hasWaited(loss):
		r.release(func() error { return r.store.Repairs.GiveUp(loss) })
	case mayFill && r.members.List().NobodyHoldsMore(listed, loss.Held):
		r.release(func() error { return r.store.Repairs.Release(loss, true) })
	case loss.Stranded == 0 && !listed.Alarming():
		r.chores.loss.start(r, "forget a loss", func(context.Context) error { return r.store.Repairs.Forget(loss) }, func(error) {
			r.chores.rereadAt = time.Time{} // a last try, before the files that were kept for it go
		})
	default:
		return false
	}
	return true
}

// noteAsked starts the members' time to bring back the lost changes. That runs while this node catches up too, but starts again if it is cut off.
func (r *Replica) noteAsked() {
	if r.state == api.StateOffline || r.state == api.StateJoining {
		clear(r.chores.askedAt)
		return
	}
	for _, loss := range r.store.Repairs.Losses() {
		if _, begun := r.chores.askedAt[loss.Round]; !begun {
			r.chores.askedAt[loss.Round] = r.host.Now()
		}
	}
}

func (r *Replica) hasWaited(loss store.Loss) bool {
	began, begun := r.chores.askedAt[loss.Round]
	return begun && r.host.Now().Sub(began) >= answerWithin
}

func (r *Replica) reportOf(loss store.Loss) roster.Reported {
	report := &roster.Report{
		Round: roster.Round(loss.Round), Found: loss.Found.UnixMilli(),
		Lost: loss.Lost, MaybeMore: loss.MaybeMore, Stranded: loss.Stranded,
	}
	return roster.Reported{Member: r.cfg.Store.Name, Writer: roster.Writer(loss.Writer), Loss: roster.Loss{Report: report}}
}

func (r *Replica) writeLoss(l roster.Reported) {
	r.chores.loss.start(r, "record a loss on the roster", func(context.Context) error {
		for _, answer := range l.Answers {
			if err := r.store.Repairs.CheckCandidates(clock.Dot{Writer: clock.WriterID(l.Writer), Seq: answer.Held}); err != nil {
				return err
			}
		}
		_, err := r.store.WriteSystem(roster.LossPatch(l.Member, l.Writer, l.Loss))
		return err
	}, nil)
}

func (r *Replica) release(how func() error) {
	r.chores.loss.start(r, "release stranded writes", func(context.Context) error { return how() }, func(err error) {
		if !errors.Is(err, store.ErrInCandidate) { // which has changed nothing
			r.resync()
		}
	})
}

// closeReport stops this depot's report from promising stranded writes that its disk knows
// nothing of. The disk has been replaced, or damage has taken the report's last revision.
func (r *Replica) closeReport(loss roster.Reported) (started bool) {
	isIt := func(l store.Loss) bool { return l.Writer == clock.WriterID(loss.Writer) }
	if loss.Member != r.cfg.Store.Name || loss.Report.Stranded == 0 || r.state != api.StateCurrent || slices.ContainsFunc(r.store.Repairs.Losses(), isIt) {
		return false
	}
	closed := *loss.Report
	closed.Stranded, closed.MaybeMore = 0, true
	loss.Loss = roster.Loss{Report: &closed}
	r.chores.loss.notBefore = r.host.Now().Add(membership.AnnounceEvery) // a clone under this name may write it back
	r.writeLoss(loss)
	return true
}

// answerLoss says how much of a damaged node's writer this one holds, once no more is on its way.
func (r *Replica) answerLoss(loss roster.Reported) (started bool) {
	self, writer := r.cfg.Store.Name, clock.WriterID(loss.Writer)
	if loss.Member == self || loss.Report.Stranded == 0 || r.state != api.StateCurrent || r.awaitsMoreOf(writer) {
		return false
	}
	answer := roster.Answer{Round: loss.Report.Round, Held: r.store.Seq(writer)}
	if loss.Answers[self] == answer || loss.Answers[self].Round != answer.Round && !r.closeOldLinks(loss) {
		return false
	}
	loss.Loss = roster.Loss{Answers: map[string]roster.Answer{self: answer}}
	r.writeLoss(loss)
	return true
}

// closeOldLinks reports whether every link that the damaged node had to this one before its report has ended.
// The lost changes may still be in the buffers of such a link, and could arrive after the answer. Once
// each member has done this, they can come only from a member that has answered that it holds them.
func (r *Replica) closeOldLinks(loss roster.Reported) (closed bool) {
	old, begun := r.chores.oldLinks[loss.Report.Round]
	if !begun {
		for _, link := range slices.Sorted(maps.Keys(r.links)) {
			if r.links[link].Name == loss.Member {
				old = append(old, link)
				r.host.Close(link)
			}
		}
		r.chores.oldLinks[loss.Report.Round] = old
	}
	return !slices.ContainsFunc(old, func(link host.Link) bool { _, open := r.links[link]; return open })
}

// awaitsMoreOf reports that a neighbour has more of a writer's changes, or that some have
// arrived and are not in the store yet.
func (r *Replica) awaitsMoreOf(writer clock.WriterID) bool {
	return r.relay.Offered(writer) || r.taker.Applying(writer) || r.leaf == nil && r.upstream.taker.Applying(writer) || r.store.Repairs.SalvageDue()
}

// losses lists the swarm's losses that no operator has cleared. This node's own show
// even if it cannot write its report.
func (r *Replica) losses() (out []api.Loss) {
	all := slices.Clone(r.members.Losses())
	for _, loss := range r.store.Repairs.Losses() {
		own := r.reportOf(loss)
		i := slices.IndexFunc(all, func(l roster.Reported) bool { return l.Member == own.Member && l.Writer == own.Writer })
		if i < 0 {
			all = append(all, own)
		} else {
			all[i].Report = own.Report
		}
	}
	for _, loss := range all {
		if loss.Alarming() {
			out = append(out, r.members.List().Describe(loss))
		}
	}
	return out
}

// namesInAlarm bounds how many depots an alarm lists.
const namesInAlarm = 5

func lossAlarm(l api.Loss) api.Alarm {
	var b strings.Builder
	switch {
	case l.MaybeMore && l.Lost == 0:
		fmt.Fprintf(&b, "damage to the disk of %s may have LOST acknowledged writes that it took just before it stopped, and nothing is left to count them by", l.Node)
	case l.MaybeMore:
		fmt.Fprintf(&b, "damage to the disk of %s has LOST %d acknowledged writes, and perhaps more that it took just before it stopped", l.Node, l.Lost)
	default:
		fmt.Fprintf(&b, "damage to the disk of %s has LOST %d acknowledged writes", l.Node, l.Lost)
	}
	b.WriteString(". Any that another depot holds will come back, or be listed in the quarantine as recovered.")
	if l.Stranded > 0 {
		fmt.Fprintf(&b, " %d later writes are sound, and will show once that depot has asked the others", l.Stranded)
		if n := len(l.WaitingFor); n > 0 {
			fmt.Fprintf(&b, " (%d have yet to answer, such as %s)", n, strings.Join(l.WaitingFor[:min(n, namesInAlarm)], ", "))
		}
		b.WriteString(".")
	}
	fmt.Fprintf(&b, " Check that disk, and then run: tideline losses clear %s", l.ID)
	return api.Alarm{Code: api.AlarmWritesLost, Text: b.String()}
}
