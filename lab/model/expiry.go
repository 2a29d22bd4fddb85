package model

import "slices"

// deadline is when the edit asks for its document to expire.
func (e *edit) deadline() int64 {
	asked := e.time() + e.TTL
	if renews := e.existed && e.foundDeadline != 0 && e.foundDeadline <= e.Granted; renews && asked < e.Granted && e.Granted <= min(asked+maxRenewalLead, e.outranksAt+e.TTL) {
		return e.Granted
	}
	return asked
}

// maxRenewalLead is how much longer than its time to live a renewal may last, in milliseconds.
const maxRenewalLead = 3000

// MoveDeadline records that a depot whose clock was wrong has written its deadline for a key again.
// Its edits may then be overdue from that time on. Only [History.CheckKept] and [History.CheckLapsed] can still judge the key.
func (h *History) MoveDeadline(key, depot string, to int64) {
	for _, e := range h.edits[key] {
		if e.TTL > 0 && e.depotName() == depot {
			e.broughtForward = max(e.broughtForward, e.deadline()-to)
		}
	}
}

// leftDeadline is the one that the document had at the edit's depot, just after the edit. It is zero for none.
func (e *edit) leftDeadline() int64 {
	switch {
	case e.TTL > 0:
		return e.deadline()
	case e.TTL < 0 || e.Op == Put || e.Op == Discard || e.deletes():
		return 0
	}
	return e.foundDeadline
}

// wasClearedBy reports whether a later edit may have found the document expired by this one's deadline.
func (e *edit) wasClearedBy(c *edit) bool {
	return !c.existed && c.Op != Discard && !c.missed(e) && c.time() >= e.deadline()
}

// mayHaveClearedTooSoon reports whether an edit found its document expired, and may have been wrong: since a
// clock was, or the deadline has lost, or a write that it had not seen changed that. The old document then stands again.
func (o *outcomes) mayHaveClearedTooSoon(d *edit) bool {
	if d.existed {
		return false
	}
	may, known := o.tooSoon[d]
	if known {
		return may
	}
	all := o.history.edits[d.Key]
	may = slices.ContainsFunc(all[:d.index], func(t *edit) bool {
		if t.TTL <= 0 || !t.wasClearedBy(d) {
			return false
		}
		return d.time() > o.Now+slack || d.write.WrongClock || !o.stands(t) || slices.ContainsFunc(all, func(r *edit) bool {
			raced := r != d && !d.saw(r) && (!r.holds(d) || r.write.WrongClock)
			return raced && o.holds(r) && (r.TTL > 0 || r.lifts() || r.deletes())
		})
	})
	o.tooSoon[d] = may
	return may
}

// mayMeetAnOldDocument reports whether an edit follows one that may have cleared a document away too soon, or is one.
func (o *outcomes) mayMeetAnOldDocument(e *edit) bool {
	return slices.ContainsFunc(o.history.edits[e.Key][:e.index+1], func(d *edit) bool {
		return (d == e || e.holds(d)) && o.holds(d) && o.mayHaveClearedTooSoon(d)
	})
}

// mayHaveBeenClearedBefore reports whether a write that d held had cleared away, too soon, a creation that e wrote to.
// Then d was not shown that one, and so neither ends it nor replaces its values.
func (k *key) mayHaveBeenClearedBefore(e, d *edit) bool {
	return slices.ContainsFunc(k.edits, func(c *edit) bool {
		return c != d && d.holds(c) && slices.ContainsFunc(e.basis(), c.holds) && k.mayHaveClearedTooSoon(c)
	})
}

// mayYetComeBack reports whether a write cleared a document away by a deadline that the view's epoch has not reached.
// It did not if it had seen its document deleted, or that deadline replaced. But one from an unchecked clock may yet be put off past the other.
func (k *key) mayYetComeBack() bool {
	return slices.ContainsFunc(k.edits, func(t *edit) bool {
		return t.TTL > 0 && k.latestDeadline(t) > k.history.epochs[k.Epoch-1].Time && slices.ContainsFunc(k.edits, func(c *edit) bool {
			undidIt := func(r *edit) bool {
				sawItThere := r.existed && r.saw(t) && r.foundDeadline == t.deadline() && t.allFoundBy(r)
				return sawItThere && c.saw(r) && k.stands(r) && (r.ends() || r.outlasts(t) && !t.write.UnsureClock)
			}
			// A deadline from an unchecked clock may yet be put off, and then overtake the one that c went by.
			mayBePostponed := t.deadline() <= k.history.epochs[k.Epoch-1].Time && c.mayClear && !t.saw(c)
			return (t.wasClearedBy(c) || mayBePostponed) && !slices.ContainsFunc(k.edits, undidIt)
		})
	})
}

