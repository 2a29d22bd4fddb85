package main

import (
	"slices"
	"time"
)

// knownBugs tell the breaches of open bugs from all others. Each looks in the record for the whole of the history
// that its entry in journal/bugs gives as the cause, so that another breach of the same rule is still new.
// A test in lab/bugs fails if a bug here is not open.
var knownBugs = []struct {
	bug, rule string
	explains  func(j *judge, evidence []any) bool
}{
	{bug: "feed-cursor-from-a-failing-disk-dies-at-restart", rule: "a cursor was refused", explains: (*judge).cursorWasNeverSaved},
	{bug: "longer-deadline-gets-a-due-write-listed", rule: "part of a batch with a condition stands, and part has expired", explains: (*judge).wroteAgainUnderALongerDeadline},
	{bug: "hidden-write-that-raced-a-deadline-lapses", rule: "a value is gone, and nothing that can have seen it replaced it", explains: (*judge).lapsedAfterBeingHidden},
	{bug: "hidden-write-that-raced-a-deadline-lapses", rule: "a value is gone, though each write that replaced it was not shown it, or lost its claim", explains: (*judge).lapsedAfterBeingHidden},
	{bug: "hidden-write-that-raced-a-deadline-lapses", rule: "an acknowledged write neither shows nor is listed at its own node", explains: (*judge).expiredAfterBeingHidden},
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

// sharedMoveIn returns the move that a breach of a rule for shared keys is about, with its key's history. Both are nil for any other breach.
func (j *judge) sharedMoveIn(evidence []any) (*history, *move) {
	for _, part := range evidence {
		if m, is := part.(*move); is {
			return j.histories[m.Key], m
		}
	}
	return nil, nil
}

// laterAtItsNode lists the acknowledged moves that m's process made after it.
func (h *history) laterAtItsNode(m *move) []*move {
	return slices.DeleteFunc(slices.Clone(h.moves), func(l *move) bool { return !l.acked || l.writer != m.writer || l.seq <= m.seq })
}

// wroteAgainUnderALongerDeadline says whether the node of a value that is listed as expired had accepted a deadline for it, and
// then wrote to the same document in sight of a longer one or of none, and some write set a deadline from the first up to the second.
func (j *judge) wroteAgainUnderALongerDeadline(evidence []any) bool {
	h, m := j.sharedMoveIn(evidence)
	if h == nil {
		return false
	}
	isSetBetween := func(accepted, longer float64) bool {
		return accepted < longer && h.some(func(k *move) bool {
			ttl, err := time.ParseDuration(k.TTL)
			return err == nil && accepted <= k.T1+ttl.Seconds()+0.05 && k.t0+ttl.Seconds() < longer
		})
	}
	for _, first := range append(h.laterAtItsNode(m), m) {
		for _, second := range h.laterAtItsNode(first) {
			accepted, longer := h.deadlinesAround(first), h.deadlinesAround(second)
			if len(accepted) > 0 && len(longer) > 0 && isSetBetween(slices.Min(accepted), slices.Max(longer)) && h.wroteBeside(second, m) {
				return true
			}
		}
	}
	return false
}

// wroteBeside says whether a later move of m's process was made on m's document, and is listed with it. It was shown m's value, unless a claim hid that.
func (h *history) wroteBeside(next, m *move) bool {
	sharesItsEntry := slices.ContainsFunc(h.audits[1].entries[0][h.key], func(e *Answer) bool {
		writer, seq := splitChange(e.Change)
		return e.Reason == "expired" && values{}.add(e.Doc)[m.value] && writer == next.writer && seq > next.seq-len(next.edits)
	})
	wasShown := slices.ContainsFunc(h.reads, func(e *Event) bool { return e.Op == next.Event.Op && values{}.add(e.A().Doc)[m.value] })
	return sharesItsEntry && (wasShown || h.mayBeHiddenByAVerdict(m, next))
}

// mayBeHiddenByAVerdict says whether a later move can have seen m as a claim that had lost, or a claim that replaced it.
func (h *history) mayBeHiddenByAVerdict(m, next *move) bool {
	sawItListed := m.claim && slices.ContainsFunc(h.reads, func(e *Event) bool { return e.Op == next.Event.Op && len(e.A().Quarantined) > 0 })
	return sawItListed || h.some(func(k *move) bool { return k.claim && k.replaces(m) && h.mayHaveSeen(next.write, k.write) })
}

// lapsedAfterBeingHidden says whether a value that is gone at rest was made due while it was hidden, and is listed as lapsed.
func (j *judge) lapsedAfterBeingHidden(evidence []any) bool {
	h, m := j.sharedMoveIn(evidence)
	return h != nil && h.wasMadeDueWhileHidden(m, j.audits[1].at) && entriesOf(j.lapsed.all(h.key))[m.value]
}

// expiredAfterBeingHidden is the same for a read under load. A renewal may yet bring the value back, so it need not have lapsed.
func (j *judge) expiredAfterBeingHidden(evidence []any) bool {
	h, m := j.sharedMoveIn(evidence)
	read, isRead := evidence[len(evidence)-1].(*Event)
	return h != nil && isRead && h.wasMadeDueWhileHidden(m, read.T1)
}

// wasMadeDueWhileHidden says whether m's node wrote again while a verdict hid m's value there, in sight of a deadline that had passed by a time.
func (h *history) wasMadeDueWhileHidden(m *move, t float64) bool {
	return slices.ContainsFunc(h.laterAtItsNode(m), func(next *move) bool {
		hasPassed := slices.ContainsFunc(h.deadlinesAround(next), func(at float64) bool { return at <= t+0.05 })
		wasHidden := slices.ContainsFunc(h.reads, func(e *Event) bool {
			return e.Op == next.Event.Op && e.Status == 200 && !values{}.add(e.A().Doc)[m.value]
		})
		return next.t0 < t && hasPassed && wasHidden && h.mayBeHiddenByAVerdict(m, next)
	})
}
