package model

import "slices"

// hasCauseToFall reports whether a conditional write raced anything that could make it lose.
func (o *outcomes) hasCauseToFall(w *write) bool {
	return o.touchedByLoss(w) || slices.ContainsFunc(w.edits, func(e *edit) bool {
		if o.mayLoseItsDocument(e) || o.mayMeetAnOldDocument(e) || e.Conditional && slices.ContainsFunc(e.found, o.mayLoseItsDocument) {
			return true
		}
		return slices.ContainsFunc(o.history.edits[e.Key], func(other *edit) bool {
			if other.write == w || !o.holds(other) {
				return false
			}
			isOut := other.write.isClaim() && o.knownToHaveLost(other)
			if o.touchedByLoss(other.write) || !isOut && (o.mayFell(other, e) || o.mayFell(e, other)) {
				return true
			}
			if (e.Conditional || e.existed && w.isWholeOrNothing()) && other.TTL > 0 && other.deadline() <= o.horizon(e.Key) && !o.onlyRanOut(e.Key) {
				return true
			}
			if other.TTL > 0 && other.deadline() <= e.time() && other.index < e.index {
				isLoser := func(c *edit) bool { return (c == other || c.Conditional && !e.existed) && o.mayHaveBuiltOnALoser(e, c) }
				if o.mayLoseItsDocument(other) || slices.ContainsFunc(o.history.edits[e.Key][other.index:e.index], isLoser) {
					return true // it cleared away a document that had expired, and that or a claim on it has lost
				}
			}
			// A loser stays one once a later writer has seen it lose.
			return other.outcomeThen(e).fell || other.discards(e) && other.outcomeThen(e).mayFall || e.Conditional && (o.mayOust(other, e) || o.mayHaveBuiltOnALoser(e, other))
		})
	})
}

// mayOust reports whether the other edit is a rival of a conditional one, and is not known to have lost.
func (o *outcomes) mayOust(other, e *edit) bool {
	rival := (other.overlapsClaimOf(e) || e.creates() && other.mayCreate()) && !e.saw(other) && !other.saw(e)
	return rival && !o.knownToHaveLost(other) && !o.sawItsTwinDeleted(e, other)
}

// mayFell reports whether e is part of a batch with a condition, which would stand in part beside the other
// edit. One of the two must then lose, unless the batch is final already.
func (o *outcomes) mayFell(other, e *edit) bool {
	return e.write.isWholeOrNothing() && !e.deletes() && (o.mayTear(other, e) || o.mayShorten(other, e))
}

// mayTear reports whether d may end the document that e edits, without having seen it.
func (o *outcomes) mayTear(d, e *edit) bool {
	// Only a write with a condition ends an expired document for certain. Otherwise that is left to its deadline.
	mayEnd := d.deletes() && d.existed || d.settles() || d.mayClear && d.takesOver()
	// But a plain delete of one also takes for good what an earlier conditional delete had taken at its depot.
	mayEnd = mayEnd || d.deletes() && slices.ContainsFunc(o.history.edits[d.Key][:d.index], func(earlier *edit) bool {
		return earlier.ends() && earlier.write.isClaim() && !d.missed(earlier) && !earlier.saw(e)
	})
	// A plain delete also ends a plain creation that has lost at its depot, if that could merge with the document. One that waits there stands.
	then := d.outcomeThen(e)
	couldMerge := slices.ContainsFunc(d.found, func(c *edit) bool { return !c.Conditional })
	endsCreation := e.creates() && !e.Conditional && d.ends() && !d.Conditional && couldMerge && (then.fell || then.mayFall || then.quarantined)
	return (e.existed && mayEnd || endsCreation) && !d.saw(e) && !e.saw(d)
}

