package crdt

import (
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Progress is a point in a swarm's past: a number of cuts, and a share of the way to the next. It stands for a clock in a few bytes.
// That has only the *active* writers, which advanced in the latest cut.
type Progress uint64

// stepsPerCut is the precision of a [Progress].
const stepsPerCut = 1024

// ProgressOf returns the earliest point that covers all that a clock has of the active writers. It is past the latest cut if none does.
// It never lies among the sealed cuts.
func (c *Cuts) ProgressOf(seen clock.Vector) (p Progress) {
	var writers []clock.WriterID
	var cut []clock.Seq
	isActive := c.active()
	for r, number := wire.NewReader(c.Encoded(c.Len())), 0; r.Len() > 0; number++ {
		before := slices.Clone(cut)
		if writers, cut = readStep(writers, cut, r); number == c.sealed && c.sealed > 0 { // the step holds all of those too
			p, before = Progress((number+1)*stepsPerCut), cut
		}
		for at, w := range writers {
			if from := seqAt(before, at); isActive(at) && seen[w] > from {
				share := min(float64(seen[w]-from)/float64(cut[at]-from), 2)
				p = max(p, Progress(number*stepsPerCut)+Progress(min(math.Ceil(share*stepsPerCut), stepsPerCut+1)))
			}
		}
	}
	return p
}

// ClockAt is the inverse. It is empty for a point past the latest cut.
func (c *Cuts) ClockAt(p Progress) clock.Vector {
	seen := clock.Vector{}
	if c.Len() == 0 || p > Progress(c.Len()*stepsPerCut) {
		return seen
	}
	number, isActive := int(p/stepsPerCut), c.active()
	before, after := c.numbered(number), c.numbered(number+1)
	for w, at := range c.positions {
		if from := seqAt(before, at); isActive(at) {
			seen[w] = from + ((seqAt(after, at)-from)*clock.Seq(p%stepsPerCut)+stepsPerCut-1)/stepsPerCut
		}
	}
	return seen
}

// active returns a test of a writer's position.
func (c *Cuts) active() func(at int) bool {
	var before []clock.Seq
	if c.Len() > 1 {
		before = c.numbered(c.Len() - 1)
	}
	return func(at int) bool { return c.latest[at] > seqAt(before, at) }
}

func seqAt(cut []clock.Seq, at int) clock.Seq {
	if at >= len(cut) {
		return 0
	}
	return cut[at]
}
