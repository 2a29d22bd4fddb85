// Package replica is one node, less the outside world: a store, and the
// protocols that keep it in step with the swarm.
//
//	mesh     finds neighbours, and hears which epoch is newest
//	relay    trades changes with the neighbours on the same epoch
//	compact  agrees on the next epoch, which every node folds for itself
//	rejoin   fetches an epoch that this node could not fold
//	handin   takes this node's own changes to the swarm meanwhile
//	opening  starts both with the first hello
//	homecoming folds a large return once, in shards
//	aside    keeps the values that have left the documents
//	lapsed   brings it those that deadlines take
//	home     gives final answers for the zones whose home this is, and asks for the others'
//	keep     brings files' bytes to their keepers, and to whoever asks
//	history  seals the records of documents' changes into such files, and searches them
//	rules    tells the swarm which rules this site enforces
//	fleet    tells every full node how each site is
//	leaf     serves leaves, or on a leaf stands in for the first three
//	losses   tells the swarm of own writes that damage took, and gives them up
//	revoked  hears of revoked tokens, while the node takes no changes
//	transfer moves the bulk data of relay and rejoin
//
// A [Replica] is a [host.Handler], so the daemon and the simulator run the same
// one. It decides only what lies between the protocols:
//
//	sync.go      changes, between the relay and the store
//	stage.go     the facts from which package plan decides what may be sent and taken
//	epochs.go    which epoch to move to, and the swap
//	remainder.go folding it late, in place of a fetch
//	voting.go    this node's part in choosing the next
//	race.go      fetching that beside a fold which is too slow
//	early.go     when to compact ahead of the timer
//	state.go     the facts from which package catchup decides whether the node is stale, with origin.go
//	alarms.go    what needs an operator, with status.go and leaving.go
//	members.go   who belongs to the swarm, which is left to package membership
//	chores.go    upkeep of the disk, with sweep.go and repair.go
//	upkeep.go    when such work must wait
//	watchers.go  who is told of a change
//
// The design is that of Bayou (Terry and others, 1995): every replica takes writes at
// once, holds them as tentative, and later learns which are committed. Bayou has a primary
// commit them, and replays the rest on top. Here a quorum commits whole epochs, and only
// conditional writes are judged again, because any other change means the same on every epoch.
//
// Its methods belong to the loop. Clients go through [Replica.Front] instead.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/protocol/compact"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/protocol/handin"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/opening"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/fleet"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/history"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/replica/losses"
	"github.com/tidewater-freight/tideline/internal/replica/membership"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
	"github.com/tidewater-freight/tideline/internal/replica/revoked"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/replica/rules"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Config describes a node.
