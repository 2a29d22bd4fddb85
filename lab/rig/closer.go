package rig

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// A closer decides when a made-up depot closes its running totals, as a node would.
type closer struct {
	closed clock.Seq // the change that last did. It is the tag of those that follow
	opened crdt.Opened
	tags   map[workload.Doc]clock.Seq // of its last total in each counter, since the last epoch
}

// tagFor returns the tag of the total that an increment goes into.
func (f *fleet) tagFor(depot int, doc workload.Doc, index int64, s stretch) clock.Seq {
	c := &f.closing[depot]
	if isLive := s.of == nil; isLive || s.folded || s.alone { // an epoch sums them all, however many there are
		return max(1, c.closed)
	}
	if c.opened.WorthClosing(int(crdt.ManyTotals * f.Scale)) {
		c.closed, c.opened = f.seqOf(index), crdt.Opened{}
	}
	if c.tags == nil {
		c.tags = map[workload.Doc]clock.Seq{}
	}
	tag := max(1, c.closed)
	if last := c.tags[doc]; last == 0 {
		c.opened.First++
	} else if last != tag {
		c.opened.Again++
	}
	c.tags[doc] = tag
	return tag
}
