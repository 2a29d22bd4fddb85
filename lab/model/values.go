package model

import (
	"maps"
	"slices"
	"strings"
)

// checkListed requires that each conflict and entry comes from a write, and is there for a cause.
func (k *key) checkListed() {
	for _, pointer := range slices.Sorted(maps.Keys(k.Conflicts)) {
		if shown := fields(k.Doc)[path(pointer+"/")]; slices.Contains(k.Conflicts[pointer], shown) {
			k.fail(EqualIsNoRival, "%s is in conflict with itself at %s", shown, pointer)
		}
	}
	for _, a := range k.conflicts {
		k.checkSuperseded(a)
	}
	for _, l := range k.listed {
		if l.entry.Reason == Superseded {
			k.checkSuperseded(l.atom)
		} else {
			k.checkQuarantined(l)
		}
	}
	for _, entry := range k.Entries {
		hasCause := func(e *edit) bool { return k.mayBeQuarantinedAs(e, entry.Reason) }
		if entry.Reason != Superseded && !slices.ContainsFunc(k.edits, hasCause) {
			k.fail(ListedForACause, "no write could be listed as %+v", entry)
		}
		if entry.Reason == Deleted && entry.Doc == "{}" {
			k.checkEmptyEntry(&entry)
		}
		if entry.TTL != 0 && !slices.ContainsFunc(k.edits, func(e *edit) bool { return e.TTL == entry.TTL || entry.TTL < 0 && e.lifts() }) {
			k.fail(NothingInvented, "no write asked for the time to live of %+v", entry)
		}
	}
}

// checkEmptyEntry requires that a retry is not listed with no values, when twins stand for all that it wrote.
// An entry names only the latest of the writes that it holds, so it may be there for an earlier one of that depot.
func (k *key) checkEmptyEntry(entry *Entry) {
	hasNoTwin := func(v *value) bool {
		return !slices.ContainsFunc(v.twins, func(twin *value) bool { return k.isSurelyOneWith(v, twin) })
	}
	for _, e := range k.edits {
		if e.Op != Retry || !entry.names(e) || !k.stands(e) || len(e.values) == 0 || slices.ContainsFunc(e.values, hasNoTwin) {
			continue
		}
		mayBeInIt := func(own *edit) bool {
			wasDeleted := slices.ContainsFunc(own.endedBy, func(d *edit) bool { return d.ends() && k.stands(d) && own.allFoundBy(d) })
			return own.sameDepot(e) && e.holds(own) && !own.deletes() && own.Op != Discard && !wasDeleted && !slices.Contains(own.settledBy, e)
		}
		renewedSeveral := e.TTL != 0 && len(e.found) > 1 // one of those may outlive the delete, and lose the renewal
		if !renewedSeveral && !slices.ContainsFunc(k.edits, mayBeInIt) {
			k.fail(ListedForACause, "%v is listed with no values, though it is the same write as another retry", e)
		}
	}
}

// sourcesOf returns the values that an atom may have come from, and fails if there are none.
func (k *key) sourcesOf(a atom) []*value {
	if len(k.sources[a]) == 0 {
		k.fail(NothingInvented, "no write that the depot holds has %v", a)
	}
	return k.sources[a]
}

// checkShown requires that each atom of the document comes from a value that is allowed to show.
func (k *key) checkShown() {
	mayShow := func(v *value) bool {
		rule, _ := k.whatHides(v)
		return rule == ""
	}
	for _, a := range k.shown {
		if sources := k.sourcesOf(a); len(sources) > 0 && !slices.ContainsFunc(sources, mayShow) {
			last := sources[len(sources)-1]
			rule, culprit := k.whatHides(last)
			k.fail(rule, "%v of %v shows in spite of %v", a, last.edit, culprit)
		}
	}
}

