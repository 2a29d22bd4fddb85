package relay

import (
	"slices"
	"sort"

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
	arrivals             []arrival // oldest first
	spanBytes, spanLimit int

	runs               []*run // oldest first
	runBytes, runLimit int
}

// arrival stands for the next few spans of a stream.
type arrival struct {
	stream *stream
	spans  int
}

const runOverheadBytes = 80

func (t *tail) addSpan(s *stream, span merge.Span) {
	s.spans = append(s.spans, span)
	t.spanBytes += codec.Size(span)
	if n := len(t.arrivals) - 1; n >= 0 && t.arrivals[n].stream == s {
		t.arrivals[n].spans++
	} else {
		t.arrivals = append(t.arrivals, arrival{s, 1})
	}
	for t.spanBytes > t.spanLimit {
		oldest := &t.arrivals[0]
		old := oldest.stream
		t.spanBytes -= codec.Size(old.spans[0])
		old.spans[0] = merge.Span{}
		if old.spans = old.spans[1:]; len(old.spans) == 0 {
			old.spans = nil
		}
		if oldest.spans--; oldest.spans == 0 {
			t.arrivals = t.arrivals[1:]
		}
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
	for _, a := range t.arrivals {
		a.stream.spans = nil
	}
	for _, u := range t.runs {
		u.stream.runs = nil
	}
	*t = tail{spanLimit: t.spanLimit, runLimit: t.runLimit}
}

// spansAfter returns the kept spans beyond cursor, provided that the first of
// them joins on. There may be holes further along.
func (s *stream) spansAfter(cursor clock.Seq) []merge.Span {
	// Followers are near the end, and a span has at least one change.
	near := s.spans[len(s.spans)-int(min(s.have-min(cursor, s.have), clock.Seq(len(s.spans)))):]
	near = near[sort.Search(len(near), func(i int) bool { return near[i].To > cursor }):]
	if len(near) == 0 || near[0].From > cursor {
		return nil
	}
	return near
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
