package model

import "slices"

// Whatever replaces a retried value replaces its twins, unless retries have replaced each other in a ring.

// mayLeadBackTo reports whether r is a retry whose value over v has a twin that v's own write, or a twin of that, wrote over.
// Retries in opposite orders make such a ring. More retries may lie in between, and so may plain writes, each held by the next.
func (k *key) mayLeadBackTo(v *value, r *edit, seen map[*edit]bool) bool {
	if seen[r] || !k.holds(r) {
		return false
	}
	if seen[r] = true; r.Op != Retry {
		return !r.ends() && !overlapsAny(r.removals, v.path) && slices.ContainsFunc(k.edits, func(next *edit) bool {
			return next.holds(r) && (next.Op == Retry || overlapsAny(next.changes, v.path)) && k.mayLeadBackTo(v, next, seen)
		})
	}
	return slices.ContainsFunc(r.values, func(w *value) bool {
		leadsBack := func(twin *value) bool {
			return slices.ContainsFunc(twin.mayReplace, func(next *edit) bool { return k.mayLeadBackTo(v, next, seen) })
		}
		isRemoved := slices.ContainsFunc(w.replace, func(e *edit) bool { return slices.Contains(e.removals, w.path) && k.stands(e) })
		return w.atom == v.atom || w.path.overlaps(v.path) && !isRemoved && (leadsBack(w) || slices.ContainsFunc(w.twins, leadsBack))
	})
}

// closesARing reports whether v and r are retries of two values, each of which surely wrote over the other's only twin.
// Then r cannot have taken v, or the field would have lost both, unless some further write has replaced one of the four.
func (k *key) closesARing(v *value, r *edit) bool {
	isPair := func(v *value) bool {
		return !v.increment && len(v.twins) == 1 && k.stands(v.edit) && k.stands(v.twins[0].edit)
	}
	return isPair(v) && slices.Contains(v.twins[0].replace, r) && slices.ContainsFunc(r.values, func(w *value) bool {
		if w.path != v.path || !isPair(w) || !slices.Contains(w.twins[0].replace, v.edit) {
			return false
		}
		isFurther := func(e *edit) bool { return e != r && e != v.edit && k.holds(e) }
		return !slices.ContainsFunc(slices.Concat(v.mayReplace, v.twins[0].mayReplace, w.mayReplace, w.twins[0].mayReplace), isFurther)
	})
}

// leadsAnywhere reports whether a value, or one that may have taken its place in the end, is kept or has some cause
// to be gone other than a write over it. In a ring that has lost every value, of whatever length, none has.
func (k *key) leadsAnywhere(v *value, seen map[*value]bool) bool {
	if seen[v] || !k.holds(v.edit) {
		return false
	}
	seen[v] = true
	isDiscard := func(s *edit) bool { return s.Op == Discard && k.holds(s) }
	mayBeWithdrawn := v.edit.Op != Retry && !slices.ContainsFunc(v.replace, k.stands) && len(k.beaters(v)) > 0
	if slices.Contains(k.shown, v.atom) || k.isListed(v.atom) || v.increment || !k.stands(v.edit) || mayBeWithdrawn ||
		slices.ContainsFunc(v.settledBy, isDiscard) || k.mayHaveGoneWithItsDocument(v.edit) {
		return true
	}
	next := slices.Concat(v.twins, v.copies)
	for _, r := range v.mayReplace {
		if !k.mayHaveReplaced(r, v) {
			continue
		}
		inItsPlace := slices.DeleteFunc(slices.Clone(r.values), func(w *value) bool { return w.path != v.path })
		if len(inItsPlace) == 0 || !k.holds(r) {
			return true
		}
		next = append(next, inItsPlace...)
	}
	return slices.ContainsFunc(next, func(w *value) bool { return k.leadsAnywhere(w, seen) })
}
