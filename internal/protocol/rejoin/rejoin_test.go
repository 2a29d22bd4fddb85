package rejoin

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

var smallHistory = sync.OnceValue(func() *history { return newHistory(small, 3) })

// slow is a path on which a small fetch lasts long enough to interfere with.
var slow = simnet.Path{UplinkBytesPerSec: 20_000, DownlinkBytesPerSec: 130_000, Delay: 45 * time.Millisecond}

func smallWorld(t *testing.T, path simnet.Path) *world {
	return newWorld(t, smallHistory(), simnet.Config{Path: path})
}

// fetchedAtMost holds a depot to a multiple of the bytes that it had to move.
func (d *depot) fetchedAtMost(factor float64, from, to int) {
	d.w.t.Helper()
	if got, net := d.node.Received.Total(), d.w.netBytes(from, to); float64(got) > factor*float64(net) {
		d.w.t.Errorf("%s received %d bytes for a net change of %d", d.node.Name, got, net)
	}
}

func TestFetchMovesOnlyTheDifference(t *testing.T) {
	for from := range 3 {
		w := smallWorld(t, slow)
		holders := []*depot{w.holder(3), w.holder(3), w.holder(3)}
		w.listed = append([]string{"nobody:1", w.add(1).node.Addr}, w.listed...)
		d := w.add(from)
		d.get(3)
		w.await(3, d)
		d.fetchedAtMost(1.1, from, 3)
		w.Run(15 * time.Second)
		for _, h := range holders {
			if h.Stats().ServedBytes == 0 || h.node.Links() != 0 {
				t.Errorf("from %d: %s has %+v and %d links", from, h.node.Name, h.Stats(), h.node.Links())
			}
		}
		if d.Target() != (epoch.ID{}) || d.Progress().Phase != Idle || d.node.Links() != 0 {
			t.Errorf("from %d: the fetcher is not idle: %+v", from, d.Progress())
		}
	}
}

func TestAFetchNeedsNoTick(t *testing.T) {
	w := newWorld(t, smallHistory(), simnet.Config{TickEvery: time.Hour, JobTime: time.Microsecond})
	w.holder(3)
	d := w.add(1)
	d.get(3)
	w.Run(time.Millisecond)
	if d.got == nil {
		t.Fatalf("stuck at %+v", d.Progress())
	}
}

func TestVetEndsTheFetchBeforeAnyWrite(t *testing.T) {
	w := smallWorld(t, slow)
	w.holder(3)
	d, foreign := w.add(1), errors.New("another swarm's")
	ops := d.disk.Ops()
	d.Fetch(w.ids[3], d.base, func(*snapshot.Manifest) error { return foreign }, d.done)
	w.Run(time.Minute)
	if !errors.Is(d.err, foreign) || d.disk.Ops() != ops || d.node.Links() != 0 {
		t.Fatalf("got %v after %d writes, with %d links", d.err, d.disk.Ops()-ops, d.node.Links())
	}
}

func TestALiarIsShunned(t *testing.T) {
	for _, lie := range []struct {
		about    string
		from     int
		manifest bool
	}{{"differences", 1, false}, {"whole ranges", 0, false}, {"the manifest", 1, true}} {
		t.Run(lie.about, func(t *testing.T) {
			w := smallWorld(t, slow)
			liar := w.holder(3)
			liar.node.Path = simnet.Path{} // and the first to answer
			w.holder(3).node.Path.Delay *= 2
			w.Alter = func(from, _ *simnet.Node, f host.Frame) host.Frame {
				if block, ok := codectest.ReadWholeBlock(f.Body); ok && from == liar.node && (block.Index == manifestIndex) == lie.manifest {
					f.Body = block.Forge(8 * (len(block.Data) / 2))
				}
				return f
			}
			d := w.add(lie.from)
			d.get(3)
			w.until("the liar shunned", func() bool { return d.transfer.Suspects.BackedOff(liar.node.Name) })
			w.await(3, d)
		})
	}
}

func TestRandomDamageOnTheWay(t *testing.T) {
	for seed := range uint64(10) {
		w := smallWorld(t, slow)
		w.World = simnet.NewWorld(seed, simnet.Config{Path: slow})
		w.holder(3)
		w.Alter = func(_, _ *simnet.Node, f host.Frame) host.Frame {
			if random := w.Rand(); random.IntN(20) == 0 {
				f.Body = bytes.Clone(f.Body)
				f.Body[random.IntN(1+random.IntN(len(f.Body)))] ^= 1 << random.IntN(8)
			}
			return f
		}
		fetchers := []*depot{w.add(0), w.add(1), w.add(1), w.add(2)}
		for _, d := range fetchers {
			d.get(3)
		}
		w.await(3, fetchers...)
	}
}

