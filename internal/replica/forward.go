package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
)

// This file wires package proxy to a partial leaf, and to the depots that write for it.

func (l *leafing) newForwarder() *proxy.Forwarder {
	r := l.r
	return proxy.New(r.host, proxy.Config{
		Store: r.store, Disk: r.cfg.Store.FS, Members: r.Members, AwaitSafe: r.awaitTwoDepots,
		HurryWithinBudget: l.HurryWithinBudget, Hurry: l.Hurry, Overdraw: l.Overdraw,
		Upstream: func() *leaf.Upstream {
			if up := l.Upstream(); up != nil && l.Follows(up.Epoch) {
				return up
			}
			return nil
		},
		HandedIn: func(change clock.Dot) bool {
			r.giver.Hurry()
			return r.giver.Acked(change)
		},
		IsGone: func(depot string) bool {
			return r.isRemoved(depot) || r.cfg.Follow.leadsFrom(r.manifest)
		},
		AwaitAt: func(depot string, changes []clock.Dot, wait time.Duration, done func(bool)) {
			r.copies.AwaitAmong(func(name string) bool { return name == depot }, copies.Needs{Changes: changes, All: true}, 2, wait, func(count int) { done(count == 2) })
		},
		Ask: func(depot string, request []byte, wait time.Duration, done func(ask.Outcome)) {
			r.ask.CallPast(proxy.IsRefusal, depot, append([]byte{askProxy}, request...), wait, done)
		},
	})
}

// Forward is [proxy.Forwarder.Forward].
func (r *Replica) Forward(q proxy.Request, wait time.Duration, done func(api.Receipt, error)) {
	r.leaf.forwarder.Forward(q, wait, done)
}

// PledgeGrant is [proxy.Forwarder.PledgeGrant].
func (r *Replica) PledgeGrant(change, home string, done func(error)) {
	r.leaf.forwarder.PledgeGrant(change, home, done)
}

// keepShowing is [home.Config.Keep].
func (r *Replica) keepShowing(changes []clock.Dot, depots []string) {
	if r.holder != nil {
		r.leaf.forwarder.Pledge(changes, depots, func(error) {}) // after a failure, the next save has it
	}
}

// pledgeNeeds has the leaf wait for the changes that its puts rest on, for as long as their writers may bring them.
func (l *leafing) pledgeNeeds() {
	r := l.r
	l.needed = slices.DeleteFunc(l.needed, func(change clock.Dot) bool {
		isOver := !l.forwarder.IsPledged(change)
		if isOver {
			r.holder.GiveUp(change)
		}
		return isOver
	})
	for _, need := range r.holder.TakeNeeds() {
		if need.Node != "" && need.Node != r.cfg.Store.Name {
			r.keepShowing([]clock.Dot{need.Change}, []string{need.Node})
		}
		l.needed = append(l.needed, need.Change)
	}
}

// MayTakeUpdates implements [leaf.Node].
func (l *leafing) MayTakeUpdates() bool { return l.forwarder == nil || l.forwarder.IsBacked() }

// soleVoterWait is how long a write at a swarm's only voter waits for a second copy. No other depot need be up.
const soleVoterWait = 2 * time.Second

func (r *Replica) awaitTwoDepots(changes []clock.Dot, wait time.Duration, done func(holders []string, safe bool)) {
	const withTheLeaf = 3
	_, manifest := r.store.Epoch() // the loop may have yet to hear of the first
	hasOneVoter := len(manifest.Voters) == 1
	if hasOneVoter && len(r.Members()) <= 1 {
		done(nil, true)
		return
	} else if hasOneVoter {
		wait = soleVoterWait
	}
	var holders []string
	r.copies.AwaitAmong(func(name string) bool {
		holders = append(holders, name)
		return !r.isRemoved(name)
	}, copies.Needs{Changes: changes}, withTheLeaf, wait, func(count int) { done(slices.Clone(holders), count >= withTheLeaf || hasOneVoter) })
}

func (r *Replica) answerForLeaf(ctx context.Context, request []byte) []byte {
	return proxy.Depot{Name: r.cfg.Store.Name, Front: r.front, Store: r.store}.Answer(ctx, request)
}
