package history

import (
	"net/http"
	"slices"
	"strings"
)

// checkTaken requires that exactly one of the rival claims to a Taken key stands, whatever their kinds.
func (r race) checkTaken() {
	standing := r.takers(r.doc)
	for _, w := range r.rivals {
		listed := slices.ContainsFunc(r.entries, func(e Entry) bool { return r.holdsClaim(e, w) })
		stands := slices.Contains(standing, w)
		if w.Method == http.MethodDelete {
			stands = r.doc.Value == nil && !listed // the answer does not say whose delete it was
		}
		switch {
		case stands && listed:
			r.fail(NothingInvented, "a claim both stands and is quarantined", w)
		case listed:
			r.count("claims lost: " + w.edits[0].Op)
		case !stands && r.owed(w, func(d Doc) bool { return d.Value[w.Client] != nil }):
			r.fail(NothingLost, "a claim neither stands nor is quarantined", w)
		}
	}
	owedClaims := 0
	for _, w := range r.rivals {
		if w.acked() && !r.atRisk(w) {
			owedClaims++
		}
	}
	untaken := undeleted(r.doc) && len(standing) == 0
	if untaken && len(r.entries) > 0 || len(r.entries) < owedClaims-1 || len(r.entries) >= max(1, len(r.rivals)) {
		r.fail(OneClaimStands, "all of the claims but one should be quarantined", len(r.rivals))
	}
	if r.doc.Value == nil && !slices.ContainsFunc(r.rivals, func(w *write) bool { return w.Method == http.MethodDelete }) {
		r.fail(NothingLost, "nobody deleted it", nil)
	}
	for _, e := range r.entries {
		if !e.lostClaim() && e.Reason != "deleted" {
			r.fail(OneClaimStands, "an entry is not that of a lost claim", e.ID)
		}
	}
	for _, rd := range r.readsOf[r.key] {
		takers := r.takers(rd.doc)
		if len(takers) > 1 || len(takers) == 1 && integer(rd.doc.Value["n"]) != 1 || len(rd.doc.Conflicts) > 0 {
			r.violate(OneClaimStands, "%s shows more than one claim in %v", r.key, rd)
		}
		if rd.doc.Final && len(takers) == 1 {
			r.checkStaysFinal(rd, func(d Doc) bool { return slices.Equal(r.takers(d), takers) })
		}
	}
}

// takers returns the claims that a Taken document shows.
func (r race) takers(d Doc) []*write {
	return slices.DeleteFunc(slices.Clone(r.rivals), func(w *write) bool { return d.Value[w.Client] == nil })
}

// holdsClaim reports whether an entry is that of a client's one claim to the key.
func (r race) holdsClaim(e Entry, w *write) bool {
	if w.Method == http.MethodDelete {
		return len(e.Value) == 0 && e.Node == r.nodeName(w.Node)
	}
	return e.Value[w.Client] != nil
}

// checkStaysFinal requires that every view on a final read's epoch, or a later one, has the same outcome.
func (r race) checkStaysFinal(final *read, same func(Doc) bool) {
	for _, rd := range r.readsOf[r.key] {
		if rd.epoch >= final.epoch && !same(rd.doc) {
			r.violate(FinalIsFinal, "%s has another holder in %v than in %v", r.key, rd, final)
			return
		}
	}
}

// checkBooking follows the conditional batches that claim one crane. Each has a
// plain put and a plain increment too, which must stand or fall with its claim.
func (r race) checkBooking(end *state) {
	booking, isCrane := strings.CutSuffix(r.key, "crane")
	if !isCrane {
		return
	}
	r.checkClaims()
	type page map[string]Doc // by the end of the key
	pages := map[*exchange]page{}
	for _, key := range r.keys {
		name, ours := strings.CutPrefix(key, booking)
		for _, rd := range r.readsOf[key] {
			if ours && rd.route == "/v1/docs" {
				if pages[rd.exchange] == nil {
					pages[rd.exchange] = page{}
				}
				pages[rd.exchange][name] = rd.doc
			}
		}
	}
	for _, w := range r.rivals {
		for x, p := range pages {
			crane, hasCrane := p["crane"]
			holds := crane.Value["holder"] == w.Client
			slot, hasSlot := p["slot/"+w.Client]
			count, hasCount := p["count"]
			slotDiffers := hasSlot && holds != (slot.Value != nil)
			countDiffers := hasCount && holds != (integer(count.Value[w.Client]) == 1)
			if hasCrane && (slotDiffers || countDiffers) {
				r.violate(BatchesAtomic, "%v shows in part in %v", w, x)
			}
		}
		lost := slices.ContainsFunc(r.entries, func(e Entry) bool { return e.Value["holder"] == w.Client })
		slotListed := len(end.entries[booking+"slot/"+w.Client]) == 1
		countListed := slices.ContainsFunc(end.entries[booking+"count"], func(e Entry) bool { return integer(e.Value[w.Client]) == 1 })
		if slotListed != lost || countListed != lost {
			r.fail(BatchesAtomic, "a batch is in quarantine in part", w)
		}
		if lost {
			r.count("conditional batches lost")
		}
	}
}

