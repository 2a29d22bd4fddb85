// Package walltime alone says what time of day a node goes by, and how far that can be trusted.
//
// Deadlines and timestamps need that time. A clock that is an hour slow would write documents that have expired already,
// and one that is fast would take live documents for absent. So the machine's clock is used only until it is shown to be wrong.
//
//	walltime.go    the [Reading]: the machine's clock, against the neighbours' last word and against the past
//	neighbours.go  what the neighbours' clocks say, and when to believe them
//	trim.go        errors of about a second
//	grace.go       time that may never have passed, and so ends no time to live, with missed.go
//	keeper.go      following the time's leaps, and moving the node's deadlines with them
//	witness.go     which leaps were only a pause of this machine
//	record.go      what is remembered for that across restarts, with outvoted.go
//
// [Clock.Read] is safe for concurrent use, and the rest belongs to the loop. The caller must call SetEpoch and SetAlone
// before Start and after any change, Start before any client's write, Tick at every tick, and Close at the end. See journal 156.
package walltime

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

const (
	// maxOffset is the most that a clock may be off without an alarm. A reading
	// of a neighbour's clock can be some seconds old when its link is busy [56].
	maxOffset = 30 * time.Second
	// maxDrift is the most that it may be shown to be off and still be gone by, since a deadline is wrong by as much as its writer's clock.
	maxDrift = time.Second
	// atOnce is the most that may pass between readings of the two clocks that are taken for one moment.
	atOnce = 200 * time.Millisecond
	// enoughForAMedian is how many clocks it takes to outvote a wrong one.
	enoughForAMedian = 3
)

// Machine is what the operating system can add to its wall clock. Any of it may be missing.
type Machine struct {
	// Slept is how long it has been asleep in all, which the steady clock does not count. It is called on any goroutine.
	Slept func() time.Duration
	// Uptime says which boot this is, and how long ago that was, sleep included. Without it, every start is taken to follow a reboot.
	Uptime func() (boot uint64, up time.Duration)
}

// Config describes the node.
type Config struct {
	Machine
	Name         string
	Wall, Steady func() time.Time
	// Wait bounds how long a start waits to hear a neighbour's time, if it must. Zero means 5 s.
	Wait time.Duration
	FS   vfs.FS
	Log  *slog.Logger
}

// Trust is how far a [Reading] can be relied on.
type Trust uint8

const (
	// Doubted is a time that the node has cause to doubt.
	Doubted Trust = iota
	// Unchecked gives no cause, but may be slow: a clock can stand still while its machine is off.
	Unchecked
	// Sure is not slow, by word that goes back to a majority of the voters. So is the time of a depot that is the whole swarm.
	Sure
)

// Source is what a [Reading] has been compared with.
type Source uint8

const (
	// Nobody means only the times that are known to have passed.
	Nobody Source = iota
	// Memory is the neighbours' last word, and the time that has passed since.
	Memory
	// Neighbours are in touch now.
	Neighbours
)

// Reading is the time of day, with all that is known of it.
type Reading struct {
	// Now, once it is [Reading.Trimmed], is the time by which the node stamps writes and judges deadlines.
	Now    time.Time
	Trust  Trust
	Source Source
	// Ahead is how far the wall clock was ahead of the neighbours' time, when they were last heard.
	Ahead time.Duration
	// Correction is how far Now is ahead of the wall clock.
	Correction time.Duration
	// Latest is the later of the wall clock and that time.
	Latest time.Time
	// Wall is what neighbours are told of the wall clock: that two of them agree with it, and that it is itself sure.
	Wall struct{ Right, Sure bool }
	// Uncertainty is how far the trimmed time may be ahead of a neighbour's.
	Uncertainty time.Duration

	trim  time.Duration
	fault fault
}

// Trimmed is Now, less any small error: see trim.go.
func (r Reading) Trimmed() time.Time { return r.Now.Add(r.trim) }

// Outvoted reports whether neighbours have put the time back from the wall clock's. That clock is probably fast, but they may all be slow.
func (r Reading) Outvoted() bool { return r.Ahead > maxOffset }

// OutvotedBy is how far, or zero.
func (r Reading) OutvotedBy() time.Duration {
	if !r.Outvoted() {
		return 0
	}
	return r.Ahead
}

// fault is what a node with nobody to ask knows to be wrong with its wall clock.
type fault uint8

const (
	noFault fault = iota
	// wentBack needs no doubt, since the steady clock has kept the time.
	wentBack
	// After leaptAhead, it may be the steady clock that stood still, as in a virtual machine that was paused.
	leaptAhead
	// With beforeThePast, nothing says how long the machine was off.
	beforeThePast
)

