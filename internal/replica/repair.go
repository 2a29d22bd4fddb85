package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/losses"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// damaged reports that some reads will fail until peers have made up for the disk.
func (r *Replica) damaged() bool {
	snapshot, overlay := r.store.Repairs.Damage()
	return snapshot || overlay
}

// repair drops a damaged overlay, and lets clients back in once peers have made
// up for whatever the store lacked.
func (r *Replica) repair() {
	c := &r.chores
	if !c.superblock.ready(r) {
		return
	}
	// Cut off, a node does better to serve what is undamaged than nothing.
	_, overlayDamaged := r.store.Repairs.Damage()
	if c.dropping || overlayDamaged && (len(r.company.Neighbours()) > 0 || r.members.Alone()) {
		r.dropOverlay("drop a damaged overlay", func(context.Context) error { return r.store.Repairs.DropDamage() }, func() {})
	} else {
		r.resume()
	}
}

func (r *Replica) dropOverlay(what string, drop func(context.Context) error, dropped func()) {
	c := &r.chores
	c.dropping = true
	c.calmSince = time.Time{}
	c.superblock.start(r, what, drop, func(err error) {
		if c.dropping = err != nil; err == nil {
			dropped()
		}
		r.resync()
	})
}

// resume lets clients in, if they are shut out and it is time.
func (r *Replica) resume() {
	c := &r.chores
	regained, behind := r.store.Behind()
	if behind == nil || r.catchup.TurnsClientsAway() {
		return
	}
	// A node that is cut off has its own writes, and nobody to wait for. It serves, marked stale.
	calm := !r.company.InMajority() || r.newest() == r.epoch && (r.leaf == nil && r.synced() || r.leaf != nil && !r.leaf.AsOf().IsZero() || r.members.Alone())
	if !calm {
		c.calmSince = time.Time{}
	} else if c.calmSince.IsZero() {
		c.calmSince = r.host.Now()
	}
	if regained || calm && !r.store.Repairs.SalvageDue() && r.host.Now().Sub(c.calmSince) >= settleRepair {
		r.resumeStore(r.catchup.Stage() == catchup.Waived, func() { c.calmSince = time.Time{} })
	}
}

// reopenEvery spaces the tries at a snapshot that would not open.
const reopenEvery = 5 * time.Second

// reopen tries it again, since the disk may only have been waking up, and there may be nobody to fetch it from.
func (r *Replica) reopen() {
	c, id := &r.chores, r.epoch
	if !c.reopen.ready(r) || !r.store.Repairs.LacksSnapshot() {
		return
	}
	var snap *snapshot.Snapshot
	c.reopen.start(r, "open the snapshot", func(context.Context) error {
		snap, _ = r.store.Shelf().Open(id) // the alarm has been raised
		return nil
	}, func(error) {
		c.reopen.notBefore = r.host.Now().Add(reopenEvery)
		switch {
		case snap == nil:
		case r.store.Repairs.LacksSnapshot() && !c.superblock.running && !c.sweep.running:
			r.adopt(id, snap)
		default:
			snap.Close()
		}
	})
}

// salvage takes back what it can from the tables that damage has cut off.
func (r *Replica) salvage() {
	if c := &r.chores; c.salvage.ready(r) && !c.dropping && r.store.Repairs.SalvageDue() {
		c.salvage.start(r, "salvage sound tables", r.store.Repairs.Salvage, func(error) {
			r.publishOwn()
			r.relay.NoteHeld() // a reset would drop the runs that neighbours are fetching, at every try
		})
	}
}

// settleOwed asks for an epoch if one of this depot's writes waits for a change that damage took, and that
// no depot in touch has. Its document is refused until an epoch lists the write, and scans across it are too.
func (r *Replica) settleOwed(alarms int) {
	c := &r.chores
	if r.state != api.StateCurrent || !c.owed.ready(r) || c.settlingOwed || c.alarmsSeen == alarms && !r.front.OwedRefused() {
		return
	}
	var waits bool
	c.owed.start(r, "look for writes that wait", func(ctx context.Context) (err error) {
		waits, err = r.front.OwesAny(ctx)
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		if c.alarmsSeen = alarms; !waits {
			return
		} else if r.leaf != nil && r.holder == nil {
			r.leaf.askForEpoch() // since its own request fails at once
		}
		c.settlingOwed = true
		r.Compact(func(epoch.ID, error) { // if it fails, the next refusal asks again
			c.settlingOwed, c.owed.notBefore = false, r.host.Now().Add(settleOwedEvery)
		})
	})
}

const settleOwedEvery = 10 * time.Second

// mendMirrorsEvery spaces the tries at damage that both copies of a snapshot share.
const mendMirrorsEvery = 10 * time.Second

// tendMirrors keeps the snapshot twice for as long as no other depot is known to have it.
func (r *Replica) tendMirrors() {
	c, shelf, id := &r.chores, r.store.Shelf(), r.epoch
	if !c.mirrors.ready(r) || r.members.Unread() {
		return
	}
	if len(r.manifest.Voters) > 1 {
		if shelf.HasMirrors() {
			c.mirrors.start(r, "drop the snapshot's second copy", func(context.Context) error { return shelf.DropMirrors() }, nil)
		}
		return
	}
	damaged, _ := r.store.Repairs.Damage()
	if r.keepsMirrors() && c.mirrored != id || damaged && shelf.HasMirrors() {
		c.mirrors.start(r, "keep a second copy of the snapshot", r.store.Repairs.TendMirrors, func(err error) {
			if err == nil {
				c.mirrored = id
			}
			if stillDamaged, _ := r.store.Repairs.Damage(); stillDamaged || err != nil {
				c.mirrors.notBefore = r.host.Now().Add(mendMirrorsEvery)
			}
		})
	}
}

// keepsMirrors reports that this node makes epochs by itself, so that no other disk need have one.
func (r *Replica) keepsMirrors() bool {
	return r.members.Alone() || r.manifest != nil && len(r.manifest.Voters) == 1 && r.manifest.Voters[0].Name == r.cfg.Store.Name
}

func (r *Replica) newLosses() *losses.Losses {
	return losses.New(r.host, losses.Node{
		Name: r.cfg.Store.Name, IsLeaf: r.cfg.isLeaf(), Links: r.links, Resync: r.resync, Compact: r.Compact,
		State: func() string { return r.state },
		Epoch: func() epoch.ID { return r.epoch },
		Cut:   func() clock.Vector { return r.manifest.Cut },
		AwaitsMoreOf: func(w clock.WriterID) bool {
			return r.relay.Offered(w) || r.taker.Applying(w) || r.leaf == nil && r.upstream.taker.Applying(w) || r.store.Repairs.SalvageDue()
		},
	}, r.store, r.members, r.newChore)
}
