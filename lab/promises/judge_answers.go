package main

import (
	"maps"
	"slices"
	"sort"
	"strings"
)

// These rules look at single answers under load, for what an audit at rest would no longer show.

// soleWriters are the prefixes of keys in which no two depots write one field, and nothing is deleted or claimed by more than one.
var soleWriters = []string{"log/", "sum/", "bank/", "bulk/"}

// recorded are the prefixes of keys whose every write the judge knows.
var recorded = []string{"own/", "log/", "lock/", "lease/", "duel/", "bulk/"}

func under(prefixes []string, key string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (j *judge) judgeAnswers() {
	written := map[string]bool{}
	for _, w := range j.writes {
		for _, e := range w.edits {
			written[e.Key] = written[e.Key] || !w.refused
		}
		j.expect(!w.refused || w.Status == 412 || w.Who == "drill", P(16), "a sound write was refused as bad input", w, w.A().Detail)
	}
	diskLost := slices.ContainsFunc(j.faults, func(f *Event) bool { return f.Who == "wipe" || f.Who == "restore" })
	for _, e := range j.calls {
		if e.Method == "GET" && aboutDocuments(e) && e.Who != "drill" && e.Status/100 == 4 {
			foreign := e.A().Code == "outside_share" && !j.has(e.Node, keyOf(e)+param(e, "prefix"))
			j.expect(e.Status == 404 || e.Status == 410 || foreign, P(17), "a sound read was refused as bad input", e)
		}
		for _, row := range rows(e) {
			if under(recorded, row.Key) {
				j.expect(written[row.Key], P(5), "a key shows that nobody wrote", row.Key, e)
			}
			if under(soleWriters, row.Key) {
				clean := len(row.Quarantined) == 0 && (len(row.Conflicts) == 0 || j.lacksAWriteFromBeforeARestart(row.Key, e))
				j.expect(clean || j.hasGap(row.Key), P(6), "a write that raced nothing has a conflict or an entry", row.Key, e)
			}
		}
		for _, entry := range e.A().Entries {
			if entry.Reason == "orphaned" && !diskLost {
				j.expect(j.lacksAWriteTo(entry.Key, e), P(41), "a node lists an orphan, though it has every write that that can build on", entry.Key, e)
			}
		}
	}
	j.judgeStarts()
	j.judgeScrapes()
	j.judgeConflictLists()
}

// lacksAWriteFromBeforeARestart says whether a node may lack a write to a key, though it may have a later one by the same depot's next process.
// Writes may overtake across a restart, and the value that the missing one replaced then shows as a conflict.
func (j *judge) lacksAWriteFromBeforeARestart(key string, e *Event) bool {
	clock, missing := j.clockBefore(e.Node, e.Run, e.T0), map[int]string{}
	for _, w := range j.writes {
		if !w.acked || !slices.ContainsFunc(w.edits, func(x edit) bool { return x.Key == key }) {
			continue
		}
		if missing[w.Node] == "" && !holds(clock, w) {
			missing[w.Node] = w.writer
		} else if missing[w.Node] != "" && missing[w.Node] != w.writer && j.mayHold(e.Node, e.Run, e.T1, w) {
			return true
		}
	}
	return false
}

// lacksAWriteTo says whether the node that answered a call may have lacked a write to a key, or any batch that one of those can wait for.
func (j *judge) lacksAWriteTo(key string, e *Event) bool {
	clock, family := j.clockBefore(e.Node, e.Run, e.T0), key[:strings.LastIndex(strings.TrimSuffix(key, "/"), "/")+1]
	return slices.ContainsFunc(j.writes, func(w *write) bool {
		return w.t0 < e.T1 && !w.refused && !holds(clock, w) &&
			slices.ContainsFunc(w.edits, func(x edit) bool { return x.Key == key || len(w.edits) > 1 && strings.HasPrefix(x.Key, family) })
	})
}

// judgeStarts holds a node to what it can know from its own disk, and from having heard nobody since it started.
func (j *judge) judgeStarts() {
	for _, e := range j.calls {
		fresh := e.A().Stale != nil && !e.stale()
		if state := e.A().State; fresh && state != "" && strings.HasPrefix(e.Path, "/v1/status") {
			j.expect(state == "current", P(19), "a node is not current, and yet not stale", e)
		}
		if e.Run <= 1 || e.Status == 0 || !aboutDocuments(e) {
			continue
		}
		alone, replaced := j.aloneSinceStart(e), j.previous(e.Node, e.T0, "wipe", "restore")
		if alone {
			j.expect(!fresh, P(19), "a node that had met nobody since its start called an answer fresh", e)
		}
		if replaced != nil && replaced.Who == "wipe" && alone && j.next(e.Node, replaced.T0, "start").Run == e.Run {
			j.expect(!e.ok() && e.Status != 404 && e.Status != 412, P(29), "an empty disk that had met nobody answered", e)
		}
		if replaced != nil && fresh {
			before := j.clockBefore(e.Node, -1, replaced.T0)
			j.expect(e.epoch() >= before.epoch(), P(19, 30), "a replaced disk called an answer fresh, in an epoch that its node had left", before, e)
		}
	}
}

// showsLogged is how many seconds a node may take to list a change that it has logged.
const showsLogged = 3

// judgeScrapes requires that the changes which a node did not count as unshared were at another node.
func (j *judge) judgeScrapes() {
	for _, e := range j.calls {
		if e.Who != "metrics" || !e.ok() {
			continue
		}
		var last *write
		for _, w := range j.writes[:sort.Search(len(j.writes), func(i int) bool { return j.writes[i].t0 > e.T0 })] {
			if w.before(e) && w.run == e.Run {
				last = w
			}
		}
		held, known := 0, last != nil
		for other := 0; known && other < j.size; other++ {
			if other != e.Node {
				clock := j.clockAfter(other, j.previous(other, e.T0, "start").Run, e.T1+showsLogged+j.frozen(other, e.T1, e.T1+showsLogged))
				held, known = max(held, clock.applied()[last.writer]), clock != nil && j.next(other, last.t0, "wipe", "restore") == nil
			}
		}
		if known {
			j.expect(e.A().OnlyHere >= last.seq-held, P(78), "a node counted as shared a write that no other node had", last, "they had up to", held, e)
		}
	}
}

// judgeConflictLists compares the list of conflicts with the documents, in each audit.
func (j *judge) judgeConflictLists() {
	for _, a := range j.audits {
		for node := 0; a != nil && node < j.size; node++ {
			if a.conflicts[node] == nil {
				continue
			}
			want := maps.Clone(a.docs[node])
			maps.DeleteFunc(want, func(key string, row *Answer) bool {
				return !strings.HasPrefix(key, "mix/fields/") || len(row.Conflicts) == 0
			})
			for _, key := range union(want, a.conflicts[node]) {
				row, listed := want[key], a.conflicts[node][key]
				j.expect(row != nil && listed != nil && same(row.Conflicts, listed.Conflicts), P(36), "the list of conflicts differs from the documents", a.at, name(node), key)
			}
		}
	}
}
