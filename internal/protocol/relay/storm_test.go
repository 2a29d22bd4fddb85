package relay

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// A storm is the network's side of the main job: a third of the depots return at once. It has the real mesh, relay
// and scheduler. Snapshots and stores are stand-ins, with the sizes and processor times of `freight` at full size.
const (
	stormRanges, stormRangeBytes        = 1125, 21_000
	stormBacklogBytes, stormMissedBytes = 15_000_000, 7_000_000
	stormChangesPerSec, stormLiveBytes  = 50, 200_000 // of each depot; a second, of the swarm

	stormBuildTime, stormScanTime = 3 * time.Millisecond, 600 * time.Millisecond
	stormPackTime                 = 400 * time.Nanosecond // for each byte
)

type storm struct {
	*swarm
	depots, back, stayed []*stormDepot
	lonely               []*stormDepot // of back, those that meet no fellow and few others, as some real nodes do
	shrink               int
	difference           transfer.Blob
	healedAt             time.Duration
}

// stormDepot is a node that finds its own neighbours, and fetches the newest epoch.
type stormDepot struct {
	*node
	storm *storm
	mesh  *mesh.Mesh
	self  mesh.Self
	// slowness multiplies the time that its work takes, which it does in turn until busyUntil.
	slowness  float64
	busyUntil time.Duration
	jobTook   time.Duration

	snapshot         *transfer.Set
	fetching         bool
	built            map[int]bool
	metAt, swappedAt time.Duration
	convergedAt      time.Duration
}

// newStorm returns a swarm that is about to heal. The links and all sizes are shrink times smaller than the real ones.
func newStorm(t testing.TB, seed uint64, size, away, shrink int, path simnet.Path) *storm {
	return newStormWithTails(t, seed, size, away, shrink, path, []clock.Seq{100_000})
}

// newStormWithTails is told how many changes the depots that stayed have made since the cut. It deals those in turn.
func newStormWithTails(t testing.TB, seed uint64, size, away, shrink int, path simnet.Path, tails []clock.Seq) *storm {
	path.UplinkBytesPerSec /= int64(shrink)
	path.DownlinkBytesPerSec /= int64(shrink)
	s := &storm{swarm: newSwarm(t, seed, 0, path, sizes{}), shrink: shrink, difference: transfer.NewBlob(strings.Repeat("d", stormRangeBytes))}
	var members []mesh.Member
	var voters []epoch.Voter
	for i := range size {
		members = append(members, mesh.Member{Name: fmt.Sprintf("n%04d", i), Addr: fmt.Sprintf("10.0.%d.%d:7000", i/250, i%250+1), Hub: true})
		voters = append(voters, epoch.Voter{Name: members[i].Name})
	}
	for i, m := range members {
		n := &node{Node: s.AddNode(m.Name, m.Addr), swarm: s.swarm, writer: codectest.Writer(i), depot: &codectest.Depot{}, clock: clock.Vector{}, scanRoom: size}
		d := &stormDepot{node: n, storm: s, self: mesh.Self{Genesis: epoch.Hash{1}, Voters: voters}, slowness: 1 + s.Rand().Float64(), built: map[int]bool{}}
		scheduler := transfer.New(n.Node, transfer.Config{UplinkBytesPerSec: path.UplinkBytesPerSec})
		scheduler.Register(host.TopicRejoin, d)
		d.snapshot = scheduler.Open(host.TopicRejoin, "epoch", d)
		d.snapshot.Urgent = true
		n.Relay = New(stormHost{n.Node, d}, Config{Self: n.writer}, d, scheduler)
		d.mesh = mesh.New(n.Node, mesh.Config{Name: m.Name, Advertise: m.Addr}, d)
		d.enter(1)
		d.mesh.SetMembers(members)
		n.Start(d)
		s.nodes, s.depots = append(s.nodes, n), append(s.depots, d)
	}
	s.back, s.stayed = s.depots[:away], s.depots[away:]
	s.Run(5*time.Second + 20*path.Delay)
	s.CutOff(s.nodes[:away]...)
	s.Run(60*time.Second + 20*path.Delay)
	s.seedChanges(s.nodes[away:], tails, stormMissedBytes/shrink/(size*2/3), true)
	s.seed(s.nodes[:away], stormBacklogBytes/shrink/(size/3), false)
	for _, d := range s.stayed {
		d.enter(4)
	}
	s.write(s.stayed)
	s.Run(5*time.Second + 20*path.Delay)
	return s
}

