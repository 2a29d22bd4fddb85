package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func scans(s Stats) uint64    { return s.Scans }
func bytesOut(s Stats) uint64 { return s.BytesOut }

// line joins the nodes one after another, and lets the links come up.
func line(t testing.TB, size int, path simnet.Path, cfg sizes) *swarm {
	s := newSwarm(t, 1, size, path, cfg)
	for i := 1; i < size; i++ {
		s.nodes[i].join(s.nodes[i-1])
	}
	s.Run(time.Second)
	return s
}

// busy is a swarm under load, whose trees have settled.
func busy(t *testing.T) (s *swarm, stop func()) {
	t.Parallel()
	s = newSwarm(t, 1, 16, simnet.LEO, sizes{})
	s.rings(3, s.nodes)
	stop = s.load(s.nodes, 5)
	s.Run(8 * time.Second)
	s.watchLag(s.nodes)
	return s, stop
}

// staysCaughtUp fails the test if any of the nodes ever says otherwise.
func (s *swarm) staysCaughtUp(nodes []*node) {
	s.every(200, func() {
		for _, n := range nodes {
			if !n.CaughtUp() {
				s.t.Fatalf("%s is not caught up at %v", n.Name, s.Elapsed())
			}
		}
	})
}

// TestConvergesThroughAnything relies on the store to fail at a gap or a repeat.
// It ends with a wait too short for the slowest timers to be what saves it.
func TestConvergesThroughAnything(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, seed, 6, simnet.LEO, sizes{TailBytes: 300 << (seed % 8), RunBytes: 400, ChunkBytes: 64, SmallGap: 1 << (seed % 6)})
			s.Ring(s.nodes)
			cuts := []clock.Vector{nil, nil}
			stopLoad, stopFaults := s.load(s.nodes, 4), s.every(5, func() { cuts = s.fault(cuts) })
			s.Run(12 * time.Second)
			stopLoad()
			stopFaults()
			s.Heal()
			for _, n := range s.nodes {
				n.refuse, n.noRuns = nil, nil
				if newest := uint64(len(cuts) - 1); n.epoch.Number < newest {
					n.swap(newest, cuts[newest])
				}
			}
			s.Ring(s.nodes)
			s.await(s.nodes, 8*time.Second)
			s.Run(2 * time.Second)
			for _, n := range s.nodes {
				if !n.CaughtUp() || n.gaps() != 0 || n.backfills() != 0 {
					t.Errorf("%s has everything, yet: caught up %v, %d gaps, %+v", n.Name, n.CaughtUp(), n.gaps(), n.Stats())
				}
			}
		})
	}
}

// fault does one random thing to one node. cuts has each epoch's, by number.
func (s *swarm) fault(cuts []clock.Vector) []clock.Vector {
	r := s.Rand()
	n, newest := s.nodes[r.IntN(len(s.nodes))], uint64(len(cuts)-1)
	switch links := n.sortedLinks(); r.IntN(12) {
	case 0:
		if len(links) > 0 {
			n.Close(links[r.IntN(len(links))])
		}
	case 1:
		if other := s.nodes[r.IntN(len(s.nodes))]; other != n {
			n.join(other)
		}
	case 2:
		s.Isolate(n.Node)
	case 3:
		s.Heal()
	case 4:
		n.refuse = []error{nil, errors.New("disk full")}[r.IntN(2)]
		n.noRuns = []error{nil, errors.New("read error")}[r.IntN(2)]
	case 5:
		for _, d := range n.clock.Dots() {
			if d.Writer != n.writer {
				n.clock[d.Writer] = max(d.Seq/2, n.cut[d.Writer])
			}
		}
		n.Reset()
	case 6:
		if n.epoch.Number == newest {
			cuts = append(cuts, n.Clock())
			n.swap(newest+1, cuts[newest+1])
		}
	default:
		if n.epoch.Number < newest {
			n.swap(newest, cuts[newest])
		}
	}
	return cuts
}

func TestEachChangeArrivesOnceAndIdleLinksAreSilent(t *testing.T) {
	s, stop := busy(t)
	s.staysCaughtUp(s.nodes)
	s.nodes[0].join(s.nodes[1])
	s.Run(8 * time.Second)
	if wasted, lag := s.wastedShare(), s.lag(0.99); wasted > 0.02 || lag > 600*time.Millisecond {
		t.Errorf("%.1f%% repeats, p99 lag %v", 100*wasted, lag)
	}
	stop()
	s.Run(3 * time.Second)
	sent := s.sum(bytesOut)
	s.Run(10 * time.Second)
	if more := s.sum(bytesOut) - sent; more != 0 || s.sum(scans) != 0 {
		t.Errorf("%d bytes while idle, %d scans", more, s.sum(scans))
	}
}

