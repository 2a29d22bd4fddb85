package model

import "slices"

// An entry that is called final is one that an operator may act on: nothing will put its values back
// into the document, or take them off the list, but a retry, a discard, or a write that had seen them.

// rememberFinalEntries notes the values that this view lists in final entries.
func (k *key) rememberFinalEntries() {
	for _, l := range k.listed {
		if !l.entry.Final || l.entry.Reason == Superseded || len(k.sources[l.atom]) != 1 {
			continue
		}
		if v := k.sources[l.atom][0]; v.listedForGoodIn == 0 || v.listedForGoodIn > k.Epoch {
			v.listedForGoodIn = k.Epoch
		}
	}
}

// checkFinalEntries requires that those are still listed, on that epoch and every later one.
func (k *key) checkFinalEntries() {
	for _, e := range k.edits {
		for _, v := range e.values {
			if v.listedForGoodIn != 0 && v.listedForGoodIn <= k.Epoch && !k.quarantined[v.atom] && !k.mayHaveLeftTheList(v) {
				k.fail(FinalIsFinal, "%v of %v was in a final entry in epoch %d, and has left the list by itself", v.atom, e, v.listedForGoodIn)
			}
		}
	}
}

// mayHaveLeftTheList reports whether the view has a write that settled or replaced a value, or one that came after such a write.
func (k *key) mayHaveLeftTheList(v *value) bool {
	mayAct := func(by *edit) bool {
		return k.holds(by) || slices.ContainsFunc(k.edits, func(later *edit) bool { return later.holds(by) })
	}
	return slices.ContainsFunc(v.settledBy, mayAct) || slices.ContainsFunc(v.mayReplace, mayAct)
}