// write has each depot make its changes in one span every half second, which a process can carry to 600 nodes.
func (s *storm) write(depots []*stormDepot) {
	random := rand.NewChaCha8([32]byte{})
	value := make([]byte, stormLiveBytes*s.depots[0].Path.UplinkBytesPerSec/simnet.LEO.UplinkBytesPerSec/int64(2*len(s.depots)))
	s.every(float64(2*len(depots)), func() {
		d := depots[s.Rand().IntN(len(depots))]
		_, _ = random.Read(value)
		span := crdt.Span{Writer: d.writer, From: d.clock[d.writer], To: d.clock[d.writer] + stormChangesPerSec/2}
		span.Rows = string(crdt.AppendRow(nil, "live", &crdt.Entry{Writer: d.writer, Seq: span.To, Value: string(value)}))
		d.Publish([]crdt.Span{d.record(span)})
	})
}

// heal plays the storm until all have what was written before it, and returns how long that took.
func (s *storm) heal() time.Duration {
	s.Heal()
	for _, lonely := range s.lonely {
		for _, other := range s.depots[:len(s.depots)*2/3] {
			if other != lonely {
				s.Cut([]*simnet.Node{lonely.Node}, []*simnet.Node{other.Node})
			}
		}
	}
	s.healedAt = s.Elapsed()
	want := s.all()
	s.write(s.back)
	for left := slices.Clone(s.depots); len(left) > 0; {
		if s.Run(100 * time.Millisecond); s.since() > 3*time.Minute {
			s.t.Fatalf("%s still lacks %v", left[0].Name, want.Beyond(left[0].clock))
		}
		left = slices.DeleteFunc(left, func(d *stormDepot) bool {
			d.convergedAt = s.since()
			return d.node.epoch.Number > 1 && d.clock.Includes(want)
		})
	}
	return s.since()
}

func (s *storm) since() time.Duration { return s.Elapsed() - s.healedAt }

func (d *stormDepot) enter(number uint64) {
	d.swap(number, nil)
	d.self.Epoch = d.node.epoch
	d.mesh.SetSelf(d.self)
	if number > 1 {
		d.snapshot.HaveAll()
	}
}

// work calls done once the processor has had that long for it.
func (d *stormDepot) work(took time.Duration, done func()) {
	now := d.storm.Elapsed()
	d.busyUntil = max(d.busyUntil, now) + time.Duration(d.slowness*float64(took))
	d.After(d.busyUntil-now, done)
}

type stormHost struct {
	*simnet.Node
	d *stormDepot
}

func (h stormHost) Go(work func(context.Context), done func()) {
	var took time.Duration
	h.Node.Go(func(ctx context.Context) {
		h.d.jobTook = 0
		work(ctx)
		took = h.d.jobTook
	}, func() {
		if took == 0 {
			done()
		} else {
			h.d.work(took, done)
		}
	})
}

func (d *stormDepot) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	runs, err := d.node.Runs(ctx, after)
	d.jobTook += stormScanTime
	for _, run := range runs {
		d.jobTook += stormPackTime * time.Duration(len(run.Rows)*d.storm.shrink)
	}
	return runs, err
}

func (d *stormDepot) MaySendRuns() bool { return d.mesh.Newest() == d.node.epoch }

