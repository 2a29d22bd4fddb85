package replica

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// They may lie for hours, long after the tail has dropped them, and every node that starts asks for them.
func TestManyDormantChangesDoNotKeepARestartedNodeStale(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	a, b := s[0], s[1]
	a.node.Crash()
	b.node.Crash()
	a.tailBytes = 1
	a.start()

	const editor, changes = 7, 10_000
	birth := clock.Dot{Writer: 8, Seq: 1}
	var edits []crdt.Span
	for n := range clock.Seq(changes) {
		e := crdt.Entry{Incarnation: birth, Path: crdt.Path("").Member("f"), Kind: crdt.Value, Writer: editor, Seq: n + 1, Value: "1"}
		edits = append(edits, crdt.Span{Writer: editor, From: n, To: n + 1, Rows: string(crdt.AppendRow(nil, "k", &e))})
	}
	must(t, a.sync.Apply(edits))
	a.relay.Publish(edits)
	b.start()
	if !b.world.RunUntil(b.synced, time.Minute) {
		t.Fatal("b is still catching up")
	}
	must(t, a.Feed([]crdt.Span{{Writer: birth.Writer, To: birth.Seq}}))
	b.await("it shows them", func() bool { return b.store.Seq(editor) == changes })
	if got, want := b.entries("k"), a.entries("k"); len(got) != 1 || !reflect.DeepEqual(got, want) {
		t.Errorf("b has %+v, and a has %+v", got, want)
	}
}

func (d *depot) entries(key string) []crdt.Entry {
	v, err := d.store.RawView()
	must(d.t, err)
	defer v.Close()
	entries, err := v.Overlay.Get(key)
	must(d.t, err)
	return entries
}

// Its beaten values are withdrawn only after the swap, and a fellow would pass them on.
func TestAReturningDepotKeepsItsBacklogFromFellowsUntilItSwaps(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, d, e := s[0], s[3], s[4]
	d.writeBacklogAlone()
	a.world.Isolate(e.node)
	a.world.Run(time.Minute)
	a.increment("k")
	a.compactNow()
	awaitCurrent(s[:3]...)

	e.busyFor = 5 * time.Second // so that it stays on the old epoch
	d.busyFor = time.Second
	a.world.Heal()
	d.await("it swaps", func() bool {
		if d.epoch != a.epoch && d.relay.Stats().Scans > 0 {
			t.Fatal("it read its backlog for a fellow")
		}
		return d.epoch == a.epoch
	})
	d.busyFor, e.busyFor = 0, 0
	awaitCurrent(s...)
}

func TestAFellowsBacklogWaitsForTheBuilder(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, d, e := s[0], s[3], s[4]
	stayed := []*simnet.Node{a.node, s[1].node, s[2].node}
	a.world.Partition(stayed, []*simnet.Node{d.node}, []*simnet.Node{e.node})
	const backlog = 10_000
	for range backlog {
		d.increment("backlog")
	}
	for range 2 {
		a.increment("k")
		a.compactNow()
		awaitCurrent(s[:3]...)
	}

	a.world.Heal()
	a.world.Partition(append(stayed, e.node), []*simnet.Node{d.node})
	e.beforeJob = func() { // this phase may begin and end between two ticks
		if e.rejoin.Progress().Phase == rejoin.Fetching {
			e.busyFor = 25 * time.Second
		}
	}
	e.await("it has only the building left", e.rejoin.Building)
	a.world.Heal()
	a.world.Cut(stayed, []*simnet.Node{d.node})
	e.await("it is offered the backlog", func() bool { return e.relay.Offered(d.sync.self) })
	e.await("it swaps", func() bool {
		if e.epoch != a.epoch && e.store.Seq(d.sync.self) >= backlog {
			t.Fatal("it took in the backlog while it was building")
		}
		return e.epoch == a.epoch
	})
	e.busyFor = 0
	a.world.Heal()
	awaitCurrent(s...)
	if doc, _ := a.get("backlog"); doc != fmt.Sprintf(`{"n":%d}`, backlog) {
		t.Errorf("the backlog came to %s", doc)
	}
}

func TestOnlyANodeThatIsOfferedABacklogIsCatchingUp(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	c.writeBacklogAlone()
	a.world.Run(time.Minute)
	if current, alone := (candidates{Replica: a.Replica}).CatchingUp(), (candidates{Replica: c.Replica}).CatchingUp(); current || alone {
		t.Errorf("a current node says %v, and one that is alone %v", current, alone)
	}
	c.busyFor = time.Hour // so its run never comes
	a.world.Heal()
	a.await("it is behind", func() bool { return !a.synced() })
	if !(candidates{Replica: a.Replica}).CatchingUp() {
		t.Error("it would fetch a candidate beside the backlog")
	}
}