// latestDeadline allows for a clock that nobody had checked. The edit was made no later than a minute after the time of the first epoch that holds it.
func (k *key) latestDeadline(t *edit) int64 {
	for _, epoch := range k.history.epochs[:k.Epoch] {
		if t.write.UnsureClock && epoch.Cut.Covers(t.write.ID) {
			return max(t.deadline(), epoch.Time+epoch.Doubt+60_000+t.TTL)
		}
	}
	return t.deadline()
}

// horizon is the latest time that any depot is known to have reached, as far as one key goes.
func (o *outcomes) horizon(key string) int64 {
	latest := o.Now
	for _, epoch := range o.history.epochs[:o.Epoch] {
		latest = max(latest, epoch.Time)
	}
	for _, e := range o.history.edits[key] {
		if o.holds(e) {
			latest = max(latest, e.time())
		}
	}
	return latest
}

// lifts reports whether the edit takes its document's deadline away.
func (e *edit) lifts() bool { return e.TTL < 0 || e.TTL == 0 && e.Op == Put }

// takesOver reports whether a document that the edit finds expired stays gone, even if it had been renewed.
func (e *edit) takesOver() bool {
	return e.write.isClaim() || e.Op == Delete && !e.write.Before.BeforeFormat10
}

// mayBeTakenOver reports whether a conditional write may have found the document expired by e's deadline,
// or followed a write that did. It then beats the renewals that no epoch held.
func (k *key) mayBeTakenOver(e *edit) bool {
	return slices.ContainsFunc(k.edits, func(c *edit) bool {
		clearedIt := func(d *edit) bool {
			return (d == c || c.holds(d)) && (e.wasClearedBy(d) || !d.existed && slices.Contains(e.endedBy, d))
		}
		return c.takesOver() && k.mayStand(c) && slices.ContainsFunc(k.history.edits[k.name], clearedIt)
	})
}

// renewedInTime reports whether a later edit has surely put off this one's deadline, or taken it away.
func (k *key) renewedInTime(e *edit) bool {
	return k.wasOutlastedByALaterDeadline(e) || !k.mayBeTakenOver(e) && slices.ContainsFunc(k.edits, func(r *edit) bool {
		wasShown := func(v *value) bool { return r.wasShown(v) && k.isOnlySource(v) }
		// An entry names only the latest of the writes that it holds.
		mayListIt := func(own *edit) bool { return (own == r || own.sameDepot(r) && own.holds(r)) && k.of(own).quarantined }
		tooLate := slices.ContainsFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool {
			return epoch.Time >= e.deadline() && epoch.Cut.Covers(e.write.ID) && !epoch.Cut.Covers(r.write.ID)
		})
		return (r.TTL > 0 || r.lifts()) && r.saw(e) && !tooLate && !k.ranOutToo(e, r) && slices.ContainsFunc(e.values, wasShown) && k.stands(r) && !slices.ContainsFunc(k.edits, mayListIt)
	})
}

// mayHaveExpired reports whether the document that an edit wrote to may have passed a deadline.
func (k *key) mayHaveExpired(e *edit) bool {
	return slices.ContainsFunc(k.overdue(), func(t *edit) bool { return k.mayHaveExpiredBy(e, t) })
}

// findOverdue returns the edits whose deadlines may have passed.
func (k *key) findOverdue() (overdue []*edit) {
	for _, t := range k.edits {
		if t.TTL > 0 && k.isPast(t.deadline()-t.broughtForward) && k.mayStand(t) && !k.renewedInTime(t) {
			overdue = append(overdue, t)
		}
	}
	return overdue
}

// isPast reports whether a deadline has passed by the depot's clock, or an epoch's, or that of a
// write which found the document absent. That write's clock counts only if it may have been right.
func (k *key) isPast(deadline int64) bool {
	return deadline <= k.Now || k.anEpochIsPast(deadline) || slices.ContainsFunc(k.edits, func(c *edit) bool {
		restsOnIt := func(claim *edit) bool {
			return claim.takesOver() && (claim == c || claim.holds(c)) && k.mayStand(claim) && (!claim.write.isClaim() || k.mayPassForHonest(claim, deadline))
		}
		return !c.existed && c.time() >= deadline && (c.time() <= k.Now+slack || slices.ContainsFunc(k.edits, restsOnIt))
	})
}

