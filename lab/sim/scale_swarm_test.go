package sim_test

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const pollEvery = 100 * time.Millisecond

type swarm struct {
	options
	t     *testing.T
	began time.Time // real time, for progress alone
	world *simnet.Swarm[*depot]
	path  simnet.Path // leo, shrunk
	work  *workload.Workload

	depots, stayers, away []*depot

	loaded    bool
	moves     map[workload.Doc]int64 // acknowledged increments
	probes    []probe
	lags      []time.Duration
	rangeCost time.Duration // zero until the heal
}

func newSwarm(t *testing.T, o options) *swarm {
	work, err := workload.New(workload.Spec{
		Name: "freight", Seed: o.seed, Depots: o.depots, Docs: workload.FullDocs / o.shrink, Rate: workload.FullRate / o.shrink,
	})
	if err != nil {
		t.Fatal(err)
	}
	s := &swarm{options: o, t: t, began: time.Now(), work: work, path: simnet.LEO, moves: map[workload.Doc]int64{}}
	s.path.UplinkBytesPerSec /= int64(o.linkShrink)
	s.path.DownlinkBytesPerSec /= int64(o.linkShrink)
	unshaped := s.path
	unshaped.UplinkBytesPerSec, unshaped.DownlinkBytesPerSec = 0, 0
	s.world = simnet.NewSwarm[*depot](t, o.seed, simnet.Config{Path: unshaped})
	for i := range o.depots {
		node := s.world.AddNode(fmt.Sprintf("depot-%04d", i), fmt.Sprintf("10.0.%d.%d:7000", i/250, i%250+1))
		d := newDepot(s, node, i)
		s.depots = append(s.depots, d)
		d.DialOnly = o.hubs > 0 && i >= o.hubs
		switch {
		case o.hubDies && i == o.hubs-1: // nothing waits for it
		case i%3 == 2 && i >= o.hubs:
			s.away = append(s.away, d)
		default:
			s.stayers = append(s.stayers, d)
		}
	}
	s.every(stepEvery, s.step)
	s.every(pollEvery, s.pollProbes)
	s.logf("%+v", o)
	return s
}

func (d *depot) storeConfig(disk vfs.FS) store.Config {
	n := d.s.shrink
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	var layout snapshot.Layout
	if n > 1 {
		layout = snapshot.Layout{RangeBlocks: 4, RangeBytes: 64 << 10}
	}
	return store.Config{
		FS: disk, Name: d.Name, Writer: d.writer, Now: d.Now, Wall: d.Now, Log: log.With("depot", d.Name),
		Overlay: overlay.Options{MemtableBytes: 80 << 20 / n, MemtableChanges: 1_000_000 / n, RunBytes: 64 << 20 / n, PieceBytes: 32 << 20 / n},
		Snapshot: snapshot.Options{
			Layout:    layout,
			PackBytes: 32 << 20 / n, BatchBytes: 16 << 20 / n, MoveBytes: 256 << 20 / n, CacheBytes: 32 << 20 / n,
		},
	}
}

func (d *depot) start(disk vfs.FS, seed string) {
	s := d.s
	r, err := replica.Open(s.t.Context(), d, replica.Config{
		Store: d.storeConfig(disk), Advertise: d.Addr, Seeds: []string{seed},
		// A node takes as many neighbours as it would on a link of full speed.
		UplinkBytesPerSec: d.shaped(simnet.LEO).UplinkBytesPerSec, DownlinkBytesPerSec: d.shaped(simnet.LEO).DownlinkBytesPerSec,
		Cores:    8,
		Relay:    relay.Config{TailBytes: 32 << 20 / s.shrink, RunBytes: 48 << 20 / s.shrink, SmallGap: clock.Seq(1024 / s.shrink)},
		Transfer: transfer.Config{UplinkBytesPerSec: d.shaped(s.path).UplinkBytesPerSec, BlockBytes: 16 << 10 / s.linkShrink},
	})
	if err != nil {
		s.t.Fatalf("start %s: %v", d.Name, err)
	}
	d.replica, d.disk = r, disk
	d.Start(d)
}

// join starts every depot on a copy of the founder's disk, with one address, and
// makes them all voters.
func (s *swarm) join() {
	disk := memfs.New(s.seed)
	if _, err := replica.Found(s.t.Context(), s.depots[0].storeConfig(disk), epoch.Hash{1}, s.firstDocuments); err != nil {
		s.t.Fatalf("found the swarm: %v", err)
	}
	for i, d := range s.depots {
		reachable := max(i, 1) // of those that have started
		if s.hubs > 0 {
			reachable = min(reachable, s.hubs)
		}
		d.start(disk.Clone(), s.depots[s.world.Rand().IntN(reachable)].Addr)
	}
	s.await("all to be on the roster", s.depots[:1], func(d *depot) bool { return len(d.replica.Members()) == len(s.depots) })
	s.awaitInStep("the roster to spread", s.depots)
	s.compact(s.depots)
	_, m := s.depots[0].replica.Store().Epoch()
	if len(m.Voters) != len(s.depots) {
		s.t.Fatalf("%d of %d depots are voters", len(m.Voters), len(s.depots))
	}
	s.logf("%d voters; %d documents in %d ranges", len(m.Voters), m.Docs, len(m.Ranges))
}

func (s *swarm) compact(among []*depot) {
	next := among[0].epoch() + 1
	among[0].replica.Compact(func(_ epoch.ID, err error) {
		if err != nil {
			s.t.Fatalf("compact to epoch %d: %v", next, err)
		}
	})
	s.await(fmt.Sprint("epoch ", next), among, func(d *depot) bool { return d.epoch() == next })
}

func (d *depot) epoch() uint64 {
	id, _ := d.replica.Store().Epoch()
	return id.Number
}

func (s *swarm) every(period time.Duration, f func()) {
	s.world.After(period, func() {
		f()
		s.every(period, f)
	})
}

// await lets time pass until done has held for each of the depots.
func (s *swarm) await(what string, depots []*depot, done func(*depot) bool) {
	s.logf("waited %v for %s", s.world.AwaitEach(what, patience, depots, done), what)
}

// Describe is what a wait that runs out says of the depot.
func (d *depot) Describe() string { return fmt.Sprintf("%+v", d.replica.Status(false)) }

func (s *swarm) awaitInStep(what string, depots []*depot) {
	all := heldBy(depots)
	s.await(what, depots, func(d *depot) bool { return d.holds(all) })
}

// heldBy lists each writer's last change that any of the depots holds.
func heldBy(depots []*depot) []clock.Dot {
	all := clock.Vector{}
	for _, d := range depots {
		all.Merge(d.replica.Store().Clock())
	}
	return all.Dots()
}

// holds reports whether the depot's clients can see all of the changes.
func (d *depot) holds(dots []clock.Dot) bool {
	return !slices.ContainsFunc(dots, func(dot clock.Dot) bool { return d.replica.Store().Seq(dot.Writer) < dot.Seq })
}

func (s *swarm) logf(format string, args ...any) {
	s.t.Helper()
	s.t.Logf("%6.1f s (%3.0f real): %s", s.world.Elapsed().Seconds(), time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}
