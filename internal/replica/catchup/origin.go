package catchup

import "github.com/tidewater-freight/tideline/api"

// Origin says how far a data folder is known to be the one that its node last ran on. The file system can
// tell a folder whose files were copied or restored from the one that was left. It cannot tell a whole disk that
// was put back, so [Original] proves nothing, and the rules for a restart still apply.
type Origin uint8

const (
	// Original shows no sign of being a copy, or has made up for it since.
	Original Origin = iota
	// Copied may lack anything. It testifies as an empty disk does, until it has a proof. If it is its epoch's
	// only voter it makes no epoch: the original may have made one with a depot of which nobody in reach has heard.
	Copied
)

// Origin is what the folder should show of itself from now on.
func (t *Tracker) Origin() Origin { return t.origin }

// MadeUpForCopy is for a leaf, which gets no proof. It has caught up with a current upstream instead.
func (t *Tracker) MadeUpForCopy() { t.origin = Original }

func (t *Tracker) reviewOrigin() {
	switch {
	case t.manifest == nil:
	case t.facts.Vouched || t.Proved() && !t.RestartedAsSoleVoter():
		t.origin = Original
	case !t.startedWithEpoch && t.RestartedAsSoleVoter(): // an empty disk has forgotten no less than a copy
		t.origin = Copied
	}
}

func (t *Tracker) copyAlarm() api.Alarm {
	if t.origin != Copied || t.stage != Joined || !t.InMajority() || t.since(t.startedAt) <= AlarmAfter || t.allVotersInTouch() {
		return api.Alarm{}
	}
	return api.Alarm{Code: api.AlarmCopyUnconfirmed, Text: "this node's data folder is a copy, and it has yet to catch up with a depot that is known to have missed nothing, so it is stale. " +
		"Bring back the voters that are away; or, if the copy was made after this depot last ran, run: tideline members vouch " + t.cfg.Self.Name}
}
