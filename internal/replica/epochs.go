package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// epochs is the node's way to the newest epoch. However the node came by that
// epoch's snapshot, by folding it or by fetching it, what follows is the same:
// adopt it on disk, then swap it in.
type epochs struct {
	// committed is the latest epoch that this node learned of by counting votes.
	committed epoch.ID
	// rejected has an alarm for each epoch that does not descend from this node's.
	rejected map[epoch.ID]string
	// folding says that a candidate is being folded, which stopFold can end early.
	folding  bool
	stopFold context.CancelFunc
	race     race
	// lastFolding, unless it is nil, may still hold a view, in case the node must fold again.
	lastFolding *store.Folding
	// reserved, likewise, may hold one for the last draft that this node has kept back.
	reserved *store.Folding
	// canvass is the last that a ballot of this node's needed, or nil.
	canvass *canvass
	// unreadable is an alarm, once an epoch has proved to be in a later release's format. No
	// later epoch goes back to an older one, so the node stays where it is, and is stale.
	unreadable string
	// storm says that many neighbours are returning from earlier epochs.
	storm bool
	// fetching says that the present fetch is of a committed epoch, and not of a candidate.
	fetching bool
	// leeway is how long a promising fetch may last before it is given up for a newer epoch. Each time it becomes twice what
	// the last would have needed, or a depot on a slow link could chase a swarm that compacts often, and never finish anything.
	leeway time.Duration
	// hopefulAt is when the fetch was last promising, or had nobody to ask.
	hopefulAt time.Time
}

const (
	// sourcesAnswerWithin is how long a node with neighbours keeps to an overtaken fetch that none of them can serve.
	sourcesAnswerWithin = 5 * time.Second
	// A fetch that has lasted longFetch, and is over half done, is finished. To turn would leave the view as old for minutes more.
	longFetch     = 30 * time.Second
	longestLeeway = 30 * 24 * time.Hour
)

// newest is the latest epoch known to be committed.
func (r *Replica) newest() epoch.ID {
	newest := r.epoch
	for _, id := range [...]epoch.ID{r.epochs.committed, r.company.Newest(), r.offeredByALeaf()} {
		if id.Number > newest.Number && r.epochs.rejected[id] == "" {
			newest = id
		}
	}
	return newest
}

// advance takes the next step toward a sound copy of the newest epoch.
//
// A node takes no changes from the swarm until it gets there. So if it is still folding
// that epoch, it fetches the epoch as well, and takes whichever is done first.
func (r *Replica) advance() {
	target := r.newest()
	damaged, _ := r.store.Repairs.Damage()
	if r.epochs.fetching && (r.rejoin.Promising() || !r.rejoin.HasNeighbours()) {
		r.epochs.hopefulAt = r.host.Now()
	}
	switch {
	case target == r.epoch && !damaged:
		r.epochs.leeway = 0                                    // there is nowhere to go
		if r.epochs.fetching && r.rejoin.Target() != r.epoch { // word of its target has been given up
			r.rejoin.Cancel()
			r.epochs.fetching = false
		}
	case r.epochs.unreadable != "":
		// Only an upgrade can help.
	case !r.chores.superblock.ready(r), r.chores.sweep.running, r.leaf != nil && r.leaf.guessFold.running:
		// The disk is busy with what must come first.
	case target != r.epoch && r.skipsParent():
		// Its successor is expected.
	case target != r.epoch && r.holds(target):
		if r.may(plan.Swap) {
			r.adopt(target, nil)
		}
	case target != r.epoch && !r.epochs.fetching && r.foldsLate(target):
		// The rest of its changes are on their way.
	case r.epochs.fetching && (r.rejoin.Target() == target || r.worthFinishing()):
		// The present fetch goes on.
	case r.epoch.Number < r.rejoin.Recalled().Number && r.rejoin.Recalled().Number < target.Number:
		r.finishRecalled()
	default:
		r.fetchCommitted(target)
	}
}

