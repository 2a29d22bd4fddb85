// Package mesh finds the swarm and keeps a node tied into it.
//
// From one live address, a node comes to have about eight neighbours and never
// more than sixteen. Together the links form a random graph, so any two nodes
// are a few hops apart. Nobody is given up for dead, so the parts of a split
// swarm meet again. Over the same links nodes learn whether a majority of
// voters is within reach, which epoch is the newest, and who holds it. None of
// this needs synchronised clocks, and its cost hardly grows with the swarm.
//
// A Mesh is a state machine on the loop of package host. Its caller must:
//
//  1. call SetSelf and SetMembers before the first Tick, and after any change;
//  2. pass on every tick, every event of a live link, and TopicMesh frames;
//  3. call Heard for a live link's other frames;
//  4. close a link for which Receive returns an error, and any bulk link whose
//     peer Admits refuses.
//
// Other protocols may use a link from NeighbourChanged until NeighbourDown.
// The frames are specified in docs/formats/mesh.md.
package mesh

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Config is what a node knows before it has met anyone.
type Config struct {
	Name      string
	Advertise string   // where it can be dialled; peers fill in an unspecified host
	Seeds     []string // one live address is enough
	Log       *slog.Logger
}

// Member is a depot on the swarm's durable roster.
type Member struct {
	Name, Addr     string
	Removed        bool
	RevokedSerials []string // certificates that no longer prove this name
}

// Self is what a node tells others about itself.
type Self struct {
	Genesis epoch.Hash
	Epoch   epoch.ID // zero while joining
	// Voters are those who count toward a majority, in rising order of name. The
	// list may change within an epoch, but never in place.
	Voters []epoch.Voter
	State  string
	Lag    time.Duration
}

// Neighbour is the node at the far end of a working link.
type Neighbour struct {
	Link       host.Link
	Name, Addr string
	Epoch      epoch.ID
}

// Observer is told about neighbours. It may call the Mesh back.
type Observer interface {
	// NeighbourChanged reports a new neighbour, or one whose epoch has changed.
	NeighbourChanged(Neighbour)
	NeighbourDown(host.Link)
}

// Mesh is one node's place in the swarm.
type Mesh struct {
	host     host.Host
	cfg      Config
	log      *slog.Logger
	observer Observer
	instance uint64    // tells this start of the node from others, and from clones
	started  time.Time // the zero of its beats' times
	addr     string

	self      Self
	announced status // what every greeted link has been told

	links      map[host.Link]*link
	neighbours []*link // oldest first
	pending    []*link // dialling or greeting, oldest first
	// roundTrip is that of the slowest neighbour, and outlasts the neighbours. They
	// are a random sample, so it stands for the swarm's slow paths.
	roundTrip time.Duration

	directory  directory
	roll       roll
	refusals   []refusal
	turnedAway refusal // the last time that a peer said this node is shut out

	lastTick, lastAnswer                    time.Time
	nextBeat, nextDial, nextProbe, nextTrim time.Time
	rolloutEnds                             time.Time // till then, neighbours on other epochs are no cause to dial
	gossipCredit, gossipTurn                int       // bytes; index into neighbours
}

// New makes a mesh, which starts dialling at its first Tick.
func New(h host.Host, cfg Config, o Observer) *Mesh {
	now := h.Now()
	return &Mesh{
		host: h, cfg: cfg, observer: o,
		log:       cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		instance:  h.Rand().Uint64(),
		addr:      cfg.Advertise,
		links:     map[host.Link]*link{},
		directory: newDirectory(cfg.Name, cfg.Seeds),
		roll:      roll{own: -1},
		started:   now, lastTick: now, lastAnswer: now,
	}
}

// Tick does what has come due.
func (m *Mesh) Tick() {
	now := m.host.Now()
	m.excuseOwnStall(now)
	if !now.Before(m.nextBeat) {
		m.nextBeat = now.Add(beatEvery)
		m.dropSilent(now)
		m.trim(now)
		m.roll.tick(now, m.pace())
		m.beatAll(now)
		m.gossip(now)
	}
	if !now.Before(m.nextDial) {
		m.nextDial = now.Add(planEvery)
		m.fill(now)
	}
	if !now.Before(m.nextProbe) {
		m.nextProbe = now.Add(m.jitter(probeEvery))
		m.probe(now)
	}
}

// Receive handles a TopicMesh frame.
func (m *Mesh) Receive(id host.Link, body []byte) error {
	l := m.links[id]
	if l == nil {
		return nil
	}
	now := m.host.Now()
	l.heard = now
	msg, err := decode(body)
	if err == nil {
		err = m.handle(l, msg, now)
	}
	if err != nil {
		return fmt.Errorf("mesh frame from %s: %w", l.peer.Name, err)
	}
	return nil
}

func (m *Mesh) handle(l *link, msg message, now time.Time) error {
	switch msg := msg.(type) {
	case *hello:
		if !l.neighbour {
			m.onHello(l, msg, now)
			return nil
		}
	case *goodbye:
		m.onGoodbye(l, msg, now)
		return nil
	case *status:
		if l.neighbour {
			m.onStatus(l, *msg, now)
			return nil
		}
	case *beat:
		if l.neighbour {
			m.onBeat(l, msg, now)
			return nil
		}
	case *news:
		if l.neighbour {
			m.onNews(l, msg, now)
			return nil
		}
	}
	return fmt.Errorf("%T is out of turn", msg)
}

// Neighbours lists the working links, oldest first.
func (m *Mesh) Neighbours() []Neighbour {
	list := make([]Neighbour, len(m.neighbours))
	for i, l := range m.neighbours {
		list[i] = l.describe()
	}
	return list
}

// Addr is the best known address of this node: as advertised, with an
// unspecified host replaced once a peer has said which it sees.
func (m *Mesh) Addr() string { return m.addr }

// RoundTrip is the best seen to the median neighbour, or zero if there is none.
func (m *Mesh) RoundTrip() time.Duration {
	var buffer [maxDegree]time.Duration
	trips := buffer[:0]
	for _, l := range m.neighbours {
		trips = append(trips, l.bestTrip)
	}
	if slices.Sort(trips); len(trips) == 0 {
		return 0
	}
	return trips[(len(trips)-1)/2]
}

// InMajority reports whether a majority of the voters has lately been heard,
// directly or through others. "Lately" is four seconds in a small, fast swarm,
// and grows with the round trip and the number of hops.
func (m *Mesh) InMajority() bool { return m.roll.holds(m.host.Now()) }

// jitter shortens d by up to a quarter, so that nodes do not act in step.
func (m *Mesh) jitter(d time.Duration) time.Duration {
	return d - time.Duration(m.host.Rand().Int64N(int64(d)/4+1))
}

// pick moves up to n items, drawn at random, to the front and returns them.
func pick[T any](m *Mesh, items []T, n int) []T {
	n = max(0, min(n, len(items)))
	for i := range n {
		j := i + m.host.Rand().IntN(len(items)-i)
		items[i], items[j] = items[j], items[i]
	}
	return items[:n]
}
