package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/check/history"
)

// ballastDocs are imported so that snapshots have many blocks to fetch, share and damage.
const ballastDocs = 3000

// A Site is where and how to start a swarm.
type Site struct {
	Binary string // the tideline executable
	Dir    string // an empty folder for the nodes' data and logs
	Nodes  int    // at least 3

	Hubs      int           // if set, only so many nodes can be dialled, and the harmed disk is one of theirs
	CPUs      []int         // if set, each node is held to one of these in turn
	RoundTrip time.Duration // between nodes
	Rot       bool          // makes history.Rot the fault of a round's disk, whatever the seed
	Story     string        // if set, "glimpse" or "convoy", which takes the place of a round's random faults
	Heavy     int           // if over 1, multiplies the ballast, the bytes of a story's cargo and the speed of its links
	ServeArgs []string      // added to each node's serve command
}

func (site Site) weight() int { return max(1, site.Heavy) }

func (site Site) start(ctx context.Context) (*swarm.Swarm, []string, error) {
	var ballast bytes.Buffer
	rnd := rand.New(rand.NewPCG(0, 0))
	for i := range ballastDocs * site.weight() {
		fmt.Fprintf(&ballast, `{"key":"ballast/%d","doc":{"seal":"%x%x","weight":%d}}`+"\n", i, rnd.Uint64(), rnd.Uint64(), i)
	}
	ctx, cancel := context.WithTimeout(ctx, comeBackWithin)
	defer cancel()
	s, err := swarm.Start(ctx, swarm.Config{
		Binary: site.Binary, Dir: site.Dir, Nodes: site.Nodes, Hubs: site.Hubs, CPUs: site.CPUs, Import: &ballast, Redis: true,
		Args: append([]string{"--compact-every", "0"}, site.ServeArgs...),
	})
	if err != nil {
		return nil, nil, fmt.Errorf("start the swarm: %w", err)
	}
	s.Shape(swarm.Link{RoundTrip: site.RoundTrip})
	var urls []string
	for _, n := range s.Nodes() {
		urls = append(urls, n.URL)
	}
	return s, urls, nil
}

// Local starts a swarm and records a round in which its nodes are cut, killed
// and paused, and one has its disk tampered with. A node that exits unasked, or
// does not come back, is an error.
func Local(ctx context.Context, site Site, opts Options) error {
	if _, ok := stories[site.Story]; !ok && site.Story != "" {
		return fmt.Errorf("there is no story called %q", site.Story)
	}
	s, urls, err := site.start(ctx)
	if err != nil {
		return err
	}
	defer s.Close()
	n := &nemesis{round: newRound(history.Run{Seed: opts.Seed, Nodes: urls}, opts), swarm: s, nodes: s.Nodes(), site: site}
	for _, node := range n.nodes {
		n.redis = append(n.redis, node.RedisAddr)
	}
	mistreat := n.mistreat
	if site.Story != "" {
		n.hauling, n.weight, mistreat = make([]atomic.Bool, len(urls)), site.weight(), n.tell
	}
	err = n.play(ctx, func(load context.Context) error { return mistreat(ctx, load) })
	return errors.Join(err, n.crashes(), n.unmet)
}

// A nemesis strikes links, processes and a disk, each on a schedule of its own.
type nemesis struct {
	*round
	swarm *swarm.Swarm
	nodes []*swarm.Node
	site  Site
	unmet error // a failure that is no reason to forgo the audit

	// The disk's turn takes both locks, in this order, to keep the others away.
	links, processes sync.Mutex
}

func (n *nemesis) mistreat(ctx, load context.Context) error {
	group, load := errgroup.WithContext(load)
	links, processes, disk := n.newRand(), n.newRand(), n.newRand()
	group.Go(func() error {
		for sleep(load, between(links, 300*time.Millisecond, 3*time.Second)) {
			n.partition(load, links)
		}
		return nil
	})
	group.Go(func() error {
		for sleep(load, between(processes, time.Second, 5*time.Second)) {
			if err := n.strike(ctx, processes); err != nil {
				return err
			}
		}
		return nil
	})
	harm := n.tamper
	if n.site.Rot {
		harm = n.rot
	}
	group.Go(func() error { return harm(ctx, load, disk) })
	return group.Wait()
}