// whatHides returns the rule that forbids a value to show, and the edit that is the cause, if any.
func (k *key) whatHides(v *value) (Rule, *edit) {
	if k.of(v.edit).fell {
		return BatchIsWhole, v.edit
	}
	if v.edit.Op == Restate {
		return StaysDeleted, v.edit
	}
	if d := k.deleteThatRaced(v.edit); d != nil {
		return StaysDeleted, d
	}
	if r := k.whatRemovedACopy(v); r != nil {
		return NothingComesBack, r
	}
	if put := k.putThatTookHidden(v); put != nil {
		return CounterAddsUp, put
	}
	for _, twin := range v.twins {
		if !k.isSurelyOneWith(v, twin) {
			continue
		}
		if rule, r := k.whatReplaces(twin); r != nil && !k.mayLeadBackTo(v, r, map[*edit]bool{}) {
			return rule, r
		}
	}
	return k.whatReplaces(v)
}

// isSurelyOneWith reports whether whatever replaced a value's twin must replace the value too.
// It need not if the twin was retried or discarded in its turn, or may have expired.
func (k *key) isSurelyOneWith(v, twin *value) bool {
	wereEqual := len(slices.DeleteFunc(k.history.valuesOf(k.name, v.atom), func(s *value) bool { return s.edit.Op == Retry })) > 1
	return k.stands(twin.edit) && !wereEqual && !slices.ContainsFunc(twin.settledBy, k.holds) && !k.mayHaveExpired(twin.edit)
}

// whatReplaces is [key.whatHides], as far as it depends on the writes that were shown the value.
func (k *key) whatReplaces(v *value) (Rule, *edit) {
	for _, r := range v.replace {
		if !k.stands(r) || v.increment && !r.ends() && k.wasSettled(r) { // a set that was discarded sets nothing
			continue
		}
		if r.leavesInConflict(v) && k.of(r).quarantined { // it had only gone on beating the value
			continue
		}
		if k.mayOutlastItsObject(v, r) {
			continue
		}
		if !v.increment || r.ends() {
			return NothingComesBack, r
		}
		if !k.mayBeRecounted(v, r) {
			return CounterAddsUp, r
		}
	}
	return "", nil
}

// mayOutlastItsObject reports whether a value stayed a conflict through an edit of the object that beat it, and that object has since been removed.
// The removal takes the value only if it was shown that. The value's own writer moves it to the list instead, unless its depot has restarted in between.
func (k *key) mayOutlastItsObject(v *value, r *edit) bool {
	removesIt := func(later *edit) bool {
		return later.holds(r) && !later.deletes() && later.onlyRemoves(v.path) && k.mayStand(later)
	}
	return !v.increment && r.write.ID.Writer != v.edit.write.ID.Writer && slices.ContainsFunc(k.edits, removesIt) && r.onlyBeats(v)
}

// mayBeRecounted reports whether an increment that one set or removal saw may count
// all the same, because the one that stands is another, which had not seen it.
func (k *key) mayBeRecounted(v *value, r *edit) bool {
	if sets := k.shownSets(v.path); len(sets) > 0 {
		return slices.ContainsFunc(sets, func(set *value) bool { return !slices.Contains(v.replace, set.edit) })
	}
	return slices.ContainsFunc(k.edits, func(other *edit) bool {
		// A set that is quarantined may still have taken away what it saw.
		removes := other.removesOrRestarts(v.path) || overlapsAny(other.changes, v.path) && k.mayBeQuarantined(other)
		return removes && !other.ends() && k.mayStand(other) && !(r.saw(other) && other.allFoundBy(r)) && !slices.Contains(v.replace, other)
	})
}

// shownSets returns the values that a counter's standing set may be. There are none if it has only increments.
func (k *key) shownSets(p path) []*value {
	for _, a := range k.shown {
		if a.path == p && !a.increment {
			return k.sources[a]
		}
	}
	return nil
}

// deleteThatRaced returns a delete that must have quarantined the edit, or nil.
func (k *key) deleteThatRaced(e *edit) *edit {
	if e.creates() {
		return nil
	}
	for _, d := range k.edits {
		if d.ends() && d.write != e.write && d.missed(e) && e.missed(d) && (e.sameDocument(d) || e.foundNothingNewTo(d) || k.foundOnlyTwinsOf(e, d)) && k.stands(d) && !k.mayHaveBeenClearedBefore(e, d) {
			return d
		}
	}
	return nil
}

