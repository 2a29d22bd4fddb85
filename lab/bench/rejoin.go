package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	// localPoll is finer than a large swarm could afford.
	localPoll = 100 * time.Millisecond
	// margin is how long the load runs either side of a rejoin, for comparison.
	margin = 2 * time.Second
)

// RejoinConfig describes an outage on a local swarm.
type RejoinConfig struct {
	Swarm       swarm.Config // Nodes and Import follow from Spec
	Spec        workload.Spec
	Away        int        // how many depots are cut off
	Together    bool       // they still reach one another
	Outage      PlayConfig // the whole of it
	Compactions int        // evenly spread, the last just before the heal
	Link        swarm.Link
	// Stopped and Running ask for a round with the writes stopped before the
	// heal, and for one with the load running through it.
	Stopped, Running bool
	Patience         time.Duration // how long a swarm may take to converge
	Progress         io.Writer
}

type rejoin struct {
	RejoinConfig
	began       time.Time
	swarm       *swarm.Swarm
	stay, leave []*swarm.Node
	depots      map[*swarm.Node]*Depot

	mu    sync.Mutex
	parts []*Part
}

// Rejoin starts a swarm, plays an outage, heals it, and measures what follows.
// An error means that it could not measure; the Result says what was broken.
func Rejoin(ctx context.Context, cfg RejoinConfig) (*Result, error) {
	work, err := workload.New(cfg.Spec)
	switch {
	case err != nil:
		return nil, err
	case cfg.Away < 1 || 2*cfg.Away >= cfg.Spec.Depots:
		return nil, fmt.Errorf("cannot cut off %d of %d depots: one must leave, and a majority must stay to compact", cfg.Away, cfg.Spec.Depots)
	case cfg.Compactions < 1 || !cfg.Stopped && !cfg.Running:
		return nil, errors.New("a rejoin needs at least one compaction and one round")
	}
	b := &rejoin{RejoinConfig: cfg, began: time.Now(), depots: map[*swarm.Node]*Depot{}}
	b.say("loading %d documents into %d depots", cfg.Spec.Depots*cfg.Spec.Docs, cfg.Spec.Depots)
	data := work.Data()
	defer data.Close()
	cfg.Swarm.Nodes, cfg.Swarm.Import = cfg.Spec.Depots, data
	cfg.Swarm.Args = append([]string{"--compact-every", "0"}, cfg.Swarm.Args...)
	if b.swarm, err = swarm.Start(ctx, cfg.Swarm); err != nil {
		return nil, err
	}
	defer b.swarm.Close()

	nodes := b.swarm.Nodes()
	b.stay, b.leave = nodes[:len(nodes)-cfg.Away], nodes[len(nodes)-cfg.Away:]
	for i, n := range nodes {
		b.depots[n] = NewDepot(work, n.Client, &Bookmark{Spec: cfg.Spec, Depot: i})
	}
	err = b.declareLink(ctx)
	if err == nil && cfg.Stopped {
		err = b.round(ctx, true)
	}
	if err == nil && cfg.Running {
		err = b.round(ctx, false)
	}
	if err != nil {
		return nil, err
	}
	result, err := Merge(b.parts, MergeConfig{Link: cfg.Link})
	if err != nil {
		return nil, err
	}
	result.Notes = append(result.Notes, fmt.Sprintf("It spanned %g hours and %d compactions. All depots shared one machine.", cfg.Outage.Hours, cfg.Compactions))
	if cfg.Link != (swarm.Link{}) {
		result.Notes = append(result.Notes, "Links were shaped from just before the last compaction, by a proxy that loses no packets.")
	}
	return result, nil
}

// declareLink restarts the nodes knowing their links' speed. Had they known it
// from the start, they would have paced the loading of the data to it.
func (b *rejoin) declareLink(ctx context.Context) error {
	if b.Link.UpBytesPerSec == 0 {
		return nil
	}
	err := swarm.Each(ctx, b.swarm.Nodes(), func(ctx context.Context, n *swarm.Node) error {
		if err := n.Stop(ctx); err != nil {
			return err
		}
		n.Args = []string{"--uplink", fmt.Sprint(b.Link.UpBytesPerSec*8/1000, "kbit"), "--downlink", fmt.Sprint(b.Link.DownBytesPerSec*8/1000, "kbit")}
		return n.Start(ctx)
	})
	if err != nil {
		return err
	}
	return b.swarm.EnlistVoters(ctx)
}

