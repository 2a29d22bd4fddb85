// Package mesh finds the swarm and keeps a node tied into it.
//
// It is a membership protocol with partial views, like HyParView (Leitão, Pereira and
// Rodrigues, DSN 2007): each node keeps connections to a few others, its neighbours,
// and knows of more that it can dial when one fails. Ours differs in three ways.
//
//   - A node knows of every member, not a sample, and never gives one up for dead. It
//     keeps dialling the missing, so the parts of a split swarm meet again.
//   - Most depots may be behind NAT, so the graph has two tiers, as Gnutella's had. A hub
//     is any node that another has managed to dial. Each hub links to about eight other
//     hubs at random. Every other node is dial-only, and links to three hubs. Where all
//     can be dialled, all are hubs. A hub has no authority, and holds nothing special.
//   - Over the same links nodes learn whether a majority of the voters is within reach,
//     which epoch is the newest, and who holds it.
//
// None of this needs synchronised clocks, and its cost hardly grows with the swarm.
//
//	handshake.go  how a connection becomes a neighbour
//	admit.go      who is refused, and the alarms
//	dial.go       whom to dial, and in pause.go how often when that is in vain
//	degree.go     how many neighbours to keep, and which to let go
//	hubs.go       who is a hub, and what share of the dial-only depots it takes
//	link.go       heartbeats, and noticing that a link is dead
//	lease.go      the quorum lease: whether a majority has been heard lately
//	slowword.go   signatures that come by slow links
//	flow.go       whether it has been heard over links that keep up
//	epochs.go     word of the newest epoch, and in rumours.go when to give it up
//	gossip.go     word of every other node, kept in directory.go
//	alarms.go     word of their alarms
//	tuning.go     every timer and size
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
	// UplinkBytesPerSec and Cores decide what share of the dial-only depots the node
	// takes, if it turns out to be a hub. Zero is an unknown uplink, and one core.
	UplinkBytesPerSec int64
	Cores             int
	// Wall reads the time of day, which is only ever compared with the neighbours'.
	// If it is nil, the host's clock stands in.
	Wall func() time.Time
	// ClockRight, if not nil, reports whether the neighbours bear that clock out. They are told.
	ClockRight func() bool
	// ClockSure, if not nil, reports whether it is known not to be slow, by word that goes back to a majority. They are told that too.
	ClockSure func() bool
	// ClockCorrection, if not nil, is how far the time that the node goes by is ahead of Wall. So are they told that.
	ClockCorrection func() time.Duration
	// ClockLeaps, if not nil, is an account of how that time has leapt, which they are told with it.
	ClockLeaps func() string
	// Trails, if not nil, reports that changes do not keep up on a link: see [Mesh.MajorityFlows].
	Trails func(host.Link) bool
	// Open, if not nil, may send frames right behind a hello. It is called for one link at a time, in protocol 12 or later, while the node has no neighbour.
	Open func(host.Link)
	Log  *slog.Logger
}

// Member is a depot on the swarm's durable roster.
type Member struct {
	Name, Addr string
	Removed    bool
	// Hub says that it has been one at some time. Without this, a node that has just started
	// would have to dial members at random, of which nearly all may be behind NAT.
	Hub bool
	// NeverJoined says that it is listed only to shut a credential out.
	NeverJoined bool
	// MayBeNew says that if it is not a member yet, it has only just become one. A node that is catching up cannot tell.
	MayBeNew bool
	// RevokedSerials are certificates that no longer prove any name. Each serial number is drawn
	// at random, so a revocation holds even if the operator has mistaken the name.
	RevokedSerials []string
}

// Self is what a node tells others about itself.
type Self struct {
	Genesis epoch.Hash
	Epoch   epoch.ID // zero on an empty disk
	// Voters are those who count toward a majority, in rising order of name. The
	// list may change within an epoch, but never in place.
	Voters []epoch.Voter
	// Newcomers are those of Voters whom the epoch does not name yet, in the same order. A majority
	// must also be one without them, or it might share no node with the one that makes the next epoch.
	Newcomers []epoch.Voter
	// Removed are those of Voters who will have no seat beside the newcomers, and so are left out of the majority with them.
	Removed []epoch.Voter
	// Joining says that the node has yet to make up for an empty disk. It passes on
	// word of other voters, but nobody counts it toward a majority.
	Joining bool
	// Stuck says that the node cannot store its neighbours' changes, and so passes none on.
	// Nobody then counts it toward a majority, or takes its word for one.
	Stuck bool
	State string
	Lag   time.Duration
	// LiveBytes counts the bytes of live changes that the node has received since it
	// started. Their rate is what each dial-only depot needs from the hubs.
	LiveBytes uint64
}

