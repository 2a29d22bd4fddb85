package history

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// ConvergeWithin is the time promised from healing to convergence.
const ConvergeWithin = 60 * time.Second

// A state is all that one node held under the run's prefix, read while it was quiet.
type state struct {
	digest     string
	epoch      uint64
	docs       map[string]Doc
	entries    map[string][]Entry // by key
	superseded map[string][]Entry // likewise
	conflicted map[string]bool    // the keys that /v1/conflicts listed
	finished   map[string]bool    // the listings that were read to their ends
}

func (h *index) stateOf(node int, phase Phase) *state {
	s := &state{docs: map[string]Doc{}, entries: map[string][]Entry{}, superseded: map[string][]Entry{}, conflicted: map[string]bool{}, finished: map[string]bool{}}
	for _, x := range h.exchanges {
		if x.Node != node || x.Phase != phase || x.Status != http.StatusOK {
			continue
		}
		if x.superseded {
			if !strings.Contains(x.Path, "node=") {
				s.finished["superseded"] = x.answer.Next == nil
				addByKey(s.superseded, x.answer.Entries)
			}
			continue
		}
		s.finished[x.route] = x.answer.Next == nil
		if x.route == "/v1/digest" {
			s.digest = x.answer.Digest
		}
		if x.route == "/v1/docs" && x.answer.Epoch != nil {
			s.epoch = x.answer.Epoch.Number
		}
		for _, doc := range x.answer.Docs {
			if x.route == "/v1/docs" {
				s.docs[doc.Key] = doc
			} else {
				s.conflicted[doc.Key] = true
			}
		}
		addByKey(s.entries, x.answer.Entries)
	}
	return s
}

func addByKey(byKey map[string][]Entry, entries []Entry) {
	for _, e := range entries {
		byKey[e.Key] = append(byKey[e.Key], e)
	}
}

// checkFoundFromAfar requires that a node's superseded values could be read at another node too.
func (h *index) checkFoundFromAfar(node int, phase Phase, own map[string][]Entry) {
	found := map[string][]Entry{}
	for _, x := range h.exchanges {
		_, asked, _ := strings.Cut(x.Path, "&node=")
		asked, _, _ = strings.Cut(asked, "&")
		if x.Phase == phase && x.superseded && asked != "" && asked == h.nodeName(node) {
			addByKey(found, x.answer.Entries)
		}
	}
	if h.nodeName(node) != "" && Canonical(found) != Canonical(own) {
		h.violate(SupersededKept, "node %d lists the superseded values %.300s, but another node finds %.300s", node, Canonical(own), Canonical(found))
	}
}

// checkConvergence requires that all nodes were alike in the phase. It returns
// the first one's state, with every node's superseded values, or nil if there is none to judge the writes by.
func (h *index) checkConvergence(phase Phase) *state {
	i := slices.IndexFunc(h.Settles, func(s *Settle) bool { return s.Phase == phase })
	if i < 0 {
		h.violate(Converges, "the record ends before its %s phase", phase)
		return nil
	}
	if wait := h.Settles[i]; wait.Error != "" || wait.End-wait.Start > ConvergeWithin {
		h.violate(Converges, "the nodes had not converged after %v: %s", wait.End-wait.Start, wait.Error)
	}
	var first *state
	for node := range h.Run.Nodes {
		s := h.stateOf(node, phase)
		if s.digest == "" || !s.finished["/v1/docs"] || !s.finished["/v1/quarantine"] || !s.finished["/v1/conflicts"] || !s.finished["superseded"] {
			h.violate(Converges, "node %d could not be read in full in the %s phase", node, phase)
			continue
		}
		h.checkFoundFromAfar(node, phase, s.superseded)
		if first == nil {
			first = s
		} else {
			for _, entries := range s.superseded {
				addByKey(first.superseded, entries)
			}
		}
		for _, entries := range s.entries {
			if h.disk == nil && slices.ContainsFunc(entries, Entry.orphaned) {
				h.violate(NoNeedlessHoldback, "no disk was lost, yet node %d ends with an orphan: %s", node, Canonical(entries))
			}
		}
		if s.digest != first.digest {
			h.violate(Converges, "node %d's digest differs in the %s phase: %s, not %s", node, phase, s.digest, first.digest)
		}
		for _, key := range h.keys {
			if got, want := s.of(key), first.of(key); got != want {
				h.violate(Converges, "node %d differs on %s in the %s phase: %s, not %s", node, key, phase, got, want)
			}
			if s.conflicted[key] != (len(s.docs[key].Conflicts) > 0) {
				h.violate(WellFormed, "node %d's list of conflicts is wrong about %s", node, s.of(key))
			}
		}
	}
	return first
}

