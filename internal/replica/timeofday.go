package replica

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// timeOfDay is the machine's wall clock, checked against other depots' and against the past.
type timeOfDay struct {
	own, steady func() time.Time
	slept       func() time.Duration // see [Config.Slept]
	// agreed is the last that other depots have said of the time. It is nil until they have.
	agreed atomic.Pointer[clockReading]
	// past is the latest time that is known to have been. It matters only until other depots have spoken.
	past atomic.Pointer[clockReading]
	// borneOut says that other depots have checked the time since the start, and since it was last put back.
	// alone says that the swarm has none.
	borneOut, alone atomic.Bool
	readAt          time.Time // when the neighbours' clocks were last looked at
	rebut           chore
}

// clockReading is the time of day at one moment of the steady clock. So it stays true
// when the wall clock is set.
type clockReading struct {
	timeOfDay, at time.Time
	// ahead is how far the wall clock was from it.
	ahead time.Duration
	slept time.Duration
	// witnesses is how many neighbours bear it out now, or for a time in the past, how many voters did.
	witnesses int
	// firm says that most clocks, counting this machine's, showed it to be wrong. So one neighbour is never enough.
	firm bool
}

// showsDrift reports whether a wall clock that is so far ahead of the reading now is wrong, although not by enough for an alarm.
// One that has moved while nobody could be asked may be right, since the machine may have slept.
func (c *clockReading) showsDrift(ahead time.Duration) bool {
	return c.firm && ahead.Abs() > maxClockDrift && (c.witnesses > 0 || (ahead-c.ahead).Abs() <= maxClockDrift)
}

// then is the time of day at a later moment of the steady clock.
func (c *clockReading) then(later time.Time) time.Time { return c.timeOfDay.Add(later.Sub(c.at)) }

// HeardTime is the time of day by neighbours' last word and the time that has passed since.
type HeardTime struct {
	Now   time.Time
	Ahead time.Duration // see [Replica.ClockAhead]
}

// remember has a node start as one that has just been cut off, except that nobody has borne its time out.
func (t *timeOfDay) remember(heard *HeardTime) {
	if heard == nil {
		return
	}
	reading := &clockReading{timeOfDay: heard.Now, at: t.steady(), ahead: heard.Ahead, firm: true} // it is the time that the node went by
	if t.slept != nil {
		reading.slept = t.slept()
	}
	t.agreed.Store(reading)
}

// ClockAhead is how far the wall clock was ahead of the neighbours' when they were last heard, if they have been. It is safe for concurrent use.
func (r *Replica) ClockAhead() (ahead time.Duration, heard bool) {
	if reading := r.timeOfDay.agreed.Load(); reading != nil {
		return reading.ahead, true
	}
	return 0, false
}

// ClockOutvoted reports whether neighbours' word has put the time back from the wall clock's. That clock is
// probably fast, but they may all be slow. It is safe for concurrent use.
func (r *Replica) ClockOutvoted() bool {
	ahead, _ := r.ClockAhead()
	return ahead > maxClockOffset
}

// clockFault is what a node with nobody to ask knows to be wrong with its wall clock.
type clockFault uint8

const (
	noFault clockFault = iota
	// wentBack needs no doubt, since the steady clock has kept the time.
	wentBack
	// After leaptAhead, it may be the steady clock that stood still, as in a virtual machine that was paused.
	leaptAhead
	// With beforeThePast, nothing says how long the machine was off.
	beforeThePast
)

// TimeOfDay is the time by which the node stamps writes and judges deadlines. It is the
// machine's own, unless that has been shown to be wrong. A clock that is an hour
// slow would otherwise write documents that have expired already, and one that is fast
// would take live documents for absent. It is safe for concurrent use.
func (r *Replica) TimeOfDay() time.Time {
	now, _ := r.timeOfDay.read()
	return now
}

func (t *timeOfDay) read() (time.Time, clockFault) {
	own, reading := t.own(), t.agreed.Load()
	if reading == nil {
		return t.readAlone(own)
	}
	// Round drops the steady reading, which a comparison of two times would otherwise go by.
	wall, agreed, fault := own.Round(0), reading.then(t.steady()), noFault
	if ahead := wall.Sub(agreed); ahead.Abs() <= maxClockOffset {
		if reading.showsDrift(ahead) {
			return agreed, noFault
		}
		return own, noFault
	}
	if reading.witnesses > 0 {
		return agreed, noFault
	}
	if t.slept != nil { // the steady clock stands still while a machine sleeps
		agreed = agreed.Add(t.slept() - reading.slept)
	}
	switch leap := wall.Sub(agreed) - reading.ahead; {
	case wall.Sub(agreed).Abs() <= maxClockOffset:
		return own, noFault
	case leap < -maxClockOffset:
		fault = wentBack
	case leap > maxClockOffset && wall.After(agreed):
		fault = leaptAhead
		if t.slept == nil { // a sleep is then the likelier cause
			agreed = agreed.Add(leap)
		}
	}
	if wall.Sub(agreed).Abs() <= maxClockOffset {
		return own, fault
	}
	return agreed, fault
}

