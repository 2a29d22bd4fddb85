package rejoin

import (
	"math"
	"slices"
	"time"
)

const (
	// hedgeAfter, with hedgeTrips round trips, is the least that a request waits before
	// a second source is asked. TCP may need that many to mend a loss.
	hedgeAfter, hedgeTrips = 500 * time.Millisecond, 4
	// hedgeManifestAfter is longer, as nothing is known yet of the sources' speed.
	// A new connection needs manifestTrips to carry a large one.
	hedgeManifestAfter, manifestTrips = 2 * time.Second, 6
	// hedgeArrivingAfter is for a piece that is on its way in. It may only be
	// large, and a second copy would have to start from the beginning.
	hedgeArrivingAfter = 10 * time.Second
	// raceBytes of a second copy are enough to show how fast it comes.
	raceBytes = 4 << 10
	// Each race that is lost quadruples the wait for a source that is sending, up to maxLostRaces times.
	maxLostRaces = 3
)

// hedge lets idle sources repeat requests that are overdue elsewhere, so neither
// a stalled link nor the slowest one holds up the end. Repeating every request
// at the end would be simpler, but in a storm it takes uplink from the others.
func (f *fetch) hedge(now time.Time) {
	if f.manifest == nil && now.Sub(f.manifestAsk.latest) > (hedgeManifestAfter+manifestTrips*f.roundTrip())<<f.manifestAsk.sources/2 {
		f.askManifest()
	}
	if f.manifest == nil || f.stocked() || !f.wanted.empty() {
		return
	}
	for _, s := range f.sources {
		if !s.hasManifest || len(s.requests) > 0 {
			continue
		}
		if late := f.overdue(s, now); len(late) > 0 {
			f.r.send(s.link, late)
		}
	}
}

// overdue requests from s some ranges that it would bring much sooner.
func (f *fetch) overdue(s *source, now time.Time) (late want) {
	wait := hedgeAfter + max(2*s.took, hedgeTrips*s.roundTrip)
	if f.left-len(f.arrivals) <= len(f.sources) && f.pieceBytes <= chunkBytes {
		// The last few small pieces cost little to repeat, and a lost last packet is the slowest to mend.
		wait = hedgeAfter + s.roundTrip
	}
	for _, other := range f.sources {
		for _, q := range other.requests {
			if other == s || q.piece == manifestPiece || len(late) == s.window {
				continue
			}
			// If two sources are late, it is likely our downlink, and a third would make it worse.
			state := &f.ranges[q.rng]
			if state.status == missing && state.sources == 1 && now.Sub(state.latest) > f.patience(other, wait, now) && f.suits(s, q.rng) {
				late = append(late, f.request(s, piece{q.rng, state.since}))
			}
		}
	}
	return late
}

// patience is how long s may take over a request that another would meet within wait.
func (f *fetch) patience(s *source, wait time.Duration, now time.Time) time.Duration {
	switch silence := now.Sub(s.heard); {
	case s.incoming != nil && silence < wait+s.heard.Sub(s.requests[0].at): // its chunks grow, and so do the gaps
		if f.racing() { // one is enough to find out
			return math.MaxInt64
		}
		return (wait + hedgeArrivingAfter) << (2 * f.lostRaces)
	case silence < wait:
		return 2 * wait << (2 * f.lostRaces)
	}
	return wait
}

// racing reports whether some missing range has been asked of two sources.
func (f *fetch) racing() bool {
	return slices.ContainsFunc(f.sources, func(s *source) bool {
		return slices.ContainsFunc(s.requests, func(q request) bool {
			return q.piece != manifestPiece && f.ranges[q.rng].sources > 1 && f.ranges[q.rng].status == missing
		})
	})
}

// rivalBytes is how much of p has come from a source other than s.
func (f *fetch) rivalBytes(s *source, p piece) (most int) {
	for _, other := range f.sources {
		if other != s && other.current == p {
			most = max(most, len(other.incoming))
		}
	}
	return most
}

// judgeRace ends a link that is bringing a large piece for nothing: it has come already,
// or another source is as far on with it and at least half as fast. The two copies then most
// likely share our downlink. There is no other way to stop what a source has queued.
func (f *fetch) judgeRace(s *source) {
	got := len(s.incoming)
	if got < raceBytes {
		return
	}
	rival := f.rivalBytes(s, s.current)
	switch {
	case rival >= got && 2*(rival-s.headStart) >= got:
		f.lostRaces = min(f.lostRaces+1, maxLostRaces)
	case s.current == manifestPiece && f.manifest == nil, s.current != manifestPiece && f.ranges[s.current.rng].status == missing:
		return
	}
	f.r.stats.DuplicateBytes += int64(got)
	f.drop(s)
}
