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
	Advance clock.Vector
	Voters  []epoch.Voter // of the epoch after
}

// ValueID stands for a value in votes, which are a thousand times smaller.
type ValueID [16]byte

// ID is the start of the SHA-256 of the value's encoding.
func (v Value) ID() ValueID {
	sum := sha256.Sum256(v.Append(nil))
	return ValueID(sum[:])
}

// Cut returns the whole cut, given the parent's.
func (v Value) Cut(parent clock.Vector) clock.Vector {
	cut := parent.Clone()
	cut.Merge(v.Advance)
	return cut
}

// Append adds the value's canonical encoding to b.
func (v Value) Append(b []byte) []byte { return epoch.AppendVoters(v.Advance.Append(b), v.Voters) }

// ReadValue is the inverse of [Value.Append].
func ReadValue(r *wire.Reader) Value { return Value{clock.ReadVector(r), epoch.ReadVoters(r)} }

// ReadValueID reads 16 bytes.
func ReadValueID(r *wire.Reader) (id ValueID) {
	copy(id[:], r.Fixed(len(id)))
	return id
}
