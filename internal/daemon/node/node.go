// Package node runs a replica on a real disk, a real network and a real clock.
// It is wiring: it starts things, stops them, and decides nothing.
//
// Every function here locks the data folder for as long as it uses it. The
// caller must close a [Node] that it started.
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/cores"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/derived"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/daemon/memory"
	"github.com/tidewater-freight/tideline/internal/daemon/traffic"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Config describes a node.
type Config struct {
	DataDir, CredentialFile string
	// Listen is where peers connect, and Advertise what they should dial, if different.
	Listen, Advertise string
	// Seeds are other nodes' addresses. Any one that is live is enough.
	Seeds []string
	// Leaf makes the node one, if it names an upstream. It then does not listen. Its UsedBytes is set here.
	Leaf leaf.Options
	// Sibling is [replica.Config.Sibling].
	Sibling func() (other *Node, settled bool)
	// CompactEvery is the time between epochs. Zero compacts only on request.
	CompactEvery time.Duration
	// The link's capacity. Zero means unknown.
	UplinkBytesPerSec, DownlinkBytesPerSec int64
	NoVote                                 bool
	// Keeper and FileCacheBytes are as [replica.Config] explains.
	Keeper         bool
	FileCacheBytes int64
	// Memory sizes the buffers and caches. Zero means [memory.Standard].
	Memory memory.Budget
	// Processor, if set, is told how much of it the node needs. The servers must have their clients give way to it.
	Processor *cores.Share
	// NeverPutBack takes a reboot for a mere restart, so that a lone depot or a cut-off home goes on unaided after a power cut.
	// It is off because a machine that is put back from a snapshot could then fork its swarm, or grant a key twice.
	// Turn it on wherever that is never done. See journal/381-a-witness-outside-the-disk.md.
	NeverPutBack bool
	// JoinWithoutMajority and HomeWaits are as [replica.Config] explains.
	JoinWithoutMajority, HomeWaits bool
	// Homecoming is as [replica.Config] explains.
	Homecoming homecoming.Options
	// Alarms, if set, gives those of the program around the node, for its status.
	Alarms func() []api.Alarm
	// Superseded may set how long this depot's superseded values are kept, and how widely lists are copied.
	Superseded aside.Options
	// Lapsed may set how long the values that deadlines take are kept.
	Lapsed lapsed.Options
	// Wall, if set, stands in for the machine's time of day.
	Wall func() time.Time
	// Uptime, if set, stands in for the machine's word on which boot this is, and how long ago that was, sleep included.
	// With Wall and without this, every start is taken to follow a reboot.
	Uptime func() (boot uint64, up time.Duration)
	// ClockWait bounds how long a start waits to hear a neighbour's time, if it must. Zero means 5 s.
	ClockWait time.Duration
	// Release is the program's version, which operators see in the list of members.
	Release string
	// Follow, if set, is the refounded swarm that the node is in, or must cross to.
	Follow replica.Ticket
	Log    *slog.Logger
}

// Node is a running replica. It is safe for concurrent use.
type Node struct {
	*front.Front
	*derived.Tables

	replica   *replica.Replica
	lists     *lists.Lists
	loop      *loop.Loop
	transport *transport.Transport
	meter     *traffic.Meter
	unlock    io.Closer
	stop      context.CancelFunc
	// bulk is set at a leaf's lane, and returns the rest of the leaf.
	bulk    func() *Node
	stopped chan struct{}
	last    lastFigures
	gate    gate
	age     diskAge
	name    string
	log     *slog.Logger
	alarms  func() []api.Alarm
	tending sync.WaitGroup // what runs beside the loop
}

// Start recovers the node from its data folder, and sets it going.
func Start(cfg Config) (*Node, error) { return start(cfg, vfs.OS) }