func (d *stormDepot) Tick() {
	d.mesh.Tick()
	state := api.StateCurrent
	if d.fetching && (!d.MaySendRuns() || !d.CaughtUp()) {
		state = api.StateRejoining
	}
	if state != d.self.State {
		d.self.State = state
		d.mesh.SetSelf(d.self)
	}
	if !d.fetching && !d.MaySendRuns() {
		d.fetching, d.metAt = true, d.storm.since()
		for i := range stormRanges / d.storm.shrink {
			d.snapshot.Want(transfer.Piece{Index: i})
		}
	}
	if done := time.Duration(len(d.built)); done > 0 && !d.MaySendRuns() {
		d.ExpectSwap(d.mesh.Newest(), clock.Vector{}, (d.storm.since()-d.metAt)*(time.Duration(stormRanges/d.storm.shrink)-done)/done, d.mesh.RoundTrip())
	}
	d.node.Tick()
}

func (d *stormDepot) LinkUp(link host.Link, peer host.Peer) { d.mesh.LinkUp(link, peer) }
func (d *stormDepot) LinkDown(link host.Link)               { d.mesh.LinkDown(link) }
func (d *stormDepot) NeighbourDown(link host.Link)          { d.DropNeighbour(link) }

func (d *stormDepot) NeighbourChanged(n mesh.Neighbour) {
	d.SetNeighbour(n.Link, n.Name, n.Version, n.Epoch)
	if d.node.epoch.Number == 1 && d.storm.healedAt > 0 && !d.snapshot.Told(n.Link) {
		d.snapshot.Tell(n.Link)
	}
	if d.node.epoch.Number < n.Epoch.Number {
		d.snapshot.Assume(n.Link)
	}
}

func (d *stormDepot) Receive(link host.Link, f host.Frame) {
	var err error
	switch d.mesh.Heard(link); f.Topic {
	case host.TopicMesh:
		err = d.mesh.Receive(link, f.Body)
	case host.TopicRelay:
		err = d.Relay.Receive(link, f.Body)
	default:
		err = d.transfer.Receive(link, f)
	}
	if err != nil {
		d.storm.t.Errorf("%s refused a good frame: %v", d.Name, err)
	}
}

func (d *stormDepot) Joined(host.Link, string) error {
	d.snapshot.TellPeers()
	return nil
}

func (d *stormDepot) Read(p transfer.Piece) (transfer.Blob, transfer.Availability) {
	if d.node.epoch.Number == 1 && !d.built[p.Index] {
		return transfer.Blob{}, transfer.Lacking
	}
	return d.storm.difference, transfer.Ready
}

func (d *stormDepot) Accepts() bool { return true }
func (d *stormDepot) Began()        {}
func (d *stormDepot) Damaged()      {}

func (d *stormDepot) Deliver(p transfer.Piece, _ transfer.Blob, _ string) {
	d.work(stormBuildTime*time.Duration(d.storm.shrink), func() {
		d.snapshot.Have(p.Index)
		if d.built[p.Index] = true; len(d.built) == stormRanges/d.storm.shrink {
			d.swappedAt = d.storm.since()
			d.enter(4)
		}
	})
}

// spread describes a figure of some depots by its least, median and greatest.
func spread[T int | time.Duration](depots []*stormDepot, of func(*stormDepot) T) string {
	var all []T
	for _, d := range depots {
		all = append(all, of(d))
	}
	slices.Sort(all)
	return fmt.Sprint(all[0], " / ", all[len(all)/2], " / ", all[len(all)-1])
}

// countSmallPackets counts the moments at which something is sent on a link, and no block with it.
func (s *swarm) countSmallPackets() *int {
	count := 0
	type sending struct {
		at       time.Duration
		hasBlock bool
	}
	last := map[[2]*simnet.Node]sending{}
	s.Alter = func(from, to *simnet.Node, f host.Frame) host.Frame {
		link := [2]*simnet.Node{from, to}
		now := last[link]
		if now.at != s.Elapsed() {
			now = sending{at: s.Elapsed()}
			count++
		}
		if len(f.Body) > 2000 && !now.hasBlock {
			now.hasBlock = true
			count--
		}
		last[link] = now
		return f
	}
	return &count
}

