package replica

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/handin"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// These tests pin down single decisions. Package sim holds whole swarms to the promises.

type depot struct {
	*Replica
	t     *testing.T
	world *simnet.Swarm[*depot]
	node  *simnet.Node
	disk  *memfs.FS
	// busyFor holds up every job that gives way to clients.
	busyFor time.Duration
	// jobsHang keeps every new job from ending, as a hung disk does.
	jobsHang bool
	// dropsHandIns is set by [depot.dropHandIns].
	dropsHandIns bool
	// silentLinks carry none of its notices, and seem to have been silent for two seconds.
	silentLinks []host.Link
	// beforeJob, if set, is called as each such job starts.
	beforeJob func()
	// beforeRemove, if set, is called before its store deletes a file.
	beforeRemove func(name string)
	// foldTakes is added to the time of each fold, however urgently it runs.
	foldTakes             time.Duration
	foldBegun             bool
	compactEvery          time.Duration
	tailBytes, blockBytes int
	promptTurns           int
	judgedAside           int   // jobs that took spans over from the loop
	uplink                int64 // in bytes a second, if it is told
	withoutMajority       bool
	folder                catchup.Origin // as if the file system showed it; a disk that is cloned does not
	noVote                bool
	follow                Ticket
	skew                  time.Duration // of its wall clock
	clocks                walltime.Machine
	sleep                 func(time.Duration)
	onWall                func() // if set, is called when its store reads that, as it does for each view
	seed                  *depot // whom it dials first, if not the founder
	overlay               overlay.Options
	superseded            []store.Superseded
	homecomings           homecoming.Options
	custodians            int
}

// core is a depot's host.
type core struct {
	*simnet.Node
	d *depot
}

// dropHandIns has the depot's links lose all that it hands in.
func (d *depot) dropHandIns() { d.dropsHandIns, d.node.NewestVersion = true, host.Version11 }

func (c core) Quiet(link host.Link) time.Duration {
	if slices.Contains(c.d.silentLinks, link) {
		return 2 * time.Second
	}
	return c.Node.Quiet(link)
}

func (c core) Send(link host.Link, f host.Frame) {
	if f.Topic == host.TopicHomecoming && slices.Contains(c.d.silentLinks, link) {
		return
	}
	if !c.d.dropsHandIns || f.Topic != host.TopicRelay || !handin.ForTaker(f.Body) {
		c.Node.Send(link, f)
	}
}

func (c core) Go(work func(context.Context), done func()) {
	if c.d.jobsHang {
		return
	}
	if c.d.beforeJob != nil {
		c.d.beforeJob()
	}
	if c.slowsFold(work, done) {
		return
	}
	if c.d.busyFor == 0 {
		c.Node.Go(work, done)
		return
	}
	c.After(c.d.busyFor, func() { c.Node.Go(work, done) })
}

func (c core) GoUrgently(work func(context.Context), done func()) {
	if c.d.jobsHang {
		return
	}
	if c.d.Replica != nil && c.d.sync.judging {
		c.d.judgedAside++
	}
	if !c.slowsFold(work, done) {
		c.Node.GoUrgently(work, done)
	}
}

// slowsFold takes over the job if it is a fold that should be slow. The first job to
// start once the replica says that it is folding is the fold.
func (c core) slowsFold(work func(context.Context), done func()) bool {
	d := c.d
	if d.foldTakes == 0 || d.foldBegun || !d.epochs.folding || d.chores.sweep.running {
		return false
	}
	d.foldBegun = true
	c.After(d.foldTakes, func() {
		d.foldBegun = false
		c.Node.Go(work, done)
	})
	return true
}

// newlyFounded returns depots that have yet to be started. The first is the founder.
func newlyFounded(t *testing.T, names ...string) []*depot {
	world := simnet.NewSwarm[*depot](t, 1, simnet.Config{Path: simnet.LEO})
	var swarm []*depot
	for _, name := range names {
		swarm = append(swarm, &depot{t: t, world: world, node: world.AddNode(name, name+":7300"), disk: memfs.New(1)})
	}
	_, err := Found(t.Context(), swarm[0].storeConfig(), epoch.Hash{1}, func(func(importer.Document, error) bool) {})
	must(t, err)
	return swarm
}

