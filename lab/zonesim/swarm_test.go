package zonesim

import (
	"context"
	"errors"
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
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

var story = flag.Bool("story", false, "print all that happens")

var ctx = context.Background()

type swarm struct {
	*simnet.World
	t      testing.TB
	rng    *rand.Rand
	depots []*depot
	format epoch.Format
	// For benchmarks, roomy gives memtables their real size, and skew moves every wall clock while the world stands still.
	roomy bool
	skew  time.Duration
	// abridges has the depots that start from now on leave all that they can out of their caches.
	abridges bool
	// reboots has a power cut take the witness, as it does unless a machine is said never to be put back.
	reboots bool
}

type depot struct {
	*simnet.Node
	s      *swarm
	disk   *memfs.FS
	origin catchup.Origin
	waits  bool
	hub    *watch.Hub       // may be nil
	r      *replica.Replica // nil while it is down
}

// found returns a swarm whose depots, named from a, are all current voters.
func found(t testing.TB, seed uint64, size int, path simnet.Path, jobTime time.Duration) *swarm {
	return foundIn(t, 0, seed, size, path, jobTime)
}

// foundIn keeps the swarm in a format, unless that is zero.
func foundIn(t testing.TB, format epoch.Format, seed uint64, size int, path simnet.Path, jobTime time.Duration) *swarm {
	s := &swarm{t: t, format: format, World: simnet.NewWorld(seed, simnet.Config{TickEvery: 50 * time.Millisecond, JobTime: jobTime}), rng: rand.New(rand.NewPCG(seed, 2))}
	for i := range size {
		d := &depot{Node: s.AddNode(string(rune('a'+i)), fmt.Sprintf("10.0.0.%d:7000", i+1)), s: s, disk: memfs.New(s.rng.Uint64())}
		d.Path, s.depots = path, append(s.depots, d)
	}
	_, err := replica.Found(ctx, s.depots[0].storeConfig(), epoch.Hash{1}, func(func(importer.Document, error) bool) {})
	s.must(err)
	s.converge(s.depots...)
	s.compact(s.depots[0])
	s.converge(s.depots...)
	return s
}

func (s *swarm) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatalf("at %v: %v", s.Elapsed(), err)
	}
}

