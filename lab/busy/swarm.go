package busy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/rig"
)

// A Swarm is real nodes that pass the fleet's changes on to one another. After the warming, all of those are held back
// for a while. Every node then lags, and none has a neighbour that is level. The load goes on, and they should recover.
type Swarm struct {
	Binary string
	Nodes  int
	// CPUs are shared out among the nodes, in turn. They take two ports each, from Port on, and the next must be free.
	CPUs []int
	Port int
	// Core is the share of its processor that a node has. The last Slow of them have half of that.
	Core float64
	Slow int
	// Held is for how many of the measured seconds the changes are held back.
	Held int
}

const (
	maxNodes  = 64
	slowShare = 0.5
	// uplink is that of a depot on a low orbit. The nodes pace themselves by it, though the links are not shaped.
	uplink = "15Mbit"
)

func nodeName(i int) string {
	if i == 0 {
		return depotName
	}
	return fmt.Sprint(depotName, "-", i)
}

func (s Swarm) check(spec Spec) error {
	switch {
	case s.Nodes < 3 || s.Nodes > min(maxNodes, spec.Writers):
		return fmt.Errorf("there are 3 to %d nodes, not %d", min(maxNodes, spec.Writers), s.Nodes)
	case s.Slow < 0 || s.Slow >= s.Nodes:
		return fmt.Errorf("up to %d nodes can be slow, not %d", s.Nodes-1, s.Slow)
	case !(s.Core >= 0.1 && s.Core <= 1):
		return fmt.Errorf("a node has from 0.1 to 1 of a core, not %g", s.Core)
	case s.Held < 0 || s.Held >= spec.Measured:
		return errors.New("the changes must be held back for fewer seconds than are measured")
	case len(s.CPUs) == 0:
		return errors.New("the nodes need processors")
	}
	return nil
}

type swarmRun struct {
	*Bench
	Swarm
	tape    *tape // it has no changes, since the fleet makes them as they are needed
	keys    *snapshot.Snapshot
	fleet   *fleet
	nodes   []*member
	origins []*origin
	began   time.Time
}

// Recover runs a swarm from the start of an epoch. It imports the documents, unless the folder has them. It needs Linux.
func (b *Bench) Recover(s Swarm) (result *Recovery, err error) {
	if err := s.check(b.Spec); err != nil {
		return nil, err
	}
	if _, err = os.Stat(b.path(dataDir)); errors.Is(err, fs.ErrNotExist) {
		err = b.found()
	}
	defer func() { err = errors.Join(err, os.RemoveAll(b.path(copyDir))) }()
	for i := 0; i < s.Nodes && err == nil; i++ {
		err = errors.Join(os.RemoveAll(b.dataOf(i)), rig.CloneStore(b.path(dataDir), b.dataOf(i)))
	}
	if err != nil {
		return nil, err
	}
	first, err := b.open(dataDir, time.Now)
	if err != nil {
		return nil, err
	}
	id, manifest := first.Epoch()
	r := &swarmRun{Bench: b, Swarm: s, keys: first.Snapshot(), fleet: b.newFleet(manifest.Cut.Dots()[0], 0)}
	r.tape = &tape{Epoch: id, Genesis: manifest.Genesis, Voters: manifest.Voters, Cut: manifest.Cut}
	defer func() { r.keys.Close(); err = errors.Join(err, first.close()) }()

	ctx, stop := context.WithCancel(b.ctx)
	defer stop()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		defer stop()
		if err = r.start(ctx, g); err == nil {
			result, err = r.play(ctx, g)
		}
		return err
	})
	err = g.Wait()
	return result, err
}

func (b *Bench) dataOf(node int) string { return b.path(fmt.Sprint(copyDir, "/", node)) }

// start links each node to two on either side, in a ring. Left to themselves, so few would all be neighbours, and no change would
// be passed on twice. So they advertise a port on which nothing listens.
func (r *swarmRun) start(ctx context.Context, g *errgroup.Group) error {
	addr := func(offset int) string { return fmt.Sprint("127.0.0.1:", r.Port+offset) }
	peerAddr := func(i int) string { return addr(2*(i%r.Nodes) + 1) }
	for i := range r.Nodes {
		m := Machine{Binary: r.Binary, CPU: r.CPUs[i%len(r.CPUs)], APIAddr: addr(2 * i), PeerAddr: peerAddr(i)}
		p, err := m.start(ctx, g, r.dataOf(i), r.credentialFile(nodeName(i)), r.path(nodeName(i)+".log"), "--uplink", uplink,
			"--peer", peerAddr(i+1), "--peer", peerAddr(i+2), "--advertise", addr(2*r.Nodes))
		if err != nil {
			return err
		}
		o, err := r.newOrigin(i, m.PeerAddr)
		if err != nil {
			return err
		}
		g.Go(func() error { return o.run(ctx, o) })
		n := &member{process: p, core: r.Core, isSlow: i >= r.Nodes-r.Slow}
		if n.isSlow {
			n.core *= slowShare
		}
		r.nodes, r.origins = append(r.nodes, n), append(r.origins, o)
	}
	for i, n := range r.nodes {
		if err := n.awaitServing(ctx, func() bool { return !r.origins[i].linked.Load() }); err != nil {
			return err
		}
	}
	return nil
}

func (r *swarmRun) play(ctx context.Context, g *errgroup.Group) (*Recovery, error) {
	r.began = time.Now()
	r.fleet.startMs = r.began.UnixMilli()
	g.Go(func() error { return r.feed(ctx) })
	var asking sync.WaitGroup
	defer asking.Wait()
	asked, stop := context.WithCancel(ctx)
	defer stop()
	for i, n := range r.nodes {
		asking.Go(func() { n.ask(asked, r.Bench, int64(i*(r.Warm+r.Measured)*r.work.Rate), r.began, n.note) })
		g.Go(func() error { return ration(ctx, n.pid, n.core) })
	}
	return r.watch(ctx)
}

// entryOf is the node at which a writer's changes enter. It is no slow one, which would hold back far more writers than a real depot can.
func (r *swarmRun) entryOf(writer int) int { return writer % (r.Nodes - r.Slow) }

// madeAt is when each writer makes a change. It may be called once the fleet has begun.
func (r *swarmRun) madeAt(seq clock.Seq) time.Time {
	return r.began.Add(time.Duration(seq) * time.Second / time.Duration(r.work.Rate))
}

// dueAt is when it is let out.
func (r *swarmRun) dueAt(seq clock.Seq) time.Time {
	made, released := r.madeAt(seq), r.atSecond(r.Warm+r.Held)
	if made.After(r.atSecond(r.Warm)) && made.Before(released) {
		return released
	}
	return made
}

func (r *swarmRun) atSecond(second int) time.Time {
	return r.began.Add(time.Duration(second) * time.Second)
}

// feed keeps the origins a little ahead of the clock, whether or not they hold the changes back, until ctx ends.
func (r *swarmRun) feed(ctx context.Context) error {
	spans, err := r.fleet.introductions()
	for second := 0; err == nil && ctx.Err() == nil; second++ {
		shares := make([][]crdt.Span, r.Nodes)
		for i, span := range spans {
			number := r.entryOf(i % r.Writers)
			shares[number] = append(shares[number], span)
		}
		for i, o := range r.origins {
			o.made <- shares[i]
		}
		if sleepUntil(ctx, r.atSecond(second-1)); second == r.Warm+r.Measured {
			break
		}
		spans, err = r.fleet.second()
	}
	return err
}
