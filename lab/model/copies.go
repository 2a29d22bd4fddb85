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
			return other != r && !other.deletes() && !r.saw(other) && (overlapsAny(other.changes, v.path) || other.removesOrRestarts(v.path))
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

// noteRetriedRemovals finds the lost edits whose removals a retry may be a copy of. Removals have no atoms, so it goes by the entry's change where it can.
func (e *edit) noteRetriedRemovals(earlier []*edit) {
	for i := 0; i < len(e.removals) && e.Op == Retry && !e.write.Before.BeforeFormat11; i++ {
		lost := slices.DeleteFunc(slices.Clone(earlier), func(other *edit) bool {
			// A claim that raced a delete too is listed as deleted, and so may have lost for all that the answers say.
			mayHaveLost := e.outcomeThen(other).fell || other.write.isClaim() && e.Entry.names(other)
			return !e.holds(other) || !mayHaveLost || other.settles() || !other.removes(e.removals[i])
		})
		isNamed := slices.ContainsFunc(lost, e.Entry.names)
		for _, other := range lost {
			if !isNamed || e.Entry.names(other) {
				e.retriedSets = append(e.retriedSets, &value{atom: atom{path: e.removals[i]}, edit: other})
			}
		}
	}
}

// noteRestartedCounters follows the rule that a counter which a lost transaction removed, and then added to, is retried as a set.
// That is sure only within one write, since the model does not know which claims form a chain.
func (e *edit) noteRestartedCounters(earlier []*edit) {
	if e.Op != Retry || e.write.Before.BeforeFormat11 {
		return
	}
	for _, adder := range earlier {
		for _, v := range adder.values {
			if adder.Op != Increment || !e.holds(adder) || !slices.Contains(e.entryAtoms, v.atom) {
				continue
			}
			for _, r := range earlier[:adder.index] {
				if !r.sameDepot(adder) || r.settles() || r.deletes() || !r.removes(v.path) || e.saw(r) {
					continue
				}
				e.mayRestart = append(e.mayRestart, v.path)
				e.retriedSets = append(e.retriedSets, &value{atom: atom{path: v.path}, edit: r})
				tookSomething := slices.ContainsFunc(r.surelyShown, func(s *value) bool { return s.path == v.path })
				if tookSomething && r.write == adder.write && e.Entry.names(r) && e.outcomeThen(r).fell {
					e.changes = append(e.changes, v.path)
				}
			}
		}
	}
}

func (e *edit) removesOrRestarts(p path) bool { return e.removes(p) || overlapsAny(e.mayRestart, p) }

// isARestart reports whether an atom is the zero to which such a retry set its counter. It shows by itself only where a racing write has beaten it.
func (k *key) isARestart(a atom) bool {
	return a.text == "0" && slices.ContainsFunc(k.edits, func(e *edit) bool { return slices.Contains(e.mayRestart, a.path) })
}

// keepsIncrement follows the rule that the retry of a lost claim's value or removal, in the same document, takes no increment which that had not seen.
func (e *edit) keepsIncrement(v *value) (may, must bool) {
	if !v.increment || v.isPartOfASet() {
		return false, false
	}
	sets := slices.DeleteFunc(slices.Clone(e.retriedSets), func(set *value) bool { return len(set.path) > len(v.path) || !set.path.overlaps(v.path) })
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
