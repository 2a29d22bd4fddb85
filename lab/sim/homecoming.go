package sim

import (
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
)

// The steps of a homecoming, as the log tells them.
const (
	logCalling     = "calling a homecoming"
	logSealed      = "sealed a bundle"
	logHandedIn    = "handed in a bundle"
	logDrafted     = "drafted a homecoming"
	logFoldedShard = "folded a shard"
	logJoined      = "joined a homecoming's shards"
	logConfirmed   = "confirmed a homecoming's shards"
	logAbsentee    = "accepting as an absentee"
)

const (
	markCameHome      = "homecoming: committed"
	markSharedOut     = "compact: a slow fold was shared out"
	markFirstCameHome = "homecoming: the first of its history committed"
)

// homecomingCuts has what the cut of each homecoming must include.
type homecomingCuts struct {
	byLeader    map[*depot]catchUp
	byCandidate map[epoch.ID]clock.Vector
}

// shared is what any majority holds, and every depot that is current. An ordinary epoch's proposer is one of those, so its cut has that.
func (s *swarm) shared() catchUp {
	held := s.survivingInAMajority()
	for _, d := range s.depots {
		if d.run != nil && d.state == api.StateCurrent {
			held = held.within(catchUp{clock: d.replica.Store().Clock()})
		}
	}
	return held
}

// survivingInAMajority allows for damage, which takes changes that were once durable.
func (s *swarm) survivingInAMajority() catchUp {
	return s.inAMajority(s.model.newest(), func(d *depot) catchUp {
		held := catchUp{clock: d.disk.durable}
		switch {
		case !d.disk.rotten:
			return held
		case d.run == nil:
			return catchUp{}
		}
		return held.within(catchUp{clock: d.replica.Store().Clock()})
	})
}

// followHomecoming reads the log of a depot that may be leading one.
func (d *depot) followHomecoming(r slog.Record) {
	s, cuts := d.s, &d.s.homecomingCuts
	switch r.Message {
	case logCalling:
		if cuts.byLeader == nil {
			*cuts = homecomingCuts{map[*depot]catchUp{}, map[epoch.ID]clock.Vector{}}
		}
		cuts.byLeader[d] = s.shared()
	case "sharing out a slow fold": // its cut is an ordinary one
		s.marks[markSharedOut]++
		delete(cuts.byLeader, d)
	case logDrafted: // disks may have lost some of it meanwhile
		cuts.byLeader[d] = cuts.byLeader[d].within(s.survivingInAMajority())
	case logJoined:
		for a := range r.Attrs {
			if id, ok := a.Value.Any().(epoch.ID); ok && cuts.byLeader[d].clock != nil {
				cuts.byCandidate[id] = cuts.byLeader[d].clock
			}
		}
	}
}

// checkHomecomingCut is for an epoch that has just been adopted for the first time. The reference and the model accept any cut.
func (s *swarm) checkHomecomingCut(id epoch.ID, cut clock.Vector) {
	owed, joined := s.homecomingCuts.byCandidate[id]
	if !joined {
		return
	}
	s.marks[markCameHome]++
	s.marks[markFirstCameHome] = 1
	if !cut.Includes(owed) {
		s.failf("epoch %s was made by a homecoming, and leaves out %v, which the swarm had shared before the call", id, owed.Beyond(cut).Dots())
	}
}

// drawHomecomings has most histories call one for the least backlog.
func (s *swarm) drawHomecomings() {
	s.homecomings = homecoming.Options{Off: s.oneIn(20), LeastRows: pick(s, 1, 1, 1, 20), ShardRows: pick(s, 5, 30, 1000)}
}

// planReturn has a history end with a return, since the faults spoil many of those in their midst.
func (s *swarm) planReturn(length time.Duration) {
	if !s.homecomings.Off {
		spell := s.between(8*time.Second, 10*time.Second)
		s.after(length-spell, func() { s.leaveFor(spell, pick(s, s.depots...)) })
	}
}

// returnTogether takes up to half of the depots away, alone or as a region, for long enough to know it. They may miss an epoch.
func (s *swarm) returnTogether(d *depot) { s.leaveFor(s.between(6*time.Second, 12*time.Second), d) }

func (s *swarm) leaveFor(spell time.Duration, d *depot) {
	away := s.others(d)
	s.rng.Shuffle(len(away), func(i, j int) { away[i], away[j] = away[j], away[i] })
	away = away[:min(len(away), 1+s.rng.IntN(1+len(away)/2))]
	for range s.rng.IntN(8) {
		s.vie(spell)
	}
	if s.oneIn(2) {
		s.partitionFor(spell, away...)
	} else {
		for _, one := range away {
			s.partitionFor(spell, one)
		}
	}
	if s.oneIn(2) {
		s.compact(d)
	}
}

// spoilHomecoming strikes at one of its steps: the depot that took it, or any other.
func (s *swarm) spoilHomecoming(other *depot) {
	step := pick(s, logCalling, logSealed, logHandedIn, logDrafted, logFoldedShard, logJoined, logConfirmed, logAbsentee)
	s.ambush(step, pick(s, 0, 100*time.Millisecond+4*s.path.Delay), func(d *depot) {
		pick(s, s.crash, s.crash, s.isolate, s.pause, s.flap, s.fillDisk)(pick(s, d, d, other))
	})
}
