package walltime

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A depot may lose its power and its link together, and start again with a clock that has been set back, or has
// stood still. It has nobody to ask then. So it keeps a [record], and mends its deadlines when it learns the time.
const (
	followEvery = 100 * time.Millisecond
	saveEvery   = 20 * time.Second
	// A verdict may bring an unsure deadline back into force, or fell its postponement. So the node goes over them again,
	// at first soon and then ever less often, until they have passed.
	firstPause, longestPause = time.Second, 10 * time.Minute
	// pauseAfterFailure follows a full disk, say.
	pauseAfterFailure = 5 * time.Second
	// postponementsAtOnce is how many may share a sync. Each is a write of its own, so that none falls with another.
	postponementsAtOnce = 64
	// A deadline is brought forward only once the time has held for a while since it went back: for long enough that the others
	// have followed, and longer if the machine's clock is against it, since a neighbour's old reading may have misled the node.
	holdsFor, holdsAgainstClockFor = 2 * time.Second, 30 * time.Second
	// usualWait is twice what it takes to dial a neighbour over a geostationary link, and hear its time.
	usualWait = 5 * time.Second
)

// keeper follows the time that a node goes by.
type keeper struct {
	host     host.Host
	store    *store.Store
	followed atomic.Pointer[followed]

	// record belongs to the job while one is mending.
	record record
	// hadRecord says that it could be read at the start, and resumed that the machine had not rebooted since it was written.
	hadRecord, resumed bool
	// askUntil is how long a node that has cause to doubt the time at which it started waits for a neighbour's. After that, ready is closed.
	askUntil time.Time
	ready    chan struct{}
	isReady  bool

	// These are as of the last time that it followed the clock.
	last       Reading
	followedAt time.Time
	// unheardAt is when no neighbour had yet been heard since the boot.
	unheardAt, leaptAt time.Time
	hadSlept           time.Duration
	written            clock.Dot
	// wasShared says that some neighbour's clock has shown the node's time, since it started. Until then a leap ahead only corrects this node.
	wasShared bool

	saving, mending bool
	saveAt, mendAt  time.Time
	pause           time.Duration // the last between two rounds of mending
}

// Start takes up the record, and saves it.
func (c *Clock) Start(h host.Host, s *store.Store) {
	c.host, c.store = h, s
	r, boot := c.Read(), &c.record.boot
	now, mustAsk := r.Now.UnixMilli(), r.Trust == Doubted
	if c.resumed {
		c.record.resume(c.uptime()) // the store may have been slow to open. The first reading then shows any leap
	} else {
		if off := now - c.record.reading; c.hadRecord && off > leastTimeOff {
			c.addLeap(now, off, 0, true)
		}
		c.record.restart(now, r.Trust > Doubted)
	}
	if !c.hadRecord {
		c.doubtEarlierWriters()
		if mustAsk = len(c.record.unsure) > 0; !mustAsk { // a new depot has no other time to compare with
			c.record.sureAt = now
		}
	}
	// After a reboot a node cannot tell a long stop from a clock that has leapt ahead.
	// By that it would grant claims on holds that are live, and give its own holds too long.
	if off := now - c.record.sureAt; mustAsk || !boot.heard && max(off, -off) > leastTimeOff {
		c.cfg.Log.Info("this node asks its neighbours the time before it answers", "for at most", c.cfg.Wait)
		c.askUntil = c.cfg.Steady().Add(c.cfg.Wait)
	}
	boot.writers = slices.DeleteFunc(boot.writers, func(w clock.WriterID) bool { return s.Seq(w) == 0 })
	c.followedAt, c.hadSlept, c.written = c.cfg.Steady(), c.slept(), clock.Dot{Writer: s.Writer()}
	c.follow()
	c.saveAt = c.cfg.Steady().Add(saveEvery)
	c.save(c.record.encode())
}

// Ready is closed once the node may answer clients: it has asked the time if it had to, and no live document reads as absent for a leap that it knows of.
func (c *Clock) Ready() <-chan struct{} { return c.ready }

// Close saves the record. The loop and its jobs must have ended.
func (c *Clock) Close() {
	c.follow()
	c.save(c.record.encode())
}

func (c *Clock) doubtEarlierWriters() {
	others := c.store.Clock().Clone()
	delete(others, c.store.Writer())
	for _, last := range c.store.WrittenBy(others, func(depot string) bool { return depot == c.cfg.Name }).Dots() {
		c.record.doubtAllOf(last.Writer)
	}
}