// checkMeter requires that a Meter key ends as its latest set, plus the increments which that had not seen.
// A client's reads just before and after its set bound what the set saw.
func (r race) checkMeter() {
	total := integer(r.doc.Value["n"])
	standing := r.standingSet(r.doc)
	if standing == nil && total >= MeterUnit {
		r.fail(NothingInvented, "nobody set it to this", total)
		return
	}
	unexplained := total % MeterUnit
	for _, w := range r.rivals {
		landed := marks(r.doc, w)
		if !landed && r.owed(w, func(d Doc) bool { return marks(d, w) }) {
			r.fail(NothingLost, "a write is gone", w)
		}
		if !landed || w == standing {
			continue
		}
		if w.Method == http.MethodPatch {
			r.checkBeatenSet(w, standing)
			continue
		}
		counts := unexplained&w.amount() != 0
		unexplained &^= w.amount()
		surelySeen, surelyUnseen := r.surelyTook(standing, w), !r.mayHaveTaken(standing, w)
		if counts && surelySeen {
			r.fail(NothingInvented, "an increment outlived the set that saw it", w)
		}
		if !counts && surelyUnseen {
			r.fail(NothingLost, "an increment is gone, though the set that stands had not seen it", w)
		}
		if standing != nil && surelyUnseen {
			r.count("increments added to a set that had not seen them")
		}
	}
	if unexplained != 0 {
		r.fail(NothingInvented, "it has increments that nobody made", unexplained)
	}
}

// standingSet returns the set that a Meter document shows, or nil.
func (r race) standingSet(d Doc) *write {
	total := integer(d.Value["n"])
	for _, w := range r.rivals {
		if w.Method == http.MethodPatch && w.amount() == total-total%MeterUnit {
			return w
		}
	}
	return nil
}

// mayHaveTaken reports whether a set can have seen an increment, or another set that can have taken it.
// Changes travel by different routes, so a node may have the earlier set without the increments that it took.
func (r race) mayHaveTaken(set, increment *write) bool {
	return set != nil && r.mayLeadTo([]*write{set}, increment)
}

// mayLeadTo extends a chain of sets, each of which may have seen the next. None saw what was sent after any had been answered.
func (r race) mayLeadTo(chain []*write, increment *write) bool {
	return slices.ContainsFunc(r.rivals, func(w *write) bool {
		_, surelyUnseen := r.boundsOnSeen(chain[len(chain)-1], w)
		rulesOut := func(set *write) bool { return set == w || set.acked() && set.result.End < w.Start }
		if surelyUnseen || slices.ContainsFunc(chain, rulesOut) {
			return false
		}
		return w == increment || w.Method == http.MethodPatch && r.mayLeadTo(append(chain, w), increment)
	})
}

// surelyTook reports whether a set is known to have seen an increment, or to have replaced a set that took it.
func (r race) surelyTook(set, increment *write) bool {
	for range r.rivals {
		if surelySeen, _ := r.boundsOnSeen(set, increment); surelySeen {
			return true
		}
		set = r.setReplacedBy(set)
	}
	return false
}

// setReplacedBy returns the set that stood when another was made. It is nil unless nothing arrived between the reads around that one.
func (r race) setReplacedBy(set *write) *write {
	if set == nil {
		return nil
	}
	before, back := r.readBefore(set), r.readBack(set)
	if before == nil || back == nil || r.restarted(set.Node, Span{before.Start, back.End}) ||
		len(object(back.doc.Value["by"])) != len(object(before.doc.Value["by"]))+1 {
		return nil
	}
	return r.standingSet(before.doc)
}

func (r race) checkBeatenSet(w, standing *write) {
	if standing == nil || r.surelyEarlier(standing, w) {
		r.fail(LaterShows, "a set does not stand, though none was later", w)
	}
	kept := slices.ContainsFunc(r.beaten("n"), func(v any) bool { return integer(v) == w.amount() })
	replaced := slices.ContainsFunc(r.rivals, func(other *write) bool {
		_, surelyUnseen := r.boundsOnSeen(other, w)
		return other != w && other.Method == http.MethodPatch && !surelyUnseen
	})
	if !kept && !replaced && !r.listMayBeLost(w) {
		r.fail(SupersededKept, "a set that lost is listed nowhere", w)
	}
}

// boundsOnSeen says what is known of whether a set, which may be nil, had seen another write to its Meter key.
func (r race) boundsOnSeen(set, other *write) (surelySeen, surelyUnseen bool) {
	if set == nil {
		return false, true
	}
	// A restart may take back what a node had shown.
	if before := r.readBefore(set); before != nil && set.acked() && !r.restarted(set.Node, Span{before.Start, set.result.End}) {
		surelySeen = marks(before.doc, other)
	}
	back := r.readBack(set)
	return surelySeen, back != nil && marks(back.doc, set) && !marks(back.doc, other)
}

// amount is what a write to a Meter key sets or adds.
func (w *write) amount() int64 { return integer(w.edits[0].Doc["n"]) }

// marks reports whether a Same or Meter document holds a client's one write.
func marks(d Doc, w *write) bool { return object(d.Value["by"])[w.Client] != nil }
