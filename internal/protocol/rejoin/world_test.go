package rejoin

import (
	"context"
	"encoding/base64"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// history is a chain of epochs, and for each a disk that holds all up to it.
type history struct {
	ids   []epoch.ID // by number; ids[0] is the empty disk
	disks []*memfs.FS
	opts  snapshot.Options
	// makeFirst puts epoch 1 on a shelf, as a fold would: with no help from a peer.
	makeFirst func(*snapshot.Shelf) *snapshot.Snapshot
}

type shape struct {
	ranges, docsPerRange int
	valueBytes           int      // incompressible
	words                []string // if set, values are made of these instead
	changeEvery          int      // each epoch rewrites one document in this many
	idleWriters          int      // are named by each cut after the first
}

var small = shape{ranges: 60, docsPerRange: 10, valueBytes: 400, changeEvery: 10}

func newHistory(s shape, epochs int) *history {
	const writer = clock.WriterID(7)
	ctx, random := context.Background(), rand.NewChaCha8([32]byte{})
	docs := s.ranges * s.docsPerRange
	value := func() string {
		if len(s.words) > 0 {
			text := ""
			for len(text) < s.valueBytes {
				text += s.words[random.Uint64()%uint64(len(s.words))] + " "
			}
			return `"` + text + `"`
		}
		b := make([]byte, s.valueBytes)
		_, _ = random.Read(b)
		return `"` + base64.StdEncoding.EncodeToString(b) + `"`
	}
	// Change n+1 of the one writer makes epoch n+1.
	changes := func(n int) iter.Seq2[crdt.Doc, error] {
		return func(yield func(crdt.Doc, error) bool) {
			for i := range docs {
				if n > 0 && i%s.changeEvery != n%s.changeEvery {
					continue
				}
				entries := must(crdt.Import([]byte(`{"v":`+value()+`}`), clock.Dot{Writer: writer, Seq: 1}, 1))
				if n > 0 {
					entries = entries[len(entries)-1:]
					entries[0].Seq = clock.Seq(n + 1)
				}
				if !yield(crdt.Doc{Key: fmt.Sprintf("%07d", i), Entries: entries}, nil) {
					return
				}
			}
		}
	}
	h := &history{ids: []epoch.ID{{}}, disks: []*memfs.FS{memfs.New(0)}}
	h.opts = snapshot.Options{
		Layout:     snapshot.Layout{BlockDocs: 2, RangeBlocks: 1 << 20, RangeBytes: s.docsPerRange * s.valueBytes * 4 / 3},
		BatchBytes: 4 * s.docsPerRange * s.valueBytes,
	}
	if len(s.words) > 0 {
		h.opts.Layout.SampleBytes = docs * s.valueBytes / 2
	}
	h.makeFirst = func(shelf *snapshot.Shelf) *snapshot.Snapshot {
		random.Seed([32]byte{})
		return must(shelf.Import(ctx, epoch.Hash{1}, changes(0), epoch.Plan{Cut: clock.Vector{writer: 1}}))
	}
	disk := memfs.New(1)
	shelf := must(snapshot.OpenShelf(disk, "shelf", h.opts))
	var snap *snapshot.Snapshot
	for n := range epochs {
		if cut := (clock.Vector{writer: clock.Seq(n + 1)}); n == 0 {
			snap = h.makeFirst(shelf)
		} else {
			for i := range s.idleWriters {
				cut[writer+1+clock.WriterID(i)] = 1
			}
			snap = must(shelf.Fold(ctx, snap, changes(n), nil, epoch.Plan{Cut: cut}))
		}
		h.ids, h.disks = append(h.ids, snap.ID()), append(h.disks, disk.Clone())
	}
	return h
}

// netBytes is the least that a fetch of epoch to from epoch from can move.
func (h *history) netBytes(from, to int) (total int64) {
	snap := must(must(snapshot.OpenShelf(h.disks[to].Clone(), "shelf", h.opts)).Open(h.ids[to]))
	for rng := range snap.Manifest().Ranges {
		total += int64(len(must(snap.Difference(context.Background(), rng, uint64(from)))))
	}
	return total + int64(len(snap.Manifest().Encode()))
}

type world struct {
	*simnet.Swarm[*depot]
	*history
	t          *testing.T
	depots     []*depot
	toldUplink int64
	listed     []string // what each depot is told to try
}

func newWorld(t *testing.T, h *history, cfg simnet.Config) *world {
	return &world{Swarm: simnet.NewSwarm[*depot](t, 1, cfg), history: h, t: t}
}

// depot is the least that a Rejoin needs around it.
type depot struct {
	*Rejoin
	w    *world
	node *simnet.Node
	disk *memfs.FS
	base *snapshot.Snapshot

	got      *snapshot.Snapshot
	err      error
	finished time.Duration // 0 until done is called
}

func (d *depot) Machine() *simnet.Node { return d.node }

func (d *depot) Tick() {
	d.transfer.Tick()
	d.Rejoin.Tick()
}

// LinkUp takes a live link for one to a neighbour, whose epoch is known at once.
func (d *depot) LinkUp(link host.Link, peer host.Peer) {
	if peer.Class == host.Bulk {
		d.Rejoin.LinkUp(link, peer)
		return
	}
	other := d.w.depots[slices.IndexFunc(d.w.depots, func(o *depot) bool { return o.node.Name == peer.Name })]
	d.SetNeighbour(link, peer.Name, other.node.Addr, idOf(other.base))
}

// mesh gives each of the depots about six neighbours.
func (w *world) mesh(depots []*depot) {
	for range 3 {
		w.Ring(depots)
	}
}

func (d *depot) Receive(link host.Link, f host.Frame) {
	if d.Rejoin.Receive(link, f.Body) != nil {
		d.node.Close(link)
	}
}

// add starts a depot that is on the given epoch.
func (w *world) add(number int) *depot {
	d := w.addIdle()
	d.disk = w.disks[number].Clone()
	d.boot(number)
	return d
}

func (w *world) addIdle() *depot {
	name := fmt.Sprint("d", len(w.depots))
	d := &depot{w: w, node: w.AddNode(name, name+":1")}
	w.depots = append(w.depots, d)
	return d
}

func (d *depot) boot(number int) {
	shelf := must(snapshot.OpenShelf(d.disk, "shelf", d.w.opts))
	if number > 0 {
		d.base = must(shelf.Open(d.w.ids[number]))
	}
	d.start(shelf)
}

func (d *depot) start(shelf *snapshot.Shelf) {
	scheduler := transfer.New(d.node, transfer.Config{UplinkBytesPerSec: d.w.toldUplink})
	d.Rejoin = New(d.node, Config{Holders: func(epoch.ID) []string { return d.w.listed }, RoundTrip: func() time.Duration { return 2 * d.node.Path.Delay }}, shelf, scheduler)
	d.node.Start(d)
}

// holder is add for a depot that the others are told about.
func (w *world) holder(number int) *depot {
	d := w.add(number)
	w.listed = append(w.listed, d.node.Addr)
	return d
}

func (d *depot) get(number int) {
	d.got, d.err, d.finished = nil, nil, 0
	d.Fetch(d.w.ids[number], d.base, func(*snapshot.Manifest) error { return nil }, d.done)
}

func (d *depot) done(s *snapshot.Snapshot, err error) {
	if d.finished != 0 {
		d.w.t.Errorf("%s: done was called twice", d.node.Name)
	}
	d.got, d.err, d.finished = s, err, d.w.Elapsed()
}

func (w *world) until(what string, cond func() bool) {
	w.t.Helper()
	if !w.RunUntil(cond, 10*time.Minute) {
		w.t.Fatalf("never saw %s", what)
	}
}

// await runs until the depots hold an intact copy of the epoch.
func (w *world) await(number int, depots ...*depot) {
	w.t.Helper()
	for _, d := range depots {
		if !w.RunUntil(func() bool { return d.finished != 0 }, 10*time.Minute) {
			w.t.Fatalf("%s is stuck at %+v", d.node.Name, d.Progress())
		}
		if d.err != nil || d.got.ID() != w.ids[number] {
			w.t.Fatalf("%s got %v, %v", d.node.Name, idOf(d.got), d.err)
		}
		if err := d.got.Verify(w.t.Context()); err != nil {
			w.t.Fatal(err)
		}
	}
}

func (d *depot) halfway() bool {
	p := d.Progress()
	return p.RangesTotal > 0 && 2*p.RangesDone >= p.RangesTotal
}