// damage flips bits all through a depot's packs, at places set by the seed.
func (d *depot) damage(seed uint64) {
	for _, name := range d.disk.Files() {
		for i := uint64(0); i < 5 && strings.HasSuffix(name, ".pack"); i++ {
			if err := d.disk.FlipBit(name, (seed*5+i)*1_000_003); err != nil {
				d.w.t.Fatal(err)
			}
		}
	}
}

func TestDamageIsNotPassedOn(t *testing.T) {
	w := smallWorld(t, slow)
	w.holder(3).damage(1)
	d := w.add(0)
	d.get(3)
	w.Run(2 * time.Minute)
	if d.finished != 0 || !d.halfway() || d.Stats().BadPieces != 0 {
		t.Fatalf("from a damaged source alone: %+v, %+v", d.Progress(), d.Stats())
	}
	w.holder(3)
	w.await(3, d)
}

func TestASourceServesTheCopyThatReplacedItsDamagedOne(t *testing.T) {
	w := smallWorld(t, slow)
	source, d := w.holder(1), w.add(0)
	source.damage(1)
	d.get(1)
	w.until("the source meets the damage", func() bool { return !source.shelf.Sound(w.ids[1]) })
	w.makeFirst(source.shelf).Close()
	// It must not wait for this fetcher to leave: another may always have come by then.
	if w.Run(time.Second); source.offers[0].snap != nil && source.offers[0].snap.Damaged() {
		t.Error("the damaged copy is still on offer")
	}
	w.await(1, d)
}

func TestADamagedBaseIsFetchedAround(t *testing.T) {
	w := smallWorld(t, slow)
	w.holder(3)
	d := w.add(1)
	d.damage(1)
	d.get(3)
	w.await(3, d)
	d.fetchedAtMost(0.6, 0, 3)
}

func TestRepairFetchesOnlyWhatIsDamaged(t *testing.T) {
	w := smallWorld(t, slow)
	w.holder(1)
	d := w.add(1)
	d.damage(1)
	d.get(1)
	w.await(1, d)
	d.fetchedAtMost(0.25, 0, 1)
}

func TestWhatIsOnTheShelfNeedsNoPeer(t *testing.T) {
	w := smallWorld(t, slow)
	d := w.add(3)
	d.base = nil
	d.get(3)
	w.await(3, d)
}

func TestAFoldThatEndsJustAfterAFetchHasBegunIsTakenAsItIs(t *testing.T) {
	w := smallWorld(t, slow)
	source, d := w.holder(3).base, w.add(2)
	d.get(3)
	b := must(d.shelf.Build(t.Context(), source.Manifest(), d.base))
	for _, rng := range b.Missing() {
		if err := b.Apply(t.Context(), rng, 0, must(source.Difference(t.Context(), rng, 0))); err != nil {
			t.Fatal(err)
		}
	}
	folded := must(b.Finish(t.Context()))
	b.Close()
	if w.await(3, d); d.got != folded {
		t.Error("the fetch has read the snapshot through, and made a second copy of its index")
	}
}

func TestProgressSurvives(t *testing.T) {
	for name, trouble := range map[string]func(w *world, d *depot){
		"a long cut": func(w *world, d *depot) {
			w.Isolate(d.node)
			w.Run(5 * time.Minute)
			w.Heal()
		},
		"a silent source": func(w *world, _ *depot) { w.depots[0].node.Crash() },
		"asking again":    func(_ *world, d *depot) { d.get(3) },
		"a cancel":        func(_ *world, d *depot) { d.Cancel(); d.get(3) },
		"a crash": func(_ *world, d *depot) {
			d.node.Crash()
			d.disk.Crash()
			d.boot(0)
			d.get(3)
		},
		"a full disk": func(w *world, d *depot) {
			d.disk.SetCapacity(d.disk.Used())
			w.Run(10 * time.Second)
			if p := d.Progress(); !errors.Is(p.Failure, syscall.ENOSPC) {
				w.t.Errorf("on a full disk: %+v", p)
			}
			d.disk.SetCapacity(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := smallWorld(t, slow)
			w.holder(3)
			w.holder(3)
			d := w.add(0)
			d.get(3)
			w.until("half the ranges", d.halfway)
			trouble(w, d)
			resumed := w.Elapsed()
			w.await(3, d)
			d.fetchedAtMost(1.4, 0, 3) // starting again would make it 1.5
			if took := d.finished - resumed; took > 15*time.Second {
				t.Errorf("the rest took %v", took)
			}
		})
	}
}

func TestANewTargetBuildsOnTheOld(t *testing.T) {
	w := smallWorld(t, slow)
	w.holder(3)
	d, follower := w.add(0), w.add(0)
	d.get(2)
	w.until("half the ranges", d.halfway)
	follower.get(2)
	w.Link(follower, d)
	w.Run(time.Second / 2)
	d.get(3)
	w.await(3, d)
	w.await(2, follower)
	if got, net := d.Stats().FetchedBytes, w.netBytes(0, 3); float64(got) > 1.3*float64(net) {
		t.Errorf("fetched %d bytes of a snapshot of %d", got, net)
	}
}

