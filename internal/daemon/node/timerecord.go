package node

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The format is in docs/formats/store.md. The earlier one has no outvoted changes.
const timeFileVersion, earlierTimeFileVersion = 5, 4

// timeFiles are two copies, since no other depot knows what they say.
var timeFiles = [...]string{"time", "time.2"}

const (
	// leastLeap is the least error that is worth correcting. Depots' clocks may differ by so much anyway.
	leastLeap = 30_000
	// leastLag stands in for that when the node has gone by the time at which it last ran, which is sure to be slow.
	leastLag = 500
	// leastTimeOff is more than a crash can hide, since the record is noted only now and then.
	leastTimeOff = 60_000
	// anyError stands for one of which nothing is known.
	anyError = 100 * 365 * 24 * 3_600_000
)

// timeRecord is what a node remembers of its clock. Times are in Unix milliseconds.
type timeRecord struct {
	// ranUntil is the last time that the node had no cause to doubt. It shows a clock that has been set back.
	ranUntil int64
	// reading is the last time that it went by, and sureAt the last that it was sure of.
	reading, sureAt int64
	// unsure lists the changes that were made with nothing to bear the clock out, for as long as their deadlines may need postponing.
	unsure []unsureChanges
	// outvoted does the same for those that went by a time which was behind the machine's clock.
	outvoted outvotedList
	boot     bootRecord
	// doubted says that it had cause to doubt the last reading. That is not saved.
	doubted bool
}

// bootRecord holds only until the machine reboots. Till then its uptime tells exactly how long the node has been stopped,
// so a node that starts again can go on as if it had never stopped.
type bootRecord struct {
	id uint64 // zero if the machine does not say
	up int64  // its uptime at [timeRecord.reading]
	// heard says that this reading went back to neighbours' word, and ahead how far the machine's clock was from that.
	heard bool
	ahead int64
	// loneWriters are the depot's while it was the whole swarm, unless another has borne its clock out since.
	loneWriters []clock.WriterID
}

// unsureChanges is some changes of one writer, between which its clock did not leap.
type unsureChanges struct {
	after clock.Dot
	upto  clock.Seq
	// Slowness is how far that clock was behind the present one.
	crdt.Slowness
	// checked says that it is how far it was behind the true time, so that nothing which the clock does now will add to it.
	checked bool
	// beforeReset says that they were made with no cause for doubt, and that the clock has since been found reset at a boot.
	// It then missed the time for which the machine was off, so its leaps do not show that it was slow before.
	beforeReset bool
}

func (u unsureChanges) isUnchecked() bool { return !u.checked }

// reconsider is for a leap of the time after a check. If it is ahead, the depots that made this clock seem fast may have been slow.
func (u *unsureChanges) reconsider(leap int64) {
	if u.Known < 0 && leap > 0 && !u.Lone {
		u.Known = min(u.Known+leap, 0)
	}
}

const stillWriting = clock.Seq(math.MaxUint64)

// resume counts the time for which the node was stopped, and reports whether it could. It cannot after a reboot.
func (r *timeRecord) resume(boot uint64, up int64) bool {
	if boot == 0 || boot != r.boot.id || up < r.boot.up {
		r.outvoted.loseTrack(r.reading, r.boot.ahead)
		r.boot = bootRecord{id: boot, up: up}
		return false
	}
	r.reading, r.boot.up = r.reading+up-r.boot.up, up
	return true
}

// restart takes the first reading after a reboot. Nothing tells a long stop from a clock that was mended meanwhile, so every gap may be either.
func (r *timeRecord) restart(now int64, known bool) {
	off, wasReset := now-r.reading, !known && r.ranUntil == r.reading
	for i := range r.unsure {
		u := &r.unsure[i]
		switch u.beforeReset = u.beforeReset || wasReset; {
		case u.checked:
			u.reconsider(off)
		case off < -leastLeap:
			u.Known += off
		case off > leastTimeOff:
			u.Possible += off
		}
	}
	r.reading = now
}

