package walltime

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// A node that joins, or whose machine was off, has not seen the leaps before its start. One that has just restarted, or is a leaf,
// has no witness to tell a leap from a pause. So they take over a neighbour's grace.

// Leaps is what neighbours are told of the grace.
func (c *Clock) Leaps() string {
	if c.awaitsConfirmation() {
		return ""
	}
	return string(appendLeaps(nil, c.record.leaps))
}

// hearLeaps takes the longest grace on offer. It does so only at first, and after a leap that it could not judge, or nodes could hand one back and forth for ever.
func (c *Clock) hearLeaps(b *belief, neighbours []mesh.Neighbour) {
	if c.firstHeard == nil {
		c.firstHeard = b.agreed
	}
	if b.agreed.at.Sub(c.firstHeard.at) > lateWritesWithin {
		return
	}
	followedTo := max(c.firstHeard.timeOfDay.UnixMilli(), c.record.reading) // it may yet note a later leap for itself
	for _, n := range neighbours {
		in := wire.NewReader(n.ClockLeaps)
		told := readLeaps(in)
		if toCome := slices.IndexFunc(told, func(l leap) bool { return l.From+l.By/2 >= followedTo }); toCome >= 0 {
			told = told[:toCome]
		}
		if in.Done() != nil || len(told) == 0 {
			continue
		}
		if last := told[len(told)-1]; lengthOf(told) > max(lengthOf(c.record.leaps), 0)+leastStep {
			b.grace = c.noteLeaps(told)
		} else if last.WentBack > 0 && last.From+last.By <= c.record.reading && regained(told) > regained(c.record.leaps)+leastStep {
			// The two cancel out, except for the deadlines that have followed the first. This node has made the second too, and noted nothing.
			last.From, last.By, last.Undone = last.From+last.By, 0, last.Undone+last.By
			b.grace = c.noteLeaps(append(c.record.leaps, last))
		}
	}
}

func lengthOf(leaps []leap) (sum int64) {
	for _, l := range leaps {
		sum += l.By
	}
	return sum
}

// regained is the whole length of the leaps ahead that came after one back.
func regained(leaps []leap) (sum int64) {
	for _, l := range leaps {
		if l.WentBack > 0 {
			sum += l.Undone + l.By
		}
	}
	return sum
}

// The bits of the byte that ends a leap. The previous release knows only the first.
const (
	flagUnconfirmed = 1 << iota
	flagWentBack    // WentBack and Undone follow
)

func appendLeaps(b []byte, leaps []leap) []byte {
	for _, l := range leaps {
		var flags byte
		if l.unconfirmed {
			flags = flagUnconfirmed
		}
		b = wire.AppendVarint(wire.AppendVarint(b, l.From), l.By)
		if l.WentBack == 0 && l.Undone == 0 {
			b = append(b, flags)
		} else {
			b = wire.AppendVarint(wire.AppendVarint(append(b, flags|flagWentBack), l.WentBack), l.Undone)
		}
	}
	return b
}

func readLeaps(in *wire.Reader) (leaps []leap) {
	for in.Len() > 0 && len(leaps) < maxLeaps {
		l, flags := crdt.Leap{From: in.Varint(), By: in.Varint()}, in.Byte()
		if flags&flagWentBack != 0 {
			l.WentBack, l.Undone = in.Varint(), in.Varint()
		}
		leaps = append(leaps, leap{l, flags&flagUnconfirmed != 0})
	}
	return leaps
}