func TestLightTrafficCrossesAHopInATick(t *testing.T) {
	s := line(t, 5, simnet.LAN, sizes{})
	s.nodes[0].write()
	s.await(s.nodes, time.Second)
	s.Run(time.Second)
	s.nodes[0].write()
	dot := clock.Dot{Writer: s.nodes[0].writer, Seq: 2}
	if s.nodes[0].Acked(dot) {
		t.Error("acknowledged before it was sent")
	}
	s.await(s.nodes, 4*30*time.Millisecond)
	if !s.nodes[0].Acked(dot) {
		t.Error("not acknowledged, though all have it")
	}
}

// TestRolloutKeepsTreesAndTail plays 60 rollouts of each kind. None may cost a scan
// or a stall, or make a node stale.
//
// With random loss the worst delivery is luck: a change that is lost twice on its way
// takes over a second, rollout or not (journal 28). So the tight bounds on the worst
// are for no loss, and for one loss that is placed in the midst of the rollout.
func TestRolloutKeepsTreesAndTail(t *testing.T) {
	for name, c := range map[string]struct {
		loss        float64
		oneLoss     bool
		p999, worst time.Duration
	}{
		"no loss":     {0, false, 700 * time.Millisecond, 700 * time.Millisecond},
		"one loss":    {0, true, time.Second, time.Second},
		"random loss": {0.01, false, time.Second, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pooled := swarm{t: t, lags: make([]int, c.worst/lagGrain)}
			for seed := uint64(1); seed <= 60; seed++ {
				s := rollOut(t, seed, c.loss, c.oneLoss)
				if lag := s.lag(1); lag > c.worst {
					t.Fatalf("seed %d: a delivery took %v", seed, lag)
				}
				for i, count := range s.lags {
					pooled.lags[i] += count
				}
				s.await(s.nodes, time.Second)
			}
			if lag := pooled.lag(0.999); lag > c.p999 {
				t.Errorf("p99.9 lag %v", lag)
			}
		})
	}
}

func rollOut(t *testing.T, seed uint64, loss float64, oneLoss bool) *swarm {
	s := newSwarm(t, seed, 16, simnet.LEO, sizes{})
	s.rings(3, s.nodes)
	s.load(s.nodes, 5)
	s.Run(8 * time.Second)
	for _, n := range s.nodes {
		n.Path.Loss = loss
	}
	s.Run(2 * time.Second)
	s.watchLag(s.nodes)
	s.staysCaughtUp(s.nodes)
	countStalls := func() uint64 { return s.sum(func(s Stats) uint64 { return s.Stalls }) }
	cut, before := s.nodes[0].Clock(), countStalls()
	for _, n := range s.nodes {
		s.After(time.Duration(s.Rand().IntN(300))*time.Millisecond, func() {
			// A write that the store shows before the relay hears of it.
			early := n.edit(n.depot)
			n.swap(2, cut)
			n.Publish([]crdt.Span{early})
		})
	}
	if oneLoss { // on every link of one node, which TCP mends in its timeout and a round trip
		s.After(time.Duration(s.Rand().IntN(300))*time.Millisecond, func() {
			s.Cut([]*simnet.Node{s.nodes[1].Node}, s.Nodes())
			s.After(200*time.Millisecond+2*simnet.LEO.Delay, s.Heal)
		})
	}
	s.Run(4 * time.Second)
	if stalls := countStalls() - before; s.sum(scans) != 0 || stalls != 0 {
		t.Errorf("seed %d: %d scans, %d stalls", seed, s.sum(scans), stalls)
	}
	return s
}

func TestNothingCrossesEpochs(t *testing.T) {
	s := line(t, 2, simnet.LEO, sizes{})
	a, b := s.nodes[0], s.nodes[1]
	s.load(s.nodes, 100)
	s.Run(2 * time.Second)
	cut := b.Clock()
	b.swap(2, cut) // with a's frames on their way
	own := b.clock[b.writer]
	s.Run(rolloutGrace + time.Second)
	if b.clock[a.writer] != cut[a.writer] || a.clock[b.writer] > own || a.CaughtUp() || b.CaughtUp() {
		t.Errorf("cut %v; a has %v, b has %v; caught up: %v, %v", cut, a.clock, b.clock, a.CaughtUp(), b.CaughtUp())
	}
	a.swap(2, cut)
	s.await(s.nodes, time.Second)
}

