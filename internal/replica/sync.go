package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/causal"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// syncStore is the store as the relay sees it. Clients write without waiting for
// the loop, so the store may be ahead of what the relay has been handed.
type syncStore struct {
	*store.Store
	self      clock.WriterID
	published clock.Seq
	building  func() bool // a fetched snapshot
	// gate has what the relay has received, and the store cannot show yet.
	gate    causal.Gate
	ungated bool
	// awaited is nil, or the only writers that a crowded gate has room for.
	awaited map[clock.WriterID]bool
	// gateMu is for Runs, which is off the loop. The loop takes it to change the gate.
	gateMu sync.Mutex
	// gateTime is the gate's clock. It stands still while the node is alone, paused
	// or catching up: what is missing then has had no chance to come, and showing
	// changes without it would give wrong answers for as long as that lasts.
	gateTime, tickedAt time.Time
	// caughtUpAt is the gateTime at which the relay caught up, or zero while it has not.
	caughtUpAt time.Time
	// behindSince is when the node, with a peer in reach, last began to join or rejoin.
	behindSince time.Time
}

// A slow rejoin and then a full wait for something lost would overrun the minute
// promised for convergence. So a node that has been at it for longRejoin, and has
// received all that its neighbours hold, waits only latePatience for the rest.
const (
	longRejoin   = 40 * time.Second
	latePatience = 10 * time.Second
)

// Apply implements [relay.Store].
func (s *syncStore) Apply(spans []crdt.Span) error {
	if err := s.RoomForPeers(); err != nil {
		return err
	}
	if s.ungated {
		return s.Store.Apply(spans)
	}
	held, release := s.Held()
	defer release()
	s.gateMu.Lock()
	defer s.gateMu.Unlock()
	return s.gate.Admit(spans, held, s.gateTime, s.Store.Apply)
}

// BusyForRuns implements [relay.Store]. Fellows on the old epoch offer their backlogs,
// but nobody else can have this node's until it has swapped. So the builder goes first.
func (s *syncStore) BusyForRuns() bool { return s.building() || s.Store.BusyForRuns() }

// Runs implements [relay.Store]. The relay offers its neighbours what waits in the
// gate, so that must be served too, or each hop would add a wait of its own.
func (s *syncStore) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	runs, err := s.Store.Runs(ctx, after)
	if err != nil {
		return nil, err
	}
	s.gateMu.Lock()
	defer s.gateMu.Unlock()
	for _, d := range after {
		next, waiting := s.gate.Next(d)
		if waiting && !slices.ContainsFunc(runs, func(run crdt.Span) bool { return run.Writer == d.Writer }) {
			runs = append(runs, next)
		}
	}
	return runs, nil
}

// Withheld implements [relay.Store].
func (s *syncStore) Withheld(w clock.WriterID) (shown clock.Seq, ok bool) {
	if !s.gate.Withholds(w) {
		return 0, false
	}
	return s.Store.Seq(w), true
}

// Clock implements [relay.Store].
func (s *syncStore) Clock() clock.Vector {
	c := s.Store.Clock()
	if c[s.self] > s.published {
		c[s.self] = s.published
	}
	return c
}

// publishOwn hands the relay what clients have written.
func (r *Replica) publishOwn() {
	own := r.store.TakeOwn()
	if writer := r.store.Writer(); writer != r.sync.self { // a repair has taken a new one
		r.sync.self = writer
		r.sync.published = 0
	}
	own = slices.DeleteFunc(own, func(span crdt.Span) bool { return span.Writer != r.sync.self })
	if len(own) > 0 {
		r.sync.published = own[len(own)-1].To
		r.relay.Publish(own)
	}
}

// openGate shows the changes whose needs have arrived since.
func (r *Replica) openGate() {
	now := r.host.Now()
	if r.relay.Stats().Neighbours > 0 && (r.relay.CaughtUp() || r.stuck()) {
		r.sync.gateTime = r.sync.gateTime.Add(min(now.Sub(r.sync.tickedAt), time.Second))
	}
	r.sync.tickedAt = now
	if r.state == api.StateCurrent || r.state == api.StateOffline || len(r.links) == 0 {
		r.sync.behindSince = now
	}
	if r.sync.awaited = nil; r.sync.gate.Waiting() > 0 {
		r.releaseWaiting()
	}
	r.relay.Confine(r.sync.awaited)
}

// stuck reports that the node cannot catch up until the gate gives up on something:
// it has no room for what is offered, and is offered nothing that it awaits.
func (r *Replica) stuck() bool {
	for w := range r.sync.awaited {
		if r.relay.Offered(w) {
			return false
		}
	}
	return r.sync.awaited != nil
}

func (r *Replica) releaseWaiting() {
	held, release := r.store.Held()
	defer release()
	r.sync.gateMu.Lock()
	prospect := causal.Prospect{Offered: r.relay.Offered, Patience: r.gatePatience(), Shown: r.relay.Shown}
	err := r.sync.gate.Release(held, r.sync.gateTime, prospect, func(spans []crdt.Span) error {
		r.relay.NoteShown()
		return r.store.ApplyTogether(spans)
	})
	r.sync.gateMu.Unlock()
	if err != nil && !errors.Is(err, store.ErrBusy) && !errors.Is(err, store.ErrDisk) {
		r.log.Warn("dropping changes that were held back; peers will send them again", "error", err)
		r.resync()
	}
	r.sync.awaited = r.sync.gate.Awaited(held)
}

func (r *Replica) gatePatience() time.Duration {
	if r.relay.CaughtUp() && r.host.Now().Sub(r.sync.behindSince) >= longRejoin {
		return latePatience
	}
	return causal.Patience
}

// synced reports whether the relay has caught up, and the store shows all that it
// received in doing so.
func (r *Replica) synced() bool {
	if !r.relay.CaughtUp() {
		r.sync.caughtUpAt = time.Time{}
		return false
	}
	if r.sync.caughtUpAt.IsZero() {
		r.sync.caughtUpAt = r.sync.gateTime
	}
	return !r.sync.gate.Holds(r.sync.caughtUpAt)
}

// resync has the relay start again from what the store really holds.
func (r *Replica) resync() {
	r.sync.gateMu.Lock()
	r.sync.gate = causal.Gate{MaxBytes: r.cfg.GateBytes}
	r.sync.gateMu.Unlock()
	r.publishOwn()
	r.relay.Reset()
}