// mayShorten reports whether t gave e's document an earlier deadline than e left it with, without having seen e.
// If e had seen that deadline, something that hid it must since have lost.
func (o *outcomes) mayShorten(t, e *edit) bool {
	if t.TTL <= 0 || e.leftDeadline() != 0 && e.leftDeadline() <= t.deadline() || o.renewsAfter(e, t) {
		return false
	}
	hidIt := func(c *edit) bool {
		mayHaveLost := c.write.isClaim() && !slices.ContainsFunc(c.write.edits, o.shows) || o.listedAsLost(c)
		return c.write != e.write && (c.TTL != 0 || c.lifts() || c.mayEnd()) && !e.missed(c) && mayHaveLost
	}
	if t.index > e.index {
		return !t.saw(e)
	}
	return !e.saw(t) || slices.ContainsFunc(o.history.edits[e.Key][:e.index], hidIt)
}

// renewsAfter reports whether e sets a deadline that is surely the later by its timestamp, and so takes the place of t's.
func (o *outcomes) renewsAfter(e, t *edit) bool {
	upto := o.history.edits[e.Key][:t.index+1]
	// Each write may have had to add a millisecond, to pass the one before it.
	mayBeAsLate := func(c *edit) bool { return c.unreliableTime || c.time()+int64(len(upto)) >= e.time() }
	return e.TTL > 0 && !e.unreliableTime && !e.write.WrongClock && !slices.ContainsFunc(upto, mayBeAsLate)
}

// knownToHaveLost goes by the entries alone, so that it can be asked of a later write.
func (o *outcomes) knownToHaveLost(e *edit) bool {
	return o.listedAsLost(e) || e.write.isClaim() && slices.ContainsFunc(e.write.edits, o.listedAsLost)
}

// mayHaveBuiltOnALoser reports whether e's condition was checked with the other edit in force, which may since have lost.
func (o *outcomes) mayHaveBuiltOnALoser(e, other *edit) bool {
	if e.missed(other) {
		return false
	}
	now := o.of(other)
	return now.fell || now.mayFall
}

// mayLoseItsDocument reports whether the creation that an edit builds on may have lost to a claim.
// Then even a plain edit may be quarantined as a lost claim.
func (o *outcomes) mayLoseItsDocument(e *edit) bool {
	mayLose, known := o.mayLose[e]
	if !known {
		mayLose = o.hasCauseToLoseItsDocument(e)
		o.mayLose[e] = mayLose
	}
	return mayLose
}

func (o *outcomes) hasCauseToLoseItsDocument(e *edit) bool {
	return slices.ContainsFunc(e.basis(), func(c *edit) bool {
		if c.write != e.write && o.mayHaveBuiltOnALoser(e, c) && !o.backs(e, c) {
			return true
		}
		return slices.ContainsFunc(o.history.edits[e.Key], func(other *edit) bool {
			if other.write == c.write || !o.holds(other) {
				return false
			}
			// A later creation is a rival too, for as long as the delete in between has yet to take effect.
			concurrent := !c.saw(other) && (!other.saw(c) || o.lacksANeed(other.write)) || o.mayMeetAnOldDocument(c)
			rivalCreation := other.mayCreate() && (other.write.isClaim() || c.write.isClaim()) && concurrent && !o.sawItsTwinDeleted(c, other)
			sawItLose := !c.Conditional && other.outcomeThen(c).quarantined
			madeRoom := other.ends() || other.TTL > 0 && other.deadline() <= c.time()
			return rivalCreation && !o.knownToHaveLost(other) || sawItLose || madeRoom && o.mayHaveBuiltOnALoser(c, other)
		})
	})
}

// mayCreate reports whether an edit starts a document, or may be left with that of a creation which may lose.
func (e *edit) mayCreate() bool {
	return e.creates() || slices.ContainsFunc(e.found, func(c *edit) bool {
		return slices.Contains(c.backers, e) && (c.write.isClaim() || c.Op == Retry)
	})
}

// backs reports whether an edit must outlast the fall of its document's creation. It need not if an epoch that lacked it
// may have listed another write to that document, which had no such right.
func (o *outcomes) backs(e, c *edit) bool {
	return slices.Contains(c.backers, e) && !c.write.Before.BeforeFormat10 && !slices.ContainsFunc(o.history.edits[e.Key], func(other *edit) bool {
		return !other.standsAlone() && slices.Contains(other.found, c) && (other.write == e.write || o.inCut.has(other.write)) ||
			other.write == c.write && (other.Conditional || other.ends() && slices.ContainsFunc(other.found, func(old *edit) bool { return old.Conditional }))
	})
}