// Clock is one node's time of day.
type Clock struct {
	cfg Config
	// belief is replaced whole, so that no reading mixes a time with the trust that belongs to another.
	belief  atomic.Pointer[belief]
	heardAt time.Time // when the neighbours' clocks were last looked at
	// wentBackAt is when they last put the time back.
	wentBackAt time.Time
	known      acquaintances
	keeper
	sparing
	firstHeard *fix // see missed.go
}

type belief struct {
	// agreed is the last that other depots have said of the time, and past the latest time that is known to have been. Either may be nil.
	agreed, past *fix
	// borneOut says that other depots have checked the time since the start, and since it was last put back.
	// alone says that the swarm has none.
	borneOut, alone bool
	// These are as of the neighbours' last word: see trim.go.
	trim, uncertainty time.Duration

	grace *crdt.Grace
}

// fix is the time of day at one moment of the steady clock. So it stays true when the wall clock is set.
type fix struct {
	timeOfDay, at time.Time
	// ahead is how far the wall clock was from it, and slept is [Machine.Slept] then.
	ahead, slept time.Duration
	// witnesses is how many neighbours bear it out now, or for a time in the past, how many voters did.
	witnesses int
	// firm says that most clocks, counting this machine's, showed it to be wrong. So one neighbour is never enough.
	firm bool
	// tied says that it is firm only since half of them are behind: see [poll.tiedBehind].
	tied bool
	// settled says that it goes back, by the steady clock alone, to a time that was [Sure].
	settled bool
}

// New reads the record of the node's last run. Unless the machine has rebooted, the node
// starts as one that has just been cut off, except that nobody has borne its time out.
func New(cfg Config) *Clock {
	cfg.Wait = cmp.Or(cfg.Wait, usualWait)
	c := &Clock{cfg: cfg, known: acquaintances{}, keeper: keeper{ready: make(chan struct{})}}
	c.record, c.hadRecord = loadRecord(cfg.FS)
	wasSure := c.record.sureAt == c.record.reading
	c.resumed = c.record.resume(c.uptime())
	b := &belief{grace: c.noteLeaps(c.record.leaps)}
	if boot := c.record.boot; boot.heard {
		b.agreed = &fix{timeOfDay: time.UnixMilli(c.record.reading), at: cfg.Steady(), slept: c.slept(), firm: true, settled: wasSure}
		b.agreed.ahead = time.Duration(boot.ahead) * time.Millisecond
	}
	c.belief.Store(b)
	return c
}

func (c *Clock) uptime() (boot uint64, upMs int64) {
	if c.cfg.Uptime == nil {
		return 0, 0
	}
	boot, up := c.cfg.Uptime()
	return boot, up.Milliseconds()
}

func (c *Clock) slept() time.Duration {
	if c.cfg.Slept == nil {
		return 0
	}
	return c.cfg.Slept()
}

// then is the time of day at a later moment of the steady clock, leaving out any sleep.
func (f *fix) then(later time.Time) time.Time { return f.timeOfDay.Add(later.Sub(f.at)) }

func agree(a, b time.Time) bool { return a.Sub(b).Abs() <= maxOffset }

// SetAlone says whether the depot is the whole swarm, so that nobody can check its clock.
func (c *Clock) SetAlone(alone bool) {
	b := *c.belief.Load()
	b.alone = alone
	c.belief.Store(&b)
}

// SetEpoch makes an epoch's time, which so many voters agreed on, the latest that is known to have been. At a start, the node's own
// record may be later. But a new epoch overrules that record, or one that a fast clock had made would trouble a lone depot for ever.
func (c *Clock) SetEpoch(timeMs int64, voters int) {
	b := *c.belief.Load()
	past := &fix{timeOfDay: time.UnixMilli(timeMs), at: c.cfg.Steady(), witnesses: voters}
	if r := &c.record; b.past == nil && r.ranUntil > timeMs {
		// The record is believed against the wall clock only if that is also behind a time that others have borne out.
		if c.cfg.Wall().UnixMilli() > max(timeMs, r.sureAt-maxOffset.Milliseconds()) {
			past.witnesses = 0
		}
		past.timeOfDay = time.UnixMilli(r.ranUntil)
	}
	b.past = past
	c.belief.Store(&b)
}

