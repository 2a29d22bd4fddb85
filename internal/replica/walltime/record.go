package walltime

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// leastStep is the least leap that deadlines follow. A clock that drifts is corrected by less, and was right when it set most of them.
	leastStep = 2000
	// leastLeap is the least error that is remembered across a reboot.
	leastLeap = 30_000
	// leastLag stands in for that when the node has gone by the time at which it last ran, which is sure to be slow.
	leastLag = 500
	// leastTimeOff is more than a crash can hide, since the record is noted only now and then.
	leastTimeOff = 60_000
	// anyError stands for one of which nothing is known.
	anyError = 100 * 365 * 24 * 3_600_000
)

// record is what a node remembers of its clock. Times are in Unix milliseconds.
type record struct {
	// ranUntil is the last time that the node had no cause to doubt. It shows a clock that has been set back.
	ranUntil int64
	// reading is the last time that it went by, and sureAt the last that it was sure of.
	reading, sureAt int64
	// unsure lists the changes that were made with nothing to bear the clock out, for as long as their deadlines may need postponing.
	unsure []unsureChanges
	// outvoted does the same for those that went by a time which was behind the machine's clock.
	outvoted outvotedList
	boot     bootRecord
	leaps    []leap // see grace.go
	// doubted says that it had cause to doubt the last reading. That is not saved, since ranUntil shows it.
	doubted bool
}

// bootRecord holds only until the machine reboots. Till then its uptime tells exactly how long the node has been stopped,
// so a node that starts again can go on as if it had never stopped.
type bootRecord struct {
	id uint64 // zero if the machine does not say
	up int64  // its uptime at [record.reading]
	// heard says that this reading went back to neighbours' word, and ahead how far the machine's clock was from that.
	heard bool
	ahead int64
	// writers are the depot's since the boot. The clocks may have been set otherwise before that.
	writers []clock.WriterID
	// wentBack sums the leaps back that their deadlines have followed, and unfollowed the leaps ahead that those have not,
	// for want of a witness. A leap that undoes either is treated as that was.
	wentBack, unfollowed int64
}

// changes is some of one writer's, between which the time did not leap.
type changes struct {
	after clock.Dot
	upto  clock.Seq
	// Slowness is how far the time that they went by was behind the present one.
	crdt.Slowness
}

const stillWriting = clock.Seq(math.MaxUint64)

func allAfter(last clock.Dot) changes { return changes{after: last, upto: stillWriting} }

func (c changes) covers(change clock.Dot) bool {
	return crdt.ChangeRange{After: c.after, Upto: c.upto}.Covers(change)
}

func (c changes) isOpenFor(w clock.WriterID) bool {
	return c.after.Writer == w && c.upto == stillWriting
}

func (c changes) isEmpty() bool { return c.upto <= c.after.Seq }

// unsureChanges were made with nothing to bear the clock out.
type unsureChanges struct {
	changes
	// checked says that it is how far it was behind the true time, so that nothing which the clock does now will add to it.
	checked bool
	// beforeReset says that they were made with no cause for doubt, and that the clock has since been found reset at a boot.
	// It then missed the time for which the machine was off, so its leaps do not show that it was slow before.
	beforeReset bool
}

// reconsider is for a leap of the time after a check. If it is ahead, the depots that made this clock seem fast may have been slow.
// Or it may undo a leap back that the changes have followed. For this boot's, [record.follow] sees to that.
func (r *record) reconsider(u *unsureChanges, leap int64) {
	isFollowed := u.EvenIfSure && slices.Contains(r.boot.writers, u.after.Writer)
	if u.Known < 0 && leap > 0 && !isFollowed {
		u.Known = min(u.Known+leap, 0)
	}
}

// resume counts the time for which the node was stopped, and reports whether it could. It cannot after a reboot.
func (r *record) resume(boot uint64, up int64) bool {
	if boot == 0 || boot != r.boot.id || up < r.boot.up {
		r.outvoted.loseTrack(r.reading, r.boot.ahead)
		r.boot = bootRecord{id: boot, up: up}
		return false
	}
	r.reading, r.boot.up = r.reading+up-r.boot.up, up
	return true
}

// restart takes the first reading after a reboot. Nothing tells a long stop from a clock that was mended meanwhile, so every gap may be either.
func (r *record) restart(now int64, known bool) {
	off, wasReset := now-r.reading, !known && r.ranUntil == r.reading
	for i := range r.unsure {
		u := &r.unsure[i]
		switch u.beforeReset = u.beforeReset || wasReset; {
		case u.checked:
			r.reconsider(u, off)
		case off < -leastLeap:
			u.Known += off
		case off > leastTimeOff || off > 0 && r.doubted: // it may have gone by a time that had surely passed
			u.Possible += off
		}
	}
	r.reading = now
}

// stepTo is how far a reading is from the last, beyond the time that has passed.
func (r *record) stepTo(now int64, passed time.Duration) int64 {
	return now - r.reading - passed.Milliseconds()
}

// advance takes a reading when some time has passed, and returns how far the clock has leapt, unless that is little.
func (r *record) advance(now int64, known bool, passed time.Duration) (leap int64) {
	leap = r.stepTo(now, passed)
	endsDoubt := known && r.doubted
	r.doubted = !known
	if r.reading = now; known {
		r.ranUntil = now
	}
	if -leastLeap <= leap && leap <= leastLeap && !(endsDoubt && leap > leastLag) {
		return 0
	}
	return leap
}

