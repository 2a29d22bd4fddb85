package crdt

import (
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// The docket has a lineup for each key, and for each path that is claimed there or lies above one that is.
// This file says which of those a part belongs in, and reads the holders that it finds in them.

// seating is where a part lies in the docket, while a [Replay] judges it.
type seating struct {
	part, key docket.Ref
	// places has the key's lineup first.
	places []docket.Place
	// isListed says that a delete or a deadline may have raced it: see replay_lives.go.
	isListed bool
}

// seat gives each of a record's parts its seating.
func (r *Replay) seat(t *txn, rec *record) {
	r.places = r.places[:0]
	at := t.FirstPart()
	for i := range rec.parts {
		p, flat, first := &rec.parts[i], r.docket.Part(at), len(r.places)
		r.addPlaces(flat.Key, p)
		p.seat = seating{at, flat.Key, r.places[first:], flat.IsListed || r.listsAllLives(flat.Key)}
		at = flat.Next
	}
}

// addPlaces lists those of a part's paths, and of all above them.
func (r *Replay) addPlaces(key docket.Ref, p *part) {
	r.places = append(r.places, docket.Place{Line: key, Holds: len(p.paths) > 0 || p.is(createsPlain|defends), HoldsExactly: p.claimsKey()})
	addField := func(path Path, isExact bool) {
		r.docket.Pause()
		r.places = append(r.places, docket.Place{Line: r.docket.Field(key, string(path)), Holds: true, HoldsExactly: isExact})
	}
	if len(p.paths) > 0 && p.paths[0].isField() { // as if all fields lay beneath that path
		addField(everyField, p.paths[0] == everyField)
	}
	previous := everyField
	for _, path := range p.paths {
		for above := Path(""); above != path; {
			if above = above.toward(path); !previous.within(above) {
				addField(above, above == path)
			}
		}
		previous = path
	}
}

// reseat brings all of a transaction's places up to date, and queues the later contenders that could tell.
func (r *Replay) reseat(t *txn, rec *record, m *docket.Move) {
	for i := 0; i < len(rec.parts) && (m.Contended || m.Contends); i++ {
		p := &rec.parts[i]
		for _, place := range p.seat.places {
			r.docket.Pause()
			r.docket.Reseat(p.seat.part, place, m)
		}
		r.tellOfRelease(p, m)
	}
	r.reseatDeadlines(t, rec, m)
}

// holdersOn yields, newest first, the claims on a part's key that stand before its turn, and that overlap its paths. It may yield others too.
func (r *Replay) holdersOn(at turn, p *part) iter.Seq[holder] {
	return func(yield func(holder) bool) {
		lanes := make([]docket.Lane, 0, 4)
		for _, place := range p.seat.places {
			lanes = append(lanes, docket.Lane{Line: place.Line, IsExact: !place.HoldsExactly})
		}
		r.walk(at, p, lanes, p.paths, yield)
	}
}

var wholeKey = []Path{""}

// allHolders is like [Replay.holdersOn], for every path.
func (r *Replay) allHolders(at turn, p *part) iter.Seq[holder] {
	return func(yield func(holder) bool) { r.walk(at, p, []docket.Lane{{Line: p.seat.key}}, wholeKey, yield) }
}

// keyHolders is like [Replay.holdersOn], for just the claims on the whole key.
func (r *Replay) keyHolders(at turn, p *part) iter.Seq[holder] {
	return func(yield func(holder) bool) {
		r.walk(at, p, []docket.Lane{{Line: p.seat.key, IsExact: true}}, nil, yield)
	}
}

// walk yields the holders of some lanes before a turn, and then the snapshot's on the key and the paths. One may begin within another.
func (r *Replay) walk(at turn, p *part, lanes []docket.Lane, paths []Path, yield func(holder) bool) {
	if r.walks == len(r.holdings) {
		r.holdings = append(r.holdings, new(holding))
	}
	earlier := r.holdings[r.walks]
	r.walks++
	hasEnded := r.docket.Walk(at, lanes, func(flat *docket.Part) bool {
		t := r.docket.Txn(flat.Txn)
		return earlier.read(r.docket.Text(flat.Holding)).holders(clock.Dot{Writer: t.ID.Writer, Seq: t.Last}, yield)
	})
	if r.walks--; !hasEnded {
		return
	}
	for _, h := range p.base.overlapping(paths) {
		if !yield(h) {
			return
		}
	}
}

// appendHolding adds to b as much of a part as [part.holders] needs.
func (p *part) appendHolding(b []byte) []byte {
	b = p.incarnation.Append(wire.AppendUvarint(b, uint64(p.flags&(createsPlain|leavesEmpty|defends))))
	b = clock.AppendDots(clock.AppendDots(clock.AppendDots(b, p.incarnations), p.dead), p.doubtful)
	for _, path := range p.paths {
		b = wire.AppendString(b, string(path))
	}
	return b
}

// holding is that much of a part. It keeps its memory from one to the next.
type holding struct{ part }

func (h *holding) read(text string) *part {
	r := wire.NewReader(text)
	h.flags, h.incarnation = partFlags(r.Uvarint()), clock.ReadDot(r)
	for _, dots := range [...]*[]clock.Dot{&h.incarnations, &h.dead, &h.doubtful} {
		*dots = (*dots)[:0]
		for range r.Count(1) {
			*dots = append(*dots, clock.ReadDot(r))
		}
	}
	for h.paths = h.paths[:0]; r.Len() > 0; {
		h.paths = append(h.paths, Path(r.Text()))
	}
	return &h.part
}
