package catchup

import "github.com/tidewater-freight/tideline/api"

// Origin says how far a data folder is known to be the one that its node last ran on. The file system can
// tell a folder whose files were copied or restored from the one that was left. Only a witness outside the disk can tell a whole
// disk that was put back. A snapshot with the machine's memory restores that too, so the rules for a restart still apply to an [Original].
type Origin uint8

const (
	// Original is the latest by its witness, or has made up for not being so.
	Original Origin = iota
	// Copied may lack anything. It testifies as an empty disk does, until it has a proof. If it is its epoch's
	// only voter it makes no epoch: the original may have made one with a depot of which nobody in reach has heard.
	Copied
	// Unwitnessed is no copy, but its machine has rebooted or been put back, and nothing says which. It is held to the same
	// rules. As its epoch's only voter it is also stale, and does not testify, since no operator has had a hand in it.
	Unwitnessed
)

// Origin is what the folder should show of itself from now on.
func (t *Tracker) Origin() Origin { return t.origin }

// MadeUpForCopy is for a leaf, which gets no proof. It has caught up with a current upstream instead, or been vouched for.
func (t *Tracker) MadeUpForCopy() { t.origin = Original }

func (t *Tracker) reviewOrigin() {
	switch {
	case t.manifest == nil:
	case t.facts.Vouched || t.Proved() && !t.RestartedAsSoleVoter():
		t.origin = Original
	case t.origin == Unwitnessed && t.stage == Joining: // a neighbour has shown which
		t.origin = Copied
	case !t.startedWithEpoch && t.RestartedAsSoleVoter(): // an empty disk has forgotten no less than a copy
		t.origin = Copied
	}
}

// AwaitsAVouch reports that nothing else can show this node's disk to be its latest. Any depot in reach may have missed all that the disk has forgotten.
func (t *Tracker) AwaitsAVouch() bool { return t.origin == Unwitnessed && t.RestartedAsSoleVoter() }

// HowToConfirm ends each alarm about an [Unwitnessed] disk.
func HowToConfirm(name string) string {
	return "If the machine was not put back from a snapshot, run at " + name + ": tideline members vouch " + name +
		". If it never is, set --never-put-back, and a reboot will need nothing. If it was, stop the node, delete the file origin from its data folder, and start it"
}

func (t *Tracker) copyAlarm() api.Alarm {
	switch {
	case t.AwaitsAVouch():
		return api.Alarm{Code: api.AlarmSoleVoterAlone, Text: "this node is the only voter, and its machine has rebooted, or been put back to before an epoch, " +
			"so it is stale and makes no epoch. " + HowToConfirm(t.cfg.Self.Name)}
	case t.origin == Original || t.stage != Joined || !t.InMajority() || t.since(t.startedAt) <= AlarmAfter || t.allVotersInTouch():
		return api.Alarm{}
	case t.origin == Unwitnessed:
		return api.Alarm{Code: api.AlarmCopyUnconfirmed, Text: "this node's machine has rebooted, and no depot in touch is known to have missed nothing, " +
			"so it is stale until the voters that are away are back. " + HowToConfirm(t.cfg.Self.Name)}
	}
	return api.Alarm{Code: api.AlarmCopyUnconfirmed, Text: "this node's data folder is a copy, and it has yet to catch up with a depot that is known to have missed nothing, so it is stale. " +
		"Bring back the voters that are away; or, if the copy was made after this depot last ran, run: tideline members vouch " + t.cfg.Self.Name}
}