func (n *nemesis) crashes() error {
	var all []error
	for _, node := range n.nodes {
		all = append(all, node.Crashed())
	}
	return errors.Join(all...)
}

// cut parts the nodes from the rest, until the function returned is first called.
func (n *nemesis) cut(indexes ...int) (heal func()) {
	fault := n.sever(indexes)
	return sync.OnceFunc(func() {
		n.finish(fault)
		n.swarm.Heal(n.pick(indexes)...)
	})
}

// sever begins a cut, which the caller must finish before it heals the nodes.
func (n *nemesis) sever(indexes []int) *history.Fault {
	n.swarm.Cut(n.pick(indexes)...)
	return &history.Fault{Kind: history.Cut, Nodes: indexes, Span: history.Span{Start: n.now()}}
}

func (n *nemesis) pick(indexes []int) (nodes []*swarm.Node) {
	for _, i := range indexes {
		nodes = append(nodes, n.nodes[i])
	}
	return nodes
}

func (n *nemesis) finish(fault *history.Fault) {
	fault.End = n.now()
	n.record(history.Line{Fault: fault})
}

// partition cuts off a group, or each of its members alone, for a while.
func (n *nemesis) partition(load context.Context, rnd *rand.Rand) {
	n.links.Lock()
	defer n.links.Unlock()
	group := rnd.Perm(len(n.nodes))[:1+rnd.IntN(len(n.nodes)/2)]
	size := len(group)
	if rnd.IntN(2) == 0 {
		size = 1
	}
	for part := range slices.Chunk(group, size) {
		defer n.cut(part...)()
	}
	longest := []time.Duration{time.Second, 5 * time.Second, max(5*time.Second, n.opts.Length/2)}[rnd.IntN(3)]
	sleep(load, between(rnd, longest/4, longest))
}

// strike pauses a node, or kills some, and brings them back.
func (n *nemesis) strike(ctx context.Context, rnd *rand.Rand) error {
	n.processes.Lock()
	defer n.processes.Unlock()
	if err := n.crashes(); err != nil {
		return err
	}
	// The last node is spared, so that one watch has no reset to excuse its gaps.
	victims := rnd.Perm(len(n.nodes) - 1)
	fault := &history.Fault{Kind: history.Kill, Nodes: victims[:1], Span: history.Span{Start: n.now()}}
	defer n.finish(fault)
	outage := between(rnd, 0, 3*time.Second)
	switch rnd.IntN(8) {
	case 0, 1, 2:
		fault.Kind, fault.Nodes = history.Pause, []int{rnd.IntN(len(n.nodes))}
		return n.paused(fault.Nodes[0], func() error {
			sleep(ctx, outage)
			return nil
		})
	case 3:
		fault.Nodes = victims
	}
	return n.restart(ctx, fault, outage)
}

// restart kills the fault's nodes, and has them serve again after the outage.
func (n *nemesis) restart(ctx context.Context, fault *history.Fault, outage time.Duration) error {
	for _, i := range fault.Nodes {
		n.nodes[i].Kill()
	}
	fault.Down = n.now()
	sleep(ctx, outage)
	var group errgroup.Group
	for _, i := range fault.Nodes {
		group.Go(func() error {
			if err := n.nodes[i].Launch(); err != nil {
				return err
			}
			return n.awaitServing(ctx, i)
		})
	}
	return group.Wait()
}

func (n *nemesis) paused(node int, meanwhile func() error) error {
	if err := n.nodes[node].Pause(); err != nil {
		return err
	}
	return errors.Join(meanwhile(), n.nodes[node].Resume())
}

func (n *nemesis) awaitServing(ctx context.Context, node int) error {
	ctx, cancel := context.WithTimeout(ctx, history.ConvergeWithin)
	defer cancel()
	return swarm.Until(ctx, n.nodes[node:node+1], func(ctx context.Context) error {
		if r := n.send(ctx, get(node, "/readyz")); !r.ok() {
			return fmt.Errorf("node %d has not come back: %v", node, r.Call)
		}
		return nil
	})
}
