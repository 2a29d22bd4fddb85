package overlay

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// interval is one writer's changes from+1 through to.
type interval struct{ from, to clock.Seq }

func (i interval) contains(s clock.Seq) bool { return i.from < s && s <= i.to }

// straddles reports whether a cut at s leaves some of the changes on each side.
func (i interval) straddles(s clock.Seq) bool { return i.from < s && s < i.to }

// extent is a set of changes, with an interval for each writer.
// Invariant: no interval is empty.
type extent map[clock.WriterID]interval

func (x extent) contains(d clock.Dot) bool { return x[d.Writer].contains(d.Seq) }

func (x extent) overlaps(o extent) bool {
	for w, a := range x {
		if b := o[w]; max(a.from, b.from) < min(a.to, b.to) {
			return true
		}
	}
	return false
}

// splits reports whether x runs past the end of some interval of wanted, having
// begun before it. It returns that end, for the least such writer.
func (x extent) splits(wanted extent) (at clock.Dot, splits bool) {
	for w, i := range wanted {
		if x[w].straddles(i.to) && (!splits || w < at.Writer) {
			at, splits = clock.Dot{Writer: w, Seq: i.to}, true
		}
	}
	return at, splits
}

// begunBy reports whether the clock covers any of the changes.
func (x extent) begunBy(f frontier) bool {
	for w, i := range x {
		if i.from < f.seq(w) {
			return true
		}
	}
	return false
}

// follows reports whether the changes go on from v without a gap.
func (x extent) follows(v clock.Vector) bool {
	for w, i := range x {
		if i.from > v[w] {
			return false
		}
	}
	return true
}

// raise makes v cover the changes.
func (x extent) raise(v clock.Vector) {
	for w, i := range x {
		v.Raise(clock.Dot{Writer: w, Seq: i.to})
	}
}

// beyond returns what a series of adjacent layers holds beyond a cut.
func beyond(cut clock.Vector, layers ...layer) extent {
	x := extent{}
	for _, l := range layers {
		for w, i := range l.extent {
			if earlier, ok := x[w]; ok {
				i.from = earlier.from
			}
			i.from = max(i.from, cut[w])
			if i.from < i.to {
				x[w] = i
			}
		}
	}
	return x
}

func (x extent) writers() []clock.WriterID { return slices.Sorted(maps.Keys(x)) }

func (x extent) append(b []byte) []byte {
	b = wire.AppendUvarint(b, uint64(len(x)))
	for _, w := range x.writers() {
		b = wire.AppendUvarint(clock.Dot{Writer: w, Seq: x[w].from}.Append(b), uint64(x[w].to))
	}
	return b
}

func readExtent(r *wire.Reader) extent {
	x := extent{}
	for range r.Count(10) {
		from := clock.ReadDot(r)
		i := interval{from.Seq, clock.Seq(r.Uvarint())}
		if i.from >= i.to {
			r.Fail()
		}
		x[from.Writer] = i
	}
	return x
}
