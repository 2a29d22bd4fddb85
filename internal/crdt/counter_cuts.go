package crdt

import (
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Cuts is a swarm's past cuts, numbered from 1. They tell which increments a sum held in some earlier
// epoch, so that no sum need list its writers: see counter.go, and journal 190.
//
// It leaves out a writer's changes from the cut that finds it [Frozen] on, since some of those are missing.
// It is immutable, and safe for concurrent use. Nil has no cuts, and is what format 8 has.
type Cuts struct {
	// encoded has a step for each cut: the writers that are new in it, and how far each writer has advanced.
	encoded   string
	starts    []int            // of the steps
	writers   []clock.WriterID // by position
	positions map[clock.WriterID]int
	latest    []clock.Seq // by position

	mu      sync.Mutex
	earlier map[int][]clock.Seq // a cache, by number
}

// maxCachedCuts bounds [Cuts.earlier], which is emptied when it is full.
const maxCachedCuts = 256

// Len is the number of the latest cut.
func (c *Cuts) Len() int {
	if c == nil {
		return 0
	}
	return len(c.starts)
}

// Encoded is the encoding of the first n cuts. That of more cuts begins with it.
func (c *Cuts) Encoded(n int) string {
	switch {
	case c == nil:
		return ""
	case n >= c.Len():
		return c.encoded
	}
	return c.encoded[:c.starts[n]]
}

// Then returns the cuts with one more.
func (c *Cuts) Then(cut clock.Vector, closes Closes) *Cuts {
	if c == nil {
		c = new(Cuts)
	}
	var fresh []byte
	advances := slices.Repeat([]clock.Seq{0}, len(c.latest))
	for _, d := range cut.Dots() {
		switch at, known := c.positions[d.Writer]; {
		case closes[d.Writer] == Frozen:
		case known:
			advances[at] = d.Seq - min(d.Seq, c.latest[at])
		default:
			fresh, advances = wire.AppendUint64(fresh, uint64(d.Writer)), append(advances, d.Seq)
		}
	}
	step := append(wire.AppendUvarint(nil, uint64(len(advances)-len(c.latest))), fresh...)
	for len(advances) > 0 {
		n := 1
		if step = wire.AppendUvarint(step, uint64(advances[0])); advances[0] == 0 { // most writers have ended
			for n < len(advances) && advances[n] == 0 {
				n++
			}
			step = wire.AppendUvarint(step, uint64(n-1))
		}
		advances = advances[n:]
	}
	next := &Cuts{encoded: c.encoded + string(step), starts: slices.Clip(c.starts), writers: slices.Clip(c.writers), latest: slices.Clone(c.latest)}
	if next.readFrom(len(c.encoded)) != nil {
		panic("crdt: cuts do not decode as they were encoded")
	}
	return next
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
		c.starts = append(c.starts, len(c.encoded)-r.Len())
		c.writers, c.latest = readStep(c.writers, c.latest, r)
	}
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
	advance(cut, r, 1)
	return writers, cut
}

// undoStep moves a cut back to the one before.
func undoStep(cut []clock.Seq, r *wire.Reader) []clock.Seq {
	fresh := r.Count(8)
	r.Fixed(8 * fresh)
	advance(cut, r, -1)
	return cut[:len(cut)-fresh]
}

func advance(cut []clock.Seq, r *wire.Reader, sign int) {
	for at := 0; at < len(cut) && r.Err() == nil; at++ {
		if by := r.Uvarint(); by != 0 {
			cut[at] += clock.Seq(by) * clock.Seq(sign)
		} else if more := r.Uvarint(); more < uint64(len(cut)-at) {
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
	at, known := c.positions[d.Writer]
	if !known || d.Seq > c.latest[at] {
		return false
	}
	if number >= c.Len() {
		return true
	}
	cut := c.numbered(number)
	return at < len(cut) && d.Seq <= cut[at]
}

// FirstBeyond returns the number of the first cut that has a change which a clock lacks, and such a change. The number is 0 if none has.
func (c *Cuts) FirstBeyond(known clock.Vector) (number int, lacked clock.Dot) {
	var writers []clock.WriterID
	var cut []clock.Seq
	for r := wire.NewReader(c.Encoded(c.Len())); r.Len() > 0; number++ {
		writers, cut = readStep(writers, cut, r)
		for at, w := range writers {
			if cut[at] > known[w] {
				return number + 1, clock.Dot{Writer: w, Seq: cut[at]}
			}
		}
	}
	return 0, clock.Dot{}
}

// AdvanceSince returns how far each writer has come between a cut and the latest, unless that is nothing.
func (c *Cuts) AdvanceSince(number int) map[clock.WriterID]clock.Seq {
	advances, then := map[clock.WriterID]clock.Seq{}, c.numbered(number)
	for at, w := range c.writers {
		if by := c.latest[at] - seqAt(then, at); by > 0 {
			advances[w] = by
		}
	}
	return advances
}

// numbered returns a cut before the latest, by position.
func (c *Cuts) numbered(number int) []clock.Seq {
	c.mu.Lock()
	defer c.mu.Unlock()
	cut, cached := c.earlier[number]
	if cached {
		return cut
	}
	cut = slices.Clone(c.latest) // most that are asked for are recent
	for _, start := range slices.Backward(c.starts[min(number, c.Len()):]) {
		cut = undoStep(cut, wire.NewReader(c.encoded[start:]))
	}
	if c.earlier == nil || len(c.earlier) == maxCachedCuts {
		c.earlier = map[int][]clock.Seq{}
	}
	c.earlier[number] = cut
	return cut
}
