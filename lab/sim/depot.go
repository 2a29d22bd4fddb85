package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// depot is a machine. It is its replica's [host.Host], and stands between the
// network and the replica, so that it can look at the replica after any step.
type depot struct {
	*simnet.Node
	s      *swarm
	disk   *disk
	skew   time.Duration // of its wall clock
	boots  uint64        // since its first
	noVote bool
	// waived lets it join without hearing from a majority.
	waived bool
	// pausedAt is when its latest pause began.
	pausedAt time.Duration
	// foldTakes holds up each of its folds, until the swarm settles. Its other jobs go on meanwhile.
	foldTakes time.Duration
	*run      // nil while it is down
}

// run is one life of a depot's process.
type run struct {
	replica    *replica.Replica
	writer     clock.WriterID
	clock      clock.Vector // as last observed
	jobs       jobs
	lostAside  bool // see [aside.Aside.Lost]
	blockBytes int  // that it asks for at a time
	startedAt  time.Duration
	heardAt    time.Duration // of the last frame; zero if none
	// doubtful are the writes that last went to the log. If that failed they may yet
	// take effect, but only if the process stops before the log has recovered.
	doubtful    []*write
	sending     sending
	lastOutlook outlook
	// ripening was held at ripeningSince, and is soon owed across a power cut.
	ripening      clock.Vector
	ripeningSince time.Duration
	owed          catchUp
	reseatings    []catchUp // for each epoch since then that changed the seats, what a majority of the new voters held
	state         string    // as it last logged
	mirror        mirror
}

func (s *swarm) addDepot(name string, k *disk) *depot {
	addr := fmt.Sprintf("10.0.0.%d:7000", len(s.world.Nodes())+1)
	d := &depot{Node: s.world.AddNode(name, addr), s: s, disk: k}
	d.Path = s.path
	d.DialOnly = s.hubs > 0 && len(s.world.Nodes()) > s.hubs
	s.depots = append(s.depots, d)
	s.lowerWhatIsOwed()
	return d
}

func (s *swarm) freshName() string { return string(rune('a' + len(s.world.Nodes()))) }

// found starts a swarm of n depots, of which all but the first have yet to join.
func (s *swarm) found(n int) {
	for i := range n {
		s.addDepot(s.freshName(), s.newDisk()).noVote = i >= 3 && s.oneIn(4)
	}
	founder := s.depots[0]
	cfg := founder.storeConfig(founder.disk)
	docs := s.firstDocuments()
	_, err := replica.Found(context.Background(), cfg, epoch.Hash{1}, func(yield func(importer.Document, error) bool) {
		for _, doc := range docs {
			if !yield(doc, nil) {
				return
			}
		}
	})
	if err != nil {
		s.failf("found the swarm: %v", err)
	}
	s.model.found(docs, clock.Dot{Writer: cfg.Writer, Seq: 1}, cfg.Wall().UnixMilli())
	s.recordFirstDocuments(docs, clock.Dot{Writer: cfg.Writer, Seq: 1}, cfg.Wall().UnixMilli())
	founder.disk.empty = false
	for _, d := range s.depots {
		d.start()
	}
}

func (d *depot) wall() time.Time { return d.Now().Add(d.skew) }

// misreadsTime reports whether the time that the depot goes by, its own or its neighbours', is wrong.
func (d *depot) misreadsTime() bool { return !d.replica.TimeOfDay().Equal(d.Now()) }

// storeConfig draws sizes so small that a few hundred writes fill everything.
func (d *depot) storeConfig(k *disk) store.Config {
	s := d.s
	writer := clock.WriterID(s.rng.Uint64() | 1)
	s.aside.depots[writer] = d.Name
	return store.Config{
		Format: d.takeRelease(),
		FS:     k, Name: d.Name, Writer: writer, Now: d.Now, Wall: d.wall, Log: d.logger(), Staged: d.staged, Superseded: d.noteListed,
		Withdrawing: d.checkWithdrawal, AbridgeEagerly: writer>>59&1 == 0, SeriesAtOnce: writer>>57&1 == 0, CommonNotices: s.commonNotices,
		Overlay: overlay.Options{
			MemtableChanges: pick(s, 4, 16, 64, 1000), PinnedMemtables: pick(s, 1, 2), ChainRows: pick(s, 2, 8, 256),
			BlockBytes: pick(s, 64, 512), MergeTables: pick(s, 2, 4), RunBytes: pick(s, 256, 1<<20),
			PieceBytes: []int{512, 2048, 1 << 20, 1 << 20}[writer>>62], // the writer's number is as random as a draw
		},
		Snapshot: snapshot.Options{
			Layout:    snapshot.Layout{ColdBytes: 64, BlockDocs: pick(s, 2, 6), BlockBytes: 2048, RangeBlocks: 2, RangeBytes: pick(s, 1024, 4096), SampleBytes: 256},
			PackBytes: pick(s, 512, 8192), SyncBytes: pick(s, 256, 8192), BatchBytes: pick(s, 1, 1024),
			MoveBytes: pick(s, 512, 1<<20), CacheBytes: pick(s, 1, 1<<20),
			PurgeWithin: []time.Duration{0, 40 * time.Second}[writer>>55&1],
			ReplayBytes: []int{2048, 16 << 10, 1 << 20, 1 << 20}[writer>>60&3],
		},
	}
}