// checkSuperseded requires that a value in conflict, or listed as superseded, was beaten or replaced.
func (k *key) checkSuperseded(a atom) {
	sources := k.sourcesOf(a)
	beaten := func(v *value) bool {
		return k.mayStand(v.edit) && (len(k.beaters(v)) > 0 || slices.ContainsFunc(v.mayReplace, k.mayStand)) || k.wasDisplaced(v)
	}
	// An increment is listed only as a part of the number that some put or retry set.
	if len(sources) > 0 && !slices.ContainsFunc(sources, beaten) && !a.increment {
		k.fail(ListedForACause, "%v is listed as beaten, though nothing beat it", a)
	}
}

// wasDisplaced reports whether a value's own depot found it beaten by an object, and edited that object's members.
// It lists the value then, and cannot know whether the value's batch will go on to lose.
func (k *key) wasDisplaced(v *value) bool {
	isBeneath := func(p path) bool { return len(p) > len(v.path) && p.overlaps(v.path) }
	return slices.ContainsFunc(k.history.edits[k.name], func(e *edit) bool {
		_, isBeaten := e.write.Before.Keys[e.Key].Conflicts[strings.TrimSuffix(string(v.path), "/")]
		return isBeaten && e.sameDepot(v.edit) && e.wasShown(v) && slices.ContainsFunc(slices.Concat(e.named, e.changes), isBeneath)
	})
}

func (k *key) checkQuarantined(l listing) {
	if l.increment && slices.Contains(k.shown, l.atom) && !slices.ContainsFunc(k.sources[l.atom], (*value).isPartOfASet) {
		k.fail(CounterAddsUp, "%v both shows and is listed, so a retry would count it twice", l.atom)
	}
	rule := ListedForACause
	for _, v := range k.sourcesOf(l.atom) {
		seenByADelete := k.stands(v.edit) && slices.ContainsFunc(v.replace, func(d *edit) bool { return d.ends() && k.stands(d) })
		hasCause := k.mayBeQuarantinedAs(v.edit, l.entry.Reason) || k.lostWithItsPut(v.edit, l.entry)
		if !hasCause || l.entry.Reason == Deleted && seenByADelete {
			continue
		}
		settled := slices.ContainsFunc(v.settledBy, func(s *edit) bool { return (s.Entry.ID == l.entry.ID || v.edit.Op == Increment) && k.stands(s) })
		if !settled {
			return
		}
		rule = SettledIsGone
	}
	k.fail(rule, "%v is listed as %s", l.atom, l.entry.Reason)
}

func (k *key) mayBeQuarantinedAs(e *edit, reason Reason) bool {
	if k.touchedByLoss(e.write) {
		return true // a lost change looks like one that was deleted, or that lost, long ago
	}
	now := k.of(e)
	switch reason {
	case Deleted:
		if e.Op == Restate {
			return true
		}
		// To settle a creation that lost is to delete its document.
		settled := slices.ContainsFunc(e.found, func(c *edit) bool {
			// An entry names only the latest of the writes that it holds.
			return slices.ContainsFunc(k.edits, func(own *edit) bool {
				return k.wasSettled(own) && (own == c || slices.Contains(own.found, c) && (k.mayLoseItsDocument(own) || k.of(c).fell))
			})
		})
		return settled || k.mayHaveBeenClearedAway(e) || k.mayPassForDeleted(e) || slices.ContainsFunc(k.edits, func(d *edit) bool {
			return (d.ends() || d.deletes()) && d != e && !e.saw(d) && k.mayStand(d) && !(now.fell && d.saw(e))
		})
	case LostClaim:
		return now.fell || now.mayFall && (!e.settles() || k.racedADiscard(e)) || k.mayLoseItsDocument(e)
	case Orphaned:
		// A depot's writes to one key may be listed together.
		inCut := func(own *edit) bool {
			return k.inCut.has(own.write) && (own == e || own.sameDepot(e) && e.holds(own))
		}
		return now.mayWait && slices.ContainsFunc(k.edits, inCut)
	case Expired:
		// A batch that has lost on another key is listed here for what became of this document. That it had a cause to lose is checked apart.
		lostElsewhere := slices.ContainsFunc(e.write.edits, func(part *edit) bool { return part.Key != e.Key && k.listedAsLost(part) })
		return k.mayBeListedAsExpired(e) || now.fell && lostElsewhere && k.mayHaveExpired(e)
	}
	return false
}

