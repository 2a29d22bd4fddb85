package main

import (
	"slices"
)

// knownBugs tell the breaches of open bugs from all others. Each looks in the record for the whole of the history
// that its entry in journal/bugs gives as the cause, so that another breach of the same rule is still new.
// A test in lab/bugs fails if a bug here is not open.
var knownBugs = []struct {
	bug, rule string
	explains  func(j *judge, evidence []any) bool
}{
	{bug: "feed-cursor-from-a-failing-disk-dies-at-restart", rule: "a cursor was refused", explains: (*judge).cursorWasNeverSaved},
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