func start(cfg Config, openDisk func(dir string) (vfs.FS, io.Closer, error)) (*Node, error) {
	cred, err := credential.Load(cfg.CredentialFile)
	if err != nil {
		return nil, err
	}
	if cred.Identity().Leaf && len(cfg.Leaf.Upstreams) == 0 {
		return nil, errOnlyALeaf
	}
	if cfg.Sibling == nil && HasLane(cfg.DataDir) {
		return nil, errHasLane
	}
	disk, unlock, err := openDisk(cfg.DataDir)
	if err != nil {
		return nil, err
	}
	if err := commitlog.CheckFormat(disk); err != nil {
		return nil, errors.Join(err, unlock.Close())
	}
	sc := storeConfig(disk, cred.Name(), cfg.Log)
	if cfg.Wall != nil {
		sc.Wall = cfg.Wall
	} else if cfg.Uptime == nil {
		cfg.Uptime = machineUptime()
	}
	n := &Node{name: sc.Name, log: sc.Log, unlock: unlock, alarms: cfg.Alarms, stopped: make(chan struct{})}
	n.gate.set(nil)
	hasRoom := func() error { return vfs.CheckRoom(disk, 0) }
	if len(cfg.Leaf.Upstreams) > 0 {
		cfg.Listen = ""
	}
	n.transport, err = transport.Listen(transport.Config{
		Credential: cred, Listen: cfg.Listen, Log: sc.Log,
		UplinkBytesPerSec: cfg.UplinkBytesPerSec, DownlinkBytesPerSec: cfg.DownlinkBytesPerSec,
	})
	if err != nil {
		return nil, errors.Join(err, unlock.Close())
	}
	n.meter = traffic.Open(disk, n.transport.Stats, func() time.Time { return n.replica.TimeOfDay() }, sc.Log)
	cfg.Leaf.UsedBytes = n.meter.MonthBytes
	machine := newMachine(cfg.Release, disk)
	n.loop = loop.New(n.transport)
	n.loop.Processor, sc.GiveWay = cfg.Processor, cfg.Processor.GiveWayBriefly
	shares := cfg.Memory.Shares()
	sc.Overlay.MemtableBytes, sc.RecentBytes, sc.Sleep = shares.Memtable, shares.Documents, time.Sleep
	sc.Snapshot.CacheBytes, sc.Snapshot.ReplayBytes = shares.BlockCache, shares.Replay
	rc := replica.Config{
		Store: sc, Advertise: cmp.Or(cfg.Advertise, n.transport.Addr()), Seeds: cfg.Seeds, NoVote: cfg.NoVote, Follow: cfg.Follow, HomeWaits: cfg.HomeWaits,
		Clocks: walltime.Machine{Slept: sleepClock(), Uptime: cfg.Uptime}, ClockWait: cfg.ClockWait, Sleep: time.Sleep,
		JoinWithoutMajority: cfg.JoinWithoutMajority, CompactEvery: cfg.CompactEvery, Cores: cores.Count(), Hub: watch.NewHub(), Machine: machine.describe, Aside: cfg.Superseded, Lapsed: cfg.Lapsed,
		Homecoming: cfg.Homecoming, Busy: cfg.Processor.LoopShare, Leaf: cfg.Leaf, Share: cred.Share(), Serial: func() string { return cred.Identity().Serial },
		UplinkBytesPerSec: cfg.UplinkBytesPerSec, DownlinkBytesPerSec: cfg.DownlinkBytesPerSec,
		Keeper: cfg.Keeper, FileCacheBytes: cfg.FileCacheBytes,
		Relay: relay.Config{TailBytes: shares.Tail, RunBytes: shares.Runs},
	}
	n.pair(cfg, &rc)
	if err = traceOrigin(cfg, disk, &rc); err == nil {
		n.replica, err = replica.Open(context.Background(), n.loop, rc)
	}
	if err != nil {
		return nil, errors.Join(err, n.transport.Close(), unlock.Close())
	}
	id, _ := n.replica.Store().Epoch()
	n.dropInventory(disk)
	n.age = diskAge{disk: disk, uptime: cfg.Uptime, log: sc.Log}
	n.age.load(id.Number == 0 || rc.Origin == catchup.Copied)
	n.Front = n.replica.Front()
	n.Tables = derived.New(derived.Config{
		Dir: filepath.Join(cfg.DataDir, derivedDir), Front: n.Front, Log: sc.Log,
		Rejoining: n.rejoining, HasRoom: hasRoom, Damaged: n.replica.Store().Raise,
	})
	n.lists = &lists.Lists{Name: sc.Name, Aside: n.replica.Aside(), Lapsed: n.replica.Lapsed(), Front: n.Front, GetAtHome: n.GetAtHome, WriteAtHome: n.writeAnywhere, OnLoop: n.onLoop, Stopped: n.stopped, Members: n.Members, Files: n.filesFor}
	carried := n.carryOver(cfg.DataDir)

	var ctx context.Context
	ctx, n.stop = context.WithCancel(context.Background())
	go func() {
		defer close(n.stopped)
		var metering sync.WaitGroup
		defer metering.Wait()
		metering.Go(func() { n.meter.Run(ctx) })
		n.loop.Run(ctx, n.replica)
	}()
	n.tending.Go(func() { n.Tables.Run(ctx) })
	n.tending.Go(func() { machine.run(ctx) })
	n.tending.Go(func() { n.watchDisk(ctx) })
	n.tending.Go(func() { n.age.outgrow(ctx) })
	n.tending.Go(func() { n.tellAlarms(ctx) })
	n.tending.Go(func() { n.keepCarrying(ctx, cfg.DataDir, carried) })
	<-n.replica.Clock().Ready()
	return n, nil
}

// storeConfig draws the writer that the node is known by until it stops.
func storeConfig(disk vfs.FS, name string, log *slog.Logger) store.Config {
	var b [8]byte
	rand.Read(b[:])
	writer := clock.WriterID(max(binary.LittleEndian.Uint64(b[:]), 1))
	return store.Config{FS: disk, Name: name, Writer: writer, Now: time.Now, Wall: time.Now, Log: cmp.Or(log, slog.Default())}
}