// fetchCommitted starts to fetch an epoch, in place of any fetch under way, and then adopts it.
func (r *Replica) fetchCommitted(target epoch.ID) {
	if p := r.rejoin.Progress(); r.epochs.fetching && (r.rejoin.Promising() || p.BytesFetched > 0) {
		r.epochs.leeway = min(max(2*r.epochs.leeway, 2*(p.Elapsed+p.Left), firstLeeway), longestLeeway)
	}
	r.log.Info("fetching an epoch", "epoch", target, "have", r.epoch)
	r.epochs.fetching = true
	r.fetch(target, func(snap *snapshot.Snapshot, err error) {
		r.epochs.fetching = false
		switch {
		case r.leaf.guesses(target, err):
		case err != nil:
			r.reject(target, err)
		case r.lingers():
			r.absence.keepParent(snap)
		case r.chores.superblock.running || r.chores.sweep.running || !r.may(plan.Swap):
			snap.Close() // it stays on disk, and a later tick adopts it
		default:
			r.adopt(target, snap)
		}
	})
}

// finishRecalled goes back to the ranges that the last process had in part. They will be a base for the newest epoch's, and theirs is never adopted.
func (r *Replica) finishRecalled() {
	r.epochs.fetching = true
	r.fetch(r.rejoin.Recalled(), func(snap *snapshot.Snapshot, err error) {
		if r.epochs.fetching = false; err == nil {
			snap.Close()
		}
	})
}

// worthFinishing decides whether to go on with a fetch that a newer epoch has overtaken.
// The ranges that it has verified count toward the newer epoch, so turning usually wastes
// little. But the fetch may consist of a few large pieces, none of them complete.
func (r *Replica) worthFinishing() bool {
	if r.fetchLacksRoom() {
		return false
	}
	p := r.rejoin.Progress()
	nearlyDone := p.Phase == rejoin.Finishing || p.Elapsed > longFetch && 0 < p.Left && p.Left < p.Elapsed
	// After an outage, its sources need a moment to say that they still have it.
	withinLeeway := p.Elapsed < r.epochs.leeway && r.host.Now().Sub(r.epochs.hopefulAt) < sourcesAnswerWithin
	wouldWasteMuch := 4*p.BytesUnverified > p.BytesFetched
	return withinLeeway || r.rejoin.Promising() && (nearlyDone || wouldWasteMuch) || r.rejoin.WindDown()
}

func (r *Replica) fetch(id epoch.ID, done func(*snapshot.Snapshot, error)) {
	base := r.store.Snapshot()
	if base != nil {
		defer base.Close()
	}
	if parent := r.absence.parent; parent != nil && parent.ID().Number < id.Number {
		base = parent
	}
	guesses := r.leaf.wantsToGuess(id)
	if guesses {
		r.rejoin.ManifestFirst(r.epoch)
	}
	r.rejoin.Fetch(id, base, func(m *snapshot.Manifest) error {
		err := vet(r.manifest, m, r.cfg.Follow)
		if err == nil && guesses {
			return errGuessFirst{m}
		}
		if err == nil && id == r.newest() {
			r.absence.sighted, r.absence.sightedID = m, id
		}
		return err
	}, done)
	if m := r.homecoming.ManifestOf(id); m != nil || (r.homecoming.Step() != "" || id == r.homecoming.Joining()) && id != r.newest() {
		r.rejoin.FromShards(m)
	}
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
	// A manifest lists only its latest ancestors. Beyond those, the cut has to do as proof.
	listsOurNumber := next.Number-ours.Number <= uint64(len(next.Ancestors))
	otherAncestor := listsOurNumber && !next.Descends(ours.ID())
	if next.Genesis != ours.Genesis || !next.Cut.Includes(ours.Cut) || otherAncestor {
		return errForeign
	}
	return nil
}

func (r *Replica) reject(id epoch.ID, why error) {
	if errors.Is(why, vfs.ErrVersion) {
		r.epochs.unreadable = fmt.Sprintf("the swarm has moved to a snapshot format that this release cannot read (%v). Upgrade this depot", why)
		r.log.Error(r.epochs.unreadable)
		return
	}
	r.epochs.rejected[id] = fmt.Sprintf("refusing epoch %s: %v. The swarm has forked; this node keeps its data and will not follow", id, why)
	r.log.Error(r.epochs.rejected[id])
	r.mesh.Refuse(id)
}

