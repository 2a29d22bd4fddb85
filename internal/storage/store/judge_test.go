package store_test

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// tollgate can hold up the next operation of one kind.
type tollgate struct {
	armed        atomic.Bool
	halted, open chan struct{}
}

// stop starts a step, and returns once that has come to the gate. Release lets it finish.
func (g *tollgate) stop(t *testing.T, step func()) (release func()) {
	t.Helper()
	g.halted, g.open = make(chan struct{}), make(chan struct{})
	g.armed.Store(true)
	done := make(chan struct{})
	go func() {
		defer close(done)
		step()
	}()
	select {
	case <-g.halted:
	case <-done:
		t.Fatal("the step never came to the gate")
	}
	release = sync.OnceFunc(func() {
		close(g.open)
		<-done
	})
	t.Cleanup(release)
	return release
}

func (g *tollgate) pass() {
	if g.armed.Swap(false) {
		close(g.halted)
		<-g.open
	}
}

// tollDisk has a gate before its syncs, and one before reads of the snapshot, which a judgement needs.
type tollDisk struct {
	vfs.FS
	syncs, tableSyncs, packReads, scratchWrites, scratchReads tollgate
	// garbles spoils what is read from scratch files, and scratchBytes counts what is written to them.
	garbles      atomic.Bool
	scratchBytes atomic.Int64
	packCalls    atomic.Int64 // counts the reads of the snapshot
}

type tollFile struct {
	vfs.File
	disk *tollDisk
	name string
}

func (d *tollDisk) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	return tollFile{f, d, name}, err
}

func (d *tollDisk) Open(name string) (vfs.File, error) {
	f, err := d.FS.Open(name)
	return tollFile{f, d, name}, err
}

func (f tollFile) Sync() error {
	if f.disk.syncs.pass(); strings.HasSuffix(f.name, ".table") {
		f.disk.tableSyncs.pass()
	}
	return f.File.Sync()
}

func (f tollFile) Write(b []byte) (int, error) {
	if strings.HasPrefix(f.name, "claims/") {
		f.disk.scratchWrites.pass()
		f.disk.scratchBytes.Add(int64(len(b)))
	}
	return f.File.Write(b)
}

func (f tollFile) ReadAt(b []byte, at int64) (int, error) {
	if strings.HasSuffix(f.name, ".pack") {
		f.disk.packReads.pass()
		f.disk.packCalls.Add(1)
	} else if strings.HasPrefix(f.name, "claims/") {
		f.disk.scratchReads.pass()
	}
	n, err := f.File.ReadAt(b, at)
	if strings.HasPrefix(f.name, "claims/") && f.disk.garbles.Load() {
		b[0]++
	}
	return n, err
}

// claimant is one of some depots that share a clock, which ticks whenever it is read.
type claimant struct {
	*depot
	*tollDisk
	stoppedAt *atomic.Pointer[time.Time] // of its steady clock
}

func newClaimants(t *testing.T, count int, adjust ...func(*store.Config)) (all []claimant) {
	var ticks atomic.Int64
	for i := range count {
		disk, stoppedAt := new(tollDisk), new(atomic.Pointer[time.Time])
		d := newDepot(t, 1, append(adjust, func(cfg *store.Config) {
			now := cfg.Now
			cfg.Now = func() time.Time { return *cmp.Or(stoppedAt.Load(), new(now())) }
			disk.FS, cfg.FS, cfg.Snapshot.CacheBytes = cfg.FS, disk, 1
			cfg.Wall = func() time.Time { return time.UnixMilli(1e12 + ticks.Add(1)) }
		})...)
		noError(t, d.Close())
		d.cfg.Name, d.cfg.Writer = fmt.Sprint("depot-", i), clock.WriterID(1000*(i+1))
		d.open()
		all = append(all, claimant{d, disk, stoppedAt})
	}
	return all
}

// make and take may be called on any goroutine.
func (c claimant) make(edits ...api.Edit) {
	if _, err := c.Write(edits, ""); err != nil {
		c.t.Error(err)
	}
}

func (c claimant) take(spans []crdt.Span) {
	if err := c.Apply(spans); err != nil {
		c.t.Error(err)
	}
}

var unrelated = plainEdit(api.Put, "unrelated", `{}`)

func (c claimant) makeTogether(writes ...[]api.Edit) { c.inOneGroup(c.make, writes) }

// inOneGroup has some writes share an fsync, by queueing them in order behind an unrelated one.
// The clock stands still meanwhile, since a group that is slow to stage is split, and its order changed.
func (c claimant) inOneGroup(write func(...api.Edit), writes [][]api.Edit) {
	c.stoppedAt.Store(new(c.cfg.Now()))
	defer c.stoppedAt.Store(nil)
	endSync := c.syncs.stop(c.t, func() { c.make(unrelated) })
	var clients sync.WaitGroup
	for i, edits := range writes {
		clients.Go(func() { write(edits...) })
		for c.QueuedWrites() <= i {
			runtime.Gosched()
		}
	}
	endSync()
	clients.Wait()
}

