package history

import (
	"net/http"
	"slices"
)

// A race is the writes to one contested key, and how they ended.
type race struct {
	*index
	key     string
	rivals  []*write // those not refused; each client has at most one, but on Churn keys
	doc     Doc
	entries []Entry
	// superseded are the values that any node lists as such.
	superseded []Entry
}

func (h *index) race(key string, end *state) race {
	r := race{index: h, key: key, doc: end.docs[key], entries: end.entries[key], superseded: end.superseded[key]}
	for _, w := range h.writesOf[key] {
		if w.Client != Setup && !w.rejected() {
			r.rivals = append(r.rivals, w)
		}
	}
	return r
}

func (h *index) checkRaces(end *state) {
	for _, key := range h.keys {
		h.checkRace(key, end)
	}
}

func (h *index) checkRace(key string, end *state) {
	r := h.race(key, end)
	if len(r.superseded) > 0 && !h.family(key).hasConflicts() {
		r.fail(NoNeedlessHoldback, "no two writes gave one field different values", Canonical(r.superseded))
	}
	switch h.family(key) {
	case Claim, Hold:
		r.checkClaims()
	case Doomed:
		r.checkDelete()
	case Churn:
		r.checkChurn()
	case Tally:
		r.checkTally()
	case Taken:
		r.checkTaken()
	case Booking:
		r.checkBooking(end)
	default:
		r.checkUnclaimed()
	}
}

// checkUnclaimed is for the keys that nobody deleted or claimed concurrently.
func (r race) checkUnclaimed() {
	if len(r.entries) > 0 {
		r.fail(NoNeedlessHoldback, "nobody deleted or claimed it", nil)
	}
	switch r.family(r.key) {
	case Same:
		r.checkSameField()
	case Meter:
		r.checkMeter()
	case Hot:
		r.checkHotIsKept()
	}
}

// beaten returns a top-level field's conflicts, and the values of it that any node lists as superseded.
func (r race) beaten(field string) (values []any) {
	for _, c := range r.doc.Conflicts["/"+field] {
		values = append(values, c.Value)
	}
	for _, e := range r.superseded {
		if v := e.Value[field]; v != nil {
			values = append(values, v)
		}
	}
	return values
}

func (r race) fail(p Promise, what string, evidence any) {
	r.violate(p, "%s: %s (%v); it ends as %s with the entries %s", r.key, what, evidence, r.doc.content(), Canonical(r.entries))
}

// owed reports whether w must have left its mark, which shows recognises.
func (r race) owed(w *write, shows func(Doc) bool) bool {
	return w.acked() && !r.atRisk(w) ||
		slices.ContainsFunc(r.readsOf[r.key], func(rd *read) bool { return r.vouches(rd) && shows(rd.doc) })
}

// readBack returns the first read of the key by w's client after w, if any.
// Its node had seen by then all that w saw.
func (r race) readBack(w *write) *read {
	for _, rd := range r.readsOf[r.key] {
		if rd.Phase == Load && rd.follows(w) && rd.Client == w.Client {
			return rd
		}
	}
	return nil
}

func (r race) rival(client any) *write {
	for _, w := range r.rivals {
		if w.Client == client {
			return w
		}
	}
	return nil
}

func (r race) checkClaims() {
	places := map[any]int{} // by claimant: how often it stands or is quarantined
	holder := r.doc.Value["holder"]
	if holder != nil {
		places[holder]++
	}
	for _, e := range r.entries {
		r.count("claims lost")
		places[e.Value["holder"]]++
		if e.Reason != "lost-claim" || holder == nil || !slices.Contains(r.doc.Quarantined, e.ID) {
			r.fail(OneClaimStands, "an entry is not a lost-claim listed by a document with a holder", e.ID)
		}
	}
	if len(r.doc.Conflicts) > 0 {
		r.fail(OneClaimStands, "rival claims were merged as conflicts", nil)
	}
	if r.family(r.key) == Hold && r.doc.Value["base"] == nil {
		r.fail(NothingLost, "a field that nobody claimed is gone", nil)
	}
	for client, n := range places {
		if n > 1 || r.rival(client) == nil {
			r.fail(NothingInvented, "a claim shows twice, or was never accepted", client)
		}
	}
	for _, w := range r.rivals {
		holds := func(d Doc) bool { return d.Value["holder"] == w.Client }
		if places[w.Client] == 0 && r.owed(w, holds) {
			r.fail(NothingLost, "a claim neither stands nor is quarantined", w)
		}
		for _, rd := range r.readsOf[r.key] {
			if rd.follows(w) && !holds(rd.doc) && len(rd.doc.Quarantined) == 0 {
				r.violate(ReadYourWrites, "%v neither stands nor is quarantined in %v", w, rd)
			}
		}
	}
	for _, final := range r.readsOf[r.key] {
		if !final.doc.Final || final.doc.Value["holder"] == nil {
			continue
		}
		r.checkStaysFinal(final, func(d Doc) bool { return d.Value["holder"] == final.doc.Value["holder"] })
	}
}

