package model

import "slices"

// whatRemovedACopy returns a write with no condition that was shown a retry's copy of a value, and removed or deleted it.
// To remove a copy is to remove its original, so neither may show again, whatever becomes of the retry.
func (k *key) whatRemovedACopy(v *value) *edit {
	if len(v.copies) == 0 && v.edit.Op != Retry {
		return nil
	}
	all := k.history.valuesOf(k.name, v.atom)
	if len(slices.DeleteFunc(slices.Clone(all), func(s *value) bool { return s.edit.Op == Retry })) != 1 {
		return nil // the writer may have been shown an equal value of another's
	}
	for _, r := range k.edits[slices.Index(k.edits, v.edit):] {
		removes := r.ends() || !r.settles() && overlapsAny(r.changes, v.path) && r.onlyRemoves(v.path)
		isMissing := func(s *value) bool { return r.holds(s.edit) && (!k.holds(s.edit) || k.lacksANeed(s.edit.write)) }
		isTheCopy := func(s *value) bool {
			return s.edit.Op == Retry && r.holds(s.edit) && !r.outcomeThen(s.edit).mayWait && s.edit.allFoundBy(r)
		}
		wasShown := r.holds(v.edit) && r.wasShown(v) && !r.quarantined[v.atom] && slices.ContainsFunc(all, isTheCopy)
		setsItToo := func(other *edit) bool { // and may be the set that stands, which had not seen the increment
			return other != r && !other.deletes() && !r.saw(other) && (overlapsAny(other.changes, v.path) || other.removes(v.path))
		}
		if v.increment && !r.ends() && (r.write.Before.InFormat8 || slices.ContainsFunc(k.edits, setsItToo)) {
			continue
		}
		if removes && wasShown && !r.write.isClaim() && k.stands(r) && !slices.ContainsFunc(all, isMissing) {
			return r
		}
	}
	return nil
}

func (e *edit) noteRetriedSet(v *value) {
	if e.Op == Retry && !e.write.Before.BeforeFormat10 && !v.increment && slices.Contains(e.entryAtoms, v.atom) {
		e.retriedSets = append(e.retriedSets, v)
	}
}

// keepsIncrement follows the rule that the retry of a lost claim's number, in the same document, takes no increment which that had not seen.
func (e *edit) keepsIncrement(v *value) (may, must bool) {
	if !v.increment || v.isPartOfASet() {
		return false, false
	}
	sets := slices.DeleteFunc(slices.Clone(e.retriedSets), func(set *value) bool { return set.path != v.path })
	may = slices.ContainsFunc(sets, func(set *value) bool {
		wasItsDocument := func(c *edit) bool { return slices.Contains(set.edit.basis(), c) }
		hadSeenItsOriginal := func(s *value) bool { return slices.Contains(s.copies, v) && slices.Contains(s.replace, set.edit) }
		return set.edit.write.isClaim() && !slices.Contains(v.replace, set.edit) && slices.ContainsFunc(e.found, wasItsDocument) &&
			(len(set.edit.found) > 1 || !slices.ContainsFunc(set.edit.surelyShown, hadSeenItsOriginal))
	})
	if !may || len(sets) > 1 || v.edit.Op != Increment || len(v.mayReplace) > 0 || !e.wasShown(v) {
		return may, false
	}
	original := sets[0].edit
	return true, e.outcomeThen(original).fell && len(e.found) == 1 && slices.Equal(original.found, e.found)
}