func TestStuckNeighbourHoldsUpNobody(t *testing.T) {
	s, _ := busy(t)
	stuck, rest := s.nodes[0], s.nodes[1:]
	stuck.Pause()
	s.watchLag(rest)
	s.Run(6 * time.Second)
	if lag := s.lag(1); lag > 3*time.Second {
		t.Errorf("worst lag %v", lag)
	}
	stuck.Resume()
	s.await(s.nodes, 3*time.Second)
}

func TestDeadLinkQueuesLittle(t *testing.T) {
	s := line(t, 2, simnet.LAN, sizes{})
	a := s.nodes[0]
	a.write()
	s.Run(time.Second)
	s.Isolate(a.Node)
	for range 60 {
		a.Publish([]crdt.Span{a.blob(1, 50_000)})
		s.Run(50 * time.Millisecond)
	}
	if queued := a.Queued(a.sortedLinks()[0]); queued > maxLiveQueue+2*maxLiveBytes {
		t.Errorf("%d bytes queued", queued)
	}
	s.Heal()
	s.await(s.nodes, 10*time.Second)
}

func TestThinUplinkShedsFollowers(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 16, simnet.LEO, sizes{})
	thin := s.nodes[0]
	thin.transfer.Uplink = uplink.New(thin.Node, 2000)
	s.rings(3, s.nodes)
	s.load(s.nodes, 5)
	s.Run(15 * time.Second)
	relayed := func(n *node) (feeds int) {
		for _, w := range n.writers {
			for _, sub := range w.subscriptions {
				if sub.state == sending && w.id != n.writer {
					feeds++
				}
			}
		}
		return feeds
	}
	all := 0
	for _, n := range s.nodes {
		all += relayed(n)
	}
	if mean := all / len(s.nodes); relayed(thin) > mean/4 {
		t.Errorf("the thin node feeds %d, the mean is %d", relayed(thin), mean)
	}
}

// When every uplink is three quarters full, no neighbour is a better source than
// another. Each needless switch repeats some changes, and so fills the links further.
func TestSubscriptionsSettleWhenAllUplinksAreBusy(t *testing.T) {
	t.Parallel()
	path := simnet.LEO
	path.UplinkBytesPerSec = 22_000
	s := newSwarm(t, 1, 30, path, sizes{})
	s.rings(4, s.nodes)
	s.load(s.nodes, 40)
	s.Run(6 * time.Second)

	p := s.period(s.nodes)
	s.Run(3 * time.Second)
	_, repeated := p.each(func(s Stats) uint64 { return s.WastedSpans })
	_, received := p.each(func(s Stats) uint64 { return s.SpansIn })
	if repeated > 0.03*received {
		t.Errorf("a node received %.0f spans, of which %.0f were repeats", received, repeated)
	}
}

func TestBacklogSpreadsLikeATorrent(t *testing.T) {
	t.Parallel()
	const size, returning, runBytes, uplink = 24, 12, 40_000, 100_000
	path := simnet.LEO
	path.UplinkBytesPerSec = uplink
	s := newSwarm(t, 1, size, path, sizes{ChunkBytes: 2000})
	back, stayed := s.nodes[:returning], s.nodes[returning:]
	s.seed(back, runBytes, false)
	s.rings(2, stayed)
	s.load(s.nodes, 2)
	s.Run(3 * time.Second)
	s.watchLag(stayed)
	s.rings(3, s.nodes)
	s.Run(2 * time.Second)
	if i := slices.IndexFunc(s.nodes, (*node).CaughtUp); i >= 0 {
		t.Errorf("%s is caught up in the midst of it", s.nodes[i].Name)
	}
	const needed = returning * runBytes * (size - 1)
	s.await(s.nodes, 2*needed/size*time.Second/uplink-2*time.Second) // twice the floor
	got := s.sum(func(s Stats) uint64 { return s.RunBytesIn })
	if lag := s.lag(0.99); got > needed*105/100 || s.sum(scans) != returning || lag > time.Second {
		t.Errorf("%d bytes of runs for %d, %d scans, p99 lag %v", got, needed, s.sum(scans), lag)
	}
}

func TestOneScanServesEveryWriter(t *testing.T) {
	s := newSwarm(t, 1, 30, simnet.LEO, sizes{})
	s.seed(s.nodes[:20], 100, true)
	s.nodes[20].join(s.nodes[0])
	s.nodes[21].join(s.nodes[0])
	s.await(s.nodes[:22], 3*time.Second)
	if s.sum(scans) != 1 {
		t.Errorf("%d scans", s.sum(scans))
	}
}