// mayPassForHonest reports whether nothing need have shown that a claim took a deadline for past too soon. All depots give
// it one verdict, so that takes the epoch that decides it, or a depot that knows the time.
func (k *key) mayPassForHonest(claim *edit, deadline int64) bool {
	passesAt := func(now int64) bool { return deadline <= now || max(claim.time(), deadline) <= now+slack }
	if k.decided(claim.write) {
		return slices.ContainsFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool { return passesAt(epoch.Time + epoch.Doubt) })
	}
	return !k.HasCheckedClocks || passesAt(k.Now)
}

// mayHaveExpiredBy reports whether the deadline of t, which is overdue, may be that of e's document.
func (k *key) mayHaveExpiredBy(e, t *edit) bool {
	// A document that was created again merges with the old one, if the delete in between falls.
	mayBeBack := slices.ContainsFunc(t.endedBy, func(d *edit) bool { return d.ends() && !k.stands(d) }) || k.mayMeetAnOldDocument(e)
	return mayBeBack || slices.ContainsFunc(e.basis(), func(c *edit) bool { return c == t || c.existed || !c.saw(t) })
}

// mayHaveGoneWithItsDocument reports whether expiry may have hidden an edit without quarantining it.
func (k *key) mayHaveGoneWithItsDocument(e *edit) bool {
	return !k.pastAllDeadlines && slices.ContainsFunc(k.overdue(), func(t *edit) bool {
		return k.mayHaveExpiredBy(e, t) && k.mayBeDue(e, t) && !k.wasOutlastedUnseen(e, t)
	})
}

// mayBeDue reports whether an edit did not race the deadline that t set. Either a write that set such a
// deadline saw the edit, or the edit's writer knew that the document would expire no later than that.
func (k *key) mayBeDue(e, t *edit) bool {
	inTime := func(w *edit) bool { return w.leftDeadline() != 0 && w.leftDeadline() <= t.deadline() }
	return inTime(e) || slices.ContainsFunc(k.history.edits[k.name], func(setter *edit) bool {
		// A depot's deadline also speaks for its own claims, though they may have seemed lost.
		saw := !setter.missed(e) || setter.sameDepot(e) && setter.holds(e)
		return setter.TTL > 0 && inTime(setter) && saw && !k.of(setter).fell
	})
}

// mayBeListedAsExpired reports whether an edit may have raced the end of its document's time.
func (k *key) mayBeListedAsExpired(e *edit) bool {
	if k.onlyRanOut(k.name) {
		return false
	}
	// A delete that found the document expired was shown none of it. If that deadline then loses, the delete holds, and all is listed.
	deletedByALostDeadline := func(d *edit) bool {
		return d.Op == Delete && d.takesOver() && slices.ContainsFunc(k.edits, func(t *edit) bool {
			clearedIt := func(c *edit) bool { return (c == d || d.holds(c)) && t.wasClearedBy(c) }
			return t.TTL > 0 && !k.stands(t) && slices.ContainsFunc(k.history.edits[k.name], clearedIt)
		})
	}
	if k.mayHaveExpired(e) && !k.racedNothing(e) || slices.ContainsFunc(k.edits, deletedByALostDeadline) {
		return true
	}
	// An epoch that has forgotten a document goes by whether a deadline that the writer knew of is past.
	knewOfOne := func(own *edit) bool {
		return (own == e || own.sameDepot(e)) && slices.ContainsFunc(k.history.edits[k.name], func(t *edit) bool {
			return t.TTL > 0 && own.holds(t) && k.anEpochIsPast(t.deadline())
		})
	}
	return slices.ContainsFunc(k.edits, knewOfOne) && (k.mayBeQuarantinedAs(e, Deleted) || k.mayBeQuarantinedAs(e, LostClaim))
}

// remembersExpiry is how long after a deadline the epochs know of it, in milliseconds.
const remembersExpiry = 42 * 24 * 3600 * 1000

