package model

import "slices"

// foundNothingNewTo reports whether e edited the document that a delete ended, though it may have been merged from other creations
// at the two depots. Both were shown one value, and the delete's depot had each of those creations, even if it was listed as lost.
func (e *edit) foundNothingNewTo(d *edit) bool {
	mayBeNew := func(c *edit) bool { return !d.holds(c) || d.outcomeThen(c).mayWait }
	return slices.ContainsFunc(e.surelyShown, func(v *value) bool { return slices.Contains(d.surelyShown, v) }) &&
		!slices.ContainsFunc(e.found, mayBeNew)
}

// foundOnlyTwinsOf reports whether e edited a document that retries had created, each of which a delete ended through its twin.
func (k *key) foundOnlyTwinsOf(e, d *edit) bool {
	return len(e.found) > 0 && !slices.ContainsFunc(e.found, func(c *edit) bool {
		return !k.stands(c) || !k.hasADeletedTwin(c, func(taker, twin *edit) bool { return taker == d && k.stands(twin) })
	})
}

// sawItsTwinDeleted reports whether a claim's writer had seen a plain delete end a retry's document, through its twin. That is then no rival.
func (o *outcomes) sawItsTwinDeleted(claim, retry *edit) bool {
	return !claim.holds(retry) && o.hasADeletedTwin(retry, func(d, twin *edit) bool { return !d.write.isClaim() && claim.saw(d) && o.stands(twin) })
}

// hasADeletedTwin reports whether one of the deletes that count took another retry's copy of a value, and nothing else can have become of the two.
func (o *outcomes) hasADeletedTwin(retry *edit, counts func(d, twin *edit) bool) bool {
	if retry.Op != Retry || slices.ContainsFunc(o.history.edits[retry.Key], func(e *edit) bool { return e.TTL > 0 }) {
		return false
	}
	return slices.ContainsFunc(retry.values, func(v *value) bool {
		originals := slices.DeleteFunc(o.history.valuesOf(retry.Key, v.atom), func(s *value) bool { return s.edit.Op == Retry })
		return len(originals) == 1 && !slices.ContainsFunc(v.settledBy, o.holds) && slices.ContainsFunc(v.twins, func(twin *value) bool {
			return !slices.ContainsFunc(twin.settledBy, o.holds) && slices.ContainsFunc(twin.replace, func(d *edit) bool { return d.ends() && counts(d, twin.edit) })
		})
	})
}

// wasOutlastedByALaterDeadline follows the rule that creations which merge have one deadline, the one that was set last. That
// holds though neither writer saw the other. It is sure if the later was set in time, and nothing but deadlines could end the document.
func (k *key) wasOutlastedByALaterDeadline(t *edit) bool {
	all := k.history.edits[k.name]
	return slices.ContainsFunc(k.edits, func(r *edit) bool {
		if r.TTL <= 0 || !r.outlasts(t) || r.time() <= t.time()+int64(len(all)) || k.lacksANeed(r.write) || k.ranOutToo(t, r) {
			return false
		}
		return !slices.ContainsFunc(all, func(e *edit) bool {
			if e.index > r.index && !k.holds(e) {
				return false
			}
			passedWithoutIt := func(epoch Epoch) bool {
				lacks := func(w *write) bool { return (w == r.write || r.write.needs.has(w)) && !epoch.Cut.Covers(w.ID) }
				return epoch.Time+epoch.Doubt >= e.deadline() && slices.ContainsFunc(k.history.writes, lacks)
			}
			cameTooLate := e.TTL > 0 && (e.deadline() <= r.time() || slices.ContainsFunc(k.history.epochs[:k.Epoch], passedWithoutIt) ||
				k.endedBothWithout(e, r, t) || e.holds(r) && k.expiredWithout(e, t))
			return e.write.isClaim() || e.deletes() || e.settles() || e.unreliableTime || e.write.UnsureClock || k.touchedByLoss(e.write) || cameTooLate
		})
	})
}

// ranOutToo reports whether a write found t's document expired when r's later deadline had passed as well.
// The document is then rightly gone, even if the creation that r lies in was renewed afterwards. A fast clock shows nothing.
func (k *key) ranOutToo(t, r *edit) bool {
	return r.TTL > 0 && k.isPast(r.deadline()) && slices.ContainsFunc(k.edits, func(c *edit) bool { return t.wasClearedBy(c) && c.time() >= r.deadline() })
}

// endedBothWithout reports whether e's deadline was set after r's, and so took its place, seen or not,
// and an epoch or a write that had those two and lacked t found it passed.
func (k *key) endedBothWithout(e, r, t *edit) bool {
	ended := func(epoch Epoch) bool {
		return epoch.Time >= e.deadline() && epoch.Cut.Covers(e.write.ID) && epoch.Cut.Covers(r.write.ID) && !epoch.Cut.Covers(t.write.ID)
	}
	cleared := func(c *edit) bool { return e.wasClearedBy(c) && c.holds(r) && !c.holds(t) }
	isLater := e != r && e.time()+int64(len(k.history.edits[k.name])) >= r.time()
	return isLater && (slices.ContainsFunc(k.history.epochs[:k.Epoch], ended) || slices.ContainsFunc(k.edits, cleared))
}

// expiredWithout reports whether an epoch or a write that lacked t found e's deadline passed,
// or a write that lacked e found t's passed, where e's is the earlier. Their creations then never merged.
func (k *key) expiredWithout(e, t *edit) bool {
	ended := func(epoch Epoch) bool {
		return epoch.Time >= e.deadline() && epoch.Cut.Covers(e.write.ID) && !epoch.Cut.Covers(t.write.ID)
	}
	cleared := func(c *edit) bool {
		return e.wasClearedBy(c) && !c.holds(t) || t.outlasts(e) && t.wasClearedBy(c) && !c.holds(e)
	}
	return slices.ContainsFunc(k.history.epochs[:k.Epoch], ended) || slices.ContainsFunc(k.edits, cleared)
}