func TestLargeGapIsSentAsSingleChangesWhileTheTailHasThem(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
	for range 3 * defaultSmallGap {
		s.nodes[0].write()
	}
	s.nodes[1].join(s.nodes[0])
	s.await(s.nodes, 2*time.Second)
	if got := s.nodes[1].Stats(); got.SpansIn != 3*defaultSmallGap {
		t.Errorf("%+v", got)
	}
}

func TestLongGapIsSentAsARunThoughTheTailHasIt(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
	for range 3 * longGap * defaultSmallGap {
		s.nodes[0].write()
	}
	s.nodes[1].join(s.nodes[0])
	s.await(s.nodes, 2*time.Second)
	if got := s.nodes[1].Stats(); got.SpansIn != 1 || got.RunsIn != 1 {
		t.Errorf("%+v", got)
	}
}

// A run that crosses a swap is dropped, but the notice behind it still says that the gap is closed.
func TestLongGapIsSentAsARunThoughASwapSpoilsTheFirst(t *testing.T) {
	spoilt := 0
	for wait := time.Duration(0); wait < 1500*time.Millisecond; wait += 25 * time.Millisecond {
		s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
		for range 2 * longGap * defaultSmallGap {
			s.nodes[0].write()
		}
		s.nodes[1].join(s.nodes[0])
		s.Run(wait)
		s.nodes[1].swap(2, nil)
		s.Run(200 * time.Millisecond)
		s.nodes[0].swap(2, nil)
		s.await(s.nodes, 2*time.Second)
		got := s.nodes[1].Stats()
		if got.SpansIn != 1 {
			t.Errorf("with a swap after %v: %+v", wait, got)
		}
		if got.WastedRunBytes > 0 {
			spoilt++
		}
	}
	if spoilt == 0 {
		t.Error("no run crossed the swap")
	}
}

func TestWorkingSourceIsNotTradedForARun(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LAN, sizes{})
	origin, follower, returned := s.nodes[0], s.nodes[1], s.nodes[2]
	origin.Path.Delay = 400 * time.Millisecond
	follower.join(origin)
	s.load(s.nodes[:1], 50)
	s.Run(8 * time.Second)
	// The returned node is near, and ahead, but has nothing in its tail.
	returned.clock = origin.Clock()
	returned.Reset()
	follower.byWriter[origin.writer].source.distance += 2 * sureMargin // so that the switch is not left to chance
	returned.join(follower)
	s.Run(2 * time.Second)
	if got := follower.Stats(); got.Switches == 0 || got.RunsIn != 0 {
		t.Errorf("%+v", got)
	}
}

// In a storm every link is full at times, and late with some writer.
func TestAPassingQueueIsNoReasonToLeaveASource(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	origin, follower, other := s.nodes[0], s.nodes[1], s.nodes[2]
	follower.join(origin)
	other.join(origin)
	other.join(follower)
	s.load(s.nodes[:1], 50)
	s.Run(10 * time.Second)
	w := follower.byWriter[origin.writer]
	source := w.source
	source.peer.roundTrip += 10 * sureMargin
	source.peer.backOffUntil = s.Now().Add(backOffTime)
	for _, rival := range w.subscriptions {
		rival.has = w.have + 1
		follower.in.consider(rival, s.Now())
	}
	if w.source != source {
		t.Errorf("it left %s for %s", source.peer.depot, w.source.peer.depot)
	}
}

func TestSpanLongerThanAFrameNeedsNoScan(t *testing.T) {
	s := line(t, 3, simnet.LAN, sizes{})
	a := s.nodes[0]
	a.write()
	s.Run(time.Second)
	a.Publish([]crdt.Span{a.blob(1, 3*host.MaxFrameBytes)})
	a.write()
	s.await(s.nodes, 2*time.Second)
	if s.sum(scans) != 0 {
		t.Errorf("%d scans", s.sum(scans))
	}
}