// onlyRanOut reports whether a key's first write gave it a deadline, and one depot made all the rest in sight of that,
// without changing it. No epoch may have parted those, or be too late to know of the deadline. Then they raced nothing, however late they came.
func (o *outcomes) onlyRanOut(key string) bool {
	all := o.history.edits[key]
	first, rest := all[0], all[1:]
	if first.TTL <= 0 || first.write.isClaim() && len(first.write.edits) > 1 || len(rest) == 0 {
		return false
	}
	isDoubtful := func(e *edit) bool {
		return e.write.retracted || e.write.UnsureClock || e.write.WrongClock || o.touchedByLoss(e.write)
	}
	mayRace := func(e *edit) bool {
		keepsDeadline := e.TTL == 0 && (e.Op == Patch || e.Op == Increment || e.Op == Delete && e.Conditional)
		return isDoubtful(e) || !keepsDeadline || !e.existed || !e.saw(first) || e.foundDeadline != first.deadline() || e.write.ID.Writer != rest[0].write.ID.Writer
	}
	mayNotKnow := func(epoch Epoch) bool {
		holds := func(e *edit) bool { return epoch.Cut.Covers(e.write.ID) }
		return epoch.Time+epoch.Doubt >= first.deadline()+remembersExpiry || holds(rest[0]) && (!holds(first) || !holds(rest[len(rest)-1]))
	}
	return !isDoubtful(first) && !slices.ContainsFunc(rest, mayRace) && !slices.ContainsFunc(o.history.epochs, mayNotKnow)
}

// mayPassForDeleted reports whether an epoch may have dropped an edit's
// document, by a deadline that the edit had not seen or that the epoch had not reached.
func (k *key) mayPassForDeleted(e *edit) bool {
	return slices.ContainsFunc(k.overdue(), func(t *edit) bool {
		missedIt := func(own *edit) bool {
			return k.Epoch > 1 && own.sameDepot(e) && own != t && (!own.saw(t) || own == e && e.foundDeadline == 0)
		}
		clearedEarly := func(c *edit) bool { // by a clock that was ahead of the epoch's
			if !t.wasClearedBy(c) {
				return false
			}
			i := slices.IndexFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool { return epoch.Cut.Covers(c.write.ID) })
			return i >= 0 && k.history.epochs[i].Time < t.deadline()
		}
		return k.holds(t) && k.mayHaveExpiredBy(e, t) && (slices.ContainsFunc(k.edits, missedIt) || slices.ContainsFunc(k.edits, clearedEarly))
	})
}

// mayHaveBeenClearedAway reports whether an edit's plain creation was losing to a claim when a write
// found that claim's document expired. A conditional write on the creation may then stand all the same.
func (k *key) mayHaveBeenClearedAway(e *edit) bool {
	return slices.ContainsFunc(e.basis(), func(c *edit) bool {
		cleared := func(d *edit) bool { return !d.existed && d.creates() && d.outcomeThen(c).quarantined }
		claimed := func(w *edit) bool { return w.write.isClaim() && slices.Contains(w.found, c) && k.mayStand(w) }
		return !c.Conditional && len(k.overdue()) > 0 && slices.ContainsFunc(k.edits, cleared) && slices.ContainsFunc(k.edits, claimed)
	})
}

func (k *key) anEpochIsPast(deadline int64) bool {
	return slices.ContainsFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool { return epoch.Time >= deadline })
}

// mayBeContested reports whether an edit's deadline may have raced a write that gave the document longer to live.
func (k *key) mayBeContested(t *edit) bool {
	return t.TTL > 0 && slices.ContainsFunc(k.edits, func(r *edit) bool { return r.outlasts(t) && !t.saw(r) && (!r.saw(t) || r.write.isClaim()) })
}

// outlasts reports whether the edit gave its document longer to live than t did.
func (e *edit) outlasts(t *edit) bool { return e.lifts() || e.TTL > 0 && e.deadline() > t.deadline() }

// wasOutlastedUnseen reports whether a write that showed e's values has surely given them longer to live than t does,
// and neither t nor any other write that could shorten that had heard of it. Nothing of e may then go by t's deadline.
func (k *key) wasOutlastedUnseen(e, t *edit) bool {
	return slices.ContainsFunc(k.edits, func(r *edit) bool {
		wasShown := func(v *value) bool { return (r == e || r.wasShown(v)) && k.isOnlySource(v) }
		hadADeadline := r.foundDeadline != 0 || r.TTL != 0
		if !r.outlasts(t) || !hadADeadline || !k.stands(r) || k.wasSettled(r) || !slices.ContainsFunc(e.values, wasShown) || r.saw(t) && k.ranOutToo(t, r) {
			return false
		}
		tooLate := func(epoch Epoch) bool {
			return !epoch.Cut.Covers(r.write.ID) && slices.ContainsFunc(k.edits, func(first *edit) bool {
				return first.TTL > 0 && first.deadline() <= epoch.Time && epoch.Cut.Covers(first.write.ID)
			})
		}
		shortens := func(s *edit) bool {
			return s.TTL > 0 && s.deadline() <= t.deadline() && (s.holds(r) || s.write == r.write)
		}
		return !slices.ContainsFunc(k.history.epochs[:k.Epoch], tooLate) && !slices.ContainsFunc(k.history.edits[k.name], shortens)
	})
}

