package rejoin

import (
	"slices"
	"time"
)

// A manifest is large, and the first thing on a cold connection: on a long path it takes
// five round trips, in which the other sources would stay idle and cold too. But a range
// can be asked for by its number alone. So a fetch guesses that the target has as many
// ranges as its base, and that it lacks them all, and puts that right once it has a builder.

// A first window has one more piece for each tripPerGuess of the round trip.
const tripPerGuess, maxFirstWindow = 200 * time.Millisecond, 8

// guess starts a fetch off with ranges to ask for.
func (f *fetch) guess(ranges int) {
	f.left = ranges
	f.ranges = slices.Repeat([]rangeState{{since: f.base.ID().Number}}, f.left)
	for rng := range f.ranges {
		f.wanted.add(rng)
	}
}

// correct replaces what was thought of the ranges with what a builder has found.
// Requests stay open, and pieces that have come are kept if they are of use.
func (f *fetch) correct(found []rangeState) {
	for _, s := range slices.Clone(f.sources) {
		if slices.ContainsFunc(s.requests, func(q request) bool { return q.rng >= len(found) }) {
			f.drop(s)
		}
	}
	for rng := range min(len(found), len(f.ranges)) {
		found[rng].asking = f.ranges[rng].asking
	}
	f.arrivals = slices.DeleteFunc(f.arrivals, func(a arrival) bool {
		if a.rng < len(found) && found[a.rng].status == missing && found[a.rng].since == a.since {
			found[a.rng].status = arrived
			return false
		}
		f.heldBytes -= len(a.body)
		return true
	})
	f.ranges, f.wanted, f.left = found, nil, 0
	for rng, state := range found {
		if state.status != verified {
			f.left++
		}
		if state.status == missing {
			f.want(rng)
		}
	}
}

// askUnanswered guesses too that a source will admit us, and holds all. The first requests
// then go with the hello, and are enough to feed a slow start until their answers can be judged.
func (f *fetch) askUnanswered(s *source) {
	greeted := 0
	for _, other := range f.sources {
		if !other.greeted.IsZero() {
			greeted++
		}
	}
	// The first will be asked for the manifest, which should not wait behind ranges.
	if f.wanted.empty() || greeted == 1 || greeted > f.r.sourceLimit {
		return
	}
	s.window, s.hasAll = min(minWindow+int(s.roundTrip/tripPerGuess), maxFirstWindow), true
	f.askFor(s, min(f.room(), s.window))
	s.hasAll = false
}