func TestFetchLeavesANeighbourThatCannotServeIt(t *testing.T) {
	for name, spoil := range map[string]func(*node){
		"silent":      func(n *node) { n.Pause() },
		"bad disk":    func(n *node) { n.noRuns = errors.New("read error") },
		"trickling":   func(n *node) { n.Path.UplinkBytesPerSec = 2000 },
		"a new epoch": func(n *node) { n.swap(2, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 3, simnet.LEO, sizes{ChunkBytes: 1000})
			bad, good, asker := s.nodes[0], s.nodes[1], s.nodes[2]
			s.seed(s.nodes[:2], 200_000, true)
			asker.join(bad)
			s.RunUntil(func() bool { return asker.backfills() == 2 }, time.Second)
			spoil(bad)
			asker.join(good)
			s.await([]*node{asker}, 15*time.Second)
		})
	}
}

func TestRepairDiscardsTheScanThatItInterrupted(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LAN, sizes{})
	a, b := s.nodes[0], s.nodes[1]
	s.seed(s.nodes[:1], 100, false)
	a.store = repairedMidScan{a}
	b.join(a)
	s.await(s.nodes, time.Second)
	if s.sum(scans) != 2 {
		t.Errorf("%d scans: what was read before the repair must be read again", s.sum(scans))
	}
}

type repairedMidScan struct{ *node }

func (r repairedMidScan) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	r.store = r.node
	r.Reset()
	return r.node.Runs(ctx, after)
}

func TestOnlyMalformedSpansBlameTheLink(t *testing.T) {
	s := line(t, 2, simnet.LAN, sizes{})
	a, b := s.nodes[0], s.nodes[1]
	b.refuse = errors.New("disk full")
	a.write()
	s.Run(maxSteadyLag + time.Second)
	if b.blamed != 0 || b.CaughtUp() || b.gaps() == 0 {
		t.Errorf("with a full disk: blamed %d links, caught up %v, %d gaps", b.blamed, b.CaughtUp(), b.gaps())
	}
	b.refuse = nil
	s.await(s.nodes, 7*time.Second)

	b.refuse = fmt.Errorf("bad row: %w", wire.ErrMalformed)
	a.write()
	s.Run(time.Second)
	if b.blamed != 1 {
		t.Errorf("with a bad span: blamed %d links", b.blamed)
	}
}

func TestFinishedWritersAreForgotten(t *testing.T) {
	s := line(t, 3, simnet.LAN, sizes{})
	s.nodes[0].write()
	for number := uint64(2); number < 7; number++ {
		s.Run(time.Second)
		for _, n := range s.nodes {
			n.swap(number, s.all())
		}
	}
	if writers := s.sum(func(s Stats) uint64 { return uint64(s.Writers) }); writers != 0 {
		t.Errorf("%d streams are left", writers)
	}
	s.nodes[0].write()
	s.await(s.nodes, time.Second)
}

// lenient is a store that takes anything.
type lenient struct{ *node }

func (lenient) Apply([]crdt.Span) error { return nil }

// FuzzReceive feeds frames to a node that has a tail, a run and a follower.
func FuzzReceive(f *testing.F) {
	start := func(t testing.TB, alter func(_, _ *simnet.Node, f host.Frame) host.Frame) *swarm {
		s := newSwarm(t, 1, 3, simnet.LAN, sizes{})
		s.Alter = alter
		s.seed(s.nodes[1:2], 50, false)
		s.nodes[0].join(s.nodes[1])
		s.nodes[0].join(s.nodes[2])
		s.load(s.nodes, 10)
		s.Run(300 * time.Millisecond)
		return s
	}
	var previous []byte
	start(f, func(_, _ *simnet.Node, frame host.Frame) host.Frame {
		f.Add(previous, frame.Body)
		previous = frame.Body
		return frame
	})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := start(t, func(_, _ *simnet.Node, f host.Frame) host.Frame { return f })
		for _, n := range s.nodes {
			n.store, n.noRuns = lenient{n}, errors.New("no scans")
			n.clock = clock.Vector{}
		}
		n := s.nodes[0]
		link := n.sortedLinks()[0]
		if n.Relay.Receive(link, first) != nil || n.Relay.Receive(link, second) != nil {
			n.Close(link)
		}
		s.Run(200 * time.Millisecond)
	})
}

func TestAReturningNodeAsksAsItSwaps(t *testing.T) {
	const roundTrip = time.Second
	s := newSwarm(t, 1, 2, simnet.Path{Delay: roundTrip / 2}, sizes{})
	stayed, returning := s.nodes[0], s.nodes[1]
	stayed.swap(2, nil)
	stayed.write()
	returning.join(stayed)
	s.Run(5 * roundTrip)
	returning.swap(2, nil)
	s.await(s.nodes, roundTrip*5/4)
}

func (n *node) gaps() int { return len(maps.Collect(n.Gaps())) }
