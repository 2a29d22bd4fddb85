package replica

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
)

// origin is what has been saved of the folder's [catchup.Origin].
type origin struct {
	saved mark
	save  chore
}

// mark is the folder's state when its origin was saved. A copy that is written over the folder leaves alone
// a file that has not changed since, so the origin is saved again as the folder moves on.
type mark struct {
	is      catchup.Origin
	epoch   epoch.ID
	changes uint64
	made    bool
}

func (r *Replica) saveOrigin() {
	if r.manifest == nil { // a folder with no mark counts as a copy, should the node stop before it knows better
		return
	}
	o := &r.origin
	next := mark{is: r.catchup.Origin(), epoch: r.epoch, changes: o.saved.changes, made: true}
	changes := r.changes.Load()
	due := next != o.saved || changes != o.saved.changes && r.host.Now().Sub(o.save.ended) >= markEvery
	if !due || r.cfg.SaveOrigin == nil || !o.save.ready(r) {
		return
	}
	next.changes = changes
	o.save.start(r, "mark the data folder", func(context.Context) error { return r.cfg.SaveOrigin(next.is) }, func(err error) {
		if err == nil {
			o.saved = next
		}
	})
}

// copyStall takes the place of the vote's own account, which would ask for this node to be brought back.
func (r *Replica) copyStall() string {
	if r.catchup.AwaitsAVouch() {
		return "compaction is stalled: this node is its epoch's only voter, and its machine has rebooted. " + catchup.HowToConfirm(r.cfg.Store.Name)
	}
	if r.catchup.Origin() != catchup.Copied || !r.restartedAsSoleVoter() {
		return ""
	}
	return "compaction is stalled: this node is its epoch's only voter, and its data folder was copied or restored, or began empty. If the earlier one made an epoch that this lacks, " +
		"another here would fork the swarm, so link this node to every depot and leaf that has ever joined. Once `tideline members` and `tideline leaves` show all of those in touch " +
		"and on this epoch, or if there are none, run: tideline members vouch " + r.cfg.Store.Name
}

// mayHaveASuccessor reports that a sole voter cannot yet rule out an epoch that its disk has forgotten. To have
// met other nodes is not enough, for those may have missed that epoch too: see membership/rollcall.go.
func (r *Replica) mayHaveASuccessor() bool {
	if !r.restartedAsSoleVoter() {
		return false
	}
	learningOfMembers := r.catchup.MetAnother() && r.members.Outdated()
	return !r.inMajority() || r.catchup.Origin() != catchup.Original || learningOfMembers || len(r.members.Absentees()) > 0
}

// vouched reports that an operator has declared the disk of this start genuine.
func (r *Replica) vouched() bool { return r.members.Vouched() || r.front.LeafVouched() }
