package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A store turns clients away while it lacks changes that they are owed: on an
// empty disk, or after damage. These say how long peers must have had nothing more
// to give before the clients are let in regardless.
const (
	settleRepair = 2 * time.Second
	settleJoin   = 200 * time.Millisecond
	maxLevelWait = 10 * time.Second
)

func (r *Replica) joining() bool {
	_, behind := r.store.Behind()
	return errors.Is(behind, store.ErrJoining)
}

// damaged reports that some reads will fail until peers have made up for the disk.
func (r *Replica) damaged() bool {
	snapshot, overlay := r.store.Damage()
	return snapshot || overlay
}

// repair drops a damaged overlay, and lets clients back in once peers have made
// up for whatever the store lacked.
func (r *Replica) repair() {
	c := &r.chores
	if !c.anchor.ready(r) {
		return
	}
	// Cut off, a node does better to serve what is undamaged than nothing.
	if _, damaged := r.store.Damage(); c.dropping || damaged && (len(r.mesh.Neighbours()) > 0 || r.members.alone()) {
		r.dropDamage()
	} else {
		r.resume()
	}
}

func (r *Replica) dropDamage() {
	c := &r.chores
	c.dropping, c.calmSince, c.levelAt = true, time.Time{}, time.Time{}
	c.anchor.start(r, "drop a damaged overlay", func(context.Context) error { return r.store.DropDamage() }, func(err error) {
		c.dropping = err != nil
		r.resync()
	})
}

// longLevel reports that a joining node has for maxLevelWait been as good as some
// neighbour that serves. Returning depots' backlogs, and the epochs that fold them, may
// keep it behind the rest for minutes more. It does better to serve meanwhile, marked stale.
func (r *Replica) longLevel() bool {
	c := &r.chores
	if c.levelAt.IsZero() && r.newest() == r.epoch && slices.ContainsFunc(r.mesh.Neighbours(), func(n mesh.Neighbour) bool {
		return r.relay.LevelWith(n.Link) && r.serves(n.Name)
	}) {
		c.levelAt = r.host.Now()
	}
	return !c.levelAt.IsZero() && r.host.Now().Sub(c.levelAt) >= maxLevelWait
}

func (r *Replica) serves(name string) bool {
	return slices.ContainsFunc(r.mesh.Presence(), func(p mesh.Presence) bool {
		return p.Name == name && (p.State == api.StateCurrent || p.State == api.StateRejoining)
	})
}

// resume lets clients in, if they are shut out and it is time.
func (r *Replica) resume() {
	c := &r.chores
	regained, behind := r.store.Behind()
	if behind == nil {
		return
	}
	patience := settleRepair
	calm := r.newest() == r.epoch && (r.synced() && r.mesh.InMajority() || r.members.alone())
	if r.joining() {
		// By then the node's place on the roster has spread, so a compaction
		// asked for as soon as it is ready will make it a voter.
		patience, calm = settleJoin, (r.longLevel() || r.newest() == r.epoch && r.synced()) && r.announced() && r.knowsAVoter()
	}
	if !calm {
		c.calmSince = time.Time{}
	} else if c.calmSince.IsZero() {
		c.calmSince = r.host.Now()
	}
	if regained || calm && r.host.Now().Sub(c.calmSince) >= patience {
		c.anchor.start(r, "let clients in", func(context.Context) error { return r.store.Resume() }, func(err error) {
			if c.calmSince = (time.Time{}); err == nil && r.cfg.Hub != nil {
				r.updateState()
				r.cfg.Hub.Reset()
			}
		})
	}
}