// racedADiscard reports whether a retry's values were discarded by a writer that had not heard of it. If it falls, it must then be listed.
// An epoch that lacks the retry keeps no more of such a discard than of such a delete, so it cannot tell the two apart.
func (k *key) racedADiscard(retry *edit) bool {
	return retry.Op == Retry && slices.ContainsFunc(retry.settled, func(v *value) bool {
		return slices.ContainsFunc(v.settledBy, func(d *edit) bool { return d.Op == Discard && k.holds(d) && !d.saw(retry) }) ||
			slices.ContainsFunc(v.replace, func(d *edit) bool { return d.ends() && k.inCut.has(d.write) && !d.holds(retry) })
	})
}

// mayBeQuarantined reports whether anything may have taken an edit out of its document, expiry included.
func (k *key) mayBeQuarantined(e *edit) bool {
	may, known := k.mayBeTakenOut[e]
	if !known {
		may = k.mayHaveExpired(e) || slices.ContainsFunc([]Reason{Deleted, LostClaim, Orphaned, Expired}, func(r Reason) bool { return k.mayBeQuarantinedAs(e, r) })
		k.mayBeTakenOut[e] = may
	}
	return may
}

// beaters returns the concurrent edits that may keep a value from showing.
func (k *key) beaters(v *value) (beaters []*edit) {
	if v.increment && v.edit.Op == Increment {
		return nil // an increment is added to whichever set stands
	}
	// Each write may have had to add a millisecond, to pass the one before it.
	earliest := v.edit.time() - int64(len(k.edits))
	for _, other := range k.edits {
		sawInPlace := v.edit.saw(other) && !k.lacksANeed(v.edit.write) && (v.edit.existed && other.allFoundBy(v.edit) || len(other.values) == 0)
		// A delete that has since lost may have hidden the other's document.
		sawInPlace = sawInPlace && !slices.ContainsFunc(other.endedBy, func(d *edit) bool { return !v.edit.missed(d) && k.of(d).fell })
		sawInPlace = sawInPlace && !k.mayHaveBeenClearedBefore(other, v.edit) && !k.removedAClearedCounter(other, v)
		if other.write == v.edit.write || sawInPlace || k.replacedAllOf(v, other) || other.ends() && !v.edit.holds(other) {
			continue
		}
		writes := overlapsAny(other.changes, v.path) || overlapsAny(other.mayChange, v.path)
		addsWithin := slices.ContainsFunc(other.named, func(p path) bool { return p != v.path && p.overlaps(v.path) })
		later := other.time() >= earliest || other.unreliableTime || v.edit.unreliableTime || k.foldedAtAWrongTime(v.edit)
		later = later && !k.wasMendedBefore(other, v.edit)
		// A removal takes only the values that it names. But to remove a counter is to set it, which competes by its timestamp.
		removes := other.removes(v.path) && !v.edit.saw(other) && (other.holds(v.edit) || later && k.mayKnowACounter(other, v.path))
		writes = writes && (!other.onlyRemoves(v.path) || other.holds(v.edit) || k.mayKnowACounter(other, v.path))
		if (removes || (writes || addsWithin) && later) && k.mayStand(other) {
			beaters = append(beaters, other)
		}
	}
	return beaters
}

// removedAClearedCounter reports whether an edit removed a counter from the document that a value's own edit cleared
// away too soon. To remove a counter is to set it, so that competes by its timestamp once the document is back.
func (k *key) removedAClearedCounter(other *edit, v *value) bool {
	return !other.deletes() && other.removes(v.path) && k.mayKnowACounter(other, v.path) && k.mayHaveClearedTooSoon(v.edit)
}

// mayKnowACounter reports whether an edit's depot held an increment at a path, or a write that knew of one.
func (k *key) mayKnowACounter(e *edit, p path) bool {
	earlier := k.history.edits[e.Key][:e.index]
	knew := make([]bool, len(earlier))
	for i, c := range earlier {
		knew[i] = slices.ContainsFunc(c.values, func(n *value) bool { return n.increment && n.path.overlaps(p) }) ||
			slices.ContainsFunc(earlier[:i], func(b *edit) bool { return knew[b.index] && c.holds(b) })
	}
	return slices.ContainsFunc(earlier, func(c *edit) bool { return knew[c.index] && e.holds(c) })
}