// Neighbour is the node at the far end of a working link.
type Neighbour struct {
	Link       host.Link
	Name, Addr string
	Epoch      epoch.ID
	State      string
	Joining    bool
	// Reachable says that the neighbour is a hub. If not, Addr is of no use.
	Reachable bool
	// Version is that of the peer protocol on this link.
	Version host.Version
	// HeardMajority is a moment, on this node's host clock, since which the neighbour
	// has heard from a majority of the voters. It errs early, never late. It is zero if
	// there is no such moment, or the neighbour is joining.
	HeardMajority time.Time
	// ClockOffset is the neighbour's time of day less this node's. It is zero until the first heartbeat.
	ClockOffset time.Duration
	// ClockError is the most by which that can be wrong: half of the round trip that brought it.
	ClockError time.Duration
	// ClockKnown says that there has been a reading, and ClockRight that the neighbour's own neighbours bore it out.
	// ClockSure is its [Config.ClockSure] at that reading.
	ClockKnown, ClockRight, ClockSure bool
	ClockCorrection                   time.Duration // its [Config.ClockCorrection]
	ClockLeaps                        string        // its [Config.ClockLeaps]; empty before [host.Version12]
	// Run tells its starts apart. Started is when this one was, by this node's steady clock, and ClockAtStart by its own wall clock as that is set now.
	Run                   uint64
	Started, ClockAtStart time.Time
}

// Observer is told about neighbours. It may call the Mesh back.
type Observer interface {
	// NeighbourChanged reports a new neighbour, or one whose epoch has changed.
	NeighbourChanged(Neighbour)
	NeighbourDown(host.Link)
	// NoteHeartbeat is called in each tick that sends heartbeats.
	NoteHeartbeat()
}

// Mesh is one node's place in the swarm.
type Mesh struct {
	host     host.Host
	cfg      Config
	log      *slog.Logger
	observer Observer
	instance uint64    // tells this start of the node from others, and from clones
	started  time.Time // the zero of its heartbeats' times
	addr     string

	self      Self
	announced status // what every neighbour has been told
	alarms    alarmSet

	// Invariant: each of links is in exactly one of neighbours and pending.
	links      map[host.Link]*link
	neighbours []*link // oldest first
	pending    []*link // not yet neighbours, oldest first
	// roundTrip is that of the slowest neighbour, and outlasts the neighbours. They
	// are a random sample, so it stands for the swarm's slow paths.
	roundTrip time.Duration

	directory directory
	lease     lease
	flow      lease // see flow.go
	rumours   rumours
	load      hubLoad
	refusals  []refusal
	shutOutBy refusal  // the last time that a peer said this node is removed or revoked
	removedAt []string // see [Mesh.RemovedAt]

	lastTick   time.Time
	lastAnswer time.Time // when a connection last came up
	pause      pause
	// When each periodic duty is next due.
	nextHeartbeat, nextFill, nextProbe, nextTrim time.Time
	// rolloutEnds is when neighbours on other epochs again become a reason to dial.
	rolloutEnds time.Time

	gossipCredit int // in bytes
	gossipTurn   int // an index into neighbours
}

// New makes a mesh, which starts dialling at its first Tick.
func New(h host.Host, cfg Config, o Observer) *Mesh {
	if cfg.Wall == nil {
		cfg.Wall = h.Now
	}
	now := h.Now()
	return &Mesh{
		host:       h,
		cfg:        cfg,
		log:        cmp.Or(cfg.Log, slog.New(slog.DiscardHandler)),
		observer:   o,
		instance:   h.Rand().Uint64(),
		started:    now,
		addr:       cfg.Advertise,
		announced:  status{version: host.NewestVersion},
		links:      map[host.Link]*link{},
		directory:  newDirectory(cfg.Name, cfg.Seeds),
		lease:      lease{own: noSeat},
		flow:       lease{own: noSeat},
		load:       hubLoad{sampled: now},
		lastTick:   now,
		lastAnswer: now,
	}
}

