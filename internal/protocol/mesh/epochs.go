package mesh

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// SetSelf says what this node is now. A new epoch or state is sent at once, so
// on every link it precedes whatever the caller sends next. It is cheap enough
// to call on every tick.
func (m *Mesh) SetSelf(self Self) {
	now := m.host.Now()
	old := m.self
	m.self = self

	s := m.announced
	s.epoch = self.Epoch
	s.state = self.State
	s.joining = self.Joining
	s.stuck = self.Stuck
	changedSwarm := self.Genesis != epoch.Hash{} && self.Genesis != s.genesis
	if changedSwarm {
		s.genesis = self.Genesis
		s.newest = epoch.ID{}
	}
	if self.Epoch.Number >= s.newest.Number {
		s.newest = self.Epoch
	}
	if self.Epoch != old.Epoch {
		m.expectRollout(now)
	}

	if !slices.Equal(self.Voters, old.Voters) || !slices.Equal(self.Newcomers, old.Newcomers) || !slices.Equal(self.Removed, old.Removed) {
		s.voters = fingerprint(slices.Concat(self.Voters, self.Newcomers, self.Removed, self.Removed), func(v epoch.Voter) string { return v.Name })
	}
	if s.voters != m.announced.voters || self.Joining != old.Joining {
		m.lease.setVoters(self, m.ownSeat(), now, m.pace())
		m.flow.setVoters(self, m.ownSeat(), now, m.pace())
	}

	m.announce(s)
	if changedSwarm {
		m.dropIf(func(l *link) bool { return l.stage == established && m.foreign(l.status.genesis) })
	}
}

func (m *Mesh) ownSeat() int {
	if m.self.Joining {
		return noSeat
	}
	return epoch.Seat(m.self.Voters, m.cfg.Name)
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
	if m.foreign(s.genesis) {
		m.refuse(l, otherSwarm, now)
		return
	}
	old := l.status
	l.status = s
	if s.voters != old.voters {
		l.sentSignatures, l.sentFlow = neverSent, neverSent
	}
	m.meet(l.peer.Name, "", s, now)
	m.learnNewest(s, now)
	if s.epoch != old.epoch {
		m.observer.NeighbourChanged(l.describe())
	}
}

// learnNewest floods word of a newer epoch, so that it reaches nodes with no
// neighbour that holds it. A node with an empty disk takes the first swarm
// that it hears of for its own.
func (m *Mesh) learnNewest(from status, now time.Time) {
	s := m.announced
	if from.newest.Number <= s.newest.Number || !m.believes(from.newest, now) {
		return
	}
	s.genesis = from.genesis
	s.newest = from.newest
	m.rumours.borneOutAt = now
	m.expectRollout(now)
	hints := gossip{records: m.records(pick(m, m.holders(s.newest.Number, now), holderHints), now)}
	for _, l := range m.neighbours {
		if l.status.newest.Number < s.newest.Number {
			m.send(l, &hints)
		}
	}
	m.announce(s)
}

// Newest is the newest epoch that this node is on or has heard of.
func (m *Mesh) Newest() epoch.ID { return m.announced.newest }

// Holders lists addresses to dial for a snapshot, in random order: those of the hubs that
// are said to be on that epoch. It leaves out neighbours, who can be asked on their links.
func (m *Mesh) Holders(id epoch.ID) []string {
	isNeighbour := func(d *depot) bool { return d.links > 0 }
	others := slices.DeleteFunc(m.holders(id.Number, m.host.Now()), isNeighbour)
	var addrs []string
	for _, d := range pick(m, others, maxHolders) {
		addrs = append(addrs, d.addr)
	}
	return addrs
}

// holders lists the hubs that are said to be on an epoch.
func (m *Mesh) holders(number uint64, now time.Time) []*depot {
	return m.present(now, func(d *depot) bool { return d.isHub() && d.epoch == number })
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