// Name is the depot's.
func (n *Node) Name() string { return n.name }

// PeerAddr is the address on which the node listens for peers.
func (n *Node) PeerAddr() string { return n.transport.Addr() }

// Close stops the node. Clients' requests must have ended.
func (n *Node) Close() error {
	n.stop()
	<-n.stopped
	n.tending.Wait()
	n.saveInventory()
	return errors.Join(n.transport.Close(), n.replica.Close(), n.unlock.Close())
}

func (n *Node) onLoop(ctx context.Context, f func()) error {
	if err := n.gate.pass(ctx, func(ctx context.Context) error { return n.loop.Do(ctx, f) }); err != nil {
		return api.Errorf(api.CodeUnavailable, "%v", err)
	}
	return nil
}

// Status is the node's account of itself.
func (n *Node) Status(ctx context.Context, fullClock bool) (s api.Status, err error) {
	s, hung, err := figures(ctx, n.loop.Do, &n.gate, &n.last.status, func() api.Status { return n.replica.Status(fullClock) })
	if err != nil {
		return s, err
	}
	if hung != nil {
		catchup.Hung.Show(&s)
		s.Raise(api.Alarmf(api.AlarmDiskFailed, "%v. The rest of this status is from before that", hung))
	}
	n.addLists(ctx, &s)
	if t := n.replica.Clock().Read(); t.Trust > walltime.Doubted {
		s.Time = t.Now.UTC()
	}
	if n.alarms != nil {
		s.Raise(n.alarms()...)
	}
	s.Traffic = n.meter.Report()
	s.Raise(n.meter.Alarm())
	return s, nil
}

// rejoining reports whether the node is fetching an epoch, or catching up after one.
func (n *Node) rejoining(ctx context.Context) bool {
	if about := n.Watch().View(); !about.Stale && about.Epoch.Number > 0 {
		return false // without troubling the loop
	}
	var status api.Status
	err := n.onLoop(ctx, func() { status = n.replica.Status(false) })
	return err == nil && status.Rejoin != nil
}

// Members lists the roster.
func (n *Node) Members(ctx context.Context) (members []api.Member, err error) {
	members, _, err = figures(ctx, n.loop.Do, &n.gate, &n.last.members, n.replica.Members)
	return slices.Clone(members), err
}

// Stats returns what the node has done since it started.
func (n *Node) Stats(ctx context.Context) (s replica.Stats, links transport.Stats, err error) {
	s, hung, err := figures(ctx, n.loop.Do, &n.gate, &n.last.stats, n.replica.Stats)
	s.Store.Failure = cmp.Or(hung, s.Store.Failure)
	if err == nil && hung == nil {
		uncopied := n.lists.Assessment(ctx).Uncopied
		s.Unshared, s.Unsent = s.Unshared+uncopied, s.Unsent+uncopied
	}
	return s, n.transport.Stats(), err
}

// Digest reads the whole overlay, so it gives way to other requests.
func (n *Node) Digest(ctx context.Context) (api.Digest, error) {
	return loop.Survey(ctx, n.Front.Digest)
}

// DigestWithExpired does too.
func (n *Node) DigestWithExpired(ctx context.Context) (api.Digest, error) {
	return loop.Survey(ctx, n.Front.DigestWithExpired)
}

// PutsOffUpkeep is [replica.Replica.PutsOffUpkeep].
func (n *Node) PutsOffUpkeep() bool { return n.replica.PutsOffUpkeep() }

// Census is a scan like [Node.Digest].
func (n *Node) Census(ctx context.Context) (view.Census, error) {
	return loop.Survey(ctx, n.Front.Census)
}

// RemoveMember shuts a depot out of the swarm. Unless it is forced, that of one with a vote takes a majority of the voters in touch.
func (n *Node) RemoveMember(ctx context.Context, name string, force bool) error {
	if force {
		return n.Front.RemoveMember(ctx, name, force)
	}
	_, err := await(ctx, n, func(done func(struct{}, error)) {
		n.replica.RemoveMember(name, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// AwaitSpread is [replica.Replica.AwaitSpread]. If the wait is cut short, the answer is no.
func (n *Node) AwaitSpread(ctx context.Context, subject string) bool {
	held, _ := await(ctx, n, func(done func(bool, error)) { n.replica.AwaitSpread(subject, func(held bool) { done(held, nil) }) })
	return held
}

// Compact returns once a new epoch holds all that this node does now.
func (n *Node) Compact(ctx context.Context) (api.Epoch, error) {
	return await(ctx, n, func(done func(api.Epoch, error)) {
		n.replica.Compact(func(id epoch.ID, err error) { done(view.APIEpoch(id), front.Problem(err)) })
	})
}

// TimeOfDay is [replica.Replica.TimeOfDay].
func (n *Node) TimeOfDay() time.Time { return n.replica.TimeOfDay() }