// newSwarm returns depots that are all current, and all voters.
func newSwarm(t *testing.T, names ...string) []*depot {
	swarm := newlyFounded(t, names...)
	for _, d := range swarm {
		d.start()
	}
	awaitCurrent(swarm...)
	swarm[0].compactNow()
	awaitCurrent(swarm...)
	return swarm
}

func (d *depot) storeConfig() store.Config {
	return store.Config{
		FS: hookedDisk{d.disk, &d.beforeRemove}, Name: d.node.Name, Writer: clock.WriterID(d.world.Rand().Uint64() | 1), Now: d.node.Now, Wall: d.wall,
		Overlay: d.overlay, MaxPromptTurns: d.promptTurns,
		Superseded: func(list []store.Superseded) error {
			d.superseded = append(d.superseded, list...)
			return nil
		},
		Log: slog.New(slog.NewTextHandler(d.t.Output(), nil)).With("node", d.node.Name),
	}
}

func (d *depot) wall() time.Time {
	if d.onWall != nil {
		d.onWall()
	}
	return d.node.Now().Add(d.skew)
}

func (d *depot) start() {
	seed := d.world.Nodes()[0].Addr
	if d.seed != nil {
		seed = d.seed.node.Addr
	}
	var saveOrigin func(catchup.Origin) error
	if d.folder != catchup.Original {
		saveOrigin = func(o catchup.Origin) error { d.folder = o; return nil }
	}
	var err error
	d.Replica, err = Open(d.t.Context(), core{d.node, d}, Config{
		Store: d.storeConfig(), Advertise: d.node.Addr, Seeds: []string{seed}, CompactEvery: d.compactEvery, UplinkBytesPerSec: d.uplink,
		Clocks: d.clocks, Sleep: d.sleep, JoinWithoutMajority: d.withoutMajority, NoVote: d.noVote, Homecoming: d.homecomings,
		Origin: d.folder, SaveOrigin: saveOrigin, Follow: d.follow, Relay: relay.Config{TailBytes: d.tailBytes},
		Transfer: transfer.Config{BlockBytes: d.blockBytes}, Lapsed: lapsed.Options{Custodians: d.custodians},
	})
	must(d.t, err)
	d.node.Start(d.Replica)
}

func (d *depot) await(what string, holds func() bool) {
	d.t.Helper()
	d.world.Await(what, time.Minute, []*depot{d}, func(*depot) bool { return holds() })
}

func (d *depot) Machine() *simnet.Node { return d.node }
func (d *depot) Describe() string      { return fmt.Sprintf("%+v", d.Status(false)) }

// awaitCurrent waits until the depots are all current at once, with the same epoch and changes.
func awaitCurrent(swarm ...*depot) {
	swarm[0].t.Helper()
	swarm[0].await("all are current", func() bool {
		first := swarm[0].Status(false)
		return !slices.ContainsFunc(swarm, func(d *depot) bool {
			s := d.Status(false)
			return s.State != api.StateCurrent || s.Epoch != first.Epoch || s.Clock != first.Clock
		})
	})
}

func (d *depot) compactNow() {
	d.t.Helper()
	var next epoch.ID
	d.Compact(func(id epoch.ID, err error) { must(d.t, err); next = id })
	d.await("it swaps", func() bool { return d.epoch == next })
}

func (d *depot) increment(key string) api.Receipt {
	d.t.Helper()
	receipt, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Increment, Key: key, Doc: []byte(`{"n":1}`)}}, "")
	must(d.t, err)
	return receipt
}

// writeBacklogAlone cuts the depot off, and has it write enough to travel as a run.
func (d *depot) writeBacklogAlone() {
	d.t.Helper()
	d.world.Isolate(d.node)
	for i := range 10_000 {
		d.increment(fmt.Sprint("k", i))
	}
}

func (d *depot) get(key string) (string, api.View) {
	d.t.Helper()
	doc, view, err := d.Front().Get(d.t.Context(), key)
	must(d.t, err)
	return string(doc.Doc), view
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
