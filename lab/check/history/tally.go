package history

import (
	"maps"
	"net/http"
	"slices"
	"strings"
)

// sums are the counters of a Tally key, by field. None is zero.
type sums map[string]int64

// add adds the counters of doc.
func (s sums) add(doc Object) sums {
	for field, v := range doc {
		if s[field] += integer(v); s[field] == 0 {
			delete(s, field)
		}
	}
	return s
}

func (s sums) addEntries(entries []Entry) sums {
	for _, e := range entries {
		s.add(e.Value)
	}
	return s
}

// excess is how far the total is above the sum of the clients' parts.
func (s sums) excess() int64 {
	excess := 2 * s["total"]
	for _, n := range s {
		excess -= n
	}
	return excess
}

func undeleted(d Doc) bool { return d.Value["base"] != nil }

// checkTally accounts for each increment of a Tally key: it is on show, or in quarantine, or was
// seen by the delete. It goes by sums, since an epoch may pool the increments of several writers.
func (r race) checkTally() {
	sent, owed := sums{}, sums{}
	later, earlier := sums{}, sums{} // what is owed, and surely had seen the delete; what surely had not
	kept := sums{}.add(r.doc.Value).addEntries(r.entries)
	for _, w := range r.rivals {
		safe, before := w.acked() && !r.atRisk(w), r.readBefore(w)
		if w.Method == http.MethodDelete {
			if !undeleted(r.doc) && before != nil {
				kept.add(before.doc.Value)
			} else if safe {
				r.fail(NothingLost, "it outlived its delete", w)
			}
			continue
		}
		doc := w.edits[0].Doc
		sent.add(doc)
		if safe {
			owed.add(doc)
		}
		// A restart may take back a delete that a node had shown.
		if safe && before != nil && !undeleted(before.doc) && !r.restarted(w.Node, Span{before.Start, w.result.End}) {
			later.add(doc)
		}
		if back := r.readBack(w); back != nil && undeleted(back.doc) && !r.restarted(w.Node, Span{w.Start, back.End}) {
			earlier.add(doc)
		}
	}
	retried := r.wasRetried()
	fields := maps.Clone(sent)
	maps.Copy(fields, kept)
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		switch shown := integer(r.doc.Value[field]); {
		case kept[field] > sent[field]:
			r.fail(NothingInvented, field+" has more than was sent", []int64{kept[field], sent[field]})
		case kept[field] < owed[field]:
			r.fail(NothingLost, field+" has less than was acknowledged", []int64{kept[field], owed[field]})
		case shown < later[field]:
			r.fail(NoNeedlessHoldback, field+" lacks increments that had seen the delete", later[field])
		case shown > sent[field]-earlier[field] && !undeleted(r.doc) && !retried:
			r.fail(RacesQuarantined, field+" shows increments that had not seen the delete", sent[field]-earlier[field])
		}
	}
	if kept.excess() != 0 {
		r.fail(NothingInvented, "the total is not the sum of its parts", kept)
	}
	for _, e := range r.entries {
		r.count("entries left by tallies")
		if e.Node == "" {
			r.count("entries left by tallies: pooled")
		}
		if e.Reason != "deleted" || undeleted(r.doc) {
			r.fail(NoNeedlessHoldback, "an entry is not the work of a delete", e.ID)
		}
	}
	for _, rd := range r.readsOf[r.key] {
		// A pool may be retried apart from the clients' parts.
		if whole := undeleted(rd.doc) || !retried && rd.Phase != Closing; whole && (sums{}).add(rd.doc.Value).excess() != 0 {
			r.violate(NothingInvented, "the total of %s is not the sum of its parts in %v", r.key, rd)
		}
	}
}

// readBefore returns the last answer about the key that w's client had before w, if any.
func (r race) readBefore(w *write) (last *read) {
	for _, rd := range r.readsOf[r.key] {
		if rd.Client == w.Client && rd.End <= w.Start {
			last = rd
		}
	}
	return last
}

// wasRetried reports whether one of the key's entries may have been retried under load.
func (r race) wasRetried() (retried bool) {
	listed := map[string]bool{}
	for _, rd := range r.readsOf[r.key] {
		for _, id := range rd.doc.Quarantined {
			listed[id] = true
		}
	}
	for _, x := range r.exchanges {
		id, ok := strings.CutPrefix(x.route, "/v1/quarantine/")
		if ok && x.Phase == Load && listed[strings.TrimSuffix(id, "/retry")] && x.Status != http.StatusNotFound {
			r.count("entries retried under load")
			retried = true
		}
	}
	return retried
}

// checkSettledTally requires that a Tally key lost just what the operator discarded, and shows what was retried.
func (r race) checkSettledTally(before, after *state, done map[string]string) {
	shown, left := sums{}.add(before.docs[r.key].Value), []Entry(nil)
	all, got := maps.Clone(shown).addEntries(before.entries[r.key]), sums{}.add(r.doc.Value).addEntries(r.entries)
	for _, e := range before.entries[r.key] {
		switch done[e.ID] {
		case http.MethodPost:
			shown.add(e.Value)
		case http.MethodDelete:
			got.add(r.lastListed(e).Value)
		default:
			left = append(left, e)
		}
	}
	if !maps.Equal(got, all) {
		r.violate(RetriedOnce, "%s adds up to %v with what was discarded, not %v: it went from %s to %s", r.key, got, all, before.of(r.key), after.of(r.key))
	}
	if maps.Equal(shown, sums{}.add(r.doc.Value)) && Canonical(left) == Canonical(r.entries) {
		return
	}
	// Only an epoch that lacks the delete may pool increments, and so void a retry. It must have come before the one asked for.
	if after.epoch >= before.epoch+2 && r.showsBetween(before.docs[r.key], shown) {
		r.count("tallies pooled by the last compaction")
	} else {
		r.violate(RetriedOnce, "%s ends as %v%s, not as %v%s", r.key, r.doc.Value, Canonical(r.entries), shown, Canonical(left))
	}
}

// showsBetween reports whether the key has kept what it showed, and gained nothing but what was retried.
// Only what was retried under load may have gone back into the quarantine.
func (r race) showsBetween(before Doc, most sums) bool {
	least, got := sums{}.add(before.Value), sums{}.add(r.doc.Value)
	if r.wasRetried() {
		least = nil
	}
	fields := slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(least)))
	return undeleted(before) == undeleted(r.doc) && !slices.ContainsFunc(fields, func(field string) bool {
		return got[field] < least[field] || got[field] > most[field]
	})
}

// lastListed returns an entry as the operator saw it just before discarding it.
func (h *index) lastListed(e Entry) Entry {
	for _, x := range h.exchanges {
		if x.Method == http.MethodDelete && x.route == "/v1/quarantine/"+e.ID {
			break
		}
		if i := slices.IndexFunc(x.answer.Entries, func(listed Entry) bool { return listed.ID == e.ID }); i >= 0 {
			e = x.answer.Entries[i]
		}
	}
	return e
}