// leapt notes a leap of the clock, and the last change that was made before it.
func (r *record) leapt(leap int64, written clock.Dot) {
	for i := range r.unsure {
		u := &r.unsure[i]
		switch {
		case u.checked:
			r.reconsider(u, leap)
			continue
		case u.beforeReset:
			u.Known, u.Possible = u.Known+min(u.Possible+leap, 0), max(u.Possible+leap, 0)
		default:
			u.Known += leap
		}
		if u.after.Writer == written.Writer {
			u.upto = min(u.upto, written.Seq)
		}
	}
	// A clock that keeps leaping must not fill the record.
	r.unsure = slices.DeleteFunc(r.unsure, unsureChanges.isEmpty)
}

// doubtAfter notes that a writer's further changes are unsure.
func (r *record) doubtAfter(last clock.Dot) {
	if !slices.ContainsFunc(r.unsure, func(u unsureChanges) bool { return u.isOpenFor(last.Writer) }) {
		r.unsure = append(r.unsure, unsureChanges{changes: allAfter(last)})
	}
}

// doubtAllOf is for a writer of which the record has been lost.
func (r *record) doubtAllOf(w clock.WriterID) {
	r.unsure = append(r.unsure, unsureChanges{changes: changes{clock.Dot{Writer: w}, stillWriting, crdt.Slowness{Possible: anyError}}, checked: true})
}

// toFollow returns how far deadlines move with a leap. If it is ahead and explained, paused is how much of it was time that really passed.
func (b *bootRecord) toFollow(leap, paused int64, explained bool) (followed int64) {
	switch {
	case leap < 0:
		undone := min(-leap, b.unfollowed)
		followed, b.unfollowed = leap+undone, b.unfollowed-undone
	case explained:
		followed = leap - paused
	default:
		followed = min(leap, b.wentBack)
		b.unfollowed += leap - followed
	}
	b.wentBack = max(b.wentBack-followed, 0)
	return followed
}

// follow notes that clocks have been set, after all the changes that the depot has made since its machine booted. Nobody
// can tell it whether that mended them or broke them, but either way no time to live has run out meanwhile.
func (r *record) follow(leap int64, written clock.Dot) {
	if max(leap, -leap) <= leastStep {
		return
	}
	for _, w := range r.boot.writers {
		if w == written.Writer {
			r.followFor(leap, written)
		} else {
			r.followFor(leap, clock.Dot{Writer: w, Seq: stillWriting})
		}
	}
}

func (r *record) followFor(leap int64, written clock.Dot) {
	isNoted := false
	for i := range r.unsure {
		if u := &r.unsure[i]; u.EvenIfSure && u.after.Writer == written.Writer {
			u.Known, isNoted = u.Known+leap, u.upto >= written.Seq
		}
	}
	if !isNoted {
		r.unsure = append(r.unsure, unsureChanges{changes: changes{clock.Dot{Writer: written.Writer}, written.Seq, crdt.Slowness{Known: leap, EvenIfSure: true}}, checked: true})
	}
}

// hasKnownSlowness reports whether some deadlines are too early even by the present clock, be that right or not.
func (r *record) hasKnownSlowness() bool {
	return slices.ContainsFunc(r.unsure, func(u unsureChanges) bool { return u.slowness().Known > 0 }) ||
		slices.ContainsFunc(r.outvoted, func(o outvotedChanges) bool { return o.slowness().Known > 0 })
}

func (r *record) hasUnchecked() bool {
	return slices.ContainsFunc(r.unsure, func(u unsureChanges) bool { return !u.checked })
}

// check notes that the present clock is right, and forgets the changes for which it was not wrong.
func (r *record) check(written clock.Dot) {
	r.leapt(0, written)
	r.unsure = slices.DeleteFunc(r.unsure, func(u unsureChanges) bool { return !u.EvenIfSure && u.slowness() == crdt.Slowness{} })
	for i := range r.unsure {
		r.unsure[i].checked = true
	}
}

// slowness is zero for a change whose deadline is right. There may be several accounts of one change, and it goes by the slowest.
func (r *record) slowness(change clock.Dot) crdt.Slowness {
	by, outvoted := r.uncheckedSlowness(change), r.outvoted.slowness(change)
	if outvoted == (crdt.Slowness{}) {
		return by
	}
	known := max(by.Known, outvoted.Known)
	return crdt.Slowness{Known: known, Possible: max(by.Known+by.Possible, outvoted.Known+outvoted.Possible) - known, EvenIfSure: by.EvenIfSure}
}

func (r *record) uncheckedSlowness(change clock.Dot) crdt.Slowness {
	by, alone := r.account(change, false), r.account(change, true)
	if alone == (crdt.Slowness{}) {
		return by
	}
	if by == (crdt.Slowness{}) || alone.Known >= by.Known+by.Possible {
		return alone
	}
	by.EvenIfSure = true
	return by
}

func (r *record) account(change clock.Dot, lone bool) crdt.Slowness {
	for _, u := range r.unsure {
		if u.EvenIfSure == lone && u.covers(change) {
			return u.slowness()
		}
	}
	return crdt.Slowness{}
}

func (u unsureChanges) slowness() crdt.Slowness {
	if u.Known > leastLeap || u.EvenIfSure && u.Known < -leastStep {
		return u.Slowness
	}
	switch most := u.Known + u.Possible; {
	case most > leastLeap:
		return crdt.Slowness{Possible: most}
	case u.Known > leastLag:
		return crdt.Slowness{Known: most, EvenIfSure: u.EvenIfSure}
	case most < -leastTimeOff:
		return crdt.Slowness{Known: most, EvenIfSure: u.EvenIfSure}
	}
	return crdt.Slowness{}
}