// readAlone is for a node that has met no witness since it started.
func (t *timeOfDay) readAlone(own time.Time) (time.Time, clockFault) {
	const enoughForAMedian = 3
	past := t.past.Load()
	if past == nil {
		return own, noFault
	}
	switch floor := past.then(t.steady()); {
	case floor.Sub(own.Round(0)) <= maxClockOffset:
		return own, noFault
	case past.witnesses >= enoughForAMedian:
		return floor, beforeThePast
	}
	return own, beforeThePast // it may be that past which was wrong
}

// unknown reports whether the node has cause to doubt the time that it goes by.
func (t *timeOfDay) unknown() bool {
	_, fault := t.read()
	return fault.leavesDoubt()
}

func (f clockFault) leavesDoubt() bool { return f == leaptAhead || f == beforeThePast }

// unsure reports whether that time may be slow. Even a clock that gives no cause for doubt may have stood still while the machine was off.
func (t *timeOfDay) unsure() bool {
	return !t.borneOut.Load() && !t.alone.Load() || t.unknown()
}

// SureOfTime reports whether [Replica.TimeOfDay] has been borne out since the node started, and is not in doubt again. It is safe for concurrent use.
func (r *Replica) SureOfTime() bool { return !r.timeOfDay.unsure() }

// IsAlone reports whether the depot is the whole swarm, so that nobody can check its clock. It is safe for concurrent use.
func (r *Replica) IsAlone() bool { return r.timeOfDay.alone.Load() }

// HasAskedTheTime reports whether neighbours that are in touch have said what it is, or there are none to ask. It is safe for concurrent use.
func (r *Replica) HasAskedTheTime() bool {
	reading := r.timeOfDay.agreed.Load()
	return reading != nil && reading.witnesses > 0 || r.IsAlone()
}

// TimeKnown is [Replica.TimeOfDay], and whether the node has no cause to doubt it. It is safe for concurrent use.
func (r *Replica) TimeKnown() (now time.Time, known bool) {
	now, fault := r.timeOfDay.read()
	return now, !fault.leavesDoubt()
}

// noteEpochsTime makes the epoch's time the latest that is known to have been. At a start, the node's own record may
// be later. But a new epoch overrules that record, or one that a fast clock had made would trouble a lone depot for ever.
func (r *Replica) noteEpochsTime(m *snapshot.Manifest) {
	if m == nil {
		return
	}
	t := &r.timeOfDay
	past := &clockReading{timeOfDay: time.UnixMilli(m.Time), at: t.steady(), witnesses: len(m.Voters)}
	if atStart := t.past.Load() == nil; atStart && r.cfg.RanUntil.After(past.timeOfDay) {
		if t.own().Round(0).After(past.timeOfDay) { // then only that record shows the clock to be wrong
			past.witnesses = 0
		}
		past.timeOfDay = r.cfg.RanUntil
	}
	t.past.Store(past)
}

// clockAlarm says what the node knows to be wrong with its wall clock.
func (r *Replica) clockAlarm() string {
	const remedy = ". If that makes the ttl of its writes too short, it will put that right once it knows the time. Check the time service here"
	switch _, fault := r.timeOfDay.read(); fault {
	case wentBack:
		return "this node's clock has gone back while it was cut off. It goes by the time that its neighbours last gave it. Check the time service here"
	case leaptAhead:
		return "this node's clock has leapt ahead while it was cut off" + remedy
	case beforeThePast:
		return "this node's clock is behind a time that has passed already" + remedy
	}
	return r.offsetAlarm()
}

// clockRight reports whether the wall clock agrees with the median of two or more neighbours'.
func (r *Replica) clockRight() bool {
	t := &r.timeOfDay
	reading := t.agreed.Load()
	return reading != nil && reading.witnesses >= 2 && t.own().Round(0).Sub(reading.then(t.steady())).Abs() <= maxClockOffset
}

// rebutFastClocks fells the claims that have taken over a hold which is still live. A slow clock would
// fell honest ones, so it must be sure of the time and have a witness, and goes by the later of that one's time and the machine's.
func (r *Replica) rebutFastClocks() {
	t := &r.timeOfDay
	reading := t.agreed.Load()
	if reading == nil || reading.witnesses == 0 || t.unsure() {
		return
	}
	latest := func() time.Time {
		return time.UnixMilli(max(t.own().UnixMilli(), reading.then(t.steady()).UnixMilli()))
	}
	if t.rebut.ready(r) && r.store.NeedsRebuttal(latest()) {
		t.rebut.urgent = true
		t.rebut.start(r, "rebut claims from a fast clock", func(context.Context) error { return r.store.Rebut(latest) }, nil)
	}
}

