package relay

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// run is a span that can serve any neighbour. A scan leaves it as rows, which
// give way to the packed form before it is first sent.
type run struct {
	stream   *stream
	from, to clock.Seq
	rows     string
	packed   []byte
	// short says that the store ended it early, and has another to follow it.
	short  bool
	copies int // that have been sent
	// lacking counts the bytes that have yet to come, and lost says that they will not.
	lacking int
	lost    bool
}

func (u *run) serves(cursor clock.Seq) bool {
	return u != nil && !u.lost && u.from <= cursor && cursor < u.to
}

func (u *run) isOneChange() bool { return u.to == u.from+1 }

// tail bounds what the streams keep in memory, by dropping the oldest. Runs have
// a bound of their own, or live changes would flush them out within seconds.
type tail struct {
	streams              []*stream // that have spans, or nil
	vacant               []uint32  // the numbers of those that are nil
	arrivals             []uint32  // the tailNumber of each span's stream, oldest first
	spanBytes, spanLimit int

	// Each has the same bound, so that a scan's guesses push out nothing that is packed.
	packed, unpacked runQueue
	runLimit         int
}

type runQueue struct {
	runs  []*run // oldest first
	bytes int
}

func (u *run) size() int {
	const overheadBytes = 80
	return len(u.rows) + len(u.packed) + overheadBytes
}

// remove takes a run out of the queue and its stream, and reports whether it was there.
func (q *runQueue) remove(u *run) bool {
	i := slices.Index(q.runs, u)
	if i < 0 {
		return false
	}
	q.runs, q.bytes = slices.Delete(q.runs, i, i+1), q.bytes-u.size()
	u.stream.runs = slices.DeleteFunc(u.stream.runs, func(o *run) bool { return o == u })
	return true
}

func (q *runQueue) clear() {
	for len(q.runs) > 0 {
		q.remove(q.runs[0])
	}
}

func (t *tail) addSpan(s *stream, span crdt.Span) {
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
	q := &t.packed
	if u.packed == nil {
		q = &t.unpacked
	}
	u.stream.runs, q.runs, q.bytes = append(u.stream.runs, u), append(q.runs, u), q.bytes+u.size()
	for q.bytes > t.runLimit && len(q.runs) > 1 {
		q.remove(q.runs[0])
	}
}

// pack replaces a run's rows. One that has been dropped meanwhile serves only those who hold it.
func (t *tail) pack(u *run, packed []byte) {
	kept := t.unpacked.remove(u)
	if u.rows, u.packed = "", packed; kept {
		t.addRun(u)
	}
}

func (t *tail) clear() {
	for _, s := range t.streams {
		if s != nil {
			s.history, s.tailNumber = history{}, 0
		}
	}
	t.packed.clear()
	t.unpacked.clear()
	*t = tail{spanLimit: t.spanLimit, runLimit: t.runLimit}
}

// runAfter returns the kept run that repeats the least of what cursor covers.
func (s *stream) runAfter(cursor clock.Seq) (best *run) {
	for _, u := range s.runs {
		if u.serves(cursor) && (best == nil || u.from > best.from || u.from == best.from && u.to >= best.to) {
			best = u
		}
	}
	return best
}
