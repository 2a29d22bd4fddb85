package rejoin

import (
	"math"
	"slices"
	"time"
)

const (
	// maxHeldBytes bounds what has been asked for and not yet applied, going by
	// the size of recent pieces.
	maxHeldBytes = 64 << 20
	// lead, with a few round trips, is how far requests run ahead of the builder.
	// Receiving is the kernel's work, and gives way to nobody: a fetch that outran
	// the builder would finish no sooner, and meanwhile take the core from clients.
	lead = 2 * time.Second
	// stock is enough work for the builder that no range is urgent.
	stock = lead / 4
	// pickAmong is how many ranges are compared to find a rare one.
	pickAmong = 256
	// homeStride, the golden ratio of a turn, scatters a source's ranges. Neighbouring ones
	// are alike in size, and a window that had grown on small ones would choke on large ones.
	homeStride = 0x9e3779b97f4a7c15
)

// ask fills every source's window.
func (f *fetch) ask() {
	if f.manifest == nil && f.manifestAsk.sources == 0 {
		f.askManifest()
	}
	if f.wanted.empty() {
		return
	}
	room := f.room()
	fill := func(holders bool) {
		for _, s := range f.sources {
			if s.hasManifest && s.hasAll == holders {
				room -= f.askFor(s, min(room, s.window-len(s.requests)))
			}
		}
	}
	fill(true)
	if !f.stocked() { // fellow fetchers are spared if they can be: they are building too
		fill(false)
	}
}

// stocked reports that enough has arrived to keep the builder busy for a while.
func (f *fetch) stocked() bool { return time.Duration(len(f.arrivals))*f.buildTime > stock }

// askFor asks s for up to n ranges, and returns how many.
func (f *fetch) askFor(s *source, n int) int {
	var pieces want
	for len(pieces) < n {
		rng, ok := f.pick(s)
		if !ok {
			break
		}
		pieces = append(pieces, f.request(s, piece{rng, f.ranges[rng].since}))
		s.home += homeStride
	}
	if len(pieces) > 0 {
		f.r.send(s.link, pieces)
	}
	return len(pieces)
}

// askManifest asks the least busy source that has not been asked already.
func (f *fetch) askManifest() {
	var best *source
	for _, s := range f.sources {
		if s.hasManifest && s.find(manifestPiece) < 0 && len(s.requests) < maxWindow && (best == nil || len(s.requests) < len(best.requests)) {
			best = s
		}
	}
	if best != nil {
		f.r.send(best.link, want{f.request(best, manifestPiece)})
	}
}

// room is how many more pieces may be asked for.
func (f *fetch) room() int {
	var open int
	for _, s := range f.sources {
		open += len(s.requests)
	}
	room := (maxHeldBytes - f.heldBytes) / (f.pieceBytes + 1)
	if len(f.arrivals) > rangesPerJob && f.buildTime > 0 { // the builder is behind
		room = min(room, int((lead+4*f.roundTrip())/f.buildTime)-len(f.arrivals))
	}
	if open == 0 && f.heldBytes == 0 {
		return max(1, room)
	}
	return room - open
}

// roundTrip is that of the farthest source.
func (f *fetch) roundTrip() (longest time.Duration) {
	for _, s := range f.sources {
		longest = max(longest, s.roundTrip)
	}
	return longest
}

// pick chooses a range to ask s for: the one that the fewest of our fellow
// fetchers could give us instead.
//
// Ties go to the first after a starting point. While holders are plentiful that
// is the source's home, to spare its processor. While they are scarce their
// uplinks matter more, and each fetcher must draw something different from them.
func (f *fetch) pick(s *source) (best int, ok bool) {
	var buffer [maxFetchers]*source
	fellows, holders := buffer[:0], 0
	for _, other := range f.sources {
		if other.hasAll {
			holders++
		} else if other.admitted && other != s {
			fellows = append(fellows, other)
		}
	}
	start := int(s.home >> 32 * uint64(len(f.ranges)) >> 32)
	if !s.hasAll || holders < len(fellows) {
		start = f.r.host.Rand().IntN(len(f.ranges))
	}
	var among *bitset
	if !s.hasAll {
		among = &s.has
	}
	fewest, compared := math.MaxInt, 0
	for rng := range f.wanted.from(start, among) {
		if !f.suits(s, rng) {
			continue
		}
		copies := 0
		for _, other := range fellows {
			if other.has.contains(rng) {
				copies++
			}
		}
		if copies < fewest {
			best, fewest, ok = rng, copies, true
		}
		if compared++; fewest == 0 || compared == pickAmong {
			break
		}
	}
	return best, ok
}

func (f *fetch) suits(s *source, rng int) bool {
	if !s.offers(rng) {
		return false
	}
	return f.ranges[rng].suspect != s.addr ||
		!slices.ContainsFunc(f.sources, func(other *source) bool { return other != s && other.offers(rng) })
}

// request records that s is about to be asked for p.
func (f *fetch) request(s *source, p piece) piece {
	now := f.r.host.Now()
	if len(s.requests) == 0 {
		s.heard = now
	}
	s.requests = append(s.requests, request{p, now, len(s.requests) + 1})
	ask := &f.manifestAsk
	if p != manifestPiece {
		ask = &f.ranges[p.rng].asking
		f.wanted.remove(p.rng)
	}
	ask.sources++
	ask.latest = now
	return p
}

// retract closes the ith request to s, answered or not.
func (f *fetch) retract(s *source, i int) {
	p := s.requests[i].piece
	s.requests = slices.Delete(s.requests, i, i+1)
	if p == manifestPiece {
		f.manifestAsk.sources--
		return
	}
	state := &f.ranges[p.rng]
	if state.sources--; state.status == missing {
		f.want(p.rng)
	}
}

// want marks a range as missing.
func (f *fetch) want(rng int) {
	state := &f.ranges[rng]
	if state.status = missing; state.sources == 0 {
		f.wanted.add(rng)
	}
}