func (b *rejoin) round(ctx context.Context, stopped bool) error {
	if err := b.outage(ctx); err != nil {
		return err
	}
	if err := b.heal(ctx, stopped); err != nil {
		return err
	}
	b.say("auditing")
	return b.collect(ctx, func(ctx context.Context, n *swarm.Node) (*Part, error) { return b.depots[n].Audit(ctx, n.PID()) })
}

// outage plays all but the last compaction, which heal makes under load.
func (b *rejoin) outage(ctx context.Context) error {
	b.swarm.Shape(swarm.Link{})
	if b.Together {
		b.swarm.Cut(b.leave...)
	} else {
		for _, n := range b.leave {
			b.swarm.Cut(n)
		}
	}
	stretch := b.Outage
	stretch.Hours /= float64(b.Compactions)
	for i := 1; ; i++ {
		b.say("%d depots are cut off: playing %.3g of %g hours", b.Away, stretch.Hours*float64(i), b.Outage.Hours)
		err := b.collect(ctx, func(ctx context.Context, n *swarm.Node) (*Part, error) { return b.depots[n].Play(ctx, stretch) })
		if err != nil {
			return err
		}
		if err := swarm.Settle(ctx, b.stay); err != nil || i == b.Compactions {
			return err
		}
		if _, err := swarm.Compact(ctx, b.stay); err != nil {
			return err
		}
	}
}

func (b *rejoin) heal(ctx context.Context, stopped bool) error {
	b.swarm.Shape(b.Link)
	nodes, start, loads := b.swarm.Nodes(), time.Now(), map[*swarm.Node]*Load{}
	for i, n := range nodes {
		loads[n] = b.depots[n].Start(ctx, LoadConfig{Start: start, Away: i >= len(b.stay), Poll: localPoll, Traffic: n.Traffic})
	}
	var healMs int64
	defer func() {
		for _, load := range loads {
			part := load.Stop()
			part.Run.HealMs = healMs
			b.parts = append(b.parts, part)
		}
	}()
	quiet := func() error {
		return swarm.Each(ctx, nodes, func(_ context.Context, n *swarm.Node) error {
			loads[n].Quiet(ctx)
			return nil
		})
	}

	b.say("compacting under load")
	newest, err := swarm.Compact(ctx, b.stay)
	if err == nil {
		err = sleepUntil(ctx, time.Now().Add(margin))
	}
	if err == nil && stopped {
		err = quiet()
	}
	if err != nil {
		return err
	}
	await := func(horizonMs int64) error {
		ctx, cancel := context.WithTimeout(ctx, b.Patience)
		defer cancel()
		return swarm.Until(ctx, nodes, func(context.Context) error {
			for _, n := range nodes {
				if s := loads[n].Latest(); !s.Holds(int64(newest.Number), horizonMs) {
					return fmt.Errorf("%s has not converged on epoch %d: %+v", n.Name, newest.Number, s)
				}
			}
			return nil
		})
	}

	healed := time.Now()
	healMs = healed.UnixMilli() - start.UnixMilli()
	b.swarm.Heal(b.leave...)
	b.say("healed")
	if err := await(healMs); err != nil || stopped {
		return err
	}
	if err := errors.Join(sleepUntil(ctx, time.Now().Add(margin)), quiet()); err != nil {
		return err
	}
	return await(horizonAll)
}

// collect runs one phase on every depot at once.
func (b *rejoin) collect(ctx context.Context, phase func(context.Context, *swarm.Node) (*Part, error)) error {
	return swarm.Each(ctx, b.swarm.Nodes(), func(ctx context.Context, n *swarm.Node) error {
		part, err := phase(ctx, n)
		if err != nil {
			return err
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.parts = append(b.parts, part)
		return n.Crashed()
	})
}

func (b *rejoin) say(format string, args ...any) {
	fmt.Fprintf(b.Progress, "%6.1fs  %s\n", time.Since(b.began).Seconds(), fmt.Sprintf(format, args...))
}
