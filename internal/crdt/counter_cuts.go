package crdt

import (
	"slices"
	"sort"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Cuts is a swarm's past cuts, numbered from 1. They tell which increments a sum held in some earlier
// epoch, so that no sum need list its writers: see counter.go, and journal 190.
//
// It leaves out a writer's changes from the cut that finds it [Frozen] on, since some of those are missing.
// It is immutable, and safe for concurrent use. Nil has no cuts, and is what format 8 has.
//
// From format 11 on only the latest are in memory: see counter_cuts_sealed.go. A partial leaf has only some writers': see counter_cuts_course.go.
type Cuts struct {
	// encoded has a step for each cut: the writers that are new in it, and how far each writer has advanced.
	// The step of a sealed cut is one zero, as if it had no writers.
	encoded   string
	sealed    int
	starts    []int            // of the other steps
	writers   []clock.WriterID // by position
	positions map[clock.WriterID]int
	latest    []clock.Seq // by position

	// recent has the same steps by position. It is put off until somebody asks about an earlier cut.
	recent  func() []string
	archive *archive
	// courses stands for all of the above but sealed, unless it is nil.
	courses map[clock.WriterID]Course
}

// Len is the number of the latest cut.
func (c *Cuts) Len() int {
	if c == nil {
		return 0
	}
	return c.sealed + len(c.starts)
}

// Encoded is the encoding of the first n cuts. That of more cuts begins with it, until more are sealed.
func (c *Cuts) Encoded(n int) string {
	switch {
	case c == nil:
		return ""
	case n >= c.Len():
		return c.encoded
	case n <= c.sealed:
		return c.encoded[:n]
	}
	return c.encoded[:c.starts[n-c.sealed]]
}

// Then returns the cuts with one more.
func (c *Cuts) Then(cut clock.Vector, closes Closes) *Cuts {
	if c == nil {
		c = new(Cuts)
	}
	var fresh []clock.WriterID
	advances := slices.Repeat([]clock.Seq{0}, len(c.latest))
	for _, d := range cut.Dots() {
		switch at, known := c.positions[d.Writer]; {
		case closes[d.Writer] == Frozen:
		case known:
			advances[at] = d.Seq - min(d.Seq, c.latest[at])
		default:
			fresh, advances = append(fresh, d.Writer), append(advances, d.Seq)
		}
	}
	next := &Cuts{
		encoded: c.encoded + string(appendStep(nil, fresh, advances)), sealed: c.sealed, archive: c.archive,
		starts: slices.Clip(c.starts), writers: slices.Clip(c.writers), latest: slices.Clone(c.latest),
	}
	if next.readFrom(len(c.encoded)) != nil {
		panic("crdt: cuts do not decode as they were encoded")
	}
	return next
}

func appendStep(b []byte, fresh []clock.WriterID, advances []clock.Seq) []byte {
	b = wire.AppendUvarint(b, uint64(len(fresh)))
	for _, w := range fresh {
		b = wire.AppendUint64(b, uint64(w))
	}
	return appendAdvances(b, advances)
}

// appendAdvances follows each zero with the number of further zeros, since most writers have ended.
func appendAdvances(b []byte, advances []clock.Seq) []byte {
	for len(advances) > 0 {
		n := 1
		if b = wire.AppendUvarint(b, uint64(advances[0])); advances[0] == 0 {
			for n < len(advances) && advances[n] == 0 {
				n++
			}
			b = wire.AppendUvarint(b, uint64(n-1))
		}
		advances = advances[n:]
	}
	return b
}

// DecodeCuts is the inverse of [Cuts.Encoded].
func DecodeCuts(encoded string) (*Cuts, error) {
	c := &Cuts{encoded: encoded}
	return c, c.readFrom(0)
}

// readFrom takes in the steps that start at an offset of the encoding.
func (c *Cuts) readFrom(offset int) error {
	r := wire.NewReader(c.encoded[offset:])
	for r.Len() > 0 && r.Err() == nil {
		start := len(c.encoded) - r.Len()
		if c.writers, c.latest = readStep(c.writers, c.latest, r); len(c.writers) == 0 {
			c.sealed++
		} else {
			c.starts = append(c.starts, start)
		}
	}
	steps := Cuts{encoded: c.encoded, starts: c.starts} // c's archive is a snapshot, which copies that have another must not keep in memory
	c.recent = sync.OnceValue(func() []string { return steps.transpose(0, len(steps.starts)) })
	c.positions = make(map[clock.WriterID]int, len(c.writers))
	for at, w := range c.writers {
		c.positions[w] = at
	}
	return r.Done()
}

// readStep moves a cut, and the list of its writers, on to the next.
func readStep(writers []clock.WriterID, cut []clock.Seq, r *wire.Reader) ([]clock.WriterID, []clock.Seq) {
	for range r.Count(8) {
		writers, cut = append(writers, clock.WriterID(r.Uint64())), append(cut, 0)
	}
	eachAdvance(r, len(cut), func(at int, by clock.Seq) { cut[at] += by })
	return writers, cut
}

// undoStep moves a cut back to the one before.
func undoStep(cut []clock.Seq, r *wire.Reader) []clock.Seq {
	fresh := r.Count(8)
	r.Fixed(8 * fresh)
	eachAdvance(r, len(cut), func(at int, by clock.Seq) { cut[at] -= by })
	return cut[:len(cut)-fresh]
}

// eachAdvance reads so many, and visits those that are not zero.
func eachAdvance(r *wire.Reader, count int, visit func(at int, by clock.Seq)) {
	for at := 0; at < count && r.Err() == nil; at++ {
		if by := r.Uvarint(); by != 0 {
			visit(at, clock.Seq(by))
		} else if more := r.Uvarint(); more < uint64(count-at) {
			at += int(more)
		} else {
			r.Fail()
		}
	}
}

// Covers reports whether the latest cut does.
func (c *Cuts) Covers(d clock.Dot) bool { return c.covered(c.Len(), d) }

// covered reports whether the cut with a number covered a change. Cut 0 covered none.
func (c *Cuts) covered(number int, d clock.Dot) bool {
	if c == nil || number <= 0 {
		return false
	}
	if c.courses != nil {
		seq := c.courses[d.Writer].at(min(number, c.Len()))
		return seq > 0 && d.Seq <= seq
	}
	at, known := c.positions[d.Writer]
	if !known || d.Seq > c.latest[at] {
		return false
	}
	if number >= c.Len() {
		return true
	}
	seq := seqAfter(c.recent()[at], max(number-c.sealed, 1))
	if number <= c.sealed && d.Seq <= seq {
		seq = c.archive.seqAt(at, number, seq)
	}
	return seq > 0 && d.Seq <= seq
}

// FirstBeyond returns the number of the first cut that has a change which a clock lacks, and such a change. The number is 0 if none has.
func (c *Cuts) FirstBeyond(known clock.Vector) (number int, lacked clock.Dot) {
	for _, w := range c.knownWriters() {
		if !c.Covers(clock.Dot{Writer: w, Seq: known[w] + 1}) {
			continue
		}
		course := c.Course(w, 0)
		first := sort.Search(course.To, func(n int) bool { return course.at(n) > known[w] })
		if number == 0 || first < number {
			number, lacked = first, clock.Dot{Writer: w, Seq: course.at(first)}
		}
	}
	return number, lacked
}

// AdvanceSince returns how far each writer has come between a cut and the latest, unless that is nothing. See [Cuts.numbered].
func (c *Cuts) AdvanceSince(number int) map[clock.WriterID]clock.Seq {
	advances, then := map[clock.WriterID]clock.Seq{}, c.numbered(number)
	for at, w := range c.writers {
		if by := c.latest[at] - seqAt(then, at); by > 0 {
			advances[w] = by
		}
	}
	return advances
}

// numbered returns a cut by position. For one that is sealed, it gives the first that is not.
func (c *Cuts) numbered(number int) []clock.Seq {
	if c.sealed > 0 {
		number = max(number-c.sealed, 1)
	}
	cut := slices.Clone(c.latest) // most that are asked for are recent
	for _, start := range slices.Backward(c.starts[min(number, len(c.starts)):]) {
		cut = undoStep(cut, wire.NewReader(c.encoded[start:]))
	}
	return cut
}
