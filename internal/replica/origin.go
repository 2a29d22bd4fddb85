package replica

import "context"

// Origin says how far a data folder is known to be the one that its node last ran on. The file system can
// tell a folder whose files were copied or restored from the one that was left. It cannot tell a whole disk that
// was put back, so [Original] proves nothing, and the rules for a restart still apply.
type Origin uint8

const (
	// Original shows no sign of being a copy, or has made up for it since.
	Original Origin = iota
	// Copied may lack anything. It testifies as an empty disk does, until it has a [proof].
	Copied
	// CopiedAlone is a copy that knew of no other depot. It has nobody to call on its roll, and depots that
	// join it cannot tell it whether a swarm has grown from the original. So it makes no epoch.
	CopiedAlone
)

// origin is the folder's, and what has been saved of it.
type origin struct {
	is    Origin
	saved bool
	save  chore
}

func (r *Replica) originAtStart() Origin {
	switch {
	case !r.startedWithEpoch: // it joins first in any case
		return Original
	case r.cfg.Origin == Copied && (r.members.unread || r.isOnlyDepot()):
		return CopiedAlone
	}
	return r.cfg.Origin
}

func (o *origin) become(next Origin) {
	if o.is != next {
		o.is, o.saved = next, false
	}
}

// noteShownWrites ends the doubt of a lone copy once it has met a depot of the swarm that it has forgotten.
func (r *Replica) noteShownWrites() {
	if r.origin.is == CopiedAlone && r.lacksShownWrites() {
		r.origin.become(Copied)
	}
}

func (r *Replica) tendOrigin() {
	o := &r.origin
	if r.vouchedFor() || r.proof.holds && (o.is == Copied || !r.restartedAsSoleVoter()) {
		o.become(Original)
	}
	if o.saved || r.cfg.SaveOrigin == nil || !o.save.ready(r) {
		return
	}
	is := o.is
	o.save.start(r, "mark the data folder", func(context.Context) error { return r.cfg.SaveOrigin(is) }, func(err error) {
		o.saved = err == nil && o.is == is
	})
}

// loneCopyStall takes the place of the vote's own account, which would ask for this node to be brought back.
func (r *Replica) loneCopyStall() string {
	if r.origin.is != CopiedAlone || !r.restartedAsSoleVoter() {
		return ""
	}
	return "compaction is stalled: this node's data folder was copied or restored, and knew of no other depot. If any has joined the original since, " +
		"an epoch here would fork the swarm, so link this node to one of those. If none has, run: tideline members vouch " + r.cfg.Store.Name
}

func (r *Replica) copyAlarm() string {
	if r.origin.is != Copied || r.stage != joined || !r.inMajority() || r.host.Now().Sub(r.startedAt) <= joinAlarmAfter || r.allVotersInTouch() {
		return ""
	}
	return "this node's data folder is a copy, and it has yet to catch up with a depot that is known to have missed nothing, so it is stale. " +
		"Bring back the voters that are away; or, if the copy was made after this depot last ran, run: tideline members vouch " + r.cfg.Store.Name
}