func (k *key) checkClaims() {
	for _, e := range k.edits {
		if !e.write.isClaim() {
			continue
		}
		k.checkWhole(e)
		k.checkFinalOutcome(e)
		k.checkStaysDiscarded(e)
		if e.Conditional && k.stands(e) {
			k.checkRivals(e)
			k.checkBase(e)
		}
	}
}

// checkWhole requires that no part of a conditional write shows while another is
// listed as lost, and that one which lost is listed on each of its keys.
func (k *key) checkWhole(e *edit) {
	w := e.write
	if k.shows(e) && slices.ContainsFunc(w.edits, k.listedAsLost) {
		k.fail(BatchIsWhole, "%v shows, though its write is listed as lost", e)
	}
	k.checkNotTorn(e)
	if !k.of(e).fell {
		return
	}
	if !k.hasCauseToFall(w) {
		k.fail(ListedForACause, "%v has lost, though it had no rival and built on no loser", e)
	}
	if !k.mayHaveFallenUnlisted(e) {
		k.fail(BatchIsWhole, "%v has lost, but is not listed", e)
	}
}

// checkNotTorn requires that no delete or deadline has quarantined one part of a conditional batch while
// another shows. The one exception is one with no condition that an epoch lacked, if that epoch held the batch.
func (k *key) checkNotTorn(e *edit) {
	w := e.write
	// An entry names only the latest of the writes that it holds, so its values must be there.
	isListedAs := func(reason Reason) bool {
		return slices.ContainsFunc(e.values, func(v *value) bool {
			return k.isOnlySource(v) && slices.ContainsFunc(k.listed, func(l listing) bool { return l.atom == v.atom && l.entry.Reason == reason })
		})
	}
	if !isListedAs(Deleted) && !isListedAs(Expired) || k.touchedByLoss(w) {
		return
	}
	if !slices.ContainsFunc(w.edits, func(part *edit) bool { return part.Key != e.Key && k.shows(part) }) {
		return
	}
	mayTakeIt := func(d *edit) bool {
		return d.write != w && !(d.Conditional && d.existed && d.sameDocument(e)) && k.mayFell(d, e) && k.mayStand(d) && k.cameLate(d, w)
	}
	if slices.ContainsFunc(k.edits, mayTakeIt) {
		return
	}
	// A deadline that is contested or overruled lists even the writes that did not race it.
	listsAll := func(t *edit) bool { return k.mayBeDue(e, t) && (k.mayBeContested(t) || k.mayBeTakenOver(t)) }
	if isListedAs(Deleted) || !slices.ContainsFunc(k.overdue(), listsAll) {
		k.fail(BatchIsWhole, "%v is listed as deleted or expired, though the rest of its batch shows", e)
	}
}

// cameLate reports whether some epoch held a batch, and lacked an edit or something that this builds on.
func (k *key) cameLate(d *edit, batch *write) bool {
	return slices.ContainsFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool {
		lacks := func(w *write) bool { return !epoch.Cut.Covers(w.ID) }
		return !lacks(batch) && slices.ContainsFunc(k.history.writes, func(n *write) bool {
			return (n == d.write || d.write.needs.has(n)) && lacks(n)
		})
	})
}

// discards reports whether the edit is a discard that keeps a claim from standing, if that had lost.
func (e *edit) discards(claim *edit) bool {
	return e.Op == Discard && !e.write.Before.BeforeFormat10 && slices.Contains(claim.settledBy, e)
}

// checkStaysDiscarded requires that a lost claim shows nowhere that its discard has reached, even without its rival. Only an epoch that lacked the discard overrules it.
func (k *key) checkStaysDiscarded(e *edit) {
	for _, d := range e.settledBy {
		overrules := func(epoch Epoch) bool { return epoch.Cut.Covers(e.write.ID) && !epoch.Cut.Covers(d.write.ID) }
		if d.discards(e) && d.Entry.names(e) && d.outcomeThen(e).fell && k.holds(d) && k.shows(e) && !slices.ContainsFunc(k.history.epochs[:k.Epoch], overrules) {
			k.fail(SettledIsGone, "%v shows, though it had lost and was discarded by %v", e, d)
		}
	}
}