// replacedAllOf reports whether a value's edit was shown, and so replaced, the one thing that another edit wrote in its place.
func (k *key) replacedAllOf(v *value, other *edit) bool {
	isReplaced := func(old *value) bool {
		return old.path == v.path && !old.increment && slices.Contains(old.replace, v.edit)
	}
	return !v.increment && !k.lacksANeed(v.edit.write) && slices.ContainsFunc(other.values, isReplaced)
}

// slack is how far a timestamp may be ahead of an epoch's time, or a reader's, and be taken for honest.
const slack = 60_000

// wasMendedBefore reports whether an edit had a timestamp far in the future, and an epoch
// with the right time held it before another was made. The other is then the later of the two.
func (k *key) wasMendedBefore(wrong, e *edit) bool {
	return !e.write.WrongClock && !k.foldedAtAWrongTime(e) && slices.ContainsFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool {
		isUndecided := func(w *write) bool { return wrong.write.needs.has(w) && !epoch.Cut.Covers(w.ID) }
		// It may have to stay ahead of any honest write that the epoch holds.
		mayBeAsLate := func(other *edit) bool {
			return epoch.Cut.Covers(other.write.ID) && other.time() <= epoch.Time+slack && other.time()+int64(len(k.edits)) >= e.time()
		}
		isHonest := !wrong.unreliableTime && wrong.time() <= epoch.Time+epoch.Doubt+slack
		mends := !epoch.WrongClock && epoch.Cut.Covers(wrong.write.ID) && wrong.time() > epoch.Time+slack && !isHonest
		return mends && e.time() > epoch.Time+int64(len(k.edits)) && !epoch.Cut.Covers(e.write.ID) &&
			!slices.ContainsFunc(k.edits, mayBeAsLate) && !slices.ContainsFunc(k.history.writes, isUndecided)
	})
}

// foldedAtAWrongTime reports whether an epoch may have taken an honest timestamp for one from the future.
// That takes an epoch in which most clocks were slow, or all that could be read.
func (k *key) foldedAtAWrongTime(e *edit) bool {
	return slices.ContainsFunc(k.history.epochs[:k.Epoch], func(epoch Epoch) bool {
		return epoch.WrongClock && epoch.Time+epoch.Doubt+slack < e.time()+int64(len(k.edits)) && epoch.Cut.Covers(e.write.ID)
	})
}

// checkValues starts from the writes. Each value must show, or have a cause not to, and then be kept.
func (k *key) checkValues() {
	for _, e := range k.edits {
		now := k.of(e)
		if now.mayFall || now.mayWait && !k.inCut.has(e.write) {
			continue
		}
		for _, v := range e.values {
			if !slices.Contains(k.shown, v.atom) && !k.mayBeGone(v) {
				k.checkHidden(v)
			}
		}
	}
}

// checkHidden is for a value that nothing has replaced, and yet does not show.
func (k *key) checkHidden(v *value) {
	now := k.of(v.edit)
	if k.quarantined[v.atom] && k.mayBeQuarantinedWithCopies(v) {
		return
	}
	beaters := k.beatersWithCopies(v)
	switch {
	case now.fell && !slices.ContainsFunc(v.copies, func(c *value) bool { return k.mayStand(c.edit) }):
		k.fail(NothingLost, "%v of %v has lost, but is not in quarantine", v.atom, v.edit)
	case len(beaters) == 0 && k.isListed(v.atom) && !k.showsAt(v.path):
		k.fail(ListedForACause, "%v of %v is listed, though it raced nothing", v.atom, v.edit)
	case len(beaters) == 0 && v.increment:
		k.fail(CounterAddsUp, "%v of %v is not counted", v.atom, v.edit)
	case len(beaters) == 0 && k.showsAt(v.path):
		k.fail(LaterShows, "%v of %v does not show, though no later write beat it", v.atom, v.edit)
	case len(beaters) == 0:
		k.fail(NothingLost, "%v of %v is gone, though no write that saw it replaced it", v.atom, v.edit)
	case !k.showsAt(v.path) && !k.mayBeEmptied(v, beaters):
		k.fail(LaterShows, "%v of %v is beaten, but nothing shows in its place", v.atom, v.edit)
	case v.edit.write.Before.Depot == k.Depot && !k.inCut.has(v.edit.write) && !k.isListed(v.atom) && !k.needsNoListing(v):
		k.fail(ReadYourWrites, "%v of %v is beaten, and its own depot does not list it", v.atom, v.edit)
	}
}

