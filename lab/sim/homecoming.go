package sim

import (
	"time"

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
)

// drawHomecomings has most histories call one for the least backlog.
func (s *swarm) drawHomecomings() {
	s.homecomings = homecoming.Options{On: !s.oneIn(8), LeastRows: pick(s, 1, 1, 1, 20), ShardRows: pick(s, 5, 30, 1000)}
}

// returnTogether takes up to half of the depots away, alone or as a region, for long enough to know it. They may miss an epoch.
func (s *swarm) returnTogether(d *depot) {
	away := s.others(d)
	s.rng.Shuffle(len(away), func(i, j int) { away[i], away[j] = away[j], away[i] })
	away = away[:min(len(away), 1+s.rng.IntN(1+len(away)/2))]
	spell := s.between(6*time.Second, 12*time.Second)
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
	step := pick(s, logCalling, logSealed, logHandedIn, logDrafted, logFoldedShard, logJoined)
	s.ambush(step, pick(s, 0, 100*time.Millisecond+4*s.path.Delay), func(d *depot) {
		pick(s, s.crash, s.crash, s.isolate, s.pause, s.flap, s.fillDisk)(pick(s, d, d, other))
	})
}