// start runs the depot, unless it is running or destroyed.
func (d *depot) start() {
	s := d.s
	if d.run != nil || !slices.Contains(s.depots, d) {
		return
	}
	cfg := replica.Config{
		Store: d.storeConfig(d.disk), Advertise: d.Addr, Seeds: d.seeds(), NoVote: d.noVote, JoinWithoutMajority: d.waived, CompactEvery: s.compactEvery,
		UplinkBytesPerSec: s.path.UplinkBytesPerSec, DownlinkBytesPerSec: s.path.DownlinkBytesPerSec, Hub: watch.NewHub(),
		StraggleEagerly: true,
		Relay:           relay.Config{TailBytes: pick(s, 512, 4096, 1<<20), RunBytes: pick(s, 512, 1<<20)},
		Transfer:        transfer.Config{BlockBytes: pick(s, 100, 4096)},
	}
	cfg.Aside, cfg.Lapsed = s.asideOptions(), s.lapsedOptions()
	cfg.Clocks, cfg.Homecoming = d.clocks(), s.homecomings
	cfg.SiftEagerly = !s.oneIn(3)
	cfg.SiftSpentAt, cfg.ListedSpent = s.siftSpentAt, d.noteSpent
	cfg.Relay.IngestBytes = pick(s, 1, 1, 256, 1<<20)
	cfg.Relay.SmallGap = pick[clock.Seq](s, 2, 16, 1024)
	cfg.Relay.AbridgeAlways = pick(s, false, true, true)
	if cfg.Store.Writer%4 == 0 { // its live changes wait for the processor, and other frames pass them
		cfg.Relay.BatchTakes = host.TickEvery / 2
	}
	if s.roomy {
		cfg.Transfer.BlockBytes, cfg.Store.Overlay.RunBytes = 0, 0
		cfg.Relay = relay.Config{}
	}
	s.tracef("%s starts as %s", d.Name, cfg.Store.Writer)
	d.run = &run{writer: cfg.Store.Writer, startedAt: s.now(), owed: d.heldByTheSwarm(), blockBytes: cfg.Transfer.BlockBytes}
	if (d.disk.Used() == 0 || d.disk.restored) && !d.waived {
		d.disk.restored = false
		d.disk.owedEpoch = d.epochInEveryMajority()
	}
	d.disk.writers, d.disk.owner = append(d.disk.writers, d.writer), d.Name
	d.disk.mayBeOld = d.disk.mayBeOld || d.disk.copiedInDoubt
	d.disk.assessLog()
	r, err := replica.Open(context.Background(), d, cfg)
	// Trouble that has only just ended excuses a failure, except at the last start: no other follows it.
	if err != nil && !d.disk.dead && (s.settling || !d.disk.troubled(s.now())) {
		s.failf("%s will not start: %v", d.Name, err)
	}
	if err != nil || d.disk.dead {
		s.tracef("%s did not start: %v", d.Name, err)
		s.marks[markStoppedInRecovery]++
		d.stop(s.oneIn(2), s.between(0, time.Second))
		return
	}
	d.replica = r
	d.mirror.subscribe(s, cfg.Hub)
	d.Start(d)
	d.checkAlarm()
	d.observe()
	d.checkUnshared()
	if d.disk.epoch > 0 && len(d.outlook().epoch.Voters) == 1 {
		d.heardAt = s.now() + 1 // a sole voter is a majority from the start
	}
}

// seeds gives a depot that has served just one address, perhaps a useless one:
// it must find the rest from its roster.
func (d *depot) seeds() (addrs []string) {
	if d.disk.served && !d.disk.rotten {
		return []string{pick(d.s, d.s.depots...).Addr}
	}
	for _, other := range d.s.depots {
		addrs = append(addrs, other.Addr)
	}
	return addrs
}

// stop ends the process, with or without the power, and restarts it later.
func (d *depot) stop(powerCut bool, downFor time.Duration) {
	if d.run == nil {
		return
	}
	if d.replica != nil {
		d.s.marks.count(d.replica.Stats())
	}
	d.s.tracef("%s stops (power cut: %t)", d.Name, powerCut)
	d.abandonJob()
	d.run, d.disk.dead = nil, false
	if powerCut {
		d.Crash()
		d.boots++
		d.disk.Crash()
	} else {
		d.Kill()
	}
	d.s.after(downFor, d.start)
}

// awake reports whether clients can reach the depot.
func (d *depot) awake() bool { return d.run != nil && !d.Paused() }

// stepped follows every call into the replica, and stops the machine if its
// disk has reached the step that was chosen for that.
func (d *depot) stepped() {
	if d.disk.dead && d.run != nil {
		d.stop(!d.s.oneIn(3), d.s.spell())
	}
}

// Tick implements [host.Handler].
func (d *depot) Tick() {
	d.replica.Tick()
	d.ripen()
	d.stepped()
}

// Receive implements [host.Handler].
func (d *depot) Receive(link host.Link, f host.Frame) {
	d.heardAt = d.s.now()
	d.replica.Receive(link, f)
	d.stepped()
}

// LinkUp implements [host.Handler].
func (d *depot) LinkUp(link host.Link, peer host.Peer) { d.replica.LinkUp(link, peer) }

// LinkDown implements [host.Handler].
func (d *depot) LinkDown(link host.Link) { d.replica.LinkDown(link) }
