package crdt

import "github.com/tidewater-freight/tideline/internal/base/wire"

// EpitaphCounts is how many epitaphs of each class a fold has kept so far. It is all that one
// document's fold owes to those before it, so a fold that is cut into shares passes it on.
type EpitaphCounts [awaitedClass + 2]int

// Epitaphs returns the counts, which may be set before the first document.
func (f *Folding) Epitaphs() *EpitaphCounts { return &f.epitaphs }

// Advance returns c after some documents that took other counts from start to end.
func (c EpitaphCounts) Advance(start, end EpitaphCounts) EpitaphCounts {
	for class := range c {
		c[class] = min(c[class]+end[class]-start[class], roomIn(class))
	}
	return c
}

// KeepsTheSame reports whether those documents would have kept the same epitaphs from c on.
func (c EpitaphCounts) KeepsTheSame(start, end EpitaphCounts) bool {
	for class := range c {
		hadRoom := end[class] < roomIn(class) && c[class]+end[class]-start[class] <= roomIn(class)
		if c[class] != start[class] && !hadRoom {
			return false
		}
	}
	return true
}

func roomIn(class int) int {
	if class < epitaphAges {
		return epitaphsPerAge
	} else if class >= awaitedClass {
		return awaitedPerClass
	}
	return holdsPerAge
}

// countBits is enough for [epitaphsPerAge].
const countBits = 13

// hasAwaited is a bit of the first number, and says that those two counts come next.
const hasAwaited = 1 << 30

// Append adds a number for each age, with the holds in its upper bits. So it is as in format 9 if there are none.
func (c EpitaphCounts) Append(b []byte) []byte {
	for age, n := range c[:epitaphAges] {
		if age < recentAges {
			n |= c[epitaphAges+age] << countBits
		}
		if awaited := c[awaitedClass:]; age == 0 && awaited[0]+awaited[1] > 0 {
			b = wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(b, uint64(n|hasAwaited)), uint64(awaited[0])), uint64(awaited[1]))
		} else {
			b = wire.AppendUvarint(b, uint64(n))
		}
	}
	return b
}

// ReadEpitaphCounts is the inverse of [EpitaphCounts.Append].
func ReadEpitaphCounts(r *wire.Reader) (c EpitaphCounts) {
	for age := range epitaphAges {
		n := r.Uvarint()
		if age == 0 && n&hasAwaited != 0 {
			n, c[awaitedClass], c[awaitedClass+1] = n&^hasAwaited, int(min(r.Uvarint(), awaitedPerClass)), int(min(r.Uvarint(), awaitedPerClass))
		}
		if n>>countBits > holdsPerAge {
			r.Fail()
		}
		if c[age] = int(n % (1 << countBits)); age < recentAges {
			c[epitaphAges+age] = int(n >> countBits)
		}
	}
	return c
}