func (s *swarm) tracef(format string, args ...any) {
	if *story {
		fmt.Printf("%8.3f %s\n", s.Elapsed().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (s *swarm) upTo(d time.Duration) time.Duration { return time.Duration(s.rng.Int64N(int64(d))) }

func pick[T any](s *swarm, among ...T) T { return among[s.rng.IntN(len(among))] }

func (d *depot) storeConfig() store.Config {
	log := slog.New(slog.DiscardHandler)
	if *story {
		log = slog.New(slog.NewTextHandler(d, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	cfg := store.Config{
		FS: d.disk, Name: d.Name, Writer: clock.WriterID(d.s.rng.Uint64() | 1), Now: d.Now, Log: log, AbridgeEagerly: d.s.abridges, Format: d.s.format,
		Wall: func() time.Time { return d.Now().Add(d.s.skew) },
	}
	if !d.s.roomy {
		cfg.Overlay = overlay.Options{MemtableChanges: pick(d.s, 64, 1000)}
	}
	return cfg
}

// Write takes a line of the depot's log.
func (d *depot) Write(line []byte) (int, error) {
	d.s.tracef("%s logs %s", d.Name, line[slices.Index(line, ' '):len(line)-1])
	return len(line), nil
}

func (d *depot) start() {
	if d.r != nil {
		return
	}
	cfg := replica.Config{Store: d.storeConfig(), Advertise: d.Addr, Origin: d.origin, HomeWaits: d.waits, Hub: d.hub}
	cfg.UplinkBytesPerSec, cfg.DownlinkBytesPerSec = d.Path.UplinkBytesPerSec, d.Path.DownlinkBytesPerSec
	cfg.SaveOrigin = func(o catchup.Origin) error { d.origin = o; return nil }
	for _, other := range d.s.depots {
		cfg.Seeds = append(cfg.Seeds, other.Addr)
	}
	d.s.tracef("%s starts as %s", d.Name, cfg.Store.Writer)
	d.disk.Heal()
	var err error
	d.r, err = replica.Open(ctx, d.Node, cfg)
	d.s.must(err)
	d.Start(d.r)
}

func (d *depot) stop(powerCut bool) {
	if d.r == nil {
		return
	}
	d.s.tracef("%s stops (power cut: %t)", d.Name, powerCut)
	if d.r = nil; powerCut {
		d.Crash()
		d.disk.Crash()
		if d.s.reboots && d.origin == catchup.Original {
			d.origin = catchup.Unwitnessed
		}
	} else {
		d.Kill()
	}
}

func (d *depot) awake() bool { return d.r != nil && !d.Paused() }

func (s *swarm) await(what string, holds func() bool) {
	s.t.Helper()
	for limit := s.Elapsed() + 2*time.Minute; !holds(); s.Run(100 * time.Millisecond) {
		if s.Elapsed() < limit {
			continue
		}
		for _, d := range s.depots {
			if d.r != nil {
				status := d.r.Status(false)
				s.t.Logf("%s is %s on %d, with %q", d.Name, status.State, status.Epoch.Number, status.Alarms)
			}
		}
		s.t.Fatalf("at %v, still waiting until %s", s.Elapsed(), what)
	}
}

// converge starts some depots, and waits until they are current and have had the same changes for long enough that each home has surveyed them.
func (s *swarm) converge(depots ...*depot) {
	s.t.Helper()
	for _, d := range depots {
		d.start()
	}
	var level uint64
	since := s.Elapsed()
	s.await("the depots converge", func() bool {
		first := depots[0].r
		held := first.Store().Clock().Fingerprint()
		if held != level || slices.ContainsFunc(depots, func(d *depot) bool {
			status := d.r.Status(false)
			return status.Stale || status.Epoch != first.Status(false).Epoch || d.r.Store().Clock().Fingerprint() != held
		}) {
			level, since = held, s.Elapsed()
		}
		return s.Elapsed()-since > 3*time.Second
	})
}

// result runs the swarm until something that a loop has begun is done.
func result[T any](s *swarm, begin func(done func(T, error))) (value T, err error) {
	s.t.Helper()
	ended := false
	begin(func(v T, e error) { value, err, ended = v, e, true })
	if !s.RunUntil(func() bool { return ended }, 2*time.Minute) {
		s.t.Fatal("a request was never answered")
	}
	return value, err
}

func (s *swarm) compact(d *depot) {
	s.t.Helper()
	_, err := result(s, d.r.Compact)
	s.must(err)
}

func (d *depot) open(name string, takeOver bool) error {
	_, err := result(d.s, func(done func(api.Zone, error)) { d.r.Homes().OpenZone(ctx, name, takeOver, done) })
	return err
}

func (d *depot) move(name string, to *depot) (api.Zone, error) {
	return result(d.s, func(done func(api.Zone, error)) { d.r.Homes().Move(ctx, name, to.Name, done) })
}

// send makes a write as a node does for its client. Done is never called if the depot stops first.
func (d *depot) send(edits []api.Edit, key string, done func(api.Receipt, error)) {
	r, err := d.r.Homes().Write(ctx, edits, key)
	if to, elsewhere := errors.AsType[*home.Elsewhere](err); elsewhere {
		d.r.Homes().ForwardWrite(to, edits, key, 0, func(a home.Answer) { done(api.Receipt{Change: a.Change, Version: a.Version}, a.Err()) })
	} else {
		done(r, err)
	}
}

// ask does the same for a read at the home.
func (d *depot) ask(key string, done func(api.Doc, error)) {
	doc, _, err := d.r.Homes().Read(ctx, key)
	if to, elsewhere := errors.AsType[*home.Elsewhere](err); elsewhere {
		d.r.Homes().ForwardRead(to, key, 0, func(a home.Answer) { done(a.Doc, a.Err()) })
	} else {
		done(doc, err)
	}
}

func (d *depot) write(key string, edits ...api.Edit) (api.Receipt, error) {
	return result(d.s, func(done func(api.Receipt, error)) { d.send(edits, key, done) })
}

// writeAsOldRelease pays no heed to zones.
func (d *depot) writeAsOldRelease(e api.Edit) error {
	_, err := d.r.Store().Write([]api.Edit{e}, "")
	return err
}

func (d *depot) get(key string) api.Doc {
	d.s.t.Helper()
	doc, _, err := d.r.Front().Get(ctx, key)
	if api.CodeOf(err) != api.CodeNotFound {
		d.s.must(err)
	}
	return doc
}

func (d *depot) hasAlarm(code api.AlarmCode) bool {
	return slices.Contains(d.r.Status(false).AlarmCodes, code)
}
