package epoch

import (
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Plan is what the voters agree on before anyone builds an epoch. The epoch's
// hash depends only on its parent, its plan, and the changes inside the cut.
type Plan struct {
	// Cut says which changes the epoch holds.
	Cut clock.Vector
	// Voters will choose the epoch's successor. They are in rising order of name.
	Voters []Voter
	// Time is the swarm's time when the ballot opened, in Unix milliseconds: the
	// median of several depots' clocks. The cut is fixed a few seconds later, so it
	// may hold honest timestamps that are a little past Time. Time is earlier than
	// the parent's only when most clocks agree that the parent's was far ahead.
	Time int64
	// Doubt is how much later than Time it may really be, in milliseconds. It is zero unless
	// the clocks were too few to tell which of them were wrong.
	Doubt int64
	// Format is the snapshot format to build in. Zero keeps the parent's.
	Format Format
	// Dropping lists, in order, the writers whose beaten values the fold drops, each with the change after which it does.
	Dropping []clock.Dot
	// Absent is in order of name. It is empty until the parent is in format 11.
	Absent []Absence
}

// PlanID tells apart the plans whose folds of one parent may take different values out of the documents.
type PlanID [16]byte

// ID leaves out the voters, the format and who is absent.
func (p Plan) ID() PlanID {
	return xxh3.Hash128(clock.AppendDots(AppendTime(AppendTime(p.Cut.Append(nil), p.Time), p.Doubt), p.Dropping)).Bytes()
}

// Format numbers a way to build and hash a snapshot. Two builds of the program
// that both know a format produce the same hash in it.
type Format uint8

// The formats. Whatever changes an epoch's hash, a verdict or the encoding of a change keeps its
// old behaviour for the released ones. Code tests for those, so that no format at all means the newest rules.
const (
	Format8  Format = 8
	Format9  Format = 9
	Format10 Format = 10
	Format11 Format = 11
)

// Before reports whether f lacks the rules that came with another format.
func (f Format) Before(other Format) bool { return f != 0 && f < other }

// maxTime is in the year 10889. It keeps arithmetic on times from overflowing.
const maxTime = 1 << 48

// AppendTime adds a time in Unix milliseconds to b. A time before 1970 becomes zero.
func AppendTime(b []byte, t int64) []byte {
	return wire.AppendUvarint(b, uint64(min(max(t, 0), maxTime)))
}

// ReadTime is the inverse of [AppendTime].
func ReadTime(r *wire.Reader) int64 {
	t := r.Uvarint()
	if t > maxTime {
		r.Fail()
		return 0
	}
	return int64(t)
}