// Tick hears the neighbours, follows the time, and starts whatever that calls for. Survey is called only when it is needed.
func (c *Clock) Tick(survey func() Survey) {
	c.hear(survey)
	now := c.cfg.Steady()
	if c.mending || c.isReady && now.Sub(c.followedAt) < followEvery && !c.hasStepped() {
		return
	}
	if c.follow(); c.isReady {
		c.surveySpared()
	}
	asking := now.Before(c.askUntil) && c.last.Source != Neighbours && !c.belief.Load().alone
	slow := c.record.hasKnownSlowness()
	switch {
	case c.saving:
	case !now.Before(c.saveAt):
		c.saving, c.saveAt = true, now.Add(saveEvery)
		encoded := c.record.encode()
		c.host.GoUrgently(func(context.Context) { c.save(encoded) }, func() { c.saving = false })
	case !c.isReady && asking:
	case !now.Before(c.mendAt) && (slow || c.isReady && c.last.Trust == Sure && len(c.record.unsure)+len(c.record.outvoted) > 0):
		c.mend()
	case !c.isReady:
		c.isReady = true
		close(c.ready)
	}
}

// hasStepped reports a leap that the record has yet to follow.
func (c *Clock) hasStepped() bool {
	step := c.record.stepTo(c.Read().Now.UnixMilli(), c.cfg.Steady().Sub(c.followedAt))
	return max(step, -step) > leastStep
}

func (c *Clock) save(encoded []byte) {
	if err := saveRecord(c.cfg.FS, encoded); err != nil {
		c.cfg.Log.Debug("could not note the time of day", "error", err) // the store raises the alarm for a bad disk
	}
}

func (c *Clock) mendSoon() { c.pause, c.mendAt = 0, time.Time{} }

// follow brings the record up to date, and has it saved soon if more has changed than the time.
func (c *Clock) follow() {
	rec, boot := &c.record, &c.record.boot
	unsure, outvoted, heard := slices.Clone(rec.unsure), slices.Clone(rec.outvoted), boot.heard
	earlier, writer := c.written, c.store.Writer()
	if c.written = (clock.Dot{Writer: writer, Seq: c.store.Seq(writer)}); earlier.Writer != writer {
		earlier = clock.Dot{Writer: writer}
	}
	before, r, slept, steady := c.cfg.Steady(), c.Read(), c.slept(), c.cfg.Steady()
	if steady.Sub(before) > atOnce { // the process was held up, which would pass for a leap
		r, slept, steady = c.Read(), c.slept(), c.cfg.Steady()
	}
	alone := c.belief.Load().alone
	now, passed := r.Now.UnixMilli(), steady.Sub(c.followedAt)+slept-c.hadSlept
	if r.Wall.Sure && !c.last.Wall.Sure {
		c.mendSoon()
	}
	wasSure := rec.sureAt == rec.reading
	c.last, c.followedAt, c.hadSlept = r, steady, slept
	_, boot.up = c.uptime()
	boot.heard, boot.ahead = r.Source != Nobody && !alone, r.Ahead.Milliseconds()
	if !slices.Contains(boot.writers, writer) {
		boot.writers = append(boot.writers, writer)
	}
	if !heard {
		c.unheardAt = steady
	}
	step := rec.stepTo(now, passed)
	leap, stepped := rec.advance(now, r.Trust > Doubted, passed), max(step, -step) > leastStep
	if stepped {
		if last := c.store.LastBeforeLeap(); last.Writer == writer { // it knows nothing of sleep, and so may mean an earlier leap
			earlier.Seq = max(earlier.Seq, last.Seq)
		}
		paused, explained := c.known.explain(time.Duration(step)*time.Millisecond, r.Now, steady)
		if steady.Sub(c.unheardAt) <= longKnown && c.cfg.Slept != nil { // a clock that nobody had checked was probably wrong, unless a sleep passes for a leap
			paused, explained = 0, true
		}
		if step > 0 && (!explained || !c.wasShared || !wasSure) {
			c.firstHeard, c.heardAt = nil, time.Time{} // the neighbours may know better: see missed.go
		}
		wentBack := boot.wentBack
		followed := boot.toFollow(step, paused.Milliseconds(), explained)
		rec.follow(followed, earlier)
		if unconfirmed := c.awaitsConfirmation(); wasSure && (c.wasShared || step < 0) || unconfirmed {
			c.addLeap(now, followed, wentBack, unconfirmed)
		}
		c.leaptAt, c.saveAt = steady, time.Time{}
		c.mendSoon()
	} else if leap != 0 { // the store does not notice a small one
		earlier = c.store.LastWritten()
	}
	c.wasShared = c.wasShared || alone || c.known.anyShows(r.Now, steady)
	if leap != 0 {
		rec.leapt(leap, earlier)
		rec.outvoted.leapt(leap, earlier)
		c.mendSoon()
	}
	if r.Outvoted() {
		rec.outvoted.addAfter(earlier)
	}
	if r.Trust == Sure {
		c.followSure(now)
	} else {
		rec.doubtAfter(earlier)
	}
	if leap != 0 || heard != boot.heard || !slices.Equal(unsure, rec.unsure) || !slices.Equal(outvoted, rec.outvoted) {
		c.saveAt = time.Time{}
	}
	c.publish()
}

