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
	streams              []*stream // that have spans, or nil
	vacant               []uint32  // the numbers of those that are nil
	arrivals             []uint32  // the tailNumber of each span's stream, oldest first
	spanBytes, spanLimit int

	runs               []*run // oldest first
	runBytes, runLimit int
}

const runOverheadBytes = 80

func (t *tail) addSpan(s *stream, span merge.Span) {
	if s.tailNumber == 0 {
		t.enrol(s)
	}
	s.history.add(span)
	t.arrivals = append(t.arrivals, s.tailNumber)
	for t.spanBytes += codec.Size(span); t.spanBytes > t.spanLimit; t.arrivals = t.arrivals[1:] {
		old := t.streams[t.arrivals[0]-1]
		if t.spanBytes -= codec.Size(old.dropOldest()); len(old.history.spans) == 0 {
			t.streams[old.tailNumber-1], t.vacant, old.tailNumber = nil, append(t.vacant, old.tailNumber), 0
		}
	}
}

func (t *tail) enrol(s *stream) {
	if len(t.vacant) == 0 {
		t.streams = append(t.streams, nil)
		t.vacant = append(t.vacant, uint32(len(t.streams)))
	}
	last := len(t.vacant) - 1
	s.tailNumber, t.vacant = t.vacant[last], t.vacant[:last]
	t.streams[s.tailNumber-1] = s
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
		if s != nil {
			s.history, s.tailNumber = history{}, 0
		}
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
