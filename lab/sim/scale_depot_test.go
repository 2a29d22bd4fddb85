package sim_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const (
	// stepEvery is the most that a frame or a tick waits to be handled.
	stepEvery = 10 * time.Millisecond
	// fullBuild is the processor time that a full-size depot needs to build a
	// fetched epoch. It is charged range by range. No other work costs any time.
	fullBuild = 7 * time.Second
)

// depot stands between a replica and the network. One thread is too slow for
// hundreds of replicas, so it holds what the network delivers until the next
// step, when all replicas run side by side, and holds what they send until all
// have ended. Replicas share nothing, so the seed still decides the history.
type depot struct {
	*simnet.Node
	s       *swarm
	index   int
	rng     *rand.Rand
	writer  clock.WriterID
	replica *replica.Replica
	disk    vfs.FS
	written int64 // of the workload's writes

	inbox, outbox, jobs []func()
	unsent              map[host.Link]int  // bytes in the outbox
	closed              map[host.Link]bool // in this step
	lastLink            host.Link

	busyUntil time.Duration // jobs wait until then
	charged   int64         // ranges
	slowness  time.Duration // multiplies that charge
}

func newDepot(s *swarm, node *simnet.Node, index int) *depot {
	rng := rand.New(rand.NewPCG(s.seed, uint64(index)+1))
	return &depot{
		Node: node, s: s, index: index, rng: rng, writer: clock.WriterID(rng.Uint64() | 1),
		unsent: map[host.Link]int{}, closed: map[host.Link]bool{}, slowness: 1,
	}
}

// restart kills the depot, and starts it again a little later.
func (d *depot) restart() {
	d.Kill()
	d.inbox, d.outbox, d.jobs, d.charged = nil, nil, nil, 0
	d.s.world.After(downFor, func() {
		d.writer = clock.WriterID(d.rng.Uint64() | 1)
		d.start(d.disk, d.s.stayers[0].Addr)
		d.startLoad()
	})
}

func (s *swarm) step() {
	s.inParallel(func(d *depot) {
		drain(&d.inbox)
		if len(d.jobs) > 0 && s.world.Elapsed() >= d.busyUntil {
			drain(&d.jobs)
			d.chargeBuilding()
		}
	})
	for _, d := range s.depots {
		drain(&d.outbox)
		clear(d.unsent)
		clear(d.closed)
	}
}

// drain makes the calls that are in the queue now, and leaves any that they add.
func drain(queue *[]func()) {
	calls := *queue
	*queue = nil
	for _, call := range calls {
		call()
	}
}

func (s *swarm) inParallel(f func(*depot)) {
	var wg sync.WaitGroup
	var taken atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for n := int(taken.Add(1)); n <= len(s.depots); n = int(taken.Add(1)) {
				f(s.depots[n-1])
			}
		})
	}
	wg.Wait()
}

func (d *depot) chargeBuilding() {
	if s := d.s; s.rangeCost > 0 {
		ranges := d.replica.Stats().Rejoin.FetchedRanges
		d.busyUntil, d.charged = s.world.Elapsed()+time.Duration(ranges-d.charged)*s.rangeCost*d.slowness, ranges
	}
}

// The network's side: [host.Handler].

func (d *depot) Tick() { d.inbox = append(d.inbox, d.replica.Tick) }

func (d *depot) LinkUp(link host.Link, peer host.Peer) {
	d.lastLink = max(d.lastLink, link)
	d.deliver(link, func() { d.replica.LinkUp(link, peer) })
}

func (d *depot) Receive(link host.Link, f host.Frame) {
	d.deliver(link, func() { d.replica.Receive(link, f) })
}

func (d *depot) LinkDown(link host.Link) {
	d.inbox = append(d.inbox, func() { d.replica.LinkDown(link) })
}

func (d *depot) deliver(link host.Link, call func()) {
	d.inbox = append(d.inbox, func() {
		if !d.closed[link] {
			call()
		}
	})
}

// The replica's side: [host.Host].

func (d *depot) Rand() *rand.Rand { return d.rng }

// Dial answers before the network is asked, which numbers a node's links in turn.
func (d *depot) Dial(addr string, class host.Class) host.Link {
	d.lastLink++
	link := d.lastLink
	d.outbox = append(d.outbox, func() {
		if got := d.Node.Dial(addr, class); got != link {
			d.s.t.Fatalf("%s dialled link %d, and expected %d", d.Name, got, link)
		}
	})
	return link
}

func (d *depot) Send(link host.Link, f host.Frame) {
	d.unsent[link] += len(f.Body)
	d.outbox = append(d.outbox, func() { d.Node.Send(link, f) })
}

func (d *depot) Queued(link host.Link) int { return d.Node.Queued(link) + d.unsent[link] }

func (d *depot) Close(link host.Link) {
	d.closed[link] = true
	d.outbox = append(d.outbox, func() { d.Node.Close(link) })
}

func (d *depot) Go(work func(context.Context), done func()) {
	d.jobs = append(d.jobs, func() {
		work(d.s.t.Context())
		d.inbox = append(d.inbox, done)
	})
}

func (d *depot) GoUrgently(work func(context.Context), done func()) { d.Go(work, done) }
