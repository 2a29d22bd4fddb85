package history

import "net/http"

// checkChurn accounts for each field ever written to a Churn key: it is on
// show, or in quarantine, or was seen by a delete or a put.
func (r race) checkChurn() {
	type pin struct{ client, version string }
	versions, vouched := map[pin]Object{}, map[string]bool{}
	for _, rd := range r.readsOf[r.key] {
		versions[pin{rd.Client, rd.doc.Version}] = rd.doc.Value
		for field, v := range rd.doc.Value {
			vouched[field] = vouched[field] || r.vouches(rd)
			if integer(v) != 1 {
				r.violate(NothingInvented, "%s counts %v times in %v", field, v, rd)
			}
		}
	}
	mayBeGone, deletedBy := map[string]bool{}, map[string]*write{}
	for _, w := range r.rivals {
		for field := range versions[pin{w.Client, w.Header["If-Match"]}] {
			mayBeGone[field] = true
			if w.Method == http.MethodDelete && w.acked() && !r.atRisk(w) {
				deletedBy[field] = w
			}
		}
	}
	kept := map[string]int64{}
	for field, v := range r.doc.Value {
		kept[field] += integer(v)
	}
	for _, e := range r.entries {
		r.count("entries left by churn: " + e.Reason)
		if e.Reason != "deleted" && e.Reason != "lost-claim" {
			r.violate(NoNeedlessHoldback, "no change to %s was lost, yet it has the entry %s", r.key, Canonical(e))
		}
		for field, v := range e.Value {
			kept[field] += integer(v)
		}
	}
	for _, w := range r.rivals {
		for _, e := range w.edits {
			for field := range e.Doc {
				switch n := kept[field]; {
				case n > 1:
					r.violate(NothingInvented, "%v counts %d times", w, n)
				case deletedBy[field] != nil && r.doc.Value[field] != nil:
					r.violate(NothingInvented, "%v outlived %v, which saw it", w, deletedBy[field])
				case deletedBy[field] != nil && n > 0:
					r.violate(NoNeedlessHoldback, "%v is quarantined, though %v saw it", w, deletedBy[field])
				case n == 0 && !mayBeGone[field] && (w.acked() && !r.atRisk(w) || vouched[field]):
					r.violate(NothingLost, "%v is neither there nor quarantined, though no delete or put saw it", w)
				}
				if back := r.readBack(w); back != nil && back.doc.Value[field] == nil && len(back.doc.Quarantined) == 0 && !mayBeGone[field] {
					r.violate(ReadYourWrites, "%v is neither there nor quarantined in %v", w, back)
				}
				delete(kept, field)
			}
		}
	}
	if len(kept) > 0 {
		r.violate(NothingInvented, "%s has fields that were never accepted: %v", r.key, kept)
	}
}