func TestASmallSwarmWithdrawsOnlyLongValuesBeforeTheyTravel(t *testing.T) {
	t.Parallel()
	for value, beatenRows := range map[string]int{"c": 1, strings.Repeat("c", 2*siftWorthBytes): 0} {
		s := newSwarm(t, "a", "b", "c")
		a, c := s[0], s[2]
		patch := func(d *depot, key, value string) {
			_, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Patch, Key: key, Doc: fmt.Appendf(nil, `{"f":%q}`, value)}}, "")
			must(t, err)
		}
		patch(a, "beaten", "first")
		patch(a, "kept", "first")
		patch(a, "sent", "first")
		awaitCurrent(s...)
		c.writeBacklogAlone()
		patch(c, "sent", value) // into a link that c does not yet know to be dead, so another depot may have it
		c.await("it has no link left", func() bool { return len(c.links) == 0 })
		patch(c, "beaten", value)
		patch(c, "kept", value)
		a.world.Run(time.Minute)
		patch(a, "beaten", "last")
		patch(a, "sent", "last")
		a.compactNow()

		a.world.Heal()
		a.await("it has the backlog", func() bool { return a.store.Seq(c.sync.self) > 10_000 })
		for key, rows := range map[string]int{"kept": 1, "sent": 1, "beaten": beatenRows} {
			if got := a.entries(key); len(got) != rows {
				t.Errorf("of the %s value of %d bytes, these travelled: %+v", key, len(value), got)
			}
		}
		c.await("it has listed the beaten ones", func() bool { return len(c.superseded) > 1 })
		if len(c.superseded) != 2 || c.superseded[0].Key != "beaten" || c.superseded[1].Key != "sent" || c.superseded[0].Value != strconv.Quote(value) {
			t.Errorf("it listed %+v", c.superseded)
		}
	}
}

func TestMergingWaitsWhileANodeCatchesUpUnlessTablesPileUp(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	c.node.Crash()
	a.increment("k")
	a.compactNow()
	c.overlay = overlay.Options{MemtableChanges: 10, MergeTables: 2}
	c.world.Isolate(c.node)
	c.start()
	c.world.Run(time.Second)
	c.busyFor = time.Minute // so that it does not get to its swap
	c.world.Heal()
	c.await("it fetches", c.expectsSwap)

	for written := 0; !c.chores.merge.running; written++ {
		if c.store.Health().Overlay.Tables > 2*maxUnmergedTables {
			t.Fatal("it never merges")
		}
		c.increment(fmt.Sprint("k", written))
		c.world.Run(20 * time.Millisecond)
	}
	if tables := c.store.Health().Overlay.Tables; tables <= maxUnmergedTables || c.calm() {
		t.Errorf("it merged %d tables; calm: %v", tables, c.calm())
	}
}

func TestABacklogWaitsForAnEpochThatWouldHaveItJudgedTwice(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	c.writeBacklogAlone()
	a.world.Run(time.Minute)
	for i := range 10 {
		_, err := a.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: fmt.Sprint(i), Doc: []byte(`{}`), IfAbsent: true}}, "")
		must(t, err)
	}
	awaitCurrent(s[:2]...)
	for _, d := range s[:2] {
		d.cfg.MaxUndecided, d.foldTakes = 10, 40*time.Second
	}
	before := a.epoch
	a.Compact(func(epoch.ID, error) {})
	a.await("it folds", func() bool { return a.epochs.folding })
	a.world.Heal()
	a.await("it is offered the backlog", func() bool { return a.relay.Offered(c.sync.self) })
	a.await("it swaps", func() bool {
		if a.epoch == before && a.store.Seq(c.sync.self) >= 10_000 {
			t.Fatal("it took in the backlog first")
		}
		return a.epoch != before
	})
	awaitCurrent(s...)
}

func (d *depot) claimCrane(edit api.Edit) {
	d.t.Helper()
	edit.Key = "crane"
	_, err := d.Front().Write(d.t.Context(), []api.Edit{edit}, "")
	must(d.t, err)
}

