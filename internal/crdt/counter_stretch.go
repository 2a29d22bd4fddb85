package crdt

import (
	"cmp"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// A sighting accounts for each running total from its beginning. But in a document that has expired, the
// beginning may be due, so that only the rest is listed. Say a total of 100 was due, and 1 more raced the deadline.
// A retry or discard of that must leave the 100, since the document may turn out to have been renewed.
//
// So its Taken has a start, and takes only the stretch from there on.

// startOfStretch is what a Taken of one writer's increments must leave, in the field from lo to hi. It may be nil.
func (s *State) startOfStretch(lo, hi int, writer clock.WriterID) *sighting {
	over := s.incarnation(s.entries[lo].Incarnation).over
	if over == nil {
		return nil
	}
	due := s.dueIncrements(s.accountedFor(lo, hi), lo, hi, over.takesUpTo())
	if writer != 0 {
		for i := lo; i < hi && s.outlook.Format() != epoch.Format8; i++ { // a series is due by a prefix, which has no readings
			if e := &s.entries[i]; e.Kind == Shard && e.Writer == writer && due.hasInAPrefix(readingOf(e)) {
				due.raise(readingOf(e))
			}
		}
		due = sighting{open: slices.DeleteFunc(due.open, func(r reading) bool { return r.Writer != writer || r.joined || r.count == 0 })}
	}
	if writer == 0 && due.ofSum().count == 0 || writer != 0 && len(due.open) == 0 {
		return nil
	}
	return &due
}

// leaves is the increments of a shard that a union of sightings does not account for.
func (v *sighting) leaves(shard *Entry) (left amount) {
	all := total(shard)
	if len(v.stretches) == 0 {
		return all.beyond(v.of(shard))
	}
	whole := sighting{sum: all}
	if shard.Writer != 0 {
		whole = sighting{open: []reading{readingOf(shard)}}
	}
	for from, upto := range v.gaps(shard, whole) {
		left = left.plus(upto.of(shard).beyond(from.of(shard)))
	}
	return left
}

// gaps yields the bounds of each run of those increments. Whole is a sighting of all of the shard.
func (v *sighting) gaps(shard *Entry, whole sighting) iter.Seq2[sighting, sighting] {
	return func(yield func(from, upto sighting) bool) {
		stretches := slices.SortedStableFunc(slices.Values(v.stretches), func(a, b sighting) int {
			return cmp.Compare(a.start.of(shard).count, b.start.of(shard).count)
		})
		isBefore := func(a, b sighting) bool { return a.of(shard).count < b.of(shard).count }
		passed := v.with(sighting{}, nil)
		for _, stretch := range stretches {
			start := passed.with(*stretch.start, v.cuts)
			if end := start.with(stretch, v.cuts); isBefore(start, end) && isBefore(start, whole) {
				if isBefore(passed, start) && !yield(passed, start) {
					return
				}
				passed = end
			}
		}
		if isBefore(passed, whole) {
			yield(passed, whole)
		}
	}
}

// with is [sighting.include], on a copy.
func (v sighting) with(other sighting, cuts *Cuts) sighting {
	v.open = slices.Clone(v.open)
	v.include(other, cuts)
	return v
}

// readsOnly reports whether all the increments that a union has read are known.
func (v *sighting) readsOnly(known Known) bool {
	return !slices.ContainsFunc(v.open, func(r reading) bool { return !known.Covers(r.Dot) }) &&
		!slices.ContainsFunc(v.prefixes, func(p prefix) bool { return !known.Covers(p.dot()) }) &&
		!slices.ContainsFunc(v.stretches, func(stretch sighting) bool { return !stretch.readsOnly(known) })
}

// restated puts a sighting, and its start, in other terms.
func (v sighting) restated(restate func(sighting) sighting) sighting {
	start := v.start
	if v = restate(v); start != nil {
		v.start = new(restate(*start))
	}
	return v
}
