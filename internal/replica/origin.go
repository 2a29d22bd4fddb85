package replica

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Origin says how far a data folder is known to be the one that its node last ran on. The file system can
// tell a folder whose files were copied or restored from the one that was left. It cannot tell a whole disk that
// was put back, so [Original] proves nothing, and the rules for a restart still apply.
type Origin uint8

const (
	// Original shows no sign of being a copy, or has made up for it since.
	Original Origin = iota
	// Copied may lack anything. It testifies as an empty disk does, until it has a [proof]. If it is its epoch's
	// only voter it makes no epoch: the original may have made one with a depot of which nobody in reach has heard.
	Copied
)

// origin is the folder's, and what has been saved of it.
type origin struct {
	is    Origin
	saved mark
	save  chore
}

// mark is the folder's state when its origin was saved. A copy that is written over the folder leaves alone
// a file that has not changed since, so the origin is saved again as the folder moves on.
type mark struct {
	is      Origin
	epoch   epoch.ID
	changes uint64
	made    bool
}

func (r *Replica) originAtStart() Origin {
	if !r.startedWithEpoch { // it joins first in any case
		return Original
	}
	return r.cfg.Origin
}

func (r *Replica) tendOrigin() {
	o := &r.origin
	switch {
	case r.manifest == nil: // a folder with no mark counts as a copy, should the node stop before it knows better
		return
	case r.vouchedFor() || r.proof.holds && !r.restartedAsSoleVoter():
		o.is = Original
	case !r.startedWithEpoch && r.restartedAsSoleVoter(): // an empty disk has forgotten no less than a copy
		o.is = Copied
	}
	next := mark{is: o.is, epoch: r.epoch, changes: o.saved.changes, made: true}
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
	if r.origin.is != Copied || !r.restartedAsSoleVoter() {
		return ""
	}
	return "compaction is stalled: this node is its epoch's only voter, and its data folder was copied or restored, or began empty. If the earlier one made an epoch that this lacks, " +
		"another here would fork the swarm, so link this node to every depot that has ever joined. Once `tideline members` shows all of those in touch " +
		"and on this epoch, or if there are none, run: tideline members vouch " + r.cfg.Store.Name
}

func (r *Replica) copyAlarm() string {
	if r.origin.is != Copied || r.stage != joined || !r.inMajority() || r.host.Now().Sub(r.startedAt) <= joinAlarmAfter || r.allVotersInTouch() {
		return ""
	}
	return "this node's data folder is a copy, and it has yet to catch up with a depot that is known to have missed nothing, so it is stale. " +
		"Bring back the voters that are away; or, if the copy was made after this depot last ran, run: tideline members vouch " + r.cfg.Store.Name
}