// racedNothing reports whether every deadline and every end of the document came before or after an edit, and
// likewise for the writes that share its fate: its depot's later ones, and the increments that are summed with it.
func (k *key) racedNothing(e *edit) bool {
	all := k.history.edits[k.name]
	if slices.ContainsFunc(k.edits, k.mayBeContested) {
		return false
	}
	for _, own := range all {
		if !own.sameDepot(e) && (own.Op != Increment || e.Op != Increment) {
			continue
		}
		if !k.stands(own) || k.mayMeetAnOldDocument(own) || own.Op == Retry || k.mayHaveMissedAnEpochsDeadline(own) {
			return false
		}
		for _, other := range all {
			bearsOnIt := other.TTL != 0 || other.Op == Put || other.creates() || other.deletes()
			ordered := other.write == own.write || own.saw(other) || other.saw(own)
			if bearsOnIt && (!ordered || !k.stands(other)) {
				return false
			}
		}
	}
	return true
}

// mayHaveMissedAnEpochsDeadline reports whether some epoch passed a deadline
// without holding an edit, or held the edit without all that it had seen.
func (k *key) mayHaveMissedAnEpochsDeadline(e *edit) bool {
	return slices.ContainsFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool {
		return slices.ContainsFunc(k.history.edits[k.name], func(t *edit) bool {
			if epoch.Cut.Covers(e.write.ID) {
				return e.holds(t) && !epoch.Cut.Covers(t.write.ID)
			}
			return t.TTL > 0 && epoch.Cut.Covers(t.write.ID) && t.deadline() <= epoch.Time
		})
	})
}

func (k *key) checkExpiry() {
	if k.Doc == "" {
		return
	}
	if k.Expires == 0 {
		setsNone := func(e *edit) bool { return e.lifts() || e.TTL == 0 && e.mayCreate() && e.foundDeadline == 0 }
		if !slices.ContainsFunc(k.edits, setsNone) {
			k.fail(Expires, "every write gave the document a deadline, yet it has none")
		}
		return
	}
	if k.Expires <= k.Now {
		k.fail(Expires, "the document shows at %d, after its deadline", k.Now)
	}
	setBy := func(e *edit) bool {
		asked := e.TTL > 0 && e.deadline() == k.Expires && !k.renewedInTime(e)
		return k.mayStand(e) && asked
	}
	if !slices.ContainsFunc(k.edits, setBy) {
		k.fail(Expires, "no write that stands gave the document this deadline")
	}
	for _, e := range k.edits {
		if e.TTL > 0 && e.existed && k.shows(e) && k.epochExpiredBefore(e) {
			k.fail(Expires, "%v shows, though an epoch without it had expired the document", e)
		}
	}
}

// epochExpiredBefore reports whether some epoch had all that a renewal builds on, lacked
// the renewal itself, and was agreed after every deadline that it held for the key had surely passed.
func (k *key) epochExpiredBefore(renewal *edit) bool {
	return slices.ContainsFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool {
		// A fold leaves a document alone while any write to it waits, since that may be a renewal.
		lacksANeed := func(w *write) bool {
			return !epoch.Cut.Covers(w.ID) && slices.ContainsFunc(k.edits, func(e *edit) bool {
				return e.write.needs.has(w) && (e == renewal || epoch.Cut.Covers(e.write.ID))
			})
		}
		if slices.ContainsFunc(k.history.writes, lacksANeed) {
			return false
		}
		hadADeadline := false
		for _, e := range k.edits {
			inCut := epoch.Cut.Covers(e.write.ID)
			if e == renewal && inCut || renewal.holds(e) && !inCut || inCut && (e.TTL <= 0 || e.deadline() >= epoch.Time || k.latestDeadline(e) > epoch.Time) {
				return false
			}
			hadADeadline = hadADeadline || inCut
		}
		return hadADeadline
	})
}