// shows lists the documents of some keys, in one view.
func (c claimant) shows(keys ...string) string {
	v, err := c.View()
	noError(c.t, err)
	defer v.Close()
	var docs []string
	for _, key := range keys {
		doc, err := v.Get(key)
		noError(c.t, err)
		docs = append(docs, string(doc.Doc))
	}
	return strings.Join(docs, "|")
}

func putIfFree(key, doc string) api.Edit {
	return api.Edit{Op: api.Put, Key: key, Doc: []byte(doc), IfAbsent: true}
}

func plainEdit(op api.Op, key, doc string) api.Edit {
	return api.Edit{Op: op, Key: key, Doc: []byte(doc)}
}

func ifPresent(op api.Op, key, doc string) api.Edit {
	if op == api.Delete {
		return api.Edit{Op: op, Key: key, IfMatch: "*"}
	}
	return api.Edit{Op: op, Key: key, Doc: []byte(doc), IfMatch: "*"}
}

// awaitIn returns once so many goroutines are inside a function.
func awaitIn(function string, count int) {
	for stacks := make([]byte, 4<<20); ; runtime.Gosched() {
		if strings.Count(string(stacks[:runtime.Stack(stacks, true)]), function) >= count {
			return
		}
	}
}

// A rival arrives during the fsync of a local batch, and another claim is being judged when that ends.
func TestNoViewShowsABatchThatHasNotMetItsRivals(t *testing.T) {
	all := newClaimants(t, 2)
	ada, bea := all[0], all[1]
	bea.make(putIfFree("berth/1", `{"bea":1}`), putIfFree("berth/2", `{"bea":1}`))
	rival := bea.TakeOwn()
	bea.make(ifPresent(api.Patch, "a", `{"n":1}`))

	endSync := ada.syncs.stop(t, func() { ada.make(putIfFree("berth/2", `{"ada":1}`), putIfFree("berth/3", `{"ada":1}`)) })
	ada.take(rival)
	endJudging := ada.packReads.stop(t, func() { ada.take(bea.TakeOwn()) })
	for _, step := range []func(){endSync, endJudging} {
		step()
		if got, want := ada.shows("berth/1", "berth/2", "berth/3"), `{"bea":1}|{"bea":1}|`; got != want {
			t.Errorf("one view shows %s; want %s", got, want)
		}
	}
}

// A batch defends the creation of a document that it edits, if that is a transaction with no condition.
// So the writer must know the verdicts on its own latest transactions.
func TestABatchStandsWholeHoweverItIsCommitted(t *testing.T) {
	for _, how := range []string{"alone", "sharing an fsync", "while a claim is judged"} {
		t.Run(how, func(t *testing.T) {
			all := newClaimants(t, 2)
			ada, bea := all[0], all[1]
			ada.make(putIfFree("booking", `{"ship":"Old"}`))
			ada.make(ifPresent(api.Delete, "booking", ""))
			bea.take(ada.TakeOwn())

			writes := [][]api.Edit{
				{plainEdit(api.Put, "booking", `{"ship":"Ada"}`)},
				{putIfFree("crane", `{"for":"Ada"}`), plainEdit(api.Patch, "booking", `{"crane":7}`)},
			}
			end := func() {}
			if how == "while a claim is judged" {
				bea.make(ifPresent(api.Patch, "a", `{"n":1}`))
				end = ada.packReads.stop(t, func() { ada.take(bea.TakeOwn()) })
			}
			if how == "sharing an fsync" {
				ada.makeTogether(writes...)
			} else {
				ada.make(writes[0]...)
				ada.make(writes[1]...)
			}
			end()

			bea.make(putIfFree("booking", `{"ship":"Bea"}`))
			ada.take(bea.TakeOwn())
			bea.take(ada.TakeOwn())
			for _, c := range all {
				if got, want := c.shows("crane", "booking"), `{"for":"Ada"}|{"crane":7,"ship":"Ada"}`; got != want {
					t.Errorf("%s shows %s; want %s", c.cfg.Name, got, want)
				}
			}
		})
	}
}

// Claims have waited for the creation of their document, which now comes with no transaction.
// If clients had to wait for the judgement, the test would hang.
func TestClientsDoNotWaitWhileWokenClaimsAreJudged(t *testing.T) {
	all := newClaimants(t, 3)
	office, yard, here := all[0], all[1], all[2]
	office.make(plainEdit(api.Put, "booking", `{}`))
	creation := office.TakeOwn()
	yard.take(creation)
	yard.make(ifPresent(api.Patch, "booking", `{"berth":1}`), plainEdit(api.Delete, "a", "")) // only its verdict needs that key read
	here.take(yard.TakeOwn())

	endJudging := here.packReads.stop(t, func() { here.take(creation) })
	var checkpoint sync.WaitGroup
	checkpoint.Go(func() {
		if err := here.Checkpoint(t.Context()); err != nil {
			t.Error(err)
		}
	})
	awaitIn("(*Store).stopChanges", 1)
	here.make(putIfFree("weather", `{"wind":3}`))
	if got, want := here.shows("weather", "booking", "a"), `{"wind":3}||{}`; got != want {
		t.Errorf("meanwhile a view shows %s; want %s", got, want)
	}
	endJudging()
	checkpoint.Wait()
	if got, want := here.shows("weather", "booking", "a"), `{"wind":3}|{"berth":1}|`; got != want {
		t.Errorf("afterwards a view shows %s; want %s", got, want)
	}
}

