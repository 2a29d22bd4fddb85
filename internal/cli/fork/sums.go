package fork

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A sum does not say whose increments it holds, but its snapshot knows when it last grew. If that was
// after the sides parted, it is taken to hold one that the other side lacks, and perhaps shared ones too.

// parting is where one history leaves another.
type parting struct {
	side *view.View
	// cut is the number of the first of its past cuts that has a change which the other lacks, or zero. Unshared is such a change.
	cut      int
	unshared clock.Dot
	// other is the other history's clock.
	other      clock.Vector
	lastShared uint64 // see [parting.lastSharedEpoch]
}

func partingOf(side, other *view.View) parting {
	p := parting{side: side, other: other.Overlay.Clock()}
	p.cut, p.unshared = side.Cuts().FirstBeyond(p.other)
	if m := side.Snapshot.Manifest(); m.Extract != nil && !m.Format.Before(epoch.Format11) { // it has few writers' past cuts, so any sum may hold one
		if lacked := m.Cut.Beyond(p.other).Dots(); len(lacked) > 0 {
			p.cut, p.unshared = 1, lacked[0]
		}
	}
	p.lastShared = p.lastSharedEpoch(other.Snapshot.Manifest())
	return p
}

func isSum(t crdt.Total) bool { return t.Unnamed }

// blame adds the unshared change to each sum of one of that side's documents which may hold it.
func (p parting) blame(doc *view.Traced, isAsItWas func(crdt.Field) bool) error {
	if p.cut == 0 || !slices.ContainsFunc(doc.Fields, func(f crdt.Field) bool { return slices.ContainsFunc(f.Totals, isSum) }) {
		return nil
	}
	summedBy, err := p.side.Snapshot.SummedBy(doc.Key)
	for _, f := range doc.Fields {
		for i, t := range f.Totals {
			if isSum(t) && summedBy[f.Path] >= p.cut && !isAsItWas(f) {
				f.Totals[i].Last = append(slices.Clip(t.Last), p.unshared)
			}
		}
	}
	return err
}

// sums holds the partings of one run.
type sums struct {
	forked, kept parting
	base         []parting // from each side
	baseIsExact  bool      // it has just the changes that both sides have
}

func (c *Carry) findPartings() sums {
	s := sums{forked: partingOf(c.Forked, c.Kept), kept: partingOf(c.Kept, c.Forked)}
	if base := c.clocks.base; c.Base != nil {
		s.base = []parting{partingOf(c.Base, c.Forked), partingOf(c.Base, c.Kept)}
		s.baseIsExact = c.clocks.baseHasAllSharedChanges() && c.clocks.forked.Includes(base) && c.clocks.kept.Includes(base)
	}
	return s
}

// blameSides readies both sides' documents for a plan.
func (s sums) blameSides(forked, kept *view.Traced, base func() *view.Traced) error {
	for _, side := range []struct {
		parting
		doc, rival *view.Traced
	}{{s.forked, forked, kept}, {s.kept, kept, forked}} {
		isAsItWas := func(f crdt.Field) bool {
			return s.baseIsExact && slices.Equal(base().Created, side.doc.Created) && slices.ContainsFunc(overlapping(base().Fields, f.Path), func(was crdt.Field) bool {
				moved := since(was, f, side.other)
				return was.Path == f.Path && moved != nil && moved.Sign() == 0 && countWithin(f, side.other) <= countWithin(was, side.other)
			})
		}
		if err := side.blame(side.doc, isAsItWas); err != nil {
			return err
		}
		for _, f := range side.doc.Fields {
			for i := range f.Totals { // a shared increment would have left its trace there
				f.Totals[i].Unshared = slices.Equal(forked.Created, kept.Created) && !side.rival.Counters[f.Path]
			}
		}
	}
	return nil
}

// countWithin counts a counter's increments, but for the totals that name one which a clock lacks. Increments that cancel out show only there.
func countWithin(f crdt.Field, known clock.Vector) (count uint64) {
	for _, t := range f.Totals {
		if !anyBeyond(known, t.Last...) {
			count += t.Count
		}
	}
	return count
}

// traceBase reads a document of the copy, which may be from too late.
func (c *Carry) traceBase(key string) (view.Traced, error) {
	doc, err := c.Base.Trace(key)
	for _, p := range c.sums.base {
		if err == nil {
			err = p.blame(&doc, func(crdt.Field) bool { return false })
		}
	}
	return doc, err
}