func (r *Replica) readNeighboursClocks() {
	t := &r.timeOfDay
	now, last := t.steady(), t.agreed.Load()
	if last != nil && last.witnesses > 0 && now.Sub(t.readAt) < time.Second {
		return // heartbeats bring little news in less, and a hub has hundreds of neighbours
	}
	t.readAt = now
	neighbours := slices.DeleteFunc(r.mesh.Neighbours(), func(n mesh.Neighbour) bool { return !n.ClockKnown })
	wall := t.own().Round(0)
	// One clock cannot say which of two is wrong, unless others bear it out.
	if len(neighbours) == 0 || len(neighbours) == 1 && !neighbours[0].ClockRight && neighbours[0].ClockOffset.Abs() > maxClockOffset {
		t.goWithoutWitnesses(last)
		return
	}
	agreed := wall.Add(-clockOffset(neighbours))
	firm := outnumber(neighbours, wall.Sub(agreed))
	// Each step back starts a search for documents that are no longer expired, so noise is not followed.
	if last != nil && last.then(now).Sub(agreed).Abs() < maxClockOffset/10 {
		agreed, firm = last.then(now), firm || last.firm
	}
	reading := &clockReading{timeOfDay: agreed, at: now, ahead: wall.Sub(agreed), witnesses: len(neighbours), firm: firm}
	if t.slept != nil {
		reading.slept = t.slept()
	}
	outvoted := reading.ahead.Abs() > maxClockOffset
	for i := 0; i < len(neighbours) && outvoted; i++ { // it is their time that must then be borne out
		neighbours[i].ClockOffset += reading.ahead
	}
	ownIsAhead := reading.ahead > maxClockOffset
	borneOut := r.bearOut(neighbours, ownIsAhead) || r.ballotBearsOut(agreed)
	// A time that neighbours have put back is in doubt again, since they may all be slow.
	if putBack := ownIsAhead || last != nil && last.then(now).Sub(agreed) > maxClockOffset; putBack && !borneOut {
		t.borneOut.Store(false)
	}
	t.agreed.Store(reading)
	if borneOut && (outvoted || r.mesh.InMajority()) {
		t.borneOut.Store(true)
	}
}

// bearOut reports whether neighbours show that this node's time is not slow. Depots that lost their power together may agree,
// and all be slow. So they must be most of the voters, or one of them must be sure already. All such word goes back to a majority.
func (r *Replica) bearOut(neighbours []mesh.Neighbour, ownIsAhead bool) bool {
	voters, agreeing := r.members.Counted(), 0
	count := func(name string, ahead bool) {
		if !ahead && epoch.Seat(voters, name) >= 0 {
			agreeing++
		}
	}
	count(r.cfg.Store.Name, ownIsAhead)
	for _, n := range neighbours {
		count(n.Name, isAhead(n))
	}
	vouches := func(n mesh.Neighbour) bool { return n.ClockSure && n.ClockOffset.Abs() <= maxClockOffset }
	return 2*agreeing > len(voters) || slices.ContainsFunc(neighbours, vouches)
}

// outnumber reports whether most clocks, counting this machine's, show it to be off in the direction in which it seems to be.
func outnumber(neighbours []mesh.Neighbour, ahead time.Duration) bool {
	against := 0
	for _, n := range neighbours {
		if n.ClockOffset.Abs() > maxClockDrift/2 && (n.ClockOffset < 0) == (ahead > 0) {
			against++
		}
	}
	return 2*against > len(neighbours)+1
}

func isAhead(n mesh.Neighbour) bool { return n.ClockOffset > maxClockOffset }

// ballotBearsOut does for a swarm in which no node has most of the voters for neighbours, and all have restarted.
func (r *Replica) ballotBearsOut(agreed time.Time) bool {
	theirs, known := r.compact.VotersTime()
	return known && theirs.Sub(agreed) <= maxClockOffset
}

// ClockSure reports whether the wall clock has been borne out, so that it may bear out a neighbour's. It is safe for concurrent use.
func (r *Replica) ClockSure() bool {
	t := &r.timeOfDay
	now, fault := t.read()
	return t.borneOut.Load() && fault == noFault && t.own().Round(0).Sub(now).Abs() <= maxClockOffset
}

// goWithoutWitnesses keeps the last reading, if there is one.
func (t *timeOfDay) goWithoutWitnesses(last *clockReading) {
	if last != nil && last.witnesses > 0 {
		remembered := *last
		remembered.witnesses = 0
		t.agreed.Store(&remembered)
	}
}
