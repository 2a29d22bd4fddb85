package model

import "slices"

// A plain put says what a counter is to read, even if it repeats the number that it found. So it takes
// the increments that a delete was hiding from it, and they stay away if that delete loses.

// repeatsWithout reports whether the edit is such a put of a set, and was not shown an increment.
func (e *edit) repeatsWithout(set, v *value) bool {
	isPlainPut := e.Op == Put && !e.write.isClaim() && !e.write.Before.BeforeFormat10
	return isPlainPut && e.wasShown(set) && slices.Contains(e.atoms, set.atom) && !e.wasShown(v) && !e.quarantined[v.atom]
}

// mayHaveTakenHidden reports whether it also held a delete that may have taken that increment.
func (e *edit) mayHaveTakenHidden(set, v *value) bool {
	return e.repeatsWithout(set, v) && slices.ContainsFunc(v.mayReplace, func(d *edit) bool { return d.ends() && !e.missed(d) })
}

// putThatTookHidden returns one that must have taken it, or nil. That is sure only where all creations are plain, and nothing was retried or expires.
func (k *key) putThatTookHidden(v *value) *edit {
	sets := k.shownSets(v.path)
	obscures := func(e *edit) bool {
		return e.settles() || e.TTL != 0 || e.creates() && e.write.isClaim() || k.touchedByLoss(e.write)
	}
	if !v.increment || v.edit.Op != Increment || len(sets) != 1 || slices.ContainsFunc(k.history.edits[k.name], obscures) {
		return nil
	}
	for _, put := range k.edits {
		hidIt := func(d *edit) bool { return d.ends() && put.saw(d) && put.saw(sets[0].edit) && put.holds(v.edit) }
		if put.repeatsWithout(sets[0], v) && slices.ContainsFunc(v.replace, hidIt) && k.stands(put) && !k.mayBeQuarantined(put) {
			return put
		}
	}
	return nil
}