type Config struct {
	// Store has the node's name, writer, disk, clocks and log. Its Applied is set here, and its Superseded is only told of what has been listed.
	Store     store.Config
	Advertise string
	Seeds     []string
	NoVote    bool // explained at its flag, in cli/serve.go
	// Keeper offers to keep files. FileCacheBytes is [keep.Config.CacheBytes].
	Keeper         bool
	FileCacheBytes int64
	// Serial, if set, returns that of the node's present certificate. It is called on any goroutine.
	Serial func() string
	// Leaf makes the node one, if it names an upstream.
	Leaf leaf.Options
	// Sibling is set at a leaf with urgent prefixes: see lane.go. It is called on any goroutine.
	Sibling func() (other *Replica, settled bool)
	// Share is the keys that its certificate allows. Extracts is for tests, at either end of a partial leaf's link.
	Share    share.Share
	Extracts extract.Sizes
	// GuessEagerly is for tests too. It has a leaf with every key fold each epoch first, however short its changes are.
	GuessEagerly bool
	// JoinWithoutMajority lets an empty disk serve, marked stale, once it is level with
	// any neighbour that serves; and a restored one also if none is on the newest epoch. It may then lack committed writes,
	// which is why it is off. Turn it on to open a backup by itself, or to replace a disk in a swarm of two voters.
	// See journal/55-who-may-answer-and-who-counts.md.
	JoinWithoutMajority bool
	// HomeWaits keeps the node's zones closed until it is current after every start, and not only after a reboot. That covers a disk that is put
	// back by a few seconds under a machine that stays up. It is off because a home whose process restarts while it is cut
	// off could then grant nothing. Turn it on where that may be done. See journal/222-which-disk-is-the-home.md.
	HomeWaits bool
	// Follow, if set, is the refounded swarm that the node is in, or must cross to.
	Follow Ticket
	// CompactEvery is the time between epochs. Zero compacts only on request.
	CompactEvery                           time.Duration
	UplinkBytesPerSec, DownlinkBytesPerSec int64
	// Sleep, if set, holds up the goroutine of a request.
	Sleep func(time.Duration)
	// Clocks and ClockWait are as [walltime.Config] explains.
	Clocks    walltime.Machine
	ClockWait time.Duration
	// Origin is what the data folder shows of itself. SaveOrigin, if set, makes it show that from now on. It is called off the loop.
	Origin     catchup.Origin
	SaveOrigin func(catchup.Origin) error
	// RanSinceCopied says that a copy has already given up its zones, at an earlier start.
	RanSinceCopied bool
	// Cores is how many the node may use. With the uplink, it sets how many depots a hub serves.
	Cores int
	// Busy, if set, is the part of its time that the loop has lately taken.
	Busy func() float64
	// Machine, if set, is for the node's listing. It is called on the loop.
	Machine func() roster.Machine
	// MaxUndecided, if not zero, is how many undecided transactions bring an epoch forward.
	MaxUndecided int
	// SiftEagerly has the node sift after every swap, however little that saves. It gains the simulator 2,463 sifts in 434
	// histories. It is off because sifting short values took a return of six nodes from 32.9 s to 74.9. Turn it on only in
	// tests. See journal/113-one-change-withdraws-a-backlog.md.
	SiftEagerly bool
	// StraggleEagerly has a depot straggle after 10 s behind, whether or not its downlink is full. It gains the simulator a remainder in
	// 2 histories of 100, from none in 130. It is off because it took a return of 15 nodes from 52 s to 58, and once to 92. Turn it on only
	// in tests. See journal/672-the-remainder.md.
	StraggleEagerly bool
	// Homecoming says whether, and when, a large return is folded in shards.
	Homecoming homecoming.Options
	// SiftSpentAt, if not zero, is how many releases make a node that is alone sift its spent claims. ListedSpent, if set, is told of those.
	SiftSpentAt int
	ListedSpent func([]store.Spent)
	// Aside may set how long superseded values are kept, and how widely lists are copied.
	Aside aside.Options
	// Lapsed may set how long the values that deadlines take are kept.
	Lapsed lapsed.Options
	// Hub, if set, is told of every change.
	Hub *watch.Hub
	// Relay and Transfer may set those protocols' sizes, and another idea of the uplink.
	Relay    relay.Config
	Transfer transfer.Config
}

// Replica is a node's state machine.
type Replica struct {
	cfg    Config
	host   host.Host
	log    *slog.Logger
	store  *store.Store
	holder *extract.Holder // nil, but at a partial leaf
	front  *front.Front
	fresh  *front.Freshness

	mesh     *mesh.Mesh
	relay    *relay.Relay
	compact  *compact.Compact
	rejoin   *rejoin.Rejoin
	giver    *handin.Giver
	taker    *handin.Taker
	opening  *opening.Opening
	transfer *transfer.Transfer
	copies   *copies.Copies
	ask      *ask.Ask
	aside    *aside.Aside
	lapsed   *lapsed.Keeper
	homes    *home.Homes
	reporter *rules.Reporter
	history  *history.Service
	fleet    reporting
	catchup  *catchup.Tracker
	revoked  *revoked.Check
	heard    *revoked.Record
	losses   *losses.Losses
	links    map[host.Link]host.Peer

	leaf     *leafing // nil at a full node
	upstream upstream // unused at a leaf
	leafRoll leafRoll
	leafEnd  leafEnd
	company  company

	homecoming *homecoming.Homecoming
	absence    absence
	staging    staging
	rush       rush

	// epoch and manifest change only in the turn of the loop that swaps the
	// store, so no protocol ever acts for one epoch on the data of another.
	epoch    epoch.ID
	manifest *snapshot.Manifest

	origin         origin
	sync           syncStore
	epochs         epochs
	straggling     straggling
	members        *membership.Members
	spreads        []*spread
	chores         chores
	tidying        tidying
	files          filing
	spending       spending
	startedAt      time.Time
	clock          *walltime.Clock
	rebut          chore
	saveHeard      chore
	sharing        sharing // of this disk's own changes
	relaying       sharing // of other depots'
	leaving        leaving
	deadlineSearch chore
	toldGrace      crdt.Grace // the one that the hub's deadlines go by
	state          string
	stats          Stats
	changes        atomic.Uint64 // that have become visible, whoever made them
}

