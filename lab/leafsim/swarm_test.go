package leafsim

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/protocol/allowance"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

var story = flag.Bool("story", false, "print all that happens")

var ctx = context.Background()

// thin is a small VSAT link.
var thin = simnet.Path{UplinkBytesPerSec: 8000, DownlinkBytesPerSec: 8000, Delay: 300 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.01}

type swarm struct {
	*simnet.World
	t              testing.TB
	rng            *rand.Rand
	hubs, leaves   []*depot
	overlay        overlay.Options
	extracts       extract.Sizes
	homecomings    homecoming.Options
	searched       int           // bytes: see [swarm.keepSecrets]
	skew           time.Duration // of every wall clock
	guessesEagerly bool
	layout         snapshot.Layout
	// quietAfter is how long the nodes may go on making changes by themselves, as they do to report on documents' histories.
	quietAfter time.Duration
}

// depot is a full node, or a leaf.
type depot struct {
	*simnet.Node
	s          *swarm
	disk       *memfs.FS
	origin     catchup.Origin
	leaf       leaf.Options
	share      share.Share
	isLane     bool
	keeper     bool
	cacheBytes int64 // for files
	follow     replica.Ticket
	skew       time.Duration    // of its wall clock
	r          *replica.Replica // nil while it is down
	// billed has the bytes of each month, in both directions.
	billed map[time.Time]int64
}

// packetBytes is what a frame is billed beside its body: the headers of IP, TCP and TLS, and an acknowledgement.
const packetBytes = 52 + 22 + 2 + 52

func newSwarm(t testing.TB, seed uint64, cfg simnet.Config) *swarm {
	s := &swarm{t: t, World: simnet.NewWorld(seed, cfg), rng: rand.New(rand.NewPCG(seed, 3)), guessesEagerly: seed%2 == 0}
	s.Alter = func(from, to *simnet.Node, f host.Frame) host.Frame {
		month, _ := allowance.MonthOf(s.Now().Add(s.skew))
		for _, d := range s.leaves {
			if d.Node == from || d.Node == to {
				d.billed[month] += int64(len(f.Body) + packetBytes)
			}
		}
		return f
	}
	return s
}

// found returns a swarm whose full nodes, named from a, are all current voters.
func found(t testing.TB, hubs int) *swarm {
	s := newSwarm(t, 1, simnet.Config{TickEvery: 50 * time.Millisecond})
	s.found(hubs)
	return s
}

func (s *swarm) found(hubs int, docs ...importer.Document) {
	for i := range hubs {
		s.hubs = append(s.hubs, s.add(string(rune('a'+i)), simnet.LAN))
	}
	cfg := s.hubs[0].storeConfig()
	cfg.Snapshot.Layout = cmp.Or(s.layout, cfg.Snapshot.Layout)
	_, err := replica.Found(ctx, cfg, epoch.Hash{1}, func(yield func(importer.Document, error) bool) {
		for i := 0; i < len(docs) && yield(docs[i], nil); {
			i++
		}
	})
	s.must(err)
	s.converge()
	s.compact()
	s.converge()
}

func (s *swarm) add(name string, path simnet.Path) *depot {
	d := &depot{Node: s.AddNode(name, fmt.Sprintf("10.0.%d.1:7000", len(s.Nodes()))), s: s, disk: memfs.New(s.rng.Uint64()), billed: map[time.Time]int64{}}
	d.Path = path
	return d
}

// addLeaf adds one that has yet to start. With no upstreams named, it has them all. With no pace, it has a second.
func (s *swarm) addLeaf(name string, path simnet.Path, pace time.Duration, upstreams ...*depot) *depot {
	d := s.add(name, path)
	d.DialOnly, d.leaf.Pace, s.leaves = true, cmp.Or(pace, time.Second), append(s.leaves, d)
	if len(upstreams) == 0 {
		upstreams = s.hubs
	}
	for _, up := range upstreams {
		d.leaf.Upstreams = append(d.leaf.Upstreams, up.Addr)
	}
	d.leaf.UsedBytes = func(now time.Time) int64 {
		month, _ := allowance.MonthOf(now)
		return d.billed[month]
	}
	return d
}

func (s *swarm) all() []*depot { return slices.Concat(s.hubs, s.leaves) }

func (s *swarm) must(err error) {
	s.t.Helper()
	if err != nil {
		s.fatalf("%v", err)
	}
}

func (s *swarm) fatalf(format string, args ...any) {
	s.t.Helper()
	for _, d := range s.all() {
		if d.r != nil {
			status := d.status()
			s.t.Logf("%s is %s on %d at %s, beside %v, with %q", d.Name, status.State, status.Epoch.Number, status.Clock, status.Neighbours, status.Alarms)
		}
	}
	s.t.Fatalf("at %v: %s", s.Elapsed(), fmt.Sprintf(format, args...))
}

func (s *swarm) tracef(format string, args ...any) {
	if *story {
		fmt.Printf("%8.3f %s\n", s.Elapsed().Seconds(), fmt.Sprintf(format, args...))
	}
}

func pick[T any](s *swarm, among ...T) T { return among[s.rng.IntN(len(among))] }

// noise is text that does not shrink by more than a quarter.
func (s *swarm) noise(bytes int) string {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	text := make([]byte, bytes)
	for i := range text {
		text[i] = letters[s.rng.IntN(len(letters))]
	}
	return string(text)
}