// Tick does what has come due.
func (m *Mesh) Tick() {
	now := m.host.Now()
	m.excuseOwnStall(now)
	if !now.Before(m.nextHeartbeat) {
		m.nextHeartbeat = now.Add(heartbeatEvery)
		m.dropSilent(now)
		m.weighLoad(now)
		m.balance(now)
		m.dialBack(now)
		m.lease.tick(now, m.pace())
		m.followRound(now)
		m.reviewNewest(now)
		m.sendHeartbeats(now)
		m.introduceHubs(now)
		m.gossip(now)
	}
	if !now.Before(m.nextFill) {
		m.nextFill = now.Add(fillEvery)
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
	// A goodbye may come at any time, a hello only first, and the rest only after it.
	_, isGoodbye := msg.(*goodbye)
	_, isHello := msg.(*hello)
	if !isGoodbye && isHello == (l.stage == established) {
		return fmt.Errorf("%T is out of turn", msg)
	}
	switch msg := msg.(type) {
	case *hello:
		m.onHello(l, msg, now)
	case *goodbye:
		m.onGoodbye(l, msg, now)
	case *status:
		m.onStatus(l, *msg, now)
	case *heartbeat:
		m.onHeartbeat(l, msg, now)
	case *gossip:
		m.onGossip(l, msg, now)
	case *alarmSet:
		l.alarms = *msg
	case *alarmChanges:
		l.alarmTable.apply(msg)
	}
	return nil
}

// Neighbours lists the working links, oldest first.
func (m *Mesh) Neighbours() []Neighbour {
	list := make([]Neighbour, len(m.neighbours))
	started := m.cfg.Wall().Add(m.started.Sub(m.host.Now())) // by this node's wall clock, as it is set now
	for i, l := range m.neighbours {
		list[i] = l.describe()
		if !l.timeOfDay.IsZero() {
			list[i].ClockOffset, list[i].ClockError = l.timeOfDay.Sub(started), l.clockError
			list[i].ClockKnown, list[i].ClockRight, list[i].ClockSure = true, l.clockRight, l.clockSure
			list[i].ClockCorrection, list[i].Run, list[i].Started, list[i].ClockAtStart = l.setting.correction, l.instance, l.started, l.setting.atStart
			list[i].ClockLeaps = l.setting.leaps
		}
	}
	return list
}

// Degree counts the working links.
func (m *Mesh) Degree() int { return len(m.neighbours) }

// Addr is the best known address of this node: as advertised, with an
// unspecified host replaced once a peer has said which it sees.
func (m *Mesh) Addr() string { return m.addr }

// RoundTrip is the best seen to the median neighbour, or zero if there is none.
func (m *Mesh) RoundTrip() time.Duration {
	if len(m.neighbours) == 0 {
		return 0
	}
	trips := make([]time.Duration, 0, maxDegree)
	for _, l := range m.neighbours {
		trips = append(trips, l.bestTrip)
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)/2]
}

// InMajority reports whether a majority of the voters has lately been heard,
// directly or through others. "Lately" is four seconds in a small, fast swarm,
// and grows with the round trip and the number of hops.
func (m *Mesh) InMajority() bool { return m.lease.holds(m.host.Now()) }

// MajorityRegained is when InMajority last became true by a neighbour's word. A node that was paused
// may never have seen it be false.
func (m *Mesh) MajorityRegained() time.Time { return m.lease.resumed }

// MajorityFading reports that the lease or the flow is about to run out, or has. Neighbours that are
// cut off together lose it a moment apart, so this is true of all before any is offline.
func (m *Mesh) MajorityFading() bool {
	return !m.lease.soleVoter() && earlier(m.lease.until, m.flow.until).Sub(m.host.Now()) < leaseMargin
}

// ExpectsPeers reports whether any seed may lead to another node.
func (m *Mesh) ExpectsPeers() bool {
	return slices.ContainsFunc(m.directory.seeds, func(seed *depot) bool {
		d := m.directory.behind(seed)
		return seed.addr != m.cfg.Advertise && (d == nil || d.name != m.cfg.Name)
	})
}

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

// countLinks counts the links that match.
func countLinks(links []*link, match func(*link) bool) int {
	n := 0
	for _, l := range links {
		if match(l) {
			n++
		}
	}
	return n
}
