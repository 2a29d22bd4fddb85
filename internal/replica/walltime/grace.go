package walltime

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A hold may last too long, but must never end early. So a node keeps a [crdt.Grace] for two kinds of time that may never have passed:
//
//   - A leap of a time that it was sure of, and shared with a neighbour. Most clocks have then been set, and a depot that is away cannot put its deadlines off.
//   - The time for which its machine seems to have been off, until a neighbour or an operator has confirmed the clock.

const (
	// maxLeaps bounds the record. Beyond it the oldest two are taken for one.
	maxLeaps = 16
	// lateWritesWithin is how long after a leap the deadlines from before it may still be on their way here.
	lateWritesWithin = time.Minute
)

type leap struct {
	crdt.Leap
	// unconfirmed says that it is the time of a reboot, or came after that and before the clock was checked.
	unconfirmed bool
}

// sparing is what the grace does to the documents.
type sparing struct {
	// These are from [view.View.Spared]. Until the first survey, any deadline since the first leap may be spared.
	sparedFrom, sparedUntil int64
	surveying               bool
	changedAt, surveyAt     time.Time
}

// Grace is safe for concurrent use. Nobody may change the result.
func (c *Clock) Grace() crdt.Grace { return *c.belief.Load().grace }

// Vouch says that an operator has confirmed the machine since it booted.
func (c *Clock) Vouch() {
	b := *c.belief.Load()
	c.confirm(&b)
	c.belief.Store(&b)
}

// SparedFrom is the earliest deadline that no epoch may pass, or zero.
func (c *Clock) SparedFrom() int64 { return c.sparedFrom }

func (c *Clock) setLeaps(leaps []leap) {
	b := *c.belief.Load()
	b.grace = c.noteLeaps(leaps)
	c.belief.Store(&b)
}

// noteLeaps returns the grace, for the next belief.
func (c *Clock) noteLeaps(leaps []leap) *crdt.Grace {
	if len(leaps) > maxLeaps {
		leaps[1].From, leaps[1].By = min(leaps[0].From, leaps[1].From), leaps[0].By+leaps[1].By
		leaps = leaps[1:]
	}
	var grace crdt.Grace
	c.sparedFrom, c.sparedUntil = 0, 0
	for _, l := range leaps {
		if grace = append(grace, l.Leap); l.Undone+l.By > 0 && (c.sparedFrom == 0 || l.Start() < c.sparedFrom) {
			c.sparedFrom = l.Start()
		}
	}
	c.record.leaps, c.changedAt, c.surveyAt, c.saveAt = leaps, c.cfg.Steady(), time.Time{}, time.Time{}
	return &grace
}

// addLeap notes that the time has leapt to now, and how far it had been set back before.
func (c *Clock) addLeap(now, by, wentBack int64, unconfirmed bool) {
	if max(by, -by) <= leastStep || by < 0 && len(c.record.leaps) == 0 {
		return
	}
	var l crdt.Leap
	if by > 0 && wentBack > leastStep {
		l.WentBack = wentBack
	}
	if !slices.ContainsFunc(c.record.leaps, movesAll) { // there is nothing for it to cancel out with
		l.Undone = min(by, wentBack)
	}
	l.By = by - l.Undone
	l.From = now - l.By
	c.setLeaps(append(c.record.leaps, leap{l, unconfirmed}))
}

// movesAll is false for a leap that counts only for deadlines which have been brought forward.
func movesAll(l leap) bool { return max(l.By, -l.By) > leastStep }

func isUnconfirmed(l leap) bool { return l.unconfirmed }

func (c *Clock) awaitsConfirmation() bool { return slices.ContainsFunc(c.record.leaps, isUnconfirmed) }

// confirm ends the grace for a reboot, in the same step as any correction of the time.
func (c *Clock) confirm(b *belief) {
	if c.awaitsConfirmation() {
		b.grace = c.noteLeaps(slices.DeleteFunc(c.record.leaps, isUnconfirmed))
	}
}

// surveySpared looks for the documents that the grace prolongs, ever less often, and ends it once there are none.
func (c *Clock) surveySpared() {
	grace, began := c.belief.Load().grace, c.cfg.Steady()
	if len(*grace) == 0 || c.surveying || began.Before(c.surveyAt) {
		return
	}
	var from, until int64
	var err error
	c.surveying = true
	c.host.Go(func(ctx context.Context) { from, until, err = c.findSpared(ctx) }, func() {
		if c.surveying = false; c.belief.Load().grace != grace {
			return
		}
		age := began.Sub(c.changedAt)
		c.surveyAt = c.cfg.Steady().Add(min(max(age/4, firstPause), longestPause))
		switch {
		case err != nil:
			c.cfg.Log.Debug("could not look for the documents that a leap of the clock would end early", "error", err)
		case from == 0 && age > lateWritesWithin && !c.mending:
			c.setLeaps(nil)
		default:
			c.sparedFrom, c.sparedUntil = from, until
		}
	})
}

func (c *Clock) findSpared(ctx context.Context) (from, until int64, err error) {
	v, err := c.store.RawView()
	if err != nil {
		return 0, 0, err
	}
	defer v.Close()
	return v.Spared(ctx)
}

// GraceAlarm is raised while some document shows beyond its deadline.
func (c *Clock) GraceAlarm() api.Alarm {
	if now := c.Read().Now.UnixMilli(); now < c.sparedFrom || now >= c.sparedUntil {
		return api.Alarm{}
	}
	until := time.UnixMilli(c.sparedUntil).UTC().Format(time.RFC3339)
	if c.awaitsConfirmation() {
		return api.Alarmf(api.AlarmClockWrong, "nobody has checked this node's clock since its machine rebooted, so the time for which that seems to have been off counts against no ttl. "+
			"Some documents will last longer, the last until %s. If the clock is right, was right before, and the disk is the latest, run: tideline members vouch %s", until, c.cfg.Name)
	}
	return api.Alarmf(api.AlarmClockWrong, "the swarm's clocks have been put forward, and some depot has yet to put off its deadlines. "+
		"This node shows those documents for all of their ttl, the last until %s, and holds its epochs' time back for them. Bring that depot back in touch, or wait", until)
}
