package model

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Restate is the edit by which a depot completes the entry of its put that raced a delete. No client asks for it.
const Restate Op = "restate"

// AddRestatement records that a depot has added the values of a JSON object to such an entry.
func (h *History) AddRestatement(id clock.Dot, key, doc string, before View) {
	before.Keys = map[string]Answer{key: {Entries: before.Keys[key].Entries}} // it finds no document, even if the key has another
	h.Add(Write{ID: id, Edits: []Edit{{Op: Restate, Key: key, Doc: doc}}, Before: before})
}

// checkRestatements requires that a depot restates only for a put of its own that missed its document's end, and only what others have written.
func (k *key) checkRestatements() {
	for _, e := range k.edits {
		if e.Op != Restate {
			continue
		}
		earlier := k.history.edits[k.name][:e.index]
		isItsCause := func(put *edit) bool {
			// An epoch may forget that it was a deadline, or damage, that ended a document.
			missedAnEnd := k.touchedByLoss(e.write) || slices.ContainsFunc(earlier, func(d *edit) bool {
				return d.TTL > 0 || d != put && d.mayEnd() && !put.saw(d)
			})
			return put.Op == Put && put.sameList(e) && missedAnEnd
		}
		if !slices.ContainsFunc(earlier, isItsCause) {
			k.fail(ListedForACause, "%v follows no put of that depot's that may have raced a delete", e)
		}
		for _, v := range e.values {
			if !slices.ContainsFunc(k.history.valuesOf(k.name, v.atom), func(first *value) bool { return first.edit.index < e.index }) {
				k.fail(NothingInvented, "%v has %v, which no earlier write had", e, v.atom)
			}
		}
	}
}

// lostWithItsPut reports whether e is a restatement, and the entry holds a put that it may complete, whose document may have lost to a claim.
func (k *key) lostWithItsPut(e *edit, entry *Entry) bool {
	return e.Op == Restate && entry.Reason == LostClaim && slices.ContainsFunc(k.edits, func(put *edit) bool {
		return put.Op == Put && put.sameList(e) && e.holds(put) && slices.Contains(k.entriesOf(put), entry) && k.mayLoseItsDocument(put)
	})
}
