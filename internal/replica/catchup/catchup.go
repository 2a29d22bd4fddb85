// Package catchup alone decides whether a node's answers are stale, and when one with an empty or old disk may give any.
//
// A [Tracker] is a state machine on the loop, in these parts:
//
//	join.go   the [Stage]: how far the node has come from an empty or old disk, with olddisk.go, origin.go and authors.go
//	proof.go  the [proofState]: why it believes that it has missed nothing, with goals.go and frames.go
//	lag.go    whether it is level with its neighbours, and if not, whose link is at fault, with wait.go
//	state.go  the [Verdict] that follows from those, and from the [Facts]
//
// It reads the store, the mesh and the relay, and writes nothing to disk. The caller must:
//
//  1. call SetEpoch at the start and after each swap, and Skipped before a swap to an epoch that it did not fold;
//  2. pass on TopicJoin frames, and neighbours' arrivals and departures;
//  3. Observe the facts before Tick, Receive, Decide or any question about a majority;
//  4. make durable the stage that Tick returns, and then Enter it.
//
// The frames are specified in docs/formats/join.md.
package catchup

import (
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The numbers in brackets are those of the journal entries that set these.
const (
	// A node's questions to one neighbour are spaced by between minGoalPause and askGoalEvery [55].
	minGoalPause = 100 * time.Millisecond
	askGoalEvery = 5 * time.Second
	// listingSpread, and a round trip, is how long a new member's listing is given to spread [55].
	listingSpread = 200 * time.Millisecond
	// seedsAnswerWithin is how long a restored disk looks for a neighbour, before a waiver lets it serve alone.
	seedsAnswerWithin = 5 * time.Second
	// AlarmAfter is long enough to hear a majority over geostationary links [55].
	AlarmAfter = 30 * time.Second
	// countVotersEvery spaces the counts of the voters in touch, which are too costly for every tick.
	countVotersEvery = time.Second
	// maxOutOfStep is how long a node stays current with no neighbour on its epoch.
	maxOutOfStep = 15 * time.Second
)

// Config describes the node.
type Config struct {
	// Self is the depot, and the writer that it started as.
	Self epoch.Voter
	// Origin is what the data folder shows of itself.
	Origin Origin
	// WithoutMajority is an operator's leave to serve, marked stale, before an empty or old disk has caught up.
	WithoutMajority bool
	Log             *slog.Logger
}

// Facts is what the rest of the node knows that bears on its staleness.
type Facts struct {
	// Newest is the latest epoch known to be committed. Crossing says that the node must move to a refounded swarm.
	Newest   epoch.ID
	Crossing bool
	// OnItsWay says that the node lacks that epoch, and can expect to get it.
	OnItsWay bool

	// RosterUnread says that the roster could not be read, and Removed that it shuts this depot out.
	RosterUnread, Removed bool
	// OnlyDepot says that it lists no other, and CountsAlone that no other counts toward a majority.
	OnlyDepot, CountsAlone bool
	// KnowsAVoter says that it gives some voter's address. The first epoch's does
	// not, and a node that restarted with that alone might never find the swarm again.
	KnowsAVoter bool
	// Announced says that a neighbour has this node's listing, and Vouched that an operator has declared its disk genuine.
	Announced, Vouched bool

	// LeavesUnheard says that a leaf may have an epoch which this disk has forgotten, and LeafAhead that one has.
	LeavesUnheard, LeafAhead bool

	// DiskInTrouble is a failure or damage that has yet to be mended, and Resuming a job that may be letting clients in.
	DiskInTrouble, Resuming bool
	// Recovering says that the node is asking the other voters to count it again.
	Recovering bool
	// Disputed says that it has writes which other depots have given up for lost.
	Disputed bool
}

// Tracker follows how far one node has caught up.
type Tracker struct {
	cfg   Config
	host  host.Host
	store *store.Store
	mesh  *mesh.Mesh
	relay *relay.Relay

	startedAt   time.Time
	facts       Facts
	behindSince time.Time // zero while it is on the newest epoch
	neighbours  map[host.Link]bool
	epoch       epoch.ID
	manifest    *snapshot.Manifest // nil on an empty disk

	entrance
	origin  Origin
	proof   proof
	lag     lag
	hearsay hearsay
	state   string // the last [Verdict.State]
}

// New returns the tracker of a node that has just started, and so has no proof.
func New(h host.Host, cfg Config, s *store.Store, m *mesh.Mesh, r *relay.Relay) *Tracker {
	t := &Tracker{cfg: cfg, host: h, store: s, mesh: m, relay: r, startedAt: h.Now(), lag: newLag(), neighbours: map[host.Link]bool{}}
	t.proof.pursuits = map[host.Link]*pursuit{}
	t.hearsay.depotOf = map[clock.WriterID]string{}
	t.beginAtStart()
	t.doubt()
	return t
}

// Observe replaces the facts.
func (t *Tracker) Observe(f Facts) {
	if t.facts = f; f.Newest == t.epoch {
		t.behindSince = time.Time{}
	} else if t.behindSince.IsZero() {
		t.behindSince = t.host.Now()
	}
}

// IsLongBehind reports that the node has known of a newer epoch, and so been sent no changes, for longer than it may trail.
func (t *Tracker) IsLongBehind() bool {
	return !t.behindSince.IsZero() && t.since(t.behindSince) > trailAfter
}

// SetEpoch moves to an epoch, whose voters have yet to testify.
func (t *Tracker) SetEpoch(id epoch.ID, m *snapshot.Manifest) {
	t.epoch, t.manifest = id, m
	clear(t.hearsay.depotOf)
	if m != nil {
		t.proof.testimony = make([]testimony, len(m.Voters))
	}
}

// Skipped says that the node has come to an epoch which holds what it did not, or has come late. So there may be more.
func (t *Tracker) Skipped() {
	t.lag.compareAfresh()
	t.doubt()
}

// Meet greets a neighbour that is new, or on a new epoch. The mesh has by now taken in its word of the newest epoch.
func (t *Tracker) Meet(n mesh.Neighbour) {
	t.metAnother, t.neighbours[n.Link] = true, true
	t.showOwnWrites(n.Link, n.Name)
}

// DropNeighbour forgets a link.
func (t *Tracker) DropNeighbour(link host.Link) {
	delete(t.neighbours, link)
	delete(t.proof.pursuits, link)
	delete(t.shownOwn, link)
}

// Tick works toward a proof, and returns the stage that the node has earned. If that
// is not its present one, the store must first be told: see [Tracker.Enter].
func (t *Tracker) Tick() (earned Stage) {
	t.surveyLag()
	t.Prove()
	earned = t.join()
	t.reviewOrigin()
	return earned
}

func (t *Tracker) since(moment time.Time) time.Duration { return t.host.Now().Sub(moment) }

// Alarms says what needs an operator. Some may be empty.
func (t *Tracker) Alarms() []api.Alarm {
	return []api.Alarm{t.joinAlarm(), t.outgrownAlarm(), t.copyAlarm(), t.lagAlarm(), t.leavingAlarm()}
}
