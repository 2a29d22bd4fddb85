package main

import (
	"maps"
	"slices"
	"strings"
)

// These rules are for what deadlines take.

// listLapsed reads every depot's lapsed values from one node. A list may lack for some seconds what an epoch has just taken, so it reads them twice.
func (r *round) listLapsed() {
	for pass := range 2 {
		sleep(5 * float64(pass))
		const readers = 8
		node := r.Intn(r.Full + r.Whole)
		each(readers, func(first int) {
			c := r.client("lapsed", node)
			for i := first; i < r.size(); i += readers {
				for _, depot := range r.depots(i) {
					c.pages("/v1/quarantine?reason=lapsed&node=" + depot)
				}
			}
		})
	}
}

// lapsedLists has the entries that listLapsed found, by key and by the node in whose list they were.
type lapsedLists map[string]map[int][]*Answer

func (l lapsedLists) all(key string) (entries []*Answer) {
	for _, some := range l[key] {
		entries = append(entries, some...)
	}
	return entries
}

func (j *judge) judgeLapsed() {
	lists := lapsedLists{}
	j.lapsed = lists
	for _, e := range j.calls {
		for _, entry := range e.A().Entries {
			if param(e, "reason") == "" {
				j.expect(entry.Reason != "lapsed", P(80), "a lapsed value is in the quarantine", entry.Key, entry.ID)
			} else if e.Who == "lapsed" {
				if lists[entry.Key] == nil {
					lists[entry.Key] = map[int][]*Answer{}
				}
				owner := nodeNamed(param(e, "node"))
				lists[entry.Key][owner] = append(lists[entry.Key][owner], entry)
			}
		}
	}
	// The promise begins once every depot has been upgraded.
	if j.audits[3] == nil || slices.ContainsFunc(j.faults, func(f *Event) bool { return f.Who == "upgrade" }) {
		return
	}
	j.judgeLapsedLeases(lists)
	for _, key := range union(j.histories, nil) {
		j.histories[key].judgeLapsed(lists)
	}
}

// judgeLapsedLeases follows each lease that nothing but its deadline can have ended: it was its key's last, or the next one found the key free.
func (j *judge) judgeLapsedLeases(lists lapsedLists) {
	next := map[string]*write{}
	for _, w := range slices.Backward(j.writesBy("lease")) {
		if w.refused {
			continue
		}
		key := w.edits[0].Key
		if later := next[key]; w.owed && (later == nil || later.edits[0].IfAbsent) {
			token := w.edits[0].Doc["v"].(string)
			listed := entriesOf(lists[key][w.Node])[token] || entriesOf(j.audits[3].entries[0][key])[token]
			j.expect(listed, P(79), "a lease ran out, and is neither in its depot's lapsed values nor in the quarantine", w, "then", later)
		}
		next[key] = w
	}
}

// judgeLapsed requires that a value which is gone at rest, and which no write or operator can have taken, is listed as lapsed.
func (h *history) judgeLapsed(lists lapsedLists) {
	entries := lists.all(h.key)
	evidence := "lapsed: " + describe(entries)
	h.judgeValues(entriesOf(entries), h.marks["end"].T0, evidence)
	if len(entries) > 0 {
		h.expect(h.some(func(k *move) bool { return strings.HasSuffix(k.TTL, "s") }), P(80), "a value is listed as lapsed, but there was no deadline", h.key, evidence)
	}
	// The lapsed values are read last. A beaten value in an expired document may have moved to the superseded ones by then, so every audit counts.
	kept := values{}
	for _, a := range h.audits[1:] {
		maps.Copy(kept, h.beaten(a).add(a.docs[0][h.key].content()))
		maps.Copy(kept, entriesOf(a.entries[0][h.key]))
	}
	if len(h.settles) > 0 || kept["?"] {
		return
	}
	for _, m := range h.moves {
		if m.value == "" || !m.owed || kept[m.value] || h.some(func(k *move) bool { return h.mayReplace(k, m) && h.mayHaveSeen(k.write, m.write) }) {
			continue
		}
		listed := entriesOf(lists[h.key][m.Node])
		if m.increments() { // a counter is one number, in the list of any depot that had a part in it
			listed = entriesOf(entries)
		}
		h.expect(listed[m.value], P(79), "a value went with a deadline, and is not in its depot's lapsed values", h.key, m, evidence)
	}
}
