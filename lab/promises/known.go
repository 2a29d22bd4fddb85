package main

import (
	"slices"
	"strings"
)

// knownBugs tell the breaches of open bugs from all others. Each looks in the record for the whole of the history
// that its entry in journal/bugs gives as the cause, so that another breach of the same rule is still new.
// A test in lab/bugs fails if a bug here is not open.
var knownBugs = []struct {
	bug, rule string
	explains  func(j *judge, evidence []any) bool
}{
	{bug: "feed-cursor-from-a-failing-disk-dies-at-restart", rule: "a cursor was refused", explains: (*judge).cursorWasNeverSaved},
	{bug: "write-after-a-retry-is-refused-during-the-upgrade-from-format-8", rule: "a sound write was refused as bad input", explains: (*judge).followsARetryInFormat8},
}

// bugBehind names the open bug that explains a breach, if one does.
func (j *judge) bugBehind(b breach) string {
	for _, k := range knownBugs {
		if b.rule == k.rule && k.explains(j, b.evidence) {
			return k.bug
		}
	}
	return ""
}

// cursorWasNeverSaved says whether a cursor was first handed out while the disk took no writes, by a process that was killed before it took any again.
func (j *judge) cursorWasNeverSaved(evidence []any) bool {
	refusal := evidence[0].(*Event)
	issue := j.calls[slices.IndexFunc(j.calls, func(e *Event) bool {
		return e.Node == refusal.Node && e.A().Next != nil && *e.A().Next == param(refusal, "since")
	})]
	before, after := j.previous(issue.Node, issue.T1, "disk fails", "disk works"), j.next(issue.Node, issue.T0, "kill", "disk works")
	return refusal.A().Code == "cursor_gone" && refusal.Run > issue.Run &&
		before != nil && before.Who == "disk fails" && after != nil && after.Who == "kill"
}

// followsARetryInFormat8 says whether an upgraded node, in a swarm that may still be in format 8, refused a write for another node's retry on one of its keys.
func (j *judge) followsARetryInFormat8(evidence []any) bool {
	w := evidence[0].(*write)
	if w.Status != 409 || !strings.Contains(w.A().Detail, "upgrade from format 8") || j.previous(w.Node, w.t0, "upgrade") == nil {
		return false
	}
	upgrades := slices.DeleteFunc(slices.Clone(j.faults), func(f *Event) bool { return f.Who != "upgrade" })
	// Once all are upgraded, one epoch may be under way, and the next may be drafted before all have said what they run.
	mayBeFormat8 := len(upgrades) < j.size || slices.ContainsFunc(j.calls, func(e *Event) bool {
		return e.T0 < upgrades[len(upgrades)-1].T0 && e.epoch()+2 >= w.epoch()
	})
	return mayBeFormat8 && slices.ContainsFunc(j.calls, func(e *Event) bool {
		return e.Node != w.Node && e.T0 < w.T1 && strings.HasSuffix(e.Path, "/retry") && e.Status/100 != 4 &&
			slices.ContainsFunc(w.edits, func(x edit) bool { return x.Op != "increment" && x.Key == e.Head["X-Key"] })
	})
}