// logUplinks logs, every second, what share of a group's uplinks was in use.
func (s *storm) logUplinks(name string, group []*stormDepot) (report func()) {
	sent := func() (total int64) {
		for _, d := range group {
			total += d.Sent.Total()
		}
		return total
	}
	var shares []int64
	before := sent()
	var sample func()
	sample = func() {
		now := sent()
		shares, before = append(shares, 100*(now-before)/int64(len(group))/group[0].Path.UplinkBytesPerSec), now
		s.After(time.Second, sample)
	}
	s.After(time.Second, sample)
	return func() { s.t.Log("percent of the uplinks in use,", name, shares) }
}

// Each node scans once, for its own run and a few others. No run comes twice, and no node trails the rest.
func TestAStormKeepsTheUplinksFullAndScansOnce(t *testing.T) {
	t.Parallel()
	const size, shrink = 45, 4
	s := newStorm(t, 1, size, size/3, shrink, simnet.LEO)
	inStorm := func() int {
		return len(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !n.InStorm() }))
	}
	before, packets := inStorm(), s.countSmallPackets()
	took := s.heal()
	if before > 0 || inStorm() < size*9/10 {
		t.Errorf("%d nodes saw a storm before it began, and %d at its end", before, inStorm())
	}
	needed := float64(stormBacklogBytes + (stormRanges*stormRangeBytes+stormMissedBytes)/3)
	links := needed / float64(simnet.LEO.UplinkBytesPerSec-stormLiveBytes)
	scans, packed := s.sum(func(s Stats) uint64 { return s.Scans }), s.sum(func(s Stats) uint64 { return s.RunsPacked })
	t.Logf("it took %v, where the links need %.1fs, with %d scans for %d runs, and %d small packets a node", took, links, scans, packed, *packets/size)
	if took.Seconds() > 1.5*links || scans > size*5/4 || packed > 4*size || *packets > 3500*size {
		t.Error("that is too much")
	}
}

func TestADepotWithFewNeighboursKeepsUpInAStorm(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 1, 60, 20, 4, simnet.LEO)
	s.lonely = s.back[:2]
	took := s.heal()
	slices.SortFunc(s.depots, func(a, b *stormDepot) int { return cmp.Compare(a.convergedAt, b.convergedAt) })
	if median := s.depots[len(s.depots)/2].convergedAt; took > median+1500*time.Millisecond {
		t.Errorf("the median node took %v, and the last %v", median, took)
	}
}

// The crowd once waited for offers of these runs, and then passed them over as too short. See journal 320.
func TestAStormTakesNoLongerIfTheTailsHaveFewChanges(t *testing.T) {
	t.Parallel()
	const size, shrink = 60, 4
	for _, tails := range [][]clock.Seq{{400}, {2000}, {3000, 5000, 5000, 5000}} {
		t.Run(fmt.Sprint(tails), func(t *testing.T) {
			t.Parallel()
			s := newStormWithTails(t, 1, size, size/3, shrink, simnet.LEO, tails)
			passedOver := 0
			s.every(10, func() {
				for _, d := range s.back {
					for _, w := range d.in.crowd.waiting {
						if w.state == idle && slices.ContainsFunc(w.runs, func(u *run) bool { return u.suits(w.have) && u.set.Seeders() > 0 && !u.overdue }) {
							passedOver++
						}
					}
				}
			})
			took := s.heal()
			scans, packed := s.sum(func(s Stats) uint64 { return s.Scans }), s.sum(func(s Stats) uint64 { return s.RunsPacked })
			t.Logf("it took %v, with %d scans for %d runs; %d times a node waited for an offer that it had", took, scans, packed, passedOver)
			if passedOver > 0 || packed > 7*size {
				t.Error("that is too much")
			}
		})
	}
}