// advance takes a reading when some time has passed, and returns how far the clock has leapt, if it has.
func (r *timeRecord) advance(now int64, known bool, passed time.Duration) (leap int64) {
	leap = now - r.reading - passed.Milliseconds()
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
func (r *timeRecord) leapt(leap int64, written clock.Dot) {
	for i := range r.unsure {
		u := &r.unsure[i]
		switch {
		case u.checked:
			u.reconsider(leap)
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
	r.unsure = slices.DeleteFunc(r.unsure, func(u unsureChanges) bool { return u.upto <= u.after.Seq })
}

// doubtAfter notes that a writer's further changes are unsure.
func (r *timeRecord) doubtAfter(last clock.Dot) {
	isOpen := func(u unsureChanges) bool { return u.after.Writer == last.Writer && u.upto == stillWriting }
	if !slices.ContainsFunc(r.unsure, isOpen) {
		r.unsure = append(r.unsure, unsureChanges{after: last, upto: stillWriting})
	}
}

// doubtAllOf is for a writer of which the record has been lost.
func (r *timeRecord) doubtAllOf(w clock.WriterID) {
	r.unsure = append(r.unsure, unsureChanges{after: clock.Dot{Writer: w}, upto: stillWriting, Slowness: crdt.Slowness{Possible: anyError}, checked: true})
}

// leaptAlone notes a leap after the changes that a swarm's only depot has made since its machine booted. Nobody
// can tell it whether that mended its clock or broke it, but either way no time to live has run out meanwhile.
func (r *timeRecord) leaptAlone(leap int64, written clock.Dot) {
	for _, w := range r.boot.loneWriters {
		if w == written.Writer {
			r.moveLone(leap, written)
		} else {
			r.moveLone(leap, clock.Dot{Writer: w, Seq: stillWriting})
		}
	}
}

func (r *timeRecord) moveLone(leap int64, written clock.Dot) {
	isNoted := false
	for i := range r.unsure {
		if u := &r.unsure[i]; u.Lone && u.after.Writer == written.Writer {
			u.Known, isNoted = u.Known+leap, u.upto >= written.Seq
		}
	}
	if !isNoted {
		r.unsure = append(r.unsure, unsureChanges{after: clock.Dot{Writer: written.Writer}, upto: written.Seq, Slowness: crdt.Slowness{Known: leap, Lone: true}, checked: true})
	}
}

// forget is for when no deadline is left to mend. It keeps a lone depot's leaps for as long as one back has not been undone,
// since the leap ahead that does so must put nothing off.
func (r *timeRecord) forget() {
	isFollowed := func(u unsureChanges) bool { return u.Lone && slices.Contains(r.boot.loneWriters, u.after.Writer) }
	wentBack := slices.ContainsFunc(r.unsure, func(u unsureChanges) bool { return isFollowed(u) && u.Known < -leastLeap })
	r.unsure = slices.DeleteFunc(r.unsure, func(u unsureChanges) bool { return !wentBack || !isFollowed(u) })
}

// hasKnownSlowness reports whether some deadlines are too early even by the present clock, be that right or not.
func (r *timeRecord) hasKnownSlowness() bool {
	return slices.ContainsFunc(r.unsure, func(u unsureChanges) bool { return u.slowness().Known > 0 }) ||
		slices.ContainsFunc(r.outvoted, func(o outvotedChanges) bool { return o.slowness().Known > 0 })
}

func (r *timeRecord) hasUnchecked() bool {
	return slices.ContainsFunc(r.unsure, unsureChanges.isUnchecked)
}

// check notes that the present clock is right, and forgets the changes for which it was not wrong.
func (r *timeRecord) check(written clock.Dot) {
	r.leapt(0, written)
	r.unsure = slices.DeleteFunc(r.unsure, func(u unsureChanges) bool { return !u.Lone && u.slowness() == crdt.Slowness{} })
	for i := range r.unsure {
		r.unsure[i].checked = true
	}
}

// slowness is zero for a change whose deadline is right. There may be several accounts of one change, and it goes by the slowest.
func (r *timeRecord) slowness(change clock.Dot) crdt.Slowness {
	by, outvoted := r.uncheckedSlowness(change), r.outvoted.slowness(change)
	if outvoted == (crdt.Slowness{}) {
		return by
	}
	known := max(by.Known, outvoted.Known)
	return crdt.Slowness{Known: known, Possible: max(by.Known+by.Possible, outvoted.Known+outvoted.Possible) - known, Lone: by.Lone}
}

func (r *timeRecord) uncheckedSlowness(change clock.Dot) crdt.Slowness {
	by, alone := r.account(change, false), r.account(change, true)
	if alone == (crdt.Slowness{}) {
		return by
	}
	if by == (crdt.Slowness{}) || alone.Known >= by.Known+by.Possible {
		return alone
	}
	by.Lone = true
	return by
}

func (r *timeRecord) account(change clock.Dot, lone bool) crdt.Slowness {
	for _, u := range r.unsure {
		if u.Lone == lone && u.after.Writer == change.Writer && u.after.Seq < change.Seq && change.Seq <= u.upto {
			return u.slowness()
		}
	}
	return crdt.Slowness{}
}

func (u unsureChanges) slowness() crdt.Slowness {
	if u.Known > leastLeap {
		return u.Slowness
	}
	switch most := u.Known + u.Possible; {
	case most > leastLeap:
		return crdt.Slowness{Possible: most}
	case u.Known > leastLag:
		return crdt.Slowness{Known: most, Lone: u.Lone}
	case most < -leastTimeOff:
		return crdt.Slowness{Known: most, Lone: u.Lone}
	}
	return crdt.Slowness{}
}

// lastRan is zero if the record could not be read. The node then has only its epoch's time to go by.
func (r *timeRecord) lastRan() time.Time {
	if r.ranUntil == 0 {
		return time.Time{}
	}
	return time.UnixMilli(r.ranUntil)
}

func (r *timeRecord) save(disk vfs.FS) (err error) {
	b := wire.AppendVarint(wire.AppendVarint(wire.AppendVarint(nil, r.ranUntil), r.reading), r.sureAt)
	b = wire.AppendUvarint(b, uint64(len(r.unsure)))
	for _, u := range r.unsure {
		b = wire.AppendUvarint(u.after.Append(b), uint64(u.upto))
		b = wire.AppendVarint(wire.AppendVarint(b, u.Known), u.Possible)
		b = wire.AppendBool(wire.AppendBool(wire.AppendBool(b, u.Lone), u.checked), u.beforeReset)
	}
	b = r.outvoted.appendTo(r.boot.appendTo(b))
	for _, name := range timeFiles {
		err = errors.Join(err, vfs.Save(disk, name, timeFileVersion, b))
	}
	return err
}

// loadTimeRecord returns an empty record if neither copy can be read.
func loadTimeRecord(disk vfs.FS) (r timeRecord, found bool) {
	for _, name := range timeFiles {
		for _, version := range []byte{timeFileVersion, earlierTimeFileVersion} {
			if body, err := vfs.Load(disk, name, version); err == nil {
				if r, err = readTimeRecord(string(body), version); err == nil {
					return r, true
				}
			}
		}
	}
	return timeRecord{}, false
}

// inspectTimeRecord checks the copies that there are. A folder that has not been served from has none, and a crash at its first start may leave one.
func inspectTimeRecord(disk vfs.FS) (faults error) {
	for _, name := range timeFiles {
		if _, err := vfs.Load(disk, name, timeFileVersion); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrVersion) {
			faults = errors.Join(faults, err)
		}
	}
	return faults
}

func readTimeRecord(body string, version byte) (timeRecord, error) {
	const leastChangesBytes = 15
	in := wire.NewReader(body)
	r := timeRecord{ranUntil: in.Varint(), reading: in.Varint(), sureAt: in.Varint()}
	for range in.Count(leastChangesBytes) {
		after, upto := clock.ReadDot(in), clock.Seq(in.Uvarint())
		r.unsure = append(r.unsure, unsureChanges{after, upto, crdt.Slowness{Known: in.Varint(), Possible: in.Varint(), Lone: in.Bool()}, in.Bool(), in.Bool()})
	}
	if r.boot = readBootRecord(in); version == timeFileVersion {
		r.outvoted = readOutvotedList(in)
	}
	return r, in.Done()
}

func (r *bootRecord) appendTo(b []byte) []byte {
	b = wire.AppendVarint(wire.AppendUvarint(b, r.id), r.up)
	b = wire.AppendVarint(wire.AppendBool(b, r.heard), r.ahead)
	b = wire.AppendUvarint(b, uint64(len(r.loneWriters)))
	for _, w := range r.loneWriters {
		b = wire.AppendUvarint(b, uint64(w))
	}
	return b
}

func readBootRecord(in *wire.Reader) bootRecord {
	r := bootRecord{id: in.Uvarint(), up: in.Varint(), heard: in.Bool(), ahead: in.Varint()}
	for range in.Count(1) {
		r.loneWriters = append(r.loneWriters, clock.WriterID(in.Uvarint()))
	}
	return r
}