// checkLulls requires that the majority converged and compacted, whatever the others had left with it.
func (h *index) checkLulls() {
	for _, lull := range h.Settles {
		if lull.Phase != Load {
			continue
		}
		h.count("lulls with a minority away")
		if lull.Error != "" || lull.End-lull.Start > ConvergeWithin {
			h.violate(Converges, "the majority had not converged after a lull of %v: %s", lull.End-lull.Start, lull.Error)
		}
	}
}

// of is what must be the same on every node. Superseded values need not be.
func (s *state) of(key string) string {
	doc := s.docs[key]
	doc.Conflicts = nil
	doc.Quarantined = slices.DeleteFunc(slices.Clone(doc.Quarantined), func(id string) bool {
		return !slices.ContainsFunc(s.entries[key], func(e Entry) bool { return e.ID == id })
	})
	return doc.content() + Canonical(s.entries[key])
}

// checkOperations requires that the closing state differs from the settled one
// by exactly what the operator did: each entry retried, at however many nodes,
// has landed once; each discarded is gone; the compaction has changed nothing.
func (h *index) checkOperations(before, after *state) {
	done := map[string]string{} // by entry: the method of the request that settled it
	compacted := false
	for _, x := range h.exchanges {
		if x.Phase != Operate || x.Status != http.StatusOK {
			continue
		}
		if strings.HasSuffix(x.route, "/vouch") {
			h.count("voters vouched for, to get a quorum")
		}
		compacted = compacted || x.route == "/v1/epochs"
		if id, ok := strings.CutPrefix(x.route, "/v1/quarantine/"); ok {
			id = strings.TrimSuffix(id, "/retry")
			if done[id] == http.MethodPost {
				h.count("entries retried at two nodes")
			}
			done[id] = x.Method
		}
	}
	if !compacted {
		h.violate(Converges, "the healed swarm could not compact")
	}
	for _, key := range h.keys {
		if h.writesOf[key][0].Phase != Load {
			continue
		}
		if h.family(key).hasConflicts() {
			h.race(key, after).checkUnclaimed() // the compaction must have kept what was superseded
		}
		if h.mayBeProvisional(key, before, after) && before.of(key) != after.of(key) {
			// The compaction may finish an old proposal that held only a rival claim.
			h.count("provisional claims ousted by the last compaction")
			h.checkRace(key, after)
			continue
		}
		if h.family(key) == Churn && before.of(key) != after.of(key) && h.race(key, after).mayBeOusted(before, after) {
			h.count("provisional claims ousted by the last compaction")
			h.race(key, after).checkChurn()
			continue
		}
		// An epoch that was under way, and lacks the delete, may pool a Doomed key's increments too.
		pooled := after.epoch >= before.epoch+2 && slices.ContainsFunc(after.entries[key], func(e Entry) bool { return e.Node == "" })
		if h.family(key) == Tally || h.family(key) == Doomed && pooled {
			h.race(key, after).checkSettledTally(before, after, done)
			continue
		}
		want, left := maps.Clone(before.docs[key].Value), []Entry(nil)
		for _, e := range before.entries[key] {
			switch done[e.ID] {
			case http.MethodPost:
				want = edit{Op: "patch", Doc: e.Value}.apply(want)
			case "":
				left = append(left, e)
			}
		}
		if len(left) == len(before.entries[key]) {
			if before.of(key) != after.of(key) {
				h.violate(NothingLost, "a compaction changed %s from %s to %s", key, before.of(key), after.of(key))
			}
		} else if Canonical(want) != Canonical(after.docs[key].Value) || Canonical(left) != Canonical(after.entries[key]) {
			h.violate(RetriedOnce, "%s went from %s to %s, not to %s%s", key, before.of(key), after.of(key), Canonical(want), Canonical(left))
		}
	}
}

// mayBeProvisional reports whether the key's one round of claims had yet to be decided when the swarm first settled.
func (h *index) mayBeProvisional(key string, before, after *state) bool {
	switch doc := before.docs[key]; h.family(key) {
	case Claim, Hold:
		return !doc.Final
	case Taken:
		return !doc.Final && after.epoch >= before.epoch+2
	case Booking:
		slot, _, _ := strings.Cut(strings.TrimPrefix(key, h.Run.Prefix+"booking/"), "/")
		return !before.docs[h.Run.Prefix+"booking/"+slot+"/crane"].Final
	}
	return false
}
