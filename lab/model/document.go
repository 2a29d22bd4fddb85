package model

import "slices"

func (k *key) checkDocument() {
	k.checkExistence()
	k.checkFinalFlag()
	for _, e := range k.edits {
		k.checkEmptyPut(e)
	}
}

// checkExistence requires that there is a document just if some write made one that no delete has taken.
func (k *key) checkExistence() {
	if k.Doc != "" {
		survives := func(e *edit) bool {
			writes := !e.deletes() && e.Op != Discard && e.Op != Restate
			ended := slices.ContainsFunc(e.endedBy, func(d *edit) bool { return d.ends() && k.stands(d) })
			return writes && k.mayStand(e) && !ended && k.deleteThatRaced(e) == nil
		}
		if !slices.ContainsFunc(k.edits, survives) {
			k.fail(StaysDeleted, "there is a document, though every write to it was deleted or has lost")
		}
		return
	}
	for _, e := range k.edits {
		if e.creates() && k.stands(e) && !k.mayBeQuarantined(e) {
			k.fail(NothingLost, "there is no document, though nothing deleted what %v created", e)
		}
	}
}

// checkEmptyPut requires that even a put which changed nothing is quarantined, if it raced a delete.
func (k *key) checkEmptyPut(e *edit) {
	if e.Op != Put || !k.stands(e) || k.deleteThatRaced(e) == nil {
		return
	}
	listed := slices.ContainsFunc(k.Entries, func(entry Entry) bool { return entry.Reason != Superseded })
	mayHaveBeenTaken := k.mayHaveGoneWithItsDocument(e) || slices.ContainsFunc(k.edits, func(later *edit) bool {
		return later.holds(e) && (later.ends() || later.settles())
	})
	// Once an epoch has held it, a later put that wrote no value, or left one as it was, may replace it.
	replaced := slices.ContainsFunc(k.edits, func(other *edit) bool {
		heldWithoutIt := func(epoch Epoch) bool { return epoch.Cut.Covers(e.write.ID) && !epoch.Cut.Covers(other.write.ID) }
		isLater := other.time() >= e.time() || other.unreliableTime || e.unreliableTime || k.foldedAtAWrongTime(e)
		leavesAValue := !other.write.Before.BeforeFormat11 && slices.ContainsFunc(other.named, func(p path) bool { return !slices.Contains(other.changes, p) })
		isEmptyPut := other.Op == Put && other.existed && (len(other.values) == 0 || leavesAValue)
		return isEmptyPut && isLater && k.inCut.has(other.write) && slices.ContainsFunc(k.history.epochs[:k.Epoch], heldWithoutIt)
	})
	if !listed && !mayHaveBeenTaken && !replaced && len(e.changes) == 0 {
		k.fail(StaysDeleted, "%v raced a delete, and is not in quarantine", e)
	}
}

// mayHaveWithdrawnSince reports whether a depot may have listed a beaten value, and taken it out
// of the document, after the epoch. That is a change, though it is not among the history's writes.
func (k *key) mayHaveWithdrawnSince() bool {
	withdrawable := func(v *value) bool {
		return !slices.Contains(k.shown, v.atom) && len(k.beaters(v)) > 0 && k.mayHaveTidiedSince(v.edit.write.Before.Depot)
	}
	return slices.ContainsFunc(k.edits, func(e *edit) bool { return slices.ContainsFunc(e.values, withdrawable) })
}

// mayHaveTidiedSince reports whether the view holds a change, later than its epoch, that no client
// asked for and that may be this depot's. A writer's depot is known only from its clients' writes.
func (o *outcomes) mayHaveTidiedSince(depot string) bool {
	for writer, last := range o.Clock {
		unasked := int(last) - int(o.history.epochs[o.Epoch-1].Cut[writer])
		for _, w := range o.history.writes {
			switch {
			case w.ID.Writer != writer:
			case w.Before.Depot != depot:
				unasked = 0
			case o.held.has(w) && !o.inCut.has(w):
				unasked -= len(w.edits)
			}
		}
		if unasked > 0 {
			return true
		}
	}
	return false
}

func (k *key) checkFinalFlag() {
	if k.Doc == "" {
		return
	}
	if !k.Final {
		if !slices.ContainsFunc(k.edits, func(e *edit) bool { return !k.decided(e.write) }) && !k.mayHaveWithdrawnSince() && !k.mayYetComeBack() {
			k.fail(FinalIsTrue, "epoch %d holds every write, yet the document is not final", k.Epoch)
		}
		return
	}
	for _, e := range k.edits {
		// A claim that only removes may bring the document back to what the epoch holds.
		if e.Conditional && !k.inCut.has(e.write) && k.stands(e) {
			k.fail(FinalIsTrue, "the document is final, yet epoch %d lacks %v", k.Epoch, e)
		}
	}
	for _, a := range k.shown {
		if !slices.ContainsFunc(k.sources[a], func(v *value) bool { return k.inCut.has(v.edit.write) }) {
			k.fail(FinalIsTrue, "the document is final, yet epoch %d lacks %v", k.Epoch, a)
		}
	}
}
