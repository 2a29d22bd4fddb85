// Package standin plays all the depots of a swarm but one, so that a single real
// node can be measured at full size on a single machine.
//
// The node under test is depot 0. It meets eight neighbours over real TLS links,
// which speak the real protocols. One of them, the hub, is a whole replica and
// the only voter. The others keep no data of their own: they relay from memory,
// and serve the hub's snapshots. The absent depots' changes are made with
// package merge and handed to the neighbours directly. Each is withheld from one
// neighbour, which must get it through the node, so the node sends as much as it
// receives, as it would in a real swarm.
//
// It does not stand in for a roster and a vote of hundreds, nor for slow links.
//
// Only one goroutine at a time may call [Fleet.Write], [Fleet.Skim], [Fleet.CutOff] or [Fleet.Expect].
package standin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	// HubName is the depot that must have made the hub's first epoch.
	HubName = "hub"
	// relays is how many neighbours there are besides the hub.
	relays = 7
	// skimSeconds is how much history is boiled down at a time.
	skimSeconds = 600
	// feedBytes is about the most that a neighbour takes in one turn of its loop.
	feedBytes = 4 << 20
)

// Config describes a fleet.
type Config struct {
	Work *workload.Workload
	// Authority is the swarm's folder, in which HubName is enrolled already.
	Authority string
	// DataDir holds the first epoch, with the workload's documents.
	DataDir string
	// Node is where the node under test listens.
	Node string
	Log  *slog.Logger
}

// A Fleet is the rest of the swarm. It must be closed.
type Fleet struct {
	cfg     Config
	depots  *depots
	hub     *hub
	relays  []*relayer
	sites   []*site
	severed atomic.Bool

	spreading sync.Mutex
	away      [][]crdt.Span // by depot; see [Fleet.CutOff]
}

// Start sets the neighbours going. They dial the node until it answers.
func Start(ctx context.Context, cfg Config) (_ *Fleet, err error) {
	f := &Fleet{cfg: cfg}
	defer func() {
		if err != nil {
			_ = f.Close() // the first error is the one to report
		}
	}()
	s, err := f.newSite(HubName)
	if err != nil {
		return nil, err
	}
	if f.hub, err = openHub(ctx, s, cfg.DataDir); err != nil {
		return nil, err
	}
	_, first := f.hub.Store().Epoch()
	if first == nil || first.Number != 1 {
		return nil, fmt.Errorf("%s does not hold a first epoch", cfg.DataDir)
	}
	s.run(f.hub)
	for i := range relays {
		name := fmt.Sprint("relay-", i+1)
		if err := credential.Enroll(cfg.Authority, name); err != nil {
			return nil, err
		}
		if s, err = f.newSite(name); err != nil {
			return nil, err
		}
		f.relays = append(f.relays, newRelayer(s, f.hub.Store()))
		s.run(f.relays[i])
	}
	if f.depots, err = newDepots(cfg.Work, first.Cut.Dots()[0]); err != nil {
		return nil, err
	}
	introductions, err := f.depots.introduce()
	if err != nil {
		return nil, err
	}
	return f, f.spread(ctx, introductions)
}

func (f *Fleet) newSite(name string) (*site, error) {
	s, err := newSite(filepath.Join(f.cfg.Authority, name+".pem"), f.cfg.Node, &f.severed, f.cfg.Log.With("node", name))
	if err == nil {
		f.sites = append(f.sites, s)
	}
	return s, err
}

// Close stops the neighbours, and leaves the hub's files.
func (f *Fleet) Close() (err error) {
	for _, s := range f.sites {
		err = errors.Join(err, s.close())
	}
	for _, r := range f.relays {
		r.rejoin.Close()
	}
	if f.hub != nil {
		err = errors.Join(err, f.hub.close())
	}
	return err
}

// Written is how many writes each depot has made.
func (f *Fleet) Written() int64 { return f.depots.next }

// Write has each depot make its next n writes, each a change of its own.
func (f *Fleet) Write(ctx context.Context, n int64) error {
	return f.play(ctx, n, int64(f.cfg.Work.Rate), false)
}

// Skim is like Write, but only what the writes leave behind is made, and sent as
// runs. Values, change numbers and times end up as if all had been made.
func (f *Fleet) Skim(ctx context.Context, n int64) error {
	return f.play(ctx, n, skimSeconds*int64(f.cfg.Work.Rate), true)
}

