package walltime

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A depot whose clock is ahead of most voters' goes by their time, and is sure of it. Yet its own may be the only right one.
// So it remembers the changes that it makes meanwhile, and puts their deadlines off if that time leaps ahead.
// These are kept apart from [unsureChanges], which every reboot puts in doubt, since it is far likelier that the one clock is fast.

// outvotedChanges went by a time that was behind the machine's clock.
type outvotedChanges struct {
	changes
	// lostAt is the last reading before a reboot, until the node is sure of the time again. It is otherwise zero.
	// lead is how far the machine's clock was ahead of that reading.
	lostAt, lead int64
}

type outvotedList []outvotedChanges

// slowness is never negative, since no postponement of these is taken back.
func (o outvotedChanges) slowness() crdt.Slowness {
	switch most := o.Known + o.Possible; {
	case o.Known > leastLeap:
		return o.Slowness
	case most > leastLeap:
		return crdt.Slowness{Possible: most}
	}
	return crdt.Slowness{}
}

func (l outvotedList) slowness(change clock.Dot) crdt.Slowness {
	if i := l.find(change); i >= 0 {
		return l[i].slowness()
	}
	return crdt.Slowness{}
}

func (l outvotedList) find(change clock.Dot) int {
	return slices.IndexFunc(l, func(o outvotedChanges) bool { return o.covers(change) })
}

// addAfter notes that a writer's further changes are outvoted. Those that it makes once its clock is mended
// fall in the same range, but that does no harm, since their deadlines are not marked as unsure.
func (l *outvotedList) addAfter(last clock.Dot) {
	if !slices.ContainsFunc(*l, func(o outvotedChanges) bool { return o.isOpenFor(last.Writer) }) {
		*l = append(*l, outvotedChanges{changes: allAfter(last)})
	}
}

// leapt notes a leap of the time, and the last change that was made before it.
func (l *outvotedList) leapt(leap int64, written clock.Dot) {
	for i := range *l {
		o := &(*l)[i]
		if o.lostAt == 0 { // after a reboot it is only the machine's clock being corrected
			o.Known += leap
		}
		if o.isOpenFor(written.Writer) {
			o.upto = written.Seq
		}
	}
	*l = slices.DeleteFunc(*l, outvotedChanges.isEmpty)
}

// loseTrack is for a reboot, across which no leap can be measured.
func (l outvotedList) loseTrack(reading, lead int64) {
	for i := range l {
		if o := &l[i]; o.lostAt == 0 {
			o.lostAt, o.lead = reading, lead
		}
	}
}

// regainTrack takes a reading that the node is sure of. If the machine's clock has lost some of its lead, either it has been
// put back or the others have been put forward. It was this one if it now reads less than before. If not, nobody can tell.
// It reports whether that has put any changes in doubt.
func (l outvotedList) regainTrack(now, lead int64) (doubted bool) {
	for i := range l {
		if o := &l[i]; o.lostAt != 0 {
			if lost := o.lead - max(lead, 0); lost > leastLeap && now-o.lostAt > lost-leastLeap {
				o.Possible, doubted = o.Possible+lost, true
			}
			o.lostAt, o.lead = 0, 0
		}
	}
	return doubted
}

// mayMend returns the range of an entry whose deadline has not surely passed, or -1.
func (l outvotedList) mayMend(e *crdt.Entry, now int64) int {
	if i := l.find(e.Dot()); i >= 0 && e.IsUnsure() && e.Deadline()+max(l[i].Known+l[i].Possible, 0) > now {
		return i
	}
	return -1
}

// keep drops all but the ranges that are needed, and the one that is still growing.
func (l *outvotedList) keep(needed []bool, writer clock.WriterID, isOutvoted bool) {
	var kept outvotedList
	for i, o := range *l {
		if needed[i] || o.isOpenFor(writer) && isOutvoted {
			kept = append(kept, o)
		}
	}
	*l = kept
}