// Among a thousand nodes, some neighbour has always just mended a hole in a stream with a short run.
func TestOffersOfUselessRunsDoNotKeepACrowdWaiting(t *testing.T) {
	t.Parallel()
	s := newStormWithTails(t, 1, 45, 15, 4, simnet.LEO, []clock.Seq{3000, 5000})
	var serial clock.Seq
	s.every(10, func() {
		serial++
		for _, d := range s.back {
			if i := slices.IndexFunc(d.peers, d.inStep); i >= 0 && len(d.in.crowd.waiting) > 0 {
				short := runName{writer: d.in.crowd.waiting[0].id, from: 200_000 + serial, to: 200_010 + serial, size: 100, pieceBytes: 100}
				if err := d.in.Joined(d.peers[i].link, short.encode()); err != nil {
					t.Error(err)
				}
			}
		}
	})
	if took := s.heal(); took > 25*time.Second {
		t.Errorf("it took %v", took)
	}
}

// TestScaleStorm measures a storm at full size. TIDELINE_RELAY_SEED picks another.
func TestScaleStorm(t *testing.T) {
	size := scaleNodes(t)
	seed, _ := strconv.ParseUint(os.Getenv("TIDELINE_RELAY_SEED"), 10, 64)
	for name, path := range map[string]simnet.Path{"leo": simnet.LEO, "geo": simnet.GEO} {
		t.Run(name, func(t *testing.T) {
			s := newStorm(t, seed, size, size/3, 1, path)
			s.lonely = s.back[:len(s.back)/10]
			stayed, back := s.logUplinks("stayed:  ", s.stayed), s.logUplinks("returned:", s.back)
			p := s.period(s.nodes)
			s.watchLag(s.nodes[size/3:])
			packets := s.countSmallPackets()
			took := s.heal()
			t.Log("small packets that a node sent:", *packets/size)
			stayed()
			back()
			t.Log("heard of the epoch:", spread(s.back, func(d *stormDepot) time.Duration { return d.metAt.Round(lagGrain) }))
			t.Log("swapped:", spread(s.back, func(d *stormDepot) time.Duration { return d.swappedAt.Round(lagGrain) }))
			for _, group := range [][]*stormDepot{s.stayed, s.back} {
				t.Log("converged:", spread(group, func(d *stormDepot) time.Duration { return d.convergedAt }),
					"; neighbours:", spread(group, func(d *stormDepot) int { return len(d.peers) }),
					"; that returned:", spread(group, func(d *stormDepot) int {
						return len(slices.DeleteFunc(slices.Clone(d.peers), func(p *peer) bool { return p.depot >= s.stayed[0].Name }))
					}),
					"; scans:", spread(group, func(d *stormDepot) int { return int(d.Stats().Scans) }))
			}
			mean := func(of func(Stats) uint64) float64 { _, mean := p.each(of); return mean }
			t.Logf("took %v; lag p99 %v; a node made %.2f scans, packed %.1f runs, and received %.1f MB of runs (%.1f in vain), %.1f of live changes and %.1f of control",
				took, s.lag(0.99), mean(func(s Stats) uint64 { return s.Scans }), mean(func(s Stats) uint64 { return s.RunsPacked }),
				mean(func(s Stats) uint64 { return s.RunBytesIn })/1e6, mean(func(s Stats) uint64 { return s.WastedRunBytes })/1e6,
				mean(func(s Stats) uint64 { return s.SpanBytesIn })/1e6, mean(func(s Stats) uint64 { return s.ControlBytesIn })/1e6)
			p.report("all")
			t.Log("all had caught up after a further", s.Await("catching up", time.Minute, s.nodes, (*node).CaughtUp))
		})
	}
}