func (k *key) checkFinalOutcome(e *edit) {
	w, now := e.write, k.of(e)
	if w.finalIn == 0 || w.finalIn > k.Epoch || now.mayFall {
		return
	}
	if now.fell != w.fellForGood {
		k.fail(FinalIsFinal, "%v was final in epoch %d (lost: %t), and is now the opposite", e, w.finalIn, w.fellForGood)
	}
}

// checkRivals requires that no rival of a standing claim stands too, unless one of them has let go.
func (k *key) checkRivals(e *edit) {
	for _, other := range k.edits {
		concurrent := other.write != e.write && e.missed(other) && other.missed(e)
		if !concurrent || !e.overlapsClaimOf(other) || !k.stands(other) {
			continue
		}
		bothCreate := e.creates() && other.creates()
		rivals := other.Conditional && (bothCreate || e.sameDocument(other)) || bothCreate && k.shows(other)
		if rivals && !k.letGo(e, other) && !k.letGo(other, e) {
			k.fail(OneClaimStands, "%v and %v both stand", e, other)
		}
	}
}

// letGo reports whether what e claimed was given up without sight of its rival, which may then stand after all.
func (k *key) letGo(e, rival *edit) bool {
	isRelease := e.deletes() || !e.creates() && len(e.removals) > 0
	if isRelease && slices.ContainsFunc(k.edits, func(c *edit) bool {
		return c.overlapsClaimOf(e) && !e.missed(c) && !rival.saw(c)
	}) {
		return true // it released a claim that the rival did not build on
	}
	return slices.ContainsFunc(k.edits, func(r *edit) bool {
		// A plain delete takes a claim away even without having seen it.
		if r.ends() && !r.Conditional && r.missed(e) && rival.holds(r) && (k.of(e).quarantined || len(e.values) == 0 && !e.creates()) {
			return true
		}
		sawRivalLose := r.outcomeThen(rival).fell && len(rival.write.edits) == 1
		if r.missed(e) || !k.mayStand(r) || sawRivalLose {
			return false
		}
		if r.ends() || !r.existed && r.creates() || r.deletesAgain(e) && slices.ContainsFunc(e.values, k.isOnlySource) && !k.shows(e) {
			return true
		}
		return !e.creates() && !e.deletes() && slices.ContainsFunc(e.claimed, func(p path) bool {
			return overlapsAny(rival.claimed, p) && (overlapsAny(r.changes, p) || overlapsAny(r.mayChange, p) || r.removes(p))
		})
	}) || k.mayHaveExpired(e)
}

// checkBase requires that a standing claim was not made on the strength of one that has lost.
func (k *key) checkBase(e *edit) {
	for _, base := range k.edits {
		if base.write == e.write || !k.of(base).fell {
			continue
		}
		for _, v := range base.values {
			// Its writer may have had the same value from a write that this view lacks.
			onlySource := !slices.ContainsFunc(k.history.edits[k.name], func(other *edit) bool {
				return e.holds(other) && slices.ContainsFunc(other.values, func(s *value) bool { return s != v && s.atom == v.atom })
			})
			// A conflict that its own batch had written over was no longer there, as a value on show would not be.
			wasGone := slices.ContainsFunc(v.mayReplace, func(r *edit) bool {
				return r.write == e.write && r.index < e.index && overlapsAny(r.changes, v.path) && !slices.Contains(r.atoms, v.atom)
			})
			if e.holds(base) && e.shown[v.atom] && onlySource && (overlapsAny(e.claimed, v.path) && !wasGone || slices.Contains(e.reliedOn, v.atom)) {
				k.fail(FallsWithItsBase, "%v stands, though it built on %v, which has lost", e, base)
			}
		}
	}
}