func (r race) checkSameField() {
	beaten := r.beaten("v")
	for _, v := range append(beaten, r.doc.Value["v"]) {
		if r.doc.Value != nil && r.rival(v) == nil {
			r.fail(NothingInvented, "a value was never accepted", v)
			return
		}
	}
	for i, v := range r.doc.values() {
		if r.doc.Value != nil && slices.Index(r.doc.values(), v) != i {
			r.fail(NothingInvented, "a value shows twice", v)
		}
	}
	r.report.Seen["values kept as conflicts"] += len(r.doc.Conflicts["/v"])
	r.report.Seen["values listed as superseded"] += len(r.superseded)
	winner := r.rival(r.doc.Value["v"])
	for _, w := range r.rivals {
		marked := func(d Doc) bool { return marks(d, w) }
		// A write can only have been replaced by one that may have seen it.
		kept := func(d Doc) bool {
			return slices.Contains(d.values(), any(w.Client)) || slices.ContainsFunc(r.rivals, func(other *write) bool {
				if other == w || !marks(d, other) || other.acked() && other.result.End < w.Start {
					return false
				}
				back := r.readBack(other)
				return back == nil || marked(back.doc)
			})
		}
		listed := slices.Contains(beaten, any(w.Client)) || r.listMayBeLost(w)
		switch {
		case !r.owed(w, marked):
		case !marked(r.doc) || winner == nil:
			r.fail(NothingLost, "a write is gone", w)
		case r.surelyEarlier(winner, w):
			r.fail(LaterShows, "an earlier value shows in place of this", w)
		case !kept(r.doc) && !listed:
			r.fail(SupersededKept, "a value is gone, though no write saw it", w)
		}
		for _, rd := range r.readsOf[r.key] {
			if rd.follows(w) && (!marked(rd.doc) || !kept(rd.doc) && !r.namesSuperseded(rd.doc, w.Client)) {
				r.violate(ReadYourWrites, "%v is neither the value, nor a conflict, nor listed in %v", w, rd)
			}
		}
	}
}

func (r race) checkDelete() {
	deleted := r.doc.Value["base"] == nil
	var deletion *write
	if i := slices.IndexFunc(r.rivals, func(w *write) bool { return w.Method == http.MethodDelete }); i >= 0 {
		deletion = r.rivals[i]
	}
	var saw Object // what the delete took
	switch {
	case deletion == nil && deleted:
		r.fail(NothingLost, "nobody deleted it", nil)
		return
	case deletion != nil && !deleted && r.owed(deletion, func(d Doc) bool { return d.Value["base"] == nil && d.Value != nil }):
		r.fail(NothingLost, "a delete was undone", deletion)
	case deleted:
		for _, rd := range r.readsOf[r.key] {
			if rd.Client == deletion.Client && rd.doc.Version == deletion.Header["If-Match"] {
				saw = rd.doc.Value
			}
		}
	}
	heldBack := map[string]int64{}
	for _, e := range r.entries {
		r.count("edits quarantined by a delete")
		if !deleted || e.Reason != "deleted" {
			r.fail(NoNeedlessHoldback, "an entry has no cause, or names the wrong one", e.ID)
		}
		for field, v := range e.Value {
			heldBack[field] += integer(v)
			if saw[field] != nil || r.rival(field) == nil {
				r.fail(NoNeedlessHoldback, "an entry holds a field that raced nothing", field)
			}
		}
	}
	for _, w := range r.rivals {
		if w != deletion {
			r.checkEdit(w, deleted, saw[w.Client] != nil, heldBack[w.Client])
		}
	}
}

// checkEdit settles the fate of one edit of a Doomed key.
func (r race) checkEdit(w *write, deleted, seenByDelete bool, heldBack int64) {
	landed := integer(r.doc.Value[w.Client])
	shows := func(d Doc) bool { return d.Value[w.Client] != nil }
	switch {
	case landed+heldBack > 1:
		r.fail(NothingInvented, "an edit counts twice", w)
	case seenByDelete && landed > 0:
		r.fail(NothingInvented, "an edit outlived the delete that saw it", w)
	case !seenByDelete && landed+heldBack == 0 && r.owed(w, shows):
		r.fail(NothingLost, "an edit that no delete saw is neither there nor quarantined", w)
	}
	back := r.readBack(w)
	switch {
	case back == nil || seenByDelete:
	case !shows(back.doc):
		if len(back.doc.Quarantined) == 0 && (deleted || !r.atRisk(w)) {
			r.violate(ReadYourWrites, "%v is neither there nor quarantined in %v", w, back)
		}
	case back.doc.Value["base"] != nil && deleted && landed > 0:
		r.fail(RacesQuarantined, "an edit that raced the delete has landed", back)
	case back.doc.Value["base"] == nil && heldBack > 0:
		r.fail(NoNeedlessHoldback, "an edit made after the delete is quarantined", back)
	}
}
