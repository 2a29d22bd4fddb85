package relay

import (
	"slices"

	"tideline/internal/clock"
	"tideline/internal/codec"
	"tideline/internal/merge"
)

// run is a packed span, ready to be sent to any neighbour.
type run struct {
	stream   *stream
	from, to clock.Seq
	packed   []byte
	// short says that the store ended it early, and has another to follow it.
	short bool
}

func (u *run) serves(cursor clock.Seq) bool { return u != nil && u.from <= cursor && cursor < u.to }

// tail bounds what the streams keep in memory, by dropping the oldest. Runs have
// a bound of their own, or live changes would flush them out within seconds.
type tail struct {
	streams              []*stream // that have had a span since the last clear
	arrivals             []uint32  // the tailNumber of each span's stream, oldest first
	spanBytes, spanLimit int

	runs               []*run // oldest first
	runBytes, runLimit int
}

const runOverheadBytes = 80

func (t *tail) addSpan(s *stream, span merge.Span) {
	if s.tailNumber == 0 {
		t.streams = append(t.streams, s)
		s.tailNumber = uint32(len(t.streams))
	}
	s.history.add(span)
	t.arrivals = append(t.arrivals, s.tailNumber)
	for t.spanBytes += codec.Size(span); t.spanBytes > t.spanLimit; t.arrivals = t.arrivals[1:] {
		t.spanBytes -= codec.Size(t.streams[t.arrivals[0]-1].dropOldest())
	}
}

// addRun keeps the newest run whatever its size: it is about to be asked for.
func (t *tail) addRun(u *run) {
	u.stream.runs, t.runs = append(u.stream.runs, u), append(t.runs, u)
	t.runBytes += len(u.packed) + runOverheadBytes
	for t.runBytes > t.runLimit && len(t.runs) > 1 {
		old := t.runs[0]
		t.runs[0], t.runs = nil, t.runs[1:]
		old.stream.runs = slices.Delete(old.stream.runs, 0, 1)
		t.runBytes -= len(old.packed) + runOverheadBytes
	}
}

func (t *tail) clear() {
	for _, s := range t.streams {
		s.history, s.tailNumber = history{}, 0
	}
	for _, u := range t.runs {
		u.stream.runs = nil
	}
	*t = tail{spanLimit: t.spanLimit, runLimit: t.runLimit}
}

// runAfter returns the kept run that repeats the least of what cursor covers.
func (s *stream) runAfter(cursor clock.Seq) (best *run) {
	for _, u := range s.runs {
		if u.serves(cursor) && (best == nil || u.from >= best.from) {
			best = u
		}
	}
	return best
}