// Open recovers a node from its disk.
func Open(ctx context.Context, h host.Host, cfg Config) (*Replica, error) {
	sc := cfg.Store
	r := &Replica{chores: newChores(), cfg: cfg, host: h, log: sc.Log, fresh: front.NewFreshness(sc.Now), links: map[host.Link]host.Peer{}}
	r.startedAt = h.Now()
	r.members = r.newMembers()
	r.clock = walltime.New(walltime.Config{Machine: cfg.Clocks, Name: sc.Name, Wall: sc.Wall, Steady: sc.Now, Wait: cfg.ClockWait, FS: sc.FS, Log: sc.Log})
	sc.UnsureOfTime = func() bool { return r.clock.Read().Trust < walltime.Sure }
	sc.ClockOutvoted = func() time.Duration { return r.clock.Read().OutvotedBy() }
	if sc.Grace, sc.Lags = r.clock.Grace, r.clock.Lags; cfg.Sleep != nil {
		sc.AwaitPassed = r.awaitPassed
	}
	sc.IsLeaf = cfg.isLeaf()
	sc.Applied, sc.Ingesting, sc.Rejudged, sc.Wall = r.applied, r.ingesting, r.rejudged, r.TimeOfDay

	blobs, err := blob.Open(sc.FS)
	if err = cmp.Or(err, r.openLists(&sc), r.openLapsed()); err != nil {
		return nil, err
	}
	if err = r.openStore(ctx, sc); err != nil {
		return nil, err
	}
	r.losses = r.newLosses()
	r.copies = r.newCopies()
	r.front = front.New(epoch.Voter{Name: sc.Name, Writer: sc.Writer}, r.store, r.fresh, cfg.Hub)
	r.sync = syncStore{Store: r.store, host: h, self: sc.Writer, storedAt: h.Now()}
	tc := cfg.Transfer
	tc.UplinkBytesPerSec = cmp.Or(tc.UplinkBytesPerSec, cfg.UplinkBytesPerSec)
	tc.DownlinkBytesPerSec = cfg.DownlinkBytesPerSec
	if tc.ShortQueues = cfg.isLeaf(); cfg.isLeaf() && cfg.DownlinkBytesPerSec < fastLeafBytesPerSec {
		tc.BlockBytes = cmp.Or(tc.BlockBytes, leafBlockBytes)
	}
	tc.Log, tc.Disk = sc.Log, resume.Open(h, sc.FS, sc.Log)
	r.transfer = transfer.New(h, tc)
	r.ask = r.newAsk()
	r.homecoming = r.newHomecoming()
	_, manifest := r.store.Epoch()
	if err = cmp.Or(cfg.Follow.admits(manifest, cfg.isLeaf()), r.openHomes()); err == nil {
		r.compact, err = compact.New(h, compact.Config{
			Name: sc.Name, Writer: sc.Writer, Every: cfg.CompactEvery, Wall: cfg.Store.Wall, Log: sc.Log, AnyBehind: r.anyBehind,
			MayDiffer: r.losses.MayFoldDifferently, Sharing: r.homecoming, SparedFrom: r.clock.SparedFrom, Absent: r.absences, Genesis: func() epoch.Hash { return r.manifest.Genesis },
		}, r.store.Timed(sc.FS), candidates{r, r.members})
	}
	if err != nil {
		_ = r.closeStore() // the first error is the one to report
		return nil, err
	}
	r.attachLists()
	rc := cfg.Relay
	rc.Self = sc.Writer
	rc.Log = sc.Log
	rc.Streaming = r.sync.streaming
	rc.HasHandedIn = r.hasHandedIn
	rc.AllSilent = func() bool { return r.mesh.AllSilent() }
	r.relay = relay.New(h, rc, &r.sync, r.transfer)
	r.giver, r.taker = handin.NewGiver(h, handing{r}, r.transfer.Uplink, sc.Log), handin.NewTaker(h, handing{r}, sc.Log)
	r.taker.Outlast(tc.Disk)
	r.opening = opening.New(h, opener{handing{r}})
	r.mesh = mesh.New(h, mesh.Config{
		Name: sc.Name, Advertise: cfg.Advertise, Seeds: cfg.Seeds,
		UplinkBytesPerSec: cfg.UplinkBytesPerSec, Cores: cfg.Cores, Wall: cfg.Store.Wall,
		ClockRight: func() bool { return r.clock.Read().Wall.Right }, ClockSure: func() bool { return r.clock.Read().Wall.Sure },
		ClockCorrection: func() time.Duration { return r.clock.Read().Correction }, ClockLeaps: r.clock.Leaps,
		Trails: func(link host.Link) bool { return r.catchup.Trails(link) }, Open: r.opening.Open, Log: sc.Log,
	}, neighbours{r})
	r.rejoin = rejoin.New(h, rejoin.Config{
		RoundTrip: r.mesh.RoundTrip,
		Holders:   r.mesh.Holders,
		CheckRoom: func(bytes int64) error { return vfs.CheckRoom(sc.FS, bytes) },
		Tail:      r.store.Tail,
		Log:       sc.Log,
	}, r.store.Shelf(), r.transfer)
	r.catchup = catchup.New(h, catchup.Config{
		Self: epoch.Voter{Name: sc.Name, Writer: sc.Writer}, Origin: cfg.Origin, WithoutMajority: cfg.JoinWithoutMajority, Log: sc.Log,
	}, r.store, r.mesh, r.relay)
	r.openRevoked()
	if cfg.isLeaf() {
		r.becomeLeaf()
	} else {
		r.upstream.open(r)
	}
	r.reporter = r.newReporter()
	r.openFleet()
	r.openFiles(blobs)
	r.openHistory()
	r.sync.may = r.may
	r.sync.judged = r.relay.NoteApplied

	r.epochs.rejected = map[epoch.ID]string{}
	// The roster comes first, or a founder would count itself a majority for a while.
	r.members.Open(ctx, membership.Parts{Store: r.store, Front: r.front, Mesh: r.mesh, Relay: r.relay, Compact: r.compact, Ask: r.ask, Catchup: r.catchup})
	if r.leaf != nil && r.members.Listing().Belongs() { // the swarm would go on counting on its vote and its lists
		return nil, errors.Join(leaf.ErrMember, r.closeStore())
	}
	r.enterEpoch()
	if cfg.Hub != nil {
		cfg.Hub.Swapped(r.epoch.Number, r.store.ShownClock())() // nobody was watching before this
	}
	r.members.Start()
	r.clock.Start(h, r.store)
	r.observe()
	r.catchup.Prove()
	r.updateState()
	return r, nil
}