// A node's replays share a budget. What goes to disk must give the same verdicts, in a fold and after
// a restart too. If it does not read back, the replay is made again.
func TestUndecidedClaimsGoToDiskAndAreJudgedTheSame(t *testing.T) {
	const batches, keys = 20, 50
	all := newClaimants(t, 2, func(cfg *store.Config) { cfg.Snapshot.ReplayBytes = 64 << 10 })
	book := func(c claimant, batch int) (edits []api.Edit) {
		for k := range keys {
			edits = append(edits, putIfFree(fmt.Sprint("berth/", batch, "/", k), fmt.Sprintf(`{"by":%q}`, c.cfg.Name)))
		}
		return edits
	}
	for batch := range batches { // they take turns at being first
		for _, c := range []claimant{all[batch%2], all[1-batch%2]} {
			c.make(book(c, batch)...)
		}
	}
	here := all[0]
	check := func(when string) {
		for batch := range batches {
			want := fmt.Sprintf(`{"by":"depot-%d"}`, batch%2)
			if got := here.shows(fmt.Sprint("berth/", batch, "/0"), fmt.Sprint("berth/", batch, "/", keys-1)); got != want+"|"+want {
				t.Fatalf("%s, batch %d shows as %s; want %s", when, batch, got, want)
			}
		}
	}
	here.take(all[1].TakeOwn())
	check("once they have met")
	if here.scratchBytes.Load() == 0 {
		t.Fatal("all of the replay stayed in memory")
	}

	here.garbles.Store(true)
	if _, err := here.Write([]api.Edit{ifPresent(api.Patch, "berth/0/0", `{"n":1}`), ifPresent(api.Patch, "berth/9/0", `{"n":1}`)}, ""); !errors.Is(err, spill.ErrLost) {
		t.Fatalf("a claim that was judged by a garbled file gave %v", err)
	}
	here.garbles.Store(false)
	before := here.scratchBytes.Load()
	if check("after a bad read"); here.scratchBytes.Load() == before {
		t.Error("the replay was not made again")
	}
	noError(t, here.Sync())
	here.crash()
	check("after a restart")
	noError(t, here.compact())
	check("after a fold")
}

func TestTheLoopDoesNotWaitLongForAJudgement(t *testing.T) {
	var slept atomic.Int64
	all := newClaimants(t, 2, func(cfg *store.Config) {
		cfg.Now = func() time.Time { return time.Unix(0, slept.Load()) }
		cfg.Sleep = func(d time.Duration) { slept.Add(int64(d)) }
	})
	here, peer := all[0], all[1]
	peer.make(ifPresent(api.Patch, "a", `{"n":1}`))
	claim := peer.TakeOwn()
	peer.make(unrelated)
	next := peer.TakeOwn()
	endJudging := here.packReads.stop(t, func() { here.take(claim) })
	if err := here.ApplyPromptly(next); !errors.Is(err, store.ErrJudging) {
		t.Errorf("while a job judges, the loop gets %v", err)
	}
	before := slept.Load()
	if err := here.ApplyPromptly(next); !errors.Is(err, store.ErrJudging) || slept.Load() != before {
		t.Errorf("the next frame waited %v for the same judgement, and got %v", time.Duration(slept.Load()-before), err)
	}
	endJudging()
	noError(t, here.ApplyPromptly(next))
}

// The loop used to judge such a run up to its limit, and then throw that away for a job to do again.
func TestTheLoopDoesNotBeginAJudgementThatItCannotEnd(t *testing.T) {
	const claims = 10
	for limit, fits := range map[int]bool{2 * claims: true, 2*claims - 1: false} {
		all := newClaimants(t, 2, func(cfg *store.Config) { cfg.MaxPromptTurns = limit })
		here, peer := all[0], all[1]
		for i := range claims {
			peer.make(putIfFree(fmt.Sprint("a/", i), `{}`))
		}
		run, before := peer.TakeOwn(), here.packCalls.Load()
		if err := here.ApplyPromptly(run); fits && err != nil || !fits && !errors.Is(err, crdt.ErrTooLong) {
			t.Fatalf("with %d turns, %d claims gave %v", limit, claims, err)
		}
		if reads := here.packCalls.Load() - before; fits != (reads > 0) {
			t.Errorf("with %d turns, it read the snapshot %d times for %d claims", limit, reads, claims)
		}
		here.take(run)
		if got := here.shows("a/0", "a/9"); got != "{}|{}" {
			t.Errorf("with %d turns, the claims show as %s", limit, got)
		}
	}
}