// Read returns the time of day.
func (c *Clock) Read() (r Reading) {
	b, own := c.belief.Load(), c.cfg.Wall()
	wall := own.Round(0) // this drops the steady reading, which a comparison of two times would otherwise go by
	r.Latest, r.trim, r.Uncertainty = wall, b.trim, b.uncertainty
	if f := b.agreed; f == nil {
		r.Now, r.fault = c.readAlone(own, b.past)
	} else {
		theirs := f.then(c.cfg.Steady())
		r.Now, r.fault = c.readAgainst(own, theirs, f)
		r.Source, r.Ahead = Memory, f.ahead
		if f.witnesses > 0 {
			r.Source = Neighbours
		}
		if theirs.After(wall) {
			r.Latest = theirs
		}
		r.Wall.Right = f.witnesses >= enoughForAMedian-1 && agree(wall, theirs)
	}
	switch {
	case r.fault == leaptAhead || r.fault == beforeThePast:
		r.Trust = Doubted
	case b.borneOut || b.alone:
		r.Trust = Sure
	default:
		r.Trust = Unchecked
	}
	r.Correction = r.Now.Sub(wall)
	r.Wall.Sure = b.borneOut && r.fault == noFault && agree(wall, r.Now)
	return r
}

// readAgainst chooses between the wall clock and the time by the neighbours' last word.
func (c *Clock) readAgainst(own, theirs time.Time, f *fix) (time.Time, fault) {
	wall, found := own.Round(0), noFault
	if ahead := wall.Sub(theirs); ahead.Abs() <= maxOffset {
		switch moved := ahead - f.ahead; {
		case moved > maxDrift && f.witnesses == 0: // nobody can be asked, so it was a sleep unless the machine says otherwise
			switch slept := c.slept() - f.slept; {
			case c.cfg.Slept == nil:
			case min(moved, ahead)-slept > leastStep*time.Millisecond:
				return theirs.Add(slept), leaptAhead
			case f.firm && min(f.ahead.Abs(), (ahead-slept).Abs()) > leastStep*time.Millisecond: // it was outvoted, and is still wrong
				return theirs.Add(slept), noFault
			}
		case f.firm && ahead.Abs() > maxDrift:
			return theirs, noFault
		case !f.firm && moved.Abs() > maxDrift && f.ahead.Abs() <= maxOffset: // it has been set, which the neighbours have yet to judge
			return theirs.Add(f.ahead), noFault
		}
		return own, noFault
	}
	if f.witnesses > 0 {
		return theirs, noFault
	}
	theirs = theirs.Add(c.slept() - f.slept)
	switch leap := wall.Sub(theirs) - f.ahead; {
	case agree(wall, theirs):
	case leap < -maxOffset:
		found = wentBack
	case leap > maxOffset && wall.After(theirs):
		found = leaptAhead
		if c.cfg.Slept == nil { // a sleep is then the likelier cause
			theirs = theirs.Add(leap)
		}
	}
	if agree(wall, theirs) {
		return own, found
	}
	return theirs, found
}

// readAlone is for a node that has met no witness since it started.
func (c *Clock) readAlone(own time.Time, past *fix) (time.Time, fault) {
	if past == nil {
		return own, noFault
	}
	switch floor := past.then(c.cfg.Steady()); {
	case floor.Sub(own.Round(0)) <= maxOffset:
		return own, noFault
	case past.witnesses >= enoughForAMedian:
		return floor, beforeThePast
	}
	return own, beforeThePast // it may be that past which was wrong
}

// Alarm says what the node knows to be wrong with its wall clock, or with its neighbours'.
func (c *Clock) Alarm(neighbours []mesh.Neighbour) api.Alarm {
	const remedy = ". If that makes the ttl of its writes too short, it will put that right once it knows the time. Check the time service here"
	r, offset := c.Read(), Offset(neighbours)
	switch {
	case r.fault == wentBack:
		return api.Alarm{Code: api.AlarmClockWrong, Text: "this node's clock has gone back while it was cut off. It goes by the time that its neighbours last gave it. Check the time service here"}
	case r.fault == leaptAhead:
		return api.Alarm{Code: api.AlarmClockWrong, Text: "this node's clock has leapt ahead while it was cut off" + remedy}
	case r.fault == beforeThePast:
		return api.Alarm{Code: api.AlarmClockWrong, Text: "this node's clock is behind a time that has passed already" + remedy}
	case r.Source == Neighbours && c.belief.Load().agreed.settled && r.Ahead-offset > maxOffset:
		return api.Alarmf(api.AlarmClockWrong, "most clocks around this node are %v ahead of the time that a majority had borne out, so it keeps to that. "+
			"Check the time service here and at its neighbours. If those clocks are right, run: tideline compact", (r.Ahead - offset).Round(time.Second))
	case offset.Abs() <= maxOffset:
		return api.Alarm{}
	}
	direction := "ahead of"
	if offset < 0 {
		direction = "behind"
	}
	return api.Alarmf(api.AlarmClockWrong, "this node's clock is %v %s its neighbours', so if it restarts out of touch, the wrong one of two concurrent writes may win, "+
		"and documents may expire at the wrong time. Check the time service here, or at the neighbour if there is only one", offset.Abs().Round(time.Second), direction)
}