func (k *key) mayBeQuarantinedWithCopies(v *value) bool {
	return k.mayBeQuarantined(v.edit) || slices.ContainsFunc(v.copies, func(c *value) bool {
		return k.holds(c.edit) && k.mayBeQuarantinedWithCopies(c)
	})
}

func (k *key) beatersWithCopies(v *value) []*edit {
	beaters := k.beaters(v)
	for _, c := range slices.Concat(v.copies, v.twins) {
		if k.mayStand(c.edit) {
			beaters = append(beaters, k.beaters(c)...)
		}
	}
	return beaters
}

func (k *key) isListed(a atom) bool {
	return slices.Contains(k.conflicts, a) || slices.Contains(k.lapsed, a) || slices.ContainsFunc(k.listed, func(l listing) bool { return l.atom == a })
}

func (k *key) showsAt(p path) bool {
	for at := range fields(k.Doc) {
		if at.overlaps(p) {
			return true
		}
	}
	return false
}

// mayBeEmptied reports whether whatever beat a value may itself have gone, leaving nothing in the field.
func (k *key) mayBeEmptied(v *value, beaters []*edit) bool {
	return k.mayBeQuarantined(v.edit) || slices.ContainsFunc(beaters, func(b *edit) bool {
		lostItsObject := func(winner *value) bool {
			return winner.path.overlaps(v.path) && k.mayHaveGoneWithItsObject(winner, v.path)
		}
		return b.removes(v.path) || k.mayBeQuarantined(b) || slices.ContainsFunc(b.values, k.mayBeGoneOtherwiseThanBeaten) || slices.ContainsFunc(b.values, lostItsObject)
	})
}

// mayHaveGoneWithItsObject reports whether a write that knew of a value put something in the place of an object that holds a path.
// That removes the field. What it put there is a value too, and has to account for itself.
func (k *key) mayHaveGoneWithItsObject(v *value, p path) bool {
	isAbove := func(changed path) bool { return len(changed) < len(p) && changed.overlaps(p) }
	return slices.ContainsFunc(v.mayReplace, func(r *edit) bool { return k.mayStand(r) && slices.ContainsFunc(r.changes, isAbove) })
}

// mayBeGoneOtherwiseThanBeaten reports whether a value may have been removed, or discarded.
func (k *key) mayBeGoneOtherwiseThanBeaten(v *value) bool {
	return slices.ContainsFunc(v.settledBy, k.holds) || slices.ContainsFunc(v.mayReplace, func(r *edit) bool {
		return k.mayStand(r) && (r.ends() || r.removes(v.path))
	})
}

// needsNoListing reports whether a beaten value may be dropped: because its own depot has
// written over it, or because a concurrent write of the very same value stood in for it.
func (k *key) needsNoListing(v *value) bool {
	if slices.ContainsFunc(k.beaters(v), func(b *edit) bool { return b.sameList(v.edit) && b.holds(v.edit) }) {
		return true
	}
	return slices.ContainsFunc(k.sources[v.atom], func(twin *value) bool {
		return twin != v && !v.edit.saw(twin.edit) && k.mayStand(twin.edit) && k.mayBeGone(twin)
	})
}

