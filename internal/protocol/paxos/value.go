package paxos

import (
	"crypto/sha256"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Value is all that a successor's hash depends on, besides its parent.
type Value struct {
	// Advance is the part of the cut that is beyond the parent's. So no cut can
	// fall short of its parent's, and finished writers cost nothing to send.
	Advance  clock.Vector
	Voters   []epoch.Voter // of the epoch after
	Time     int64         // see [epoch.Plan]
	Doubt    int64         // likewise
	Format   epoch.Format
	Dropping []clock.Dot     // see [epoch.Plan]
	Absent   []epoch.Absence // likewise
}

// These are flags in the format's byte. The first is never set while the parent is in format 8, nor the second before format 11.
const hasDropping, hasAbsent = 0x80, 0x40

// ValueID stands for a value in votes, which are a thousand times smaller.
type ValueID [16]byte

// ID is the start of the SHA-256 of the value's encoding.
func (v Value) ID() ValueID {
	sum := sha256.Sum256(v.Append(nil))
	return ValueID(sum[:])
}

// Plan spells the value out, given the parent's cut.
func (v Value) Plan(parentCut clock.Vector) epoch.Plan {
	cut := parentCut.Clone()
	cut.Merge(v.Advance)
	return epoch.Plan{Cut: cut, Voters: v.Voters, Time: v.Time, Doubt: v.Doubt, Format: v.Format, Dropping: v.Dropping, Absent: v.Absent}
}

// Append adds the value's canonical encoding to b.
func (v Value) Append(b []byte) []byte {
	b = v.Advance.Append(b)
	b = epoch.AppendVoters(b, v.Voters)
	b = epoch.AppendTime(epoch.AppendTime(b, v.Time), v.Doubt)
	flags := len(b)
	if b = append(b, byte(v.Format)); len(v.Dropping) > 0 {
		b[flags] |= hasDropping
		b = clock.AppendDots(b, v.Dropping)
	}
	if len(v.Absent) > 0 {
		b[flags] |= hasAbsent
		b = epoch.AppendAbsences(b, v.Absent)
	}
	return b
}

// ReadValue is the inverse of [Value.Append].
func ReadValue(r *wire.Reader) Value {
	v := Value{Advance: clock.ReadVector(r), Voters: epoch.ReadVoters(r), Time: epoch.ReadTime(r), Doubt: epoch.ReadTime(r), Format: epoch.Format(r.Byte())}
	if v.Format&hasDropping != 0 {
		v.Format &^= hasDropping
		v.Dropping = clock.ReadDots(r)
	}
	if v.Format&hasAbsent != 0 {
		v.Format &^= hasAbsent
		v.Absent = epoch.ReadAbsences(r)
	}
	return v
}

// ReadValueID reads 16 bytes.
func ReadValueID(r *wire.Reader) (id ValueID) {
	copy(id[:], r.Fixed(len(id)))
	return id
}
