package sim

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// catchUp is what a depot must have before it may say that it is not stale.
type catchUp struct {
	epoch uint64
	clock clock.Vector
}

// within is the part of c that o has too.
func (c catchUp) within(o catchUp) catchUp {
	both := catchUp{min(c.epoch, o.epoch), clock.Vector{}}
	for writer, seq := range c.clock {
		if least := min(seq, o.clock[writer]); least > 0 {
			both.clock[writer] = least
		}
	}
	return both
}

// changeState follows what a depot says that it is. One that regains a majority must catch up afresh.
func (d *depot) changeState(state string) {
	if d.state == api.StateOffline {
		d.owed, d.reseatings = d.heldByTheSwarm(), nil
	}
	d.state = state
}

// noteSeats is for an epoch that has just been adopted for the first time. If it changes the seats, then a majority is another
// set of depots from there on, and must do without the rest. Its word is taken on that epoch, so it covers all that it holds now.
func (s *swarm) noteSeats(e *modelEpoch) {
	if e.Number == 1 || epoch.SameSeats(e.Voters, s.model.epochs[e.Number-2].Voters) {
		return
	}
	for _, d := range s.depots {
		if d.run != nil {
			held := s.heldByAMajority(e).clock
			held.Merge(e.Cut)
			held.Merge(d.clock)
			d.reseatings = append(d.reseatings, catchUp{e.Number, held})
		}
	}
}

// owedOn is what the depot must have to say that it is not stale, on the epoch of that number.
func (d *depot) owedOn(number uint64) catchUp {
	owed := d.owed
	for _, seated := range d.reseatings {
		if seated.epoch <= number {
			owed = owed.within(seated)
		}
	}
	return owed
}

// heldByTheSwarm is what a depot cannot fail to get, if it proves that it has caught up: what
// a majority of the voters holds, and every depot in touch with them holds or owes. Laggards excuse nothing.
func (d *depot) heldByTheSwarm() catchUp {
	s := d.s
	if len(s.model.epochs) == 0 {
		return catchUp{}
	}
	owed := s.heldByAMajority(s.model.newest())
	for _, e := range s.model.epochs[max(s.oldestEpoch(), 1)-1:] {
		owed = owed.within(s.heldByAMajority(e))
	}
	for _, o := range s.others(d) {
		if o.run != nil && o.state != api.StateOffline {
			// It may prove that it has caught up as of an earlier moment, and then pass that on.
			held := o.disk.durable.Clone()
			held.Merge(o.owedOn(s.model.newest().Number).clock)
			owed = owed.within(catchUp{max(o.disk.epoch, o.owed.epoch), held})
		}
	}
	return owed
}

// heldByAMajority is what any majority of an epoch's voters holds between them.
func (s *swarm) heldByAMajority(e *modelEpoch) catchUp {
	return s.inAMajority(e, func(d *depot) catchUp { return catchUp{d.disk.epoch, d.disk.durable} })
}

func (s *swarm) inAMajority(e *modelEpoch, holds func(*depot) catchUp) catchUp {
	var seats []catchUp
	all := clock.Vector{}
	for _, v := range e.Voters {
		var seat catchUp
		for i, d := range slices.DeleteFunc(slices.Clone(s.depots), func(d *depot) bool { return d.Name != v.Name }) {
			if held := holds(d); i == 0 {
				seat = held
			} else {
				seat = seat.within(held) // either namesake may speak
			}
		}
		seats = append(seats, seat)
		all.Merge(seat.clock)
	}
	best := func(of func(catchUp) uint64) uint64 {
		slices.SortFunc(seats, func(a, b catchUp) int { return cmp.Compare(of(a), of(b)) })
		return of(seats[len(seats)/2])
	}
	held := catchUp{best(func(c catchUp) uint64 { return c.epoch }), clock.Vector{}}
	for writer := range all {
		held.clock[writer] = clock.Seq(best(func(c catchUp) uint64 { return uint64(c.clock[writer]) }))
	}
	return held
}

func (s *swarm) oldestEpoch() uint64 {
	return slices.MinFunc(s.depots, func(a, b *depot) int { return cmp.Compare(a.disk.epoch, b.disk.epoch) }).disk.epoch
}