// mayBeGone reports whether a value need not be anywhere: it was written over, discarded or has expired.
func (k *key) mayBeGone(v *value) bool {
	discarded := slices.ContainsFunc(v.settledBy, func(s *edit) bool {
		// A discard does not undo a retry that it knew nothing of.
		return s.Op == Discard && (k.holds(s) || v.increment && k.deletedAfter(s)) && !slices.ContainsFunc(v.settledBy, func(r *edit) bool { return r.Op == Retry && k.holds(r) && !s.holds(r) && !r.holds(s) })
	})
	mayBeReplaced := func(twin *value) bool {
		return k.holds(twin.edit) && slices.ContainsFunc(twin.mayReplace, func(r *edit) bool { return k.mayHaveReplaced(r, twin) && !k.closesARing(v, r) })
	}
	if discarded || mayBeReplaced(v) || slices.ContainsFunc(v.twins, k.wasRemovedBeforeItCame) || slices.ContainsFunc(v.twins, mayBeReplaced) && k.leadsAnywhere(v, map[*value]bool{}) {
		return true
	}
	return k.mayHaveGoneWithItsDocument(v.edit) || slices.ContainsFunc(v.copies, func(c *value) bool {
		return k.holds(c.edit) && (k.mayBeGone(c) || k.of(c.edit).mayWait)
	})
}

// deletedAfter reports whether the view has a delete whose writer held a discard. It takes the increments that this had taken, even where it comes first.
func (k *key) deletedAfter(discard *edit) bool {
	return slices.ContainsFunc(k.edits, func(d *edit) bool { return d.ends() && d.holds(discard) && k.mayStand(d) })
}

// wasRemovedBeforeItCame reports whether a copy's removal has arrived, with the document that it was made in, ahead of the retry.
// It takes the twins at once, if its writer was shown that copy. A delete may not, since it would leave a twin's document standing without its values.
func (k *key) wasRemovedBeforeItCame(twin *value) bool {
	return !k.holds(twin.edit) && slices.ContainsFunc(twin.mayReplace, func(r *edit) bool {
		removedIt := !r.ends() && r.onlyRemoves(twin.path) && r.wasShown(twin) && !r.missed(twin.edit)
		isItsDocument := func(c *edit) bool { return k.holds(c) && slices.Contains(r.found, c) }
		return removedIt && k.mayStand(r) && slices.ContainsFunc(twin.edit.found, isItsDocument)
	})
}

func (k *key) mayHaveReplaced(r *edit, v *value) bool {
	if k.pastAllDeadlines && r.foundItGone(v) {
		return false
	}
	if !k.holds(r) {
		// A write that has not arrived may still act through a later one that saw it.
		return slices.ContainsFunc(k.edits, func(later *edit) bool {
			dropsItsEntry := later.settles() && k.mayBeQuarantined(v.edit)
			// To clear an expired document away also takes the increments that its sets had taken.
			clearsIt := v.increment && !later.existed && later.creates() && slices.Contains(v.edit.endedBy, later) && k.mayStand(later)
			return later.holds(r) && (dropsItsEntry || clearsIt) || k.cameAfter(later, r, v) && later.writesOver(v) && k.mayStand(later)
		})
	}
	if !k.mayStand(r) {
		return k.mayBeQuarantined(v.edit) // a loser replaces nothing, except in the quarantine
	}
	sets := k.shownSets(v.path)
	if !v.increment || r.ends() || len(sets) == 0 || k.mayBeQuarantined(v.edit) {
		return true
	}
	// An increment is taken away only by the set that stands, or by a put that repeats it.
	return slices.ContainsFunc(sets, func(set *value) bool {
		return set.edit == r || k.cameAfter(set.edit, r, v) || r.mayHaveTakenHidden(set, v)
	})
}

// cameAfter reports whether an edit held an earlier one, or held a write over the value that in turn came after it.
func (k *key) cameAfter(e, earlier *edit, v *value) bool {
	after := []*edit{earlier}
	for _, between := range k.history.edits[k.name][earlier.index:max(e.index, earlier.index)] {
		if between.writesOver(v) && slices.ContainsFunc(after, between.holds) {
			after = append(after, between)
		}
	}
	return slices.ContainsFunc(after, e.holds)
}

// checkSupersededAreListed is for a view whose entries include every depot's superseded values.
func (k *key) checkSupersededAreListed(excused func(Write) bool) {
	for _, e := range k.edits {
		if !k.stands(e) || excused(e.write.Write) {
			continue
		}
		for _, v := range e.values {
			kept := slices.Contains(k.shown, v.atom) || k.isListed(v.atom)
			if !kept && !k.mayBeGone(v) && !k.needsNoListing(v) {
				k.fail(SupersededIsKept, "%v of %v is beaten, and no depot lists it", v.atom, e)
			}
		}
	}
}
