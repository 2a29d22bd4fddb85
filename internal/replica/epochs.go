package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline/internal/clock"
	"tideline/internal/epoch"
	"tideline/internal/snapshot"
)

// epochs is the node's way to the newest epoch. However the node came by that
// epoch's snapshot, by folding it or by fetching it, what follows is the same:
// adopt it on disk, then swap it in.
type epochs struct {
	committed epoch.ID            // learned by counting votes
	rejected  map[epoch.ID]string // not our descendants, and why
	folding   bool
	// fetching says that the present fetch is of a committed epoch.
	fetching bool
}

// newest is the latest epoch known to be committed.
func (r *Replica) newest() epoch.ID {
	newest := r.epoch
	for _, id := range [...]epoch.ID{r.epochs.committed, r.mesh.Newest()} {
		if id.Number > newest.Number && r.epochs.rejected[id] == "" {
			newest = id
		}
	}
	return newest
}

// advance takes the next step toward a sound copy of the newest epoch.
func (r *Replica) advance() {
	target := r.newest()
	damaged, _ := r.store.Damage()
	switch {
	case target == r.epoch && !damaged, !r.chores.anchor.ready(r), r.chores.sweep.running:
	case target != r.epoch && r.holds(target):
		r.adopt(target, nil)
	case r.epochs.folding && target.Number == r.epoch.Number+1:
		// Finishing our own fold of it costs the links nothing.
	case !r.epochs.fetching || r.rejoin.Target() != target:
		r.log.Info("fetching an epoch", "epoch", target, "have", r.epoch)
		r.epochs.fetching = true
		r.fetch(target, func(snap *snapshot.Snapshot, err error) {
			r.epochs.fetching = false
			if err != nil {
				r.reject(target, err)
			} else if r.chores.anchor.running || r.chores.sweep.running {
				snap.Close() // it is on the shelf, for a later turn
			} else {
				r.adopt(target, snap)
			}
		})
	}
}

func (r *Replica) holds(id epoch.ID) bool {
	return !slices.Contains(r.chores.sweeping, id) && r.store.Shelf().Sound(id)
}

func (r *Replica) fetch(id epoch.ID, done func(*snapshot.Snapshot, error)) {
	base := r.store.Snapshot()
	if base != nil {
		defer base.Close()
	}
	r.rejoin.Fetch(id, base, func(m *snapshot.Manifest) error { return vet(r.manifest, m, r.cfg.Follow) }, done)
}

var errForeign = errors.New("it does not descend from this node's epoch")

// vet checks that a node on ours may move to next.
func vet(ours, next *snapshot.Manifest, follow Ticket) error {
	if ours == nil || next.ID() == ours.ID() {
		return nil
	}
	// On an operator's word, it is enough that next has all that ours has.
	if follow.leadsFrom(ours) && !follow.leadsFrom(next) && next.Cut.Includes(ours.Cut) {
		return nil
	}
	remembered := next.Number-ours.Number <= uint64(len(next.Ancestors))
	if next.Genesis != ours.Genesis || !next.Cut.Includes(ours.Cut) || remembered && !next.Descends(ours.ID()) {
		return errForeign
	}
	return nil
}

func (r *Replica) reject(id epoch.ID, why error) {
	r.epochs.rejected[id] = fmt.Sprintf("refusing epoch %s: %v. The swarm has forked; this node keeps its data and will not follow", id, why)
	r.log.Error(r.epochs.rejected[id])
}

// adopt moves to a committed epoch on the shelf; snap is nil if it is not open yet.
func (r *Replica) adopt(id epoch.ID, snap *snapshot.Snapshot) {
	ours := r.manifest
	r.chores.anchor.start(r, "adopt an epoch", func(context.Context) (err error) {
		if snap == nil {
			if snap, err = r.store.Shelf().Open(id); err != nil {
				return err
			}
		}
		if err = vet(ours, snap.Manifest(), r.cfg.Follow); err == nil {
			err = r.store.Adopt(snap)
		}
		if err != nil {
			snap.Close()
		}
		return err
	}, func(err error) {
		switch {
		case err == nil:
			r.swap(snap)
		case errors.Is(err, errForeign):
			r.reject(id, err)
		}
	})
}