func (d *depot) storeConfig() store.Config {
	cfg := store.Config{
		FS: d.disk, Name: d.Name, Writer: clock.WriterID(d.s.rng.Uint64() | 1), Now: d.Now, Wall: func() time.Time { return d.Now().Add(d.s.skew + d.skew) },
		Overlay: d.s.overlay, Log: slog.New(slog.DiscardHandler),
	}
	if *story {
		cfg.Log = slog.New(slog.NewTextHandler(d, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	return cfg
}

// Write takes a line of the depot's log.
func (d *depot) Write(line []byte) (int, error) {
	d.s.tracef("%s logs %s", d.Name, line[slices.Index(line, ' '):len(line)-1])
	return len(line), nil
}

func (d *depot) open() (err error) {
	cfg := replica.Config{Store: d.storeConfig(), Origin: d.origin, Leaf: d.leaf, Share: d.share, Follow: d.follow, Extracts: d.s.extracts, Homecoming: d.s.homecomings}
	cfg.GuessEagerly = d.s.guessesEagerly
	if d.Keys = d.share.Encode(); d.isLane {
		d.asLane(&cfg.Leaf)
	}
	cfg.Keeper, cfg.FileCacheBytes = d.keeper, d.cacheBytes
	cfg.Serial = func() string { return d.Serial }
	cfg.SaveOrigin = func(o catchup.Origin) error { d.origin = o; return nil }
	if !d.isLeaf() {
		cfg.Advertise = d.Addr
		for _, hub := range d.s.hubs {
			cfg.Seeds = append(cfg.Seeds, hub.Addr)
		}
	}
	d.s.tracef("%s starts as %s", d.Name, cfg.Store.Writer)
	d.disk.Heal()
	d.r, err = replica.Open(ctx, d.Node, cfg)
	return err
}

func (d *depot) start() {
	if d.r == nil {
		d.s.must(d.open())
		d.Start(d.r)
	}
}

func (d *depot) stop(powerCut bool) {
	if d.r == nil {
		return
	}
	d.s.tracef("%s stops (power cut: %t)", d.Name, powerCut)
	if d.r = nil; powerCut {
		d.Crash()
		d.disk.Crash()
	} else {
		d.Kill()
	}
}

func (d *depot) wipe() {
	d.stop(false)
	d.s.tracef("%s is wiped", d.Name)
	d.disk, d.origin = memfs.New(d.s.rng.Uint64()), catchup.Copied
}

func (d *depot) isLeaf() bool       { return len(d.leaf.Upstreams) > 0 }
func (d *depot) awake() bool        { return d.r != nil && !d.Paused() }
func (d *depot) status() api.Status { return d.r.Status(false) }

func (d *depot) hasAlarm(code api.AlarmCode) bool {
	return slices.Contains(d.status().AlarmCodes, code)
}

// await returns how long it took.
func (s *swarm) await(what string, limit time.Duration, holds func() bool) time.Duration {
	s.t.Helper()
	began := s.Elapsed()
	for ; !holds(); s.Run(100 * time.Millisecond) {
		if s.Elapsed()-began > limit {
			s.fatalf("still waiting until %s", what)
		}
	}
	return s.Elapsed() - began
}

// converge starts every node, and waits until all are current and have the same changes. A leaf has its pace to spare.
func (s *swarm) converge() {
	s.t.Helper()
	var longest time.Duration
	for _, d := range s.all() {
		d.start()
		longest = max(longest, d.leaf.Pace)
	}
	level, since := "", s.Elapsed()
	s.await("all converge", longest+s.quietAfter+2*time.Minute, func() bool {
		first := s.hubs[0].status()
		if first.Clock != level || slices.ContainsFunc(s.all(), func(d *depot) bool {
			status := d.status()
			return status.Stale || status.Epoch != first.Epoch || status.Clock != first.Clock && !d.share.IsPartial() || d.lacksAnyOf(s.hubs[0])
		}) {
			level, since = first.Clock, s.Elapsed()
		}
		return s.Elapsed()-since > 3*time.Second
	})
}

// result runs the swarm until something that a loop has begun is done.
func result[T any](s *swarm, begin func(done func(T, error))) (value T, err error) {
	s.t.Helper()
	ended := false
	begin(func(v T, e error) { value, err, ended = v, e, true })
	s.await("a request is answered", 2*time.Minute, func() bool { return ended })
	return value, err
}

// compact makes an epoch at the last full node.
func (s *swarm) compact() {
	s.t.Helper()
	_, err := result(s, s.hubs[len(s.hubs)-1].r.Compact)
	s.must(err)
}

func (d *depot) write(op api.Op, key, doc string) api.Receipt {
	d.s.t.Helper()
	r, err := d.r.Front().Write(ctx, []api.Edit{{Op: op, Key: key, Doc: []byte(doc)}}, "")
	d.s.must(err)
	return r
}

func (d *depot) get(key string) api.Doc {
	d.s.t.Helper()
	doc, _, err := d.r.Front().Get(ctx, key)
	if api.CodeOf(err) != api.CodeNotFound {
		d.s.must(err)
	}
	return doc
}

func (d *depot) has(key string) bool {
	_, _, err := d.r.Front().Get(ctx, key)
	return err == nil
}
