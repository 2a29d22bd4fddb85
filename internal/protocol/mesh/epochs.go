package mesh

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const (
	// rolloutTime, plus two round trips, is how long a new epoch is given to
	// reach the neighbours before a node looks for better ones.
	rolloutTime = 5 * time.Second
	maxHolders  = 128 // that Holders takes from gossip
	holderHints = 8   // passed on with word of a newer epoch
)

// SetSelf says what this node is now. A new epoch or state is sent at once, so
// on every link it precedes whatever the caller sends next. It is cheap enough
// to call on every tick.
func (m *Mesh) SetSelf(self Self) {
	now := m.host.Now()
	old, s := m.self, m.announced
	m.self = self
	s.epoch, s.state = self.Epoch, self.State
	moved := self.Genesis != epoch.Hash{} && self.Genesis != s.genesis
	if moved {
		s.genesis, s.newest = self.Genesis, epoch.ID{}
	}
	if self.Epoch.Number >= s.newest.Number {
		s.newest = self.Epoch
	}
	if self.Epoch != old.Epoch {
		m.expectRollout(now)
		if old.Epoch.Number != 0 {
			m.nextTrim = now.Add(settleTime)
		}
	}
	if !slices.Equal(self.Voters, old.Voters) {
		if voters := fingerprint(self.Voters, func(v epoch.Voter) string { return v.Name }); voters != s.voters {
			s.voters = voters
			m.roll.setVoters(self.Voters, m.cfg.Name, now, m.pace())
		}
	}
	m.announce(s)
	if moved {
		m.dropIf(func(l *link) bool { return l.neighbour && m.foreign(l.status) })
	}
}

func (m *Mesh) announce(s status) {
	if s == m.announced {
		return
	}
	m.announced = s
	for _, l := range m.neighbours {
		m.send(l, &s)
	}
}

func (m *Mesh) expectRollout(now time.Time) {
	if m.steady(now) {
		m.rolloutEnds = now.Add(rolloutTime + 2*m.roundTrip)
	}
}

func (m *Mesh) onStatus(l *link, s status, now time.Time) {
	if m.foreign(s) {
		m.refuse(l, otherSwarm, now)
		return
	}
	moved := s.epoch != l.status.epoch
	if s.voters != l.status.voters {
		l.sentRoll = -1
	}
	l.status = s
	m.meet(l.peer.Name, "", s, now)
	m.learnNewest(s, now)
	if moved {
		m.nextTrim = now.Add(settleTime)
		m.observer.NeighbourChanged(l.describe())
	}
}

// learnNewest floods word of a newer epoch, so that it reaches nodes with no
// neighbour that holds it. A node with an empty disk takes the first swarm
// that it hears of for its own.
func (m *Mesh) learnNewest(from status, now time.Time) {
	s := m.announced
	if from.newest.Number <= s.newest.Number {
		return
	}
	s.genesis, s.newest = from.genesis, from.newest
	m.expectRollout(now)
	hints := news{records: m.records(pick(m, m.holders(s.newest.Number, now), holderHints), now)}
	for _, l := range m.neighbours {
		if l.status.newest.Number < s.newest.Number {
			m.send(l, &hints)
		}
	}
	m.announce(s)
}

// Newest is the newest epoch that this node is on or has heard of.
func (m *Mesh) Newest() epoch.ID { return m.announced.newest }

// Holders lists addresses to ask for a snapshot, likeliest first: neighbours
// on that epoch, others said to be on it (in random order), and then the other
// neighbours, who may be fetching it or have folded it as a candidate.
func (m *Mesh) Holders(id epoch.ID) []string {
	var sure, maybe []string
	for _, l := range m.neighbours {
		if l.status.epoch == id {
			sure = append(sure, l.addr)
		} else if l.status.epoch.Number != id.Number {
			maybe = append(maybe, l.addr)
		}
	}
	others := slices.DeleteFunc(m.holders(id.Number, m.host.Now()), func(d *depot) bool { return d.links > 0 })
	for _, d := range pick(m, others, maxHolders) {
		sure = append(sure, d.addr)
	}
	return append(sure, maybe...)
}

func (m *Mesh) holders(number uint64, now time.Time) []*depot {
	return m.present(now, func(d *depot) bool { return d.epoch == number })
}

// fingerprint lets two nodes check that they have the same list of names, and
// so may refer to a name by its position. The empty list's is zero.
func fingerprint[T any](items []T, name func(T) string) uint64 {
	if len(items) == 0 {
		return 0
	}
	var b []byte
	for _, item := range items {
		b = wire.AppendString(b, name(item))
	}
	return xxh3.Hash(b)
}
