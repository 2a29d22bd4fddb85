package node

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The format is in docs/formats/store.md.
const (
	timeFile        = "time"
	timeFileVersion = 3
)

const (
	// leastLeap is the least error that is worth correcting. Depots' clocks may differ by so much anyway.
	leastLeap = 30_000
	// leastTimeOff is more than a crash can hide, since the record is noted only now and then.
	leastTimeOff = 60_000
	// longestBoot is how far a clock that stood still may have moved by the time that the node starts.
	longestBoot = 5 * 60_000
)

// timeRecord is what a node remembers of its clock. Times are in Unix milliseconds.
type timeRecord struct {
	// ranUntil is the last time that the node had no cause to doubt. It shows a clock that has been set back.
	ranUntil int64
	// reading is the last time that it went by.
	reading int64
	// stoodStill says that, for all that the clock showed at some start since it was last checked, it had not counted the time for which the machine was off.
	stoodStill bool
	// unsure lists the changes that were made with nothing to bear the clock out, for as long as their deadlines may need postponing.
	unsure []unsureChanges
}

// unsureChanges is some changes of one writer, between which its clock did not leap.
type unsureChanges struct {
	after clock.Dot
	upto  clock.Seq
	// Slowness is how far that clock was behind the present one.
	crdt.Slowness
	// checked says that it is how far it was behind the true time, so that nothing which the clock does now will change it.
	checked bool
}

func (u unsureChanges) isUnchecked() bool { return !u.checked }

const stillWriting = clock.Seq(math.MaxUint64)

// restart takes the first reading after a start.
func (r *timeRecord) restart(now int64, known bool) {
	off := now - r.reading
	for i := range r.unsure {
		switch u := &r.unsure[i]; {
		case u.checked:
		case off < -leastLeap:
			u.Known += off
		case off > leastTimeOff && r.stoodStill: // the machine may have been off for that long, or its clock been mended
			u.Possible += off
		}
	}
	r.stoodStill = r.stoodStill && r.hasUnchecked() || !known || now-r.ranUntil < longestBoot
	r.reading = now
}

// advance takes a reading when some time has passed, and returns how far the clock has leapt, if it has.
func (r *timeRecord) advance(now int64, known bool, passed time.Duration) (leap int64) {
	leap = now - r.reading - passed.Milliseconds()
	if r.reading = now; known {
		r.ranUntil = now
	}
	if -leastLeap <= leap && leap <= leastLeap {
		return 0
	}
	return leap
}

// leapt notes a leap of the clock, and the last change that was made before it.
func (r *timeRecord) leapt(leap int64, written clock.Dot) {
	for i := range r.unsure {
		u := &r.unsure[i]
		if u.checked {
			continue
		}
		if u.Known += leap; u.after.Writer == written.Writer {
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

func (r *timeRecord) hasUnchecked() bool {
	return slices.ContainsFunc(r.unsure, unsureChanges.isUnchecked)
}

// check notes that the present clock is right, and forgets the changes for which it was not slow.
func (r *timeRecord) check(written clock.Dot) {
	r.leapt(0, written)
	r.unsure = slices.DeleteFunc(r.unsure, func(u unsureChanges) bool { return u.slowness() == crdt.Slowness{} })
	for i := range r.unsure {
		r.unsure[i].checked = true
	}
}

// slowness is zero for a change whose deadline is not too early.
func (r *timeRecord) slowness(change clock.Dot) crdt.Slowness {
	for _, u := range r.unsure {
		if u.after.Writer == change.Writer && u.after.Seq < change.Seq && change.Seq <= u.upto {
			return u.slowness()
		}
	}
	return crdt.Slowness{}
}

func (u unsureChanges) slowness() crdt.Slowness {
	if u.Known > leastLeap {
		return u.Slowness
	}
	if most := u.Known + u.Possible; most > leastLeap {
		return crdt.Slowness{Possible: most}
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

func (r *timeRecord) save(disk vfs.FS) error {
	b := wire.AppendBool(wire.AppendVarint(wire.AppendVarint(nil, r.ranUntil), r.reading), r.stoodStill)
	b = wire.AppendUvarint(b, uint64(len(r.unsure)))
	for _, u := range r.unsure {
		b = wire.AppendUvarint(u.after.Append(b), uint64(u.upto))
		b = wire.AppendBool(wire.AppendVarint(wire.AppendVarint(b, u.Known), u.Possible), u.checked)
	}
	return vfs.Save(disk, timeFile, timeFileVersion, b)
}

// loadTimeRecord returns an empty record if the file cannot be read.
func loadTimeRecord(disk vfs.FS) timeRecord {
	const leastChangesBytes = 13
	body, err := vfs.Load(disk, timeFile, timeFileVersion)
	if err != nil {
		return timeRecord{}
	}
	in := wire.NewReader(string(body))
	r := timeRecord{ranUntil: in.Varint(), reading: in.Varint(), stoodStill: in.Bool()}
	for range in.Count(leastChangesBytes) {
		r.unsure = append(r.unsure, unsureChanges{clock.ReadDot(in), clock.Seq(in.Uvarint()), crdt.Slowness{Known: in.Varint(), Possible: in.Varint()}, in.Bool()})
	}
	if in.Done() != nil {
		return timeRecord{}
	}
	return r
}