func (r *Replica) swap(snap *snapshot.Snapshot) {
	// Holding all of the cut is not enough to know what changes: an epoch that was
	// skipped may have made final a claim that, here, had lost.
	repaired := snap.ID() == r.epoch
	folded := snap.ID().Number <= r.epoch.Number+1 && r.store.Clock().Includes(snap.Manifest().Cut)
	if !folded {
		r.front.setStale() // before any client can read the new view
	}
	pause := r.store.Swap(snap)
	r.stats.Swaps, r.stats.LongestSwapPause = r.stats.Swaps+1, max(r.stats.LongestSwapPause, pause)
	r.stats.LastSwapPause = pause
	r.log.Info("swapped to an epoch", "epoch", snap.ID(), "from", r.epoch, "pause", pause)
	if r.rejoin.Target().Number <= snap.ID().Number {
		r.rejoin.Cancel()
		r.epochs.fetching = false
	}
	r.front.rosterChanged.Store(true)
	if repaired {
		return
	}
	r.enterEpoch()
	r.chores.swapped()
	r.tellWatchers(folded)
}

// enterEpoch tells every protocol of the store's epoch, the mesh first, so that
// neighbours hear of it before any frame that belongs to it.
func (r *Replica) enterEpoch() {
	r.epoch, r.manifest = r.store.Epoch()
	r.members.countVoters(r.manifest)
	r.describeSelf()
	if r.manifest == nil {
		return
	}
	r.publishOwn()
	r.relay.SetEpoch(r.epoch, r.manifest.Cut)
	r.updateStanding()
	r.compact.SetEpoch(r.epoch, r.manifest.Cut, r.manifest.Voters)
}

// tellWatchers reports what a swap changed, or that there is no knowing.
func (r *Replica) tellWatchers(folded bool) {
	hub := r.cfg.Hub
	if hub == nil {
		return
	}
	r.updateState()
	if !folded || !hub.Watched() { // finding the keys takes a scan of the overlay
		hub.Reset()
		return
	}
	v, err := r.store.RawView()
	if err != nil {
		hub.Reset()
		return
	}
	r.host.Go(func(ctx context.Context) {
		defer v.Close()
		if keys, err := v.Contested(ctx); err != nil {
			hub.Reset()
		} else {
			hub.Publish(slices.Values(keys))
		}
	}, func() {})
}

// Compact asks for a new epoch that holds all that this node does.
func (r *Replica) Compact(done func(epoch.ID, error)) {
	if _, err := r.store.Behind(); err != nil {
		done(epoch.ID{}, err)
		return
	}
	r.compact.Request(done)
}

// candidates is the store as a vote on the next epoch sees it.
type candidates struct{ *Replica }

func (r candidates) Clock() clock.Vector    { return r.store.Clock() }
func (r candidates) Pin() (release func())  { return r.store.Pin() }
func (r candidates) Holds(id epoch.ID) bool { return r.holds(id) }

func (r candidates) NextVoters() []epoch.Voter {
	if voters := r.members.list.Voters(); len(voters) > 0 {
		return voters
	}
	return r.manifest.Voters // with none, no epoch could ever follow
}

func (r candidates) Fold(cut clock.Vector, voters []epoch.Voter, done func(epoch.ID, error)) {
	r.epochs.folding = true
	parent := r.epoch
	r.chores.afterSweep(func() {
		var id epoch.ID
		var err error
		start := r.host.Now()
		r.host.Go(func(ctx context.Context) { id, err = r.store.Fold(ctx, parent, cut, voters) }, func() {
			r.epochs.folding = false
			if took := r.host.Now().Sub(start).Round(time.Millisecond); err == nil {
				r.stats.Folds, r.stats.LastFold = r.stats.Folds+1, took
				r.log.Info("folded a candidate", "epoch", id, "took", took)
			} else {
				r.stats.FailedFolds++
			}
			done(id, err)
			r.advance()
		})
	})
}

func (r candidates) Fetch(id epoch.ID, done func(error)) {
	if r.epochs.fetching {
		return // an epoch that is committed matters more
	}
	r.fetch(id, func(snap *snapshot.Snapshot, err error) {
		if err == nil {
			snap.Close()
		}
		done(err)
	})
}

func (r candidates) Committed(id epoch.ID, _ bool) { r.epochs.committed = id }