// Front is the replica's face to clients.
func (r *Replica) Front() *front.Front { return r.front }

// Close releases the disk. The loop and its jobs must have ended.
func (r *Replica) Close() error {
	r.rejoin.Close()
	r.files.keep.Close()
	r.transfer.Disk.Close()
	r.relay.Release()
	r.homecoming.Close()
	r.absence.keepParent(nil)
	if r.leaf != nil {
		r.leaf.dropGuess()
	}
	r.epochs.lastFolding.Close()
	r.epochs.reserved.Close()
	_ = r.store.CloseTotals() // the next start has a new writer, which cannot. Left open, they only take room
	r.closeFleet()
	r.clock.Close()
	return r.closeStore()
}

// Tick implements [host.Handler].
func (r *Replica) Tick() {
	if r.leaf != nil {
		r.leaf.tick()
		return
	}
	r.publishOwn()
	r.foretellSwap()
	r.noteCompany()
	r.tendMerge()
	r.tendSpent()
	r.rebutFastClocks()
	r.mesh.Tick()
	r.transfer.Tick()
	r.tendHomecoming()
	if r.may(plan.HandIn) {
		r.giver.Tick()
	}
	r.taker.Tick()
	r.opening.Tick()
	r.tendStraggling()
	r.relay.Tick()
	if hung := r.store.Hung(); hung != nil { // no epoch can be adopted here
		r.compact.Refuse(hung)
	}
	r.tendRace()
	r.compact.Tick()
	r.copies.Tick()
	r.members.Poll()
	r.tendSpreads()
	r.revoked.Tick(r.state, r.sync.storing.holds)
	r.tendHeard()
	r.aside.Tick()
	r.lapsed.Tick()
	r.homes.Tick()
	r.reporter.Tick()
	r.tendFiles()
	r.ask.Tick()
	r.rejoin.Tick()
	r.advance()
	r.members.Tick(r.state == api.StateCurrent)
	r.tendClock()
	r.tendDeadlines()
	r.tendDisk()
	r.watchLeaving()
	r.noteStoring()
	r.catchUp()
	r.saveOrigin()
	r.compactEarly()
	r.updateState()
	r.noteStage()
	r.upstream.tick()
	r.fleet.Tick()
	r.transfer.Uplink.Serve()
}

// LinkUp implements [host.Handler].
func (r *Replica) LinkUp(link host.Link, peer host.Peer) {
	r.links[link] = peer
	switch {
	case r.leaf != nil && r.ask.LinkUp(link):
	case peer.Class == host.Leaf || r.leaf != nil:
		r.leafEnd.LinkUp(link, peer)
	case peer.Class == host.Live:
		r.mesh.LinkUp(link, peer)
	case r.mesh.Admits(peer) && r.files.keep.Links.Owns(link):
		r.files.keep.Links.LinkUp(link, peer)
	case r.mesh.Admits(peer):
		if !r.ask.LinkUp(link) {
			r.bulkLinkUp(link, peer)
		}
	default:
		r.host.Close(link)
	}
}