// play makes each step's writes while those of the last are being spread.
func (f *Fleet) play(ctx context.Context, n, step int64, skim bool) error {
	var spreading errgroup.Group
	for ; n > 0; n -= step {
		spans, err := f.depots.advance(min(n, step), f.Epoch().Number, skim)
		if err := errors.Join(err, spreading.Wait()); err != nil {
			return err
		}
		spreading.Go(func() error { return f.spread(ctx, spans) })
	}
	return spreading.Wait()
}

// spread hands out each depot's spans, a few depots at a time.
func (f *Fleet) spread(ctx context.Context, byDepot [][]crdt.Span) error {
	f.spreading.Lock()
	defer f.spreading.Unlock()
	f.holdBack(byDepot)
	for first := 0; first < len(byDepot); {
		end, size := first, 0
		for ; end < len(byDepot) && size < feedBytes; end++ {
			for _, span := range byDepot[end] {
				size += len(span.Rows)
			}
		}
		if err := f.feed(ctx, first, byDepot[first:end]); err != nil {
			return err
		}
		first = end
	}
	return nil
}

// feed holds the relayers still until all neighbours have the spans. One that
// was ever behind the node would follow it, and add to its work from then on.
func (f *Fleet) feed(ctx context.Context, first int, byDepot [][]crdt.Span) error {
	taken, resume := make(chan struct{}, relays), make(chan struct{})
	defer close(resume)
	for i, r := range f.relays {
		err := r.site.Post(ctx, func() {
			r.follow()
			for depot, spans := range byDepot {
				if (first+depot)%relays != i {
					r.publish(spans)
				}
			}
			taken <- struct{}{}
			<-resume
		})
		if err != nil {
			return err
		}
	}
	err := f.hub.feed(ctx, slices.Concat(byDepot...))
	for range relays {
		<-taken
	}
	return err
}

// Epoch is the newest epoch.
func (f *Fleet) Epoch() epoch.ID {
	id, _ := f.hub.Store().Epoch()
	return id
}

// Clock is all the changes that the hub holds, the node's included.
func (f *Fleet) Clock() clock.Vector { return f.hub.Store().Clock() }

// Front answers for the hub.
func (f *Fleet) Front() *front.Front { return f.hub.Front() }

// Relayed reports whether the changes that were withheld have all come through the node.
func (f *Fleet) Relayed(ctx context.Context) (all bool, err error) {
	all = true
	for _, r := range f.relays {
		err = errors.Join(err, r.site.Do(ctx, func() {
			for _, w := range f.depots.writers[1:] {
				all = all && r.held[w] >= seqOf(f.depots.next-1)
			}
		}))
	}
	return all, err
}

// Compact returns once the hub is on an epoch that holds all that it does now.
func (f *Fleet) Compact(ctx context.Context) (epoch.ID, error) {
	var id epoch.ID
	done := make(chan error, 1)
	err := f.hub.site.Do(ctx, func() {
		f.hub.Compact(func(committed epoch.ID, err error) { id = committed; done <- err })
	})
	if err != nil {
		return epoch.ID{}, err
	}
	select {
	case err = <-done:
	case <-ctx.Done():
		return epoch.ID{}, ctx.Err()
	}
	for err == nil && f.Epoch().Number < id.Number {
		err = pause(ctx)
	}
	return id, err
}

// Sever closes the node's links, and refuses new ones until it is undone.
func (f *Fleet) Sever(severed bool) { f.severed.Store(severed) }

// Traffic is what has passed between the node and all its neighbours. Sent means
// sent to the node.
func (f *Fleet) Traffic() (live, bulk transport.Wire) {
	for _, s := range f.sites {
		stats := s.net.Stats()
		for class, sum := range []*transport.Wire{&live, &bulk} {
			w := stats.Wire[class]
			sum.SentBytes, sum.SentPackets = sum.SentBytes+w.SentBytes, sum.SentPackets+w.SentPackets
			sum.ReceivedBytes, sum.ReceivedPackets = sum.ReceivedBytes+w.ReceivedBytes, sum.ReceivedPackets+w.ReceivedPackets
		}
	}
	return live, bulk
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(5 * time.Millisecond):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
