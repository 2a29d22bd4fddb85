package losses

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/membership"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// answerWithin is how long the stranded writes wait for members that do not answer, or do not send what they hold.
const answerWithin = 20 * time.Second

// tendReports takes at most one of the steps in the package's comment.
func (ls *Losses) tendReports() {
	ls.noteAsked()
	// The roster must show what the last step wrote.
	rosterFresh := !ls.members.Outdated()
	if !ls.loss.Ready() || !rosterFresh {
		return
	}
	for _, loss := range ls.store.Repairs.Losses() {
		if ls.tendOwnLoss(loss) {
			return
		}
	}
	for _, loss := range ls.members.Losses() {
		if !ls.node.IsLeaf && ls.answerLoss(loss) || ls.closeReport(loss) {
			return
		}
	}
}

func (ls *Losses) tendOwnLoss(loss store.Loss) (started bool) {
	want := ls.reportOf(loss)
	listed := want
	listed.Loss = ls.members.List().Find(want.Member).Losses[want.Writer]
	// A repair may have dropped part of the roster, and with it members that must answer.
	knowsAllMembers := ls.node.State() == api.StateCurrent
	mayFill := loss.Stranded > 0 && knowsAllMembers && !ls.awaitsReread() && !ls.node.AwaitsMoreOf(loss.Writer)
	switch {
	case loss.Releasable:
		ls.release(func() error { return ls.store.Repairs.Release(loss, false) })
	case listed.Report == nil || *listed.Report != *want.Report:
		ls.writeLoss(want)
	case mayFill && ls.hasWaited(loss):
		ls.release(func() error { return ls.store.Repairs.GiveUp(loss) })
	case mayFill && ls.members.List().NobodyHoldsMore(listed, loss.Held):
		ls.release(func() error { return ls.store.Repairs.Release(loss, true) })
	case loss.Stranded == 0 && !listed.Alarming():
		ls.loss.Start("forget a loss", func(context.Context) error { return ls.store.Repairs.Forget(loss) }, func(error) {
			ls.rereadAt = time.Time{} // a last try, before the files that were kept for it go
		})
	default:
		return false
	}
	return true
}

// noteAsked starts the members' time to bring back the lost changes. That runs while this node catches up too, but starts again if it is cut off.
func (ls *Losses) noteAsked() {
	if ls.node.State() == api.StateOffline || ls.node.State() == api.StateJoining {
		clear(ls.askedAt)
		return
	}
	for _, loss := range ls.store.Repairs.Losses() {
		if _, begun := ls.askedAt[loss.Round]; !begun {
			ls.askedAt[loss.Round] = ls.host.Now()
		}
	}
}

func (ls *Losses) hasWaited(loss store.Loss) bool {
	began, begun := ls.askedAt[loss.Round]
	return begun && ls.host.Now().Sub(began) >= answerWithin
}

func (ls *Losses) reportOf(loss store.Loss) roster.Reported {
	report := &roster.Report{
		Round: roster.Round(loss.Round), Found: loss.Found.UnixMilli(),
		Lost: loss.Lost, MaybeMore: loss.MaybeMore, Stranded: loss.Stranded,
	}
	return roster.Reported{Member: ls.node.Name, Writer: roster.Writer(loss.Writer), Loss: roster.Loss{Report: report}}
}

func (ls *Losses) writeLoss(l roster.Reported) {
	ls.loss.Start("record a loss on the roster", func(context.Context) error {
		for _, answer := range l.Answers {
			if err := ls.store.Repairs.CheckCandidates(clock.Dot{Writer: clock.WriterID(l.Writer), Seq: answer.Held}); err != nil {
				return err
			}
		}
		_, err := ls.store.WriteSystem(roster.LossPatch(l.Member, l.Writer, l.Loss))
		return err
	}, nil)
}

func (ls *Losses) release(how func() error) {
	ls.loss.Start("release stranded writes", func(context.Context) error { return how() }, func(err error) {
		if !errors.Is(err, store.ErrInCandidate) { // which has changed nothing
			ls.node.Resync()
		}
	})
}

// closeReport stops this depot's report from promising stranded writes that its disk knows
// nothing of. The disk has been replaced, or damage has taken the report's last revision.
func (ls *Losses) closeReport(loss roster.Reported) (started bool) {
	isIt := func(l store.Loss) bool { return l.Writer == clock.WriterID(loss.Writer) }
	if loss.Member != ls.node.Name || loss.Report.Stranded == 0 || ls.node.State() != api.StateCurrent || slices.ContainsFunc(ls.store.Repairs.Losses(), isIt) {
		return false
	}
	closed := *loss.Report
	closed.Stranded, closed.MaybeMore = 0, true
	loss.Loss = roster.Loss{Report: &closed}
	ls.loss.Pause(membership.AnnounceEvery) // a clone under this name may write it back
	ls.writeLoss(loss)
	return true
}

// answerLoss says how much of a damaged node's writer this one holds, once no more is on its way.
func (ls *Losses) answerLoss(loss roster.Reported) (started bool) {
	self, writer := ls.node.Name, clock.WriterID(loss.Writer)
	if loss.Member == self || loss.Report.Stranded == 0 || ls.node.State() != api.StateCurrent || ls.node.AwaitsMoreOf(writer) {
		return false
	}
	answer := roster.Answer{Round: loss.Report.Round, Held: ls.store.Seq(writer)}
	if loss.Answers[self] == answer || loss.Answers[self].Round != answer.Round && !ls.closeOldLinks(loss) {
		return false
	}
	loss.Loss = roster.Loss{Answers: map[string]roster.Answer{self: answer}}
	ls.writeLoss(loss)
	return true
}

// closeOldLinks reports whether every link that the damaged node had to this one before its report has ended.
// The lost changes may still be in the buffers of such a link, and could arrive after the answer. Once
// each member has done this, they can come only from a member that has answered that it holds them.
func (ls *Losses) closeOldLinks(loss roster.Reported) (closed bool) {
	old, begun := ls.oldLinks[loss.Report.Round]
	if !begun {
		for _, link := range slices.Sorted(maps.Keys(ls.node.Links)) {
			if ls.node.Links[link].Name == loss.Member {
				old = append(old, link)
				ls.host.Close(link)
			}
		}
		ls.oldLinks[loss.Report.Round] = old
	}
	return !slices.ContainsFunc(old, func(link host.Link) bool { _, open := ls.node.Links[link]; return open })
}
