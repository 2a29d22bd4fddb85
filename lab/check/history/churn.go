package history

import (
	"maps"
	"net/http"
	"slices"
	"strings"
)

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
			if w.Method == http.MethodDelete && w.acked() && !r.atRisk(w) && !r.mayHaveLost(w) {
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
		if e.Reason != "deleted" && e.Reason != "lost-claim" && !(e.orphaned() && r.disk != nil) {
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

// mayHaveLost reports whether a conditional delete may be among the lost claims. Its
// entry has no values, or those of the claims that its node made just before or after it.
func (r race) mayHaveLost(w *write) bool {
	return slices.ContainsFunc(r.entries, func(e Entry) bool {
		return e.Node == r.nodeName(w.Node) && (e.lostClaim() || len(e.Value) == 0)
	})
}

// mayBeOusted reports whether a race of claims explains how the last compaction changed a Churn key.
//
// The rival need not be listed beforehand. It may have been deleted since, and
// yet win for good, if an epoch that was under way holds it but not the delete.
func (r race) mayBeOusted(before, after *state) bool {
	was := before.docs[r.key]
	if was.Final && was.Version != r.doc.Version {
		return false
	}
	if slices.ContainsFunc(before.entries[r.key], Entry.lostClaim) {
		return true
	}
	// An epoch that holds every write changes nothing, so an earlier one must have come first.
	if after.epoch < before.epoch+2 || r.doc.Value != nil {
		return false
	}
	// The whole document has moved to quarantine as lost, and nothing else has come or gone.
	want, got := map[string]any{}, map[string]any{}
	maps.Copy(want, was.Value)
	for _, e := range before.entries[r.key] {
		maps.Copy(want, e.Value)
	}
	for _, e := range r.entries {
		for field, v := range e.Value {
			if was.Value[field] == nil || e.lostClaim() {
				got[field] = v
			}
		}
	}
	return Canonical(want) == Canonical(got) && r.hadRival(was)
}

// hadRival reports whether a creation of the document raced one that is no part of it, and either was a claim.
func (r race) hadRival(d Doc) bool {
	creations := slices.DeleteFunc(slices.Clone(r.rivals), func(w *write) bool { return !r.creates(w) })
	for _, w := range creations {
		for _, other := range creations {
			if w.showsIn(d) && !other.showsIn(d) && (w.Method == http.MethodPut || other.Method == http.MethodPut) &&
				w.Node != other.Node && !r.knewOf(w, other) && !r.knewOf(other, w) {
				return true
			}
		}
	}
	return false
}

// creates reports whether w is a put, or an edit by a client that had just found no document.
func (r race) creates(w *write) bool {
	absent := false
	for _, rd := range r.readsOf[r.key] {
		if rd.Client == w.Client && rd.End <= w.Start {
			absent = rd.doc.Value == nil
		}
	}
	return w.Method == http.MethodPut || w.Method != http.MethodDelete && absent
}

// knewOf reports whether w's node had shown the other write, or one that followed it, before w was sent.
// Without the second, any creation that came and went between two reads would pass for a rival.
func (r race) knewOf(w, other *write) bool {
	signs := slices.DeleteFunc(slices.Clone(r.rivals), func(x *write) bool { return x != other && !x.follows(other) })
	return slices.ContainsFunc(r.readsOf[r.key], func(rd *read) bool {
		return rd.Node == w.Node && rd.End <= w.Start &&
			slices.ContainsFunc(signs, func(x *write) bool { return x.showsIn(rd.doc) })
	})
}

// follows reports whether w is a later change by the other's writer. Every node applies those in order.
func (w *write) follows(other *write) bool {
	return w.acked() && other.acked() && w.writer() == other.writer() && other.result.End <= w.Start
}

// writer names the process that acknowledged w. It is empty if none did.
func (w *write) writer() string {
	if !w.acked() {
		return ""
	}
	writer, _, _ := strings.Cut(w.result.answer.Change, "-")
	return writer
}

// showsIn reports whether the document has the field that a write to a Churn key added.
func (w *write) showsIn(d Doc) bool {
	for _, e := range w.edits {
		for field := range e.Doc {
			if d.Value[field] != nil {
				return true
			}
		}
	}
	return false
}
