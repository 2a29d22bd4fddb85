// Package membership is one node's part in who belongs to the swarm. Package roster has the documents, and
// this keeps a copy of them, writes the node's own listing, and runs the protocols that change who votes.
//
//	roster.go     the copy, and who counts toward a majority
//	listing.go    what the node says of itself
//	seats.go      what the vote on the next epoch is told
//	newcomers.go  going on without newcomers that are lost
//	removal.go    shutting a depot out, with intents.go
//	rollcall.go   how a sole voter rules out an epoch that it has forgotten
//	leaves.go     the names of the leaves
//	status.go     what operators are told
//
// Every method belongs to the loop, but for [Members.Touch].
package membership

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/protocol/compact"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Config is fixed from a node's start to its stop.
type Config struct {
	Self         epoch.Voter
	NewestFormat epoch.Format
	NoVote       bool
	// Copied says that the data folder is a copy, and DialsNobody that the roster's addresses must not be used.
	Copied, DialsNobody bool
	// IsLeaf says that the node only reads the roster, and is not on it.
	IsLeaf bool
	// Machine, if set, is for the node's listing.
	Machine func() roster.Machine
	// Newest is the latest epoch known to be committed.
	Newest func() epoch.ID
	// Changed is called whenever the copy of the roster has been renewed.
	Changed  func()
	NewChore func() host.Chore
	// AskRoll and AskLeavers begin the requests that [Members.AnswerRoll] and [Members.AnswerLeavers] serve.
	AskRoll, AskLeavers byte
	Log                 *slog.Logger
}

// Parts are the rest of the node.
type Parts struct {
	Store   *store.Store
	Front   *front.Front
	Mesh    *mesh.Mesh
	Relay   *relay.Relay
	Compact *compact.Compact
	Ask     *ask.Ask
	Catchup *catchup.Tracker
}

// Members is the node's copy of the roster, and its own listing in it.
type Members struct {
	cfg       Config
	host      host.Host
	log       *slog.Logger
	startedAt time.Time

	store   *store.Store
	front   *front.Front
	mesh    *mesh.Mesh
	relay   *relay.Relay
	compact *compact.Compact
	ask     *ask.Ask
	catchup *catchup.Tracker

	epoch    epoch.ID
	manifest *snapshot.Manifest
	roll     roll
	removals []*removal

	list      roster.Roster
	losses    []roster.Reported // those in list
	following map[uint64]bool   // see [roster.Roster.Following]
	// changed says that list may be out of date. Any goroutine may set it.
	changed atomic.Bool
	// counted is who counts toward the majority that keeps a node from being
	// stale: the voters, and those whom the next epoch will make voters.
	counted []epoch.Voter
	// newcomers are the second kind.
	newcomers []epoch.Voter
	// replaced are the voters that have been removed, if there are newcomers.
	replaced []epoch.Voter
	// vacancy says that a voter has been removed, and that the next epoch would take its seat away.
	vacancy  bool
	deferral deferral
	leaves   leaves
	intents  intents
	// unread says that the roster has not been read since the node started.
	unread bool
	// hasBeenCurrent says that it has been read while the node was current, and that the node has kept up since. So any further listing is news.
	hasBeenCurrent bool
	// removed says that this depot has learned of its removal from the swarm.
	removed bool
	// restored says that this start is on a copied or new disk, and that its vote has yet to count.
	restored bool

	read, announce host.Chore
	// announcement is the change by which this writer last corrected its listing,
	// and announcedAs is what that change said.
	announcement clock.Dot
	announcedAs  roster.Member
	// quietUntil spaces announcements that say the same, so that two clones under
	// one name do not fill the log with their quarrel.
	quietUntil time.Time
}

// call is the questioning of one depot.
type call struct {
	open, answered bool
	endedAt        time.Time
}

// New takes only [Members.Touch] until it is opened.
func New(h host.Host, cfg Config) *Members {
	m := &Members{cfg: cfg, host: h, log: cfg.Log, startedAt: h.Now(), restored: cfg.Copied, roll: roll{calls: map[string]call{}}}
	m.read, m.announce, m.deferral.write, m.intents.drop = cfg.NewChore(), cfg.NewChore(), cfg.NewChore(), cfg.NewChore()
	m.leaves.chore = cfg.NewChore()
	m.TouchLeaves()
	return m
}

// Open reads the roster. If that fails, a later tick tries again. The caller then sets the epoch, and calls [Members.Start].
func (m *Members) Open(ctx context.Context, p Parts) {
	m.store, m.front, m.mesh, m.relay, m.compact, m.ask, m.catchup = p.Store, p.Front, p.Mesh, p.Relay, p.Compact, p.Ask, p.Catchup
	var err error
	m.list, err = m.readRoster(ctx)
	m.unread = err != nil
}

// Start tells the other parts what [Members.Open] has read.
func (m *Members) Start() { m.setRoster(m.list) }

// SetEpoch moves to an epoch, whose manifest is nil on an empty disk.
func (m *Members) SetEpoch(id epoch.ID, manifest *snapshot.Manifest) {
	m.epoch, m.manifest = id, manifest
	m.TouchLeaves()
	m.countVoters()
}

// Poll asks other depots what is due, and goes before the tick of [ask.Ask].
func (m *Members) Poll() {
	m.callRoll()
	m.tendRemovals()
}

// Tick reads and writes the roster. current is the node's state.
func (m *Members) Tick(current bool) {
	m.tendLeaves(current)
	if m.tendRoster(current); !m.cfg.IsLeaf {
		m.deferAbsentNewcomers()
	}
}

// Touch says that the roster may have changed. Any goroutine may call it.
func (m *Members) Touch() { m.changed.Store(true) }

// Outdated reports that the copy may be behind the store.
func (m *Members) Outdated() bool { return m.changed.Load() || m.read.Running() }

// Unread reports that the roster has not been read since the node started.
func (m *Members) Unread() bool { return m.unread }

// List is the copy of the roster.
func (m *Members) List() roster.Roster { return m.list }

// Losses are those that the copy tells of.
func (m *Members) Losses() []roster.Reported { return m.losses }

// ShutOut reports that this depot has learned of its removal from the swarm.
func (m *Members) ShutOut() bool { return m.removed }

// Counted lists the voters, and those whom the next epoch will make voters.
func (m *Members) Counted() []epoch.Voter { return m.counted }

// Newcomers lists the second kind, and the removed voters whose places they may take.
func (m *Members) Newcomers() (newcomers, replaced []epoch.Voter) { return m.newcomers, m.replaced }

// WantsEpoch reports that the next one would take a removed voter off the list, and that the quicker vacating of its seat is over.
func (m *Members) WantsEpoch() bool { return m.vacancy && !m.compact.Vacating() }