func (c *Clock) followSure(now int64) {
	rec := &c.record
	rec.sureAt = now
	if rec.outvoted.regainTrack(now, rec.boot.ahead) {
		c.mendSoon()
	}
	if rec.hasUnchecked() {
		rec.check(c.store.LastWritten()) // which also lets the view have every unsure deadline
		c.mendSoon()
	}
}

// mend corrects the deadlines as far as the clock's error is known, and forgets that error once it is sure that none is left to mend.
func (c *Clock) mend() {
	var documents int
	var err error
	c.mending = true
	// Clocks that come back from a stop far behind this machine's are likelier to be wrong than it is, unlike those that somebody sets.
	othersFell := c.last.Outvoted() && !c.known.anySetTo(c.last.Now, c.followedAt)
	c.host.GoUrgently(func(ctx context.Context) { documents, err = c.postpone(ctx, othersFell) }, func() {
		c.mending = false
		now := c.cfg.Steady()
		switch {
		case err != nil:
			c.cfg.Log.Debug("could not yet mend the deadlines that a wrong clock had set", "error", err)
			c.mendAt = now.Add(pauseAfterFailure)
		case documents == 0 && c.last.Trust == Sure:
			c.record.unsure = nil
			c.publish()
			c.saveAt, c.mendAt = now, now.Add(longestPause)
		default:
			if c.pause == 0 && documents > 0 {
				c.cfg.Log.Warn("this node's clock was wrong, or may have been, when it set deadlines. It has gone over them", "documents", documents)
			}
			c.pause = min(max(2*c.pause, firstPause), longestPause)
			c.mendAt = now.Add(c.pause)
		}
	})
}

// timeHolds reports whether deadlines may be brought forward.
func (c *Clock) timeHolds() bool {
	wait := holdsAgainstClockFor
	if c.last.Wall.Sure && c.last.Correction == 0 {
		wait = holdsFor
	}
	return c.belief.Load().alone || c.last.Source == Neighbours && c.followedAt.Sub(c.leaptAt) >= wait
}

// postpone is the job. It returns how many documents have a deadline that may be wrong, whether or not it is in force.
// With keepSure, it brings no sure one forward.
func (c *Clock) postpone(ctx context.Context, keepSure bool) (documents int, err error) {
	rec, sure := &c.record, c.last.Trust == Sure
	holds := c.timeHolds()
	// Until the node is sure of the time, it only follows the leaps ahead that it has seen.
	slow := func(change clock.Dot) crdt.Slowness {
		if c.hasStepped() {
			return crdt.Slowness{} // the record has yet to hear of this leap, and would take the copy to allow for it
		}
		by := rec.slowness(change)
		by.EvenIfSure = by.EvenIfSure && (by.Known > 0 || !keepSure)
		if by.Known > 0 || sure && (by.Known == 0 || holds) {
			return by
		}
		return crdt.Slowness{}
	}
	needed := make([]bool, len(rec.outvoted))
	if len(needed) > 0 {
		c.store.LastWritten() // so that the view has all their deadlines
	}
	v, err := c.store.View()
	if err != nil {
		return 0, err
	}
	defer v.Close()
	var keys []string
	var failure error
	last, now := "", c.Read().Now.UnixMilli()
	err = v.Expiries(ctx, func(key string, e *crdt.Entry) {
		if i := rec.outvoted.mayMend(e, rec.reading); i >= 0 { // the time may have leapt since
			needed[i] = true
		}
		if key != last && e.MayNeedMending(rec.slowness, now) {
			last, documents = key, documents+1
			if keys = append(keys, key); len(keys) == postponementsAtOnce {
				failure, keys = cmp.Or(failure, c.store.Postpone(keys, slow)), nil
			}
		}
	})
	if err = errors.Join(err, failure, c.store.Postpone(keys, slow)); err == nil && sure {
		rec.outvoted.keep(needed, c.written.Writer, c.last.Outvoted())
	}
	return documents, err
}