// fellAChain has the last depot make one small claim, which fells a long chain of the first's.
// It returns when that one's loop has left the judgement to a job. Nobody else has the claim yet.
func fellAChain(t *testing.T) (a, b, c *depot) {
	s := newSwarm(t, "a", "b", "c")
	a, b, c = s[0], s[1], s[2]
	a.world.Isolate(c.node)
	a.node.Crash()
	a.promptTurns = 20
	a.start()
	c.claimCrane(api.Edit{Op: api.Put, Doc: []byte(`{"by":"c"}`), IfAbsent: true})
	awaitCurrent(a, b)
	a.claimCrane(api.Edit{Op: api.Put, Doc: []byte(`{"by":"a"}`), IfAbsent: true})
	for i := range 50 {
		a.claimCrane(api.Edit{Op: api.Patch, Doc: fmt.Appendf(nil, `{"f%d":%d}`, i%2, i), IfMatch: "*"})
	}
	a.world.Heal()
	a.world.Partition([]*simnet.Node{b.node}, []*simnet.Node{c.node})
	a.await("a job has the rival claim", func() bool { return a.judgedAside > 0 })
	return a, b, c
}

func TestALongJudgementDoesNotRunOnTheLoop(t *testing.T) {
	t.Parallel()
	a, b, c := fellAChain(t)
	a.world.Heal()
	awaitCurrent(a, b, c)
	for _, d := range []*depot{a, b, c} {
		if doc, _ := d.get("crane"); doc != `{"by":"c"}` {
			t.Errorf("%s shows %s", d.node.Name, doc)
		}
	}
}

// The relay was refused the claim, and nobody will offer it again.
func TestWhatAJobHasJudgedIsPassedOnThoughItsSenderHasGone(t *testing.T) {
	t.Parallel()
	a, b, c := fellAChain(t)
	c.node.Crash()
	a.await("it shows the claim", func() bool { doc, _ := a.get("crane"); return doc == `{"by":"c"}` })
	b.await("it shows the claim", func() bool { doc, _ := b.get("crane"); return doc == `{"by":"c"}` })
}

// If the loop waited for the judgement, the test would hang.
func TestASwapDoesNotStopTheLoopForAJudgement(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	a, b := s[0], s[1]
	b.claimCrane(api.Edit{Op: api.Put, Doc: []byte(`{}`), IfAbsent: true})
	spans, snap, swaps := b.store.TakeOwn(), a.store.Snapshot(), a.stats.Swaps

	begun, goOn, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	a.onWall = sync.OnceFunc(func() {
		close(begun)
		<-goOn
	})
	go func() { ended <- a.store.Apply(spans) }()
	<-begun
	a.swap(snap)
	close(goOn)
	must(t, <-ended)
	a.await("it swaps", func() bool { return a.stats.Swaps == swaps+1 })
}

// Over satellites, the attempts to rescue its ballot go on for more than a minute.
func TestRunsDoNotWaitForAnEpochThatHasNoQuorum(t *testing.T) {
	t.Parallel()
	s := overSatellites(t, 5)
	a, away := s[0], s[4]
	away.writeBacklogAlone()
	a.world.Run(time.Minute)
	a.claimCrane(api.Edit{Op: api.Put, Doc: []byte(`{}`), IfAbsent: true})
	awaitCurrent(s[:4]...)
	for _, d := range s[1:4] {
		d.foldTakes = time.Hour
	}
	before := a.epoch
	a.Compact(func(epoch.ID, error) {})
	a.await("it has folded", func() bool { return a.compact.Imminent() && !a.epochs.folding })
	for _, d := range s[1:4] {
		d.node.Crash()
	}
	a.cfg.MaxUndecided = 1
	a.world.Heal()
	a.world.Await("it takes in the backlog", time.Minute, s[:1], func(*depot) bool { return a.store.Seq(away.sync.self) >= 10_000 })
	if a.epoch != before {
		t.Error("the epoch had a quorum after all")
	}
}

func TestAVoterThatTakesNoRunsDoesNotWaitForThemToFold(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b, c := s[0], s[1], s[2]
	a.world.Isolate(c.node)
	c.claimCrane(api.Edit{Op: api.Put, Doc: []byte(`{}`), IfAbsent: true})
	c.cfg.MaxUndecided = 1
	for i := range 10_000 {
		a.increment(fmt.Sprint("k", i))
	}
	a.world.Run(time.Minute)
	before := a.epoch
	b.foldTakes = time.Hour
	a.Compact(func(epoch.ID, error) {})
	b.await("it folds", func() bool { return b.epochs.folding })
	b.node.Crash()
	a.await("the hash is proposed", func() bool { return a.compact.Status().Accepted > 0 })
	a.world.Heal()
	c.await("it holds runs back", func() bool { return c.stage() == api.StagePreparing && !c.relay.CaughtUp() })
	a.world.Await("the epoch is committed", 20*time.Second, s[:1], func(*depot) bool { return a.epoch != before })
}
