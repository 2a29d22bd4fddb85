package relay

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Unpacking is most of what a run costs. On the loop it would hold up every live
// change that passes through this node, and clients too if there is only one core.
// So a run is parked as it comes, and a job unpacks it.
//
// A backlog can also come faster than a slow node can write it out. Refusing it would
// waste the uplinks that brought it, and taking it would leave the store no room for
// live changes. So then the runs stay parked, and the node asks for no more.
type parked struct {
	runs      []*parkedRun // oldest first
	bytes     int
	unpacking bool // a job is under way
}

const (
	// unpackBytes is about the most that one job unpacks, and so the loop applies at once.
	unpackBytes = 128 << 10
	// unpackedBytes ends it sooner. A run of a few kilobytes may stand for many megabytes.
	unpackedBytes = 4 << 20
	// aheadBytes keeps that job in work. Asking further ahead would only choose
	// sources earlier, knowing less, and put rare runs behind common ones.
	aheadBytes = 1 << 20
)

type parkedRun struct {
	from   *peer
	stream *stream
	packed []byte
	// later has the stream's spans that have come since, which build on the run.
	later []crdt.Span
	bytes int // of both

	unpacked *unpacked // nil until it is
}

type unpacked struct {
	crdt.Span
	err error
}

// swamped reports whether the node should ask for no more runs.
func (r *Relay) swamped() bool { return r.parked.bytes > aheadBytes || r.store.BusyForRuns() }

// park reports whether the run must wait. A small one is not worth a job.
func (r *Relay) park(p *peer, s *stream, packed []byte) bool {
	if s == nil || len(s.parked) == 0 && len(packed) <= r.cfg.ChunkBytes && !r.store.BusyForRuns() {
		return false
	}
	if len(s.parked) > 0 && r.swamped() {
		s.leave() // or a backlog in many pieces would keep coming
	}
	if !r.makeRoom(s, len(packed)) {
		r.stats.WastedRunBytes += uint64(len(packed))
		return true
	}
	u := &parkedRun{from: p, stream: s, packed: packed, bytes: len(packed)}
	s.parked, r.parked.runs = append(s.parked, u), append(r.parked.runs, u)
	r.stats.RunsParked++
	r.unpark()
	return true
}

// parkLater takes out the spans that must follow a parked run, and returns the rest.
func (r *Relay) parkLater(spans []crdt.Span) []crdt.Span {
	if len(r.parked.runs) == 0 {
		return spans
	}
	return slices.DeleteFunc(spans, func(span crdt.Span) bool {
		s := r.byWriter[span.Writer]
		if s == nil || len(s.parked) == 0 {
			return false
		}
		if u, size := s.parked[len(s.parked)-1], codec.Size(span); r.makeRoom(s, size) {
			span.Rows = strings.Clone(span.Rows) // or it would keep its whole batch in memory
			u.later, u.bytes = append(u.later, span), u.bytes+size
		}
		return true
	})
}

// makeRoom counts bytes as parked, unless they pass the bound while the store can take
// none. Then they are dropped, and the stream asks again once its runs have been applied.
func (r *Relay) makeRoom(s *stream, bytes int) (ok bool) {
	if r.parked.bytes > 2*r.cfg.RunBytes && r.store.BusyForRuns() {
		s.leave()
		return false
	}
	r.parked.bytes += bytes
	return true
}

// unpark applies the runs that have been unpacked, and starts on the next. If the job
// has fallen far behind, the loop does its work: that slows the links, and wastes nothing.
func (r *Relay) unpark() {
	k := &r.parked
	for len(k.runs) > 0 && !r.store.BusyForRuns() {
		u := k.runs[0]
		if u.unpacked == nil {
			if k.bytes-len(u.packed) <= r.cfg.RunBytes {
				r.startUnpacking()
				return
			}
			u.unpacked = unpack(u.packed)
		}
		k.runs, k.bytes = slices.Delete(k.runs, 0, 1), k.bytes-u.bytes
		u.stream.parked = slices.Delete(u.stream.parked, 0, 1)
		// They came from a neighbour on this node's epoch, and a swap since changes nothing.
		err := r.takeRun(u.from, true, u.unpacked, u.packed)
		if err == nil {
			err = r.takeSpans(u.from, true, u.later)
		}
		if err != nil {
			r.rejectRun(u.from, u.stream, err)
		}
	}
}

func (r *Relay) startUnpacking() {
	if r.parked.unpacking {
		return
	}
	var runs []*parkedRun
	for i, bytes := 0, 0; i < len(r.parked.runs) && bytes < unpackBytes; i++ {
		runs, bytes = append(runs, r.parked.runs[i]), bytes+len(r.parked.runs[i].packed)
	}
	r.parked.unpacking = true
	var results []*unpacked
	r.host.Go(func(context.Context) {
		for i, bytes := 0, 0; i < len(runs) && bytes < unpackedBytes; i++ {
			results = append(results, unpack(runs[i].packed))
			bytes += len(results[i].Rows)
		}
	}, func() {
		r.parked.unpacking = false
		for i, result := range results {
			runs[i].unpacked = result
		}
		r.unpark()
	})
}

func unpack(packed []byte) *unpacked {
	span, err := codec.Unpack(string(packed), codec.MaxRunBytes)
	return &unpacked{span, err}
}