func TestASnapshotStaysWhileItIsRead(t *testing.T) {
	w := smallWorld(t, slow)
	holder, d := w.holder(3), w.add(0)
	sweep := func() bool {
		if err := holder.shelf.Keep(func(id epoch.ID) bool { return id == w.ids[3] }); err != nil {
			t.Fatal(err)
		}
		return slices.Contains(holder.shelf.Held(), w.ids[2])
	}
	d.get(2)
	w.until("half the ranges", d.halfway)
	if !sweep() {
		t.Fatal("it was deleted under its reader")
	}
	d.node.Pause()
	w.Run(2 * idleTimeout)
	if sweep() || holder.node.Links() != 0 {
		t.Fatal("a stuck reader holds it for ever")
	}
}

func TestACrowdServesItself(t *testing.T) {
	w := smallWorld(t, slow)
	holder := w.holder(3)
	var crowd []*depot
	for range 40 {
		d := w.add(1)
		d.get(3)
		crowd = append(crowd, d)
	}
	w.mesh(crowd)
	w.until("the crowd finished", func() bool {
		if n := holder.Stats().Fetchers; n > 16 {
			t.Fatalf("the holder admitted %d", n)
		}
		return !slices.ContainsFunc(crowd, func(d *depot) bool { return d.finished == 0 })
	})
	w.await(3, crowd...)
	stats, net := holder.Stats(), w.netBytes(1, 3)
	if ranges := len(holder.base.Manifest().Ranges); stats.ServedBytes > 9*net || stats.DifferencesMade > int64(ranges) {
		t.Errorf("the holder served %+v; one copy is %d bytes in %d ranges", stats, net, ranges)
	}
	for _, d := range crowd {
		if made := d.Stats().DifferencesMade; made != 0 {
			t.Errorf("%s made %d differences that it had been sent", d.node.Name, made)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	play := func() (trace []any) {
		w := smallWorld(t, simnet.LEO)
		w.holder(3)
		for i := range 8 {
			w.add(i % 3).get(3)
		}
		w.await(3, w.depots[1:]...)
		for _, d := range w.depots {
			trace = append(trace, d.finished, d.Stats())
		}
		return trace
	}
	if first, second := play(), play(); !slices.Equal(first, second) {
		t.Fatalf("two runs differ:\n%v\n%v", first, second)
	}
}

func TestAThinDownlinkIsNotTakenForAStall(t *testing.T) {
	const downlink = 100_000 / 8
	w := newWorld(t, newHistory(shape{ranges: 30, docsPerRange: 8, valueBytes: 4000}, 1), simnet.Config{})
	for range 16 {
		w.holder(1)
	}
	d := w.add(0)
	d.node.Path.DownlinkBytesPerSec = downlink
	d.get(1)
	w.await(1, d)
	if floor := time.Duration(w.netBytes(0, 1)/downlink) * time.Second; d.finished > floor*5/4 {
		t.Errorf("took %v, against a floor of %v", d.finished, floor)
	}
}

func TestALargePieceIsNotAskedOfEveryone(t *testing.T) {
	slow := simnet.LEO
	slow.UplinkBytesPerSec = 100_000
	w := newWorld(t, newHistory(shape{ranges: 2, docsPerRange: 100, valueBytes: 4000}, 1), simnet.Config{Path: slow})
	for range 8 {
		w.holder(1)
	}
	d := w.add(0)
	d.get(1)
	w.await(1, d)
	if got, need := d.Stats().FetchedBytes, w.netBytes(0, 1); got > need*3/2 {
		t.Errorf("fetched %d bytes of a snapshot of %d", got, need)
	}
}

func TestAFetchKeepsPaceWithASlowBuilder(t *testing.T) {
	const ranges = 2000
	const jobTime = 200 * time.Millisecond // on average, so 40 ranges are built in a second
	w := newWorld(t, newHistory(shape{ranges: ranges, docsPerRange: 1, valueBytes: 100}, 1), simnet.Config{Path: simnet.LEO, JobTime: jobTime})
	for range 8 {
		w.holder(1)
	}
	d := w.add(0)
	d.get(1)
	w.until("half of the ranges", d.halfway)
	for range 50 {
		if waiting := len(d.fetch.arrivals); waiting == 0 || waiting > 200 {
			t.Fatalf("%d ranges wait to be built, at %+v", waiting, d.Progress())
		}
		w.Run(jobTime)
	}
	w.await(1, d)
}

func TestBuildingTellsASlowCoreFromASlowLink(t *testing.T) {
	thin := simnet.LEO
	thin.DownlinkBytesPerSec = 10 << 10
	for _, cfg := range []simnet.Config{{Path: simnet.LEO, JobTime: 200 * time.Millisecond}, {Path: thin}} {
		w := newWorld(t, newHistory(shape{ranges: 1000, docsPerRange: 1, valueBytes: 100}, 1), cfg)
		for range 8 {
			w.holder(1)
		}
		d := w.add(0)
		d.get(1)
		w.until("half of the ranges", d.halfway)
		if got := d.Building(); got != (cfg.JobTime > 0) {
			t.Errorf("with jobs of %v, Building is %v", cfg.JobTime, got)
		}
	}
}

func TestSourcesLeftIdleByASlowBuilderRepeatNothing(t *testing.T) {
	w := newWorld(t, newHistory(shape{ranges: 1000, docsPerRange: 1, valueBytes: 100}, 1), simnet.Config{Path: simnet.LEO, JobTime: 200 * time.Millisecond})
	for range 12 {
		w.holder(1)
	}
	var crowd []*depot
	for range 6 {
		crowd = append(crowd, w.add(0))
		crowd[len(crowd)-1].get(1)
	}
	w.await(1, crowd...)
	var fetched, repeated int64
	for _, d := range crowd {
		stats := d.Stats()
		fetched, repeated = fetched+stats.FetchedBytes, repeated+stats.DuplicateBytes
	}
	if repeated > fetched/100 {
		t.Errorf("of %d bytes, %d came twice", fetched, repeated)
	}
}

func TestHoldersHeardOfLateAreDialled(t *testing.T) {
	const size = 16
	path := simnet.LEO
	path.UplinkBytesPerSec = 100 << 10
	w := newWorld(t, newHistory(shape{ranges: 200, docsPerRange: 1, valueBytes: 10_000}, 1), simnet.Config{Path: path})
	var crowd []*depot
	for range size {
		w.holder(1)
		crowd = append(crowd, w.add(0))
	}
	w.mesh(crowd)
	for i, d := range crowd {
		d.cfg.Holders = func(epoch.ID) []string {
			if w.Elapsed() < 2*time.Second {
				return w.listed[i : i+1]
			}
			return slices.Concat(w.listed[i:], w.listed[:i])
		}
		d.get(1)
	}
	w.Run(6 * time.Second) // before the first has finished
	for _, d := range crowd {
		if seeders := d.fetch.offer.set.Seeders(); seeders != wantedSeeders {
			t.Errorf("%s has %d seeders", d.node.Name, seeders)
		}
	}
	w.await(1, crowd...)
}

// Seed 741521312 of the outside check.
func TestASnapshotThatWasFetchedAndNeverAdoptedIsBuiltOn(t *testing.T) {
	w := newWorld(t, newHistory(small, 2), simnet.Config{Path: simnet.LEO})
	w.opts.BatchBytes = 1 << 30 // so that no progress is recorded on the way
	w.holder(2)
	d := w.add(0)
	d.get(1)
	w.await(1, d)
	whole := d.Stats().FetchedBytes
	d.got.Close()
	d.get(2)
	w.await(2, d)
	if again := d.Stats().FetchedBytes - whole; again > whole/2 {
		t.Errorf("it fetched %d bytes more, after %d", again, whole)
	}
}

// The depot has not been told of its downlink, or the link has got worse since.
func TestAFetchEndsOnADownlinkThatIsThinnerThanItKnows(t *testing.T) {
	for _, sh := range []shape{{ranges: 1, docsPerRange: 100, valueBytes: 4000}, {ranges: 8, docsPerRange: 50, valueBytes: 4000}} {
		w := newWorld(t, newHistory(sh, 1), simnet.Config{Path: simnet.LEO})
		for range 12 {
			w.holder(1)
		}
		d := w.add(0)
		d.node.Path.DownlinkBytesPerSec = 10 << 10
		d.get(1)
		w.await(1, d)
		if floor := time.Duration(w.netBytes(0, 1)/(10<<10)) * time.Second; d.finished > floor*5/4 {
			t.Errorf("%d ranges took %v, against a floor of %v", sh.ranges, d.finished, floor)
		}
	}
}

func TestALargePieceIsTakenFromASlowSource(t *testing.T) {
	w := newWorld(t, newHistory(shape{ranges: 1, docsPerRange: 100, valueBytes: 4000}, 1), simnet.Config{Path: simnet.LEO})
	w.holder(1).node.Path.UplinkBytesPerSec = 5 << 10
	d := w.add(0)
	d.get(1)
	w.Run(2 * time.Second)
	w.holder(1)
	if w.await(1, d); d.finished > 20*time.Second {
		t.Errorf("took %v", d.finished)
	}
}