// LinkDown implements [host.Handler].
func (r *Replica) LinkDown(link host.Link) {
	delete(r.links, link)
	r.leafEnd.LinkDown(link)
	r.mesh.LinkDown(link)
	r.ask.LinkDown(link)
	r.files.keep.Links.LinkDown(link)
	r.rejoin.LinkDown(link)
	r.homecoming.Links.LinkDown(link)
}

// Receive implements [host.Handler].
func (r *Replica) Receive(link host.Link, frame host.Frame) {
	if err := r.route(link, frame); err != nil {
		r.stats.BadFrames++
		r.log.Warn("closing a link that sent a bad frame", "peer", r.links[link].Name, "error", err)
		r.host.Close(link)
	}
}

func (r *Replica) route(link host.Link, frame host.Frame) error {
	peer := r.links[link]
	if peer.Class == host.Leaf && r.ask.IsBypass(link, frame) {
		return r.receiveApart(link, frame)
	} else if peer.Class == host.Leaf {
		return r.leafEnd.route(link, frame)
	}
	if peer.Class == host.Bulk && r.mesh.Admits(peer) && r.isForKeep(link, frame) {
		return r.files.keep.Receive(link, frame)
	}
	if peer.Class == host.Bulk && r.ask.IsBypass(link, frame) {
		r.rejoin.LinkDown(link) // which may have taken it for a fetcher's
		r.homecoming.Links.Release(link)
		return r.ask.ReceiveByBypass(link, peer, frame)
	}
	if peer.Class == host.Bulk && frame.Topic != host.TopicRejoin && frame.Topic != host.TopicHomecoming {
		return errMisplaced(frame)
	}
	switch frame.Topic {
	case host.TopicMesh:
		return r.mesh.Receive(link, frame.Body)
	case host.TopicRelay:
		r.mesh.Heard(link)
		return r.receiveChanges(link, frame.Body)
	case host.TopicCopies:
		return r.receiveQuestion(link, frame.Body)
	case host.TopicCompact:
		r.mesh.Heard(link)
		return r.compact.Receive(link, frame.Body)
	case host.TopicJoin:
		if r.mesh.Heard(link); fleet.Owns(frame) {
			return r.fleet.Receive(link, frame.Body)
		}
		return r.receiveJoin(link, frame.Body)
	case host.TopicRejoin, host.TopicHomecoming:
		if !r.mesh.Admits(peer) {
			return fmt.Errorf("%s is no longer a member", peer.Name)
		}
		r.mesh.Heard(link)
		if frame.Topic == host.TopicHomecoming {
			return r.receiveHomecoming(link, frame.Body)
		}
		defer r.fetchAtOnce(link)
		return r.receiveRejoin(link, frame.Body)
	}
	return fmt.Errorf("unknown topic %d", frame.Topic)
}

// neighbours passes the mesh's news to the protocols that use its links.
type neighbours struct{ *Replica }

func (r neighbours) NeighbourChanged(n mesh.Neighbour) {
	r.tendSpent()
	r.relay.SetNeighbour(n.Link, n.Name, n.Version, n.Epoch)
	r.rejoin.SetNeighbour(n.Link, n.Name, n.Addr, n.Epoch)
	r.giver.SetNeighbour(n.Link, n.Epoch)
	r.homecoming.SetNeighbour(n.Link)
	r.compact.SetNeighbour(n.Link, n.Epoch)
	r.copies.SetNeighbour(n.Link)
	r.ask.SetNeighbour(n.Link, n.Name)
	if n.Epoch.Number > 0 {
		r.members.Meet(n.Name)
	}
	r.fleet.SetNeighbour(n.Link, n.Version)
	r.catchup.Meet(n)
}

func (r neighbours) NeighbourDown(link host.Link) {
	r.rejoin.LinkDown(link) // first, while the scheduler still knows what the link was fetching
	r.relay.DropNeighbour(link)
	r.giver.DropNeighbour(link)
	r.taker.DropNeighbour(link)
	r.opening.DropNeighbour(link)
	r.homecoming.DropNeighbour(link)
	r.compact.DropNeighbour(link)
	r.copies.DropNeighbour(link)
	r.ask.DropNeighbour(link)
	r.catchup.DropNeighbour(link)
	if r.leaf == nil {
		r.fleet.DropNeighbour(link)
	}
}