// adopt moves to a committed epoch that is on disk; snap is nil if it is not open yet.
func (r *Replica) adopt(id epoch.ID, snap *snapshot.Snapshot) {
	ours, alone := r.manifest, r.keepsMirrors()
	r.chores.superblock.start(r, "adopt an epoch", func(ctx context.Context) (err error) {
		if snap == nil {
			snap, err = r.store.Shelf().Open(id)
			if err != nil {
				return err
			}
		}
		err = vet(ours, snap.Manifest(), r.cfg.Follow)
		if err == nil && alone {
			_ = r.store.Shelf().Mirror(ctx, snap) // with no room for it, tendMirrors tries again once the old epoch has gone
		}
		if err == nil {
			r.listReleased(ours, snap.Manifest())
			err = r.store.Adopt(snap)
		}
		if err == nil {
			r.store.NoteFinding(id.Number, r.aside.Awaited(r.aside.Superseded()))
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

// swap shows an adopted snapshot, and moves the protocols to its epoch.
func (r *Replica) swap(snap *snapshot.Snapshot) {
	if r.store.IsApplying() { // the loop must not wait for a judgement
		await := func(context.Context) error { r.store.AwaitApplying(snap); return nil }
		r.chores.superblock.start(r, "await a judgement", await, func(error) { r.swap(snap) })
		return
	}
	repaired := snap.ID() == r.epoch
	// The promises rest on these: a node never goes back an epoch, and never to a
	// snapshot that lacks changes which its overlay has already let go of.
	if !repaired && snap.ID().Number <= r.epoch.Number {
		panic("replica: swapping to an epoch that is not newer")
	}
	if r.manifest != nil && !snap.Manifest().Cut.Includes(r.manifest.Cut) {
		panic("replica: swapping to an epoch that lacks folded changes")
	}
	// Holding all of the cut is not enough to know what changes: an epoch that was
	// skipped may have made final a claim that, here, had lost.
	folded := snap.ID().Number <= r.epoch.Number+1 && r.store.Includes(snap.Manifest().Cut) && !r.store.Repairs.Overruled()
	if !folded || r.catchup.IsLongBehind() {
		r.fresh.Revoke() // before any client can read the new view
		r.catchup.Skipped()
	}
	r.keepParent(snap)
	pause := r.store.Swap(snap)
	r.stats.Swaps++
	r.stats.LongestSwapPause = max(r.stats.LongestSwapPause, pause)
	r.stats.LastSwapPause = pause
	r.log.Info("swapped to an epoch", "epoch", snap.ID(), "from", r.epoch, "pause", pause)
	if r.rejoin.Target().Number <= snap.ID().Number {
		r.rejoin.Cancel()
		r.epochs.fetching = false
	}
	r.absence.keepParent(nil)
	r.members.Touch()
	r.store.Rejudge()
	if len(r.store.Oversized()) > 0 {
		r.host.Go(r.store.Remeasure, func() {})
	}
	r.aside.Swapped()
	if (!folded && !r.hasHandedIn() || r.cfg.SiftEagerly) && !r.members.Unread() {
		r.sync.sifting.becomeDue(len(r.members.Counted()), r.cfg.SiftEagerly)
	}
	if repaired {
		return
	}
	if r.epochs.folding {
		r.epochs.stopFold()
	}
	r.afterNewEpoch(folded && len(snap.Manifest().OwnBacklogs()) == 0) // or else any document may have lost a conflict
}

// afterNewEpoch follows the store's swap. Folded is as for [Replica.tellWatchers].
func (r *Replica) afterNewEpoch(folded bool) {
	parent := r.manifest
	r.enterEpoch()
	folded = folded && parent != nil && parent.Format == r.manifest.Format // a new format may read any document differently
	r.observeHomecoming()
	r.chores.swapped()
	r.files.keep.TouchAll()
	r.tidying.swapped(r.epoch, r.host.Now())
	r.tellWatchers(folded)
}

// enterEpoch tells every protocol of the store's epoch, the mesh first, so that
// neighbours hear of it before any frame that belongs to it.
func (r *Replica) enterEpoch() {
	r.epoch, r.manifest = r.store.Epoch()
	r.catchup.SetEpoch(r.epoch, r.manifest)
	r.members.SetEpoch(r.epoch, r.manifest)
	r.describeSelf()
	if r.manifest == nil {
		return
	}
	r.clock.SetEpoch(r.manifest.Time, len(r.manifest.Voters))
	r.publishOwn()
	r.relay.SetEpoch(r.epoch, r.manifest.Cut)
	r.giver.SetEpoch(r.epoch, r.newest() != r.epoch)
	r.updateTrust()
	r.compact.SetEpoch(r.epoch, r.manifest.Plan())
}
