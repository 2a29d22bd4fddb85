package model

import "slices"

// deadline is when the edit asks for its document to expire.
func (e *edit) deadline() int64 { return e.time() + e.TTL }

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

// renewedInTime reports whether a later edit has surely put off this one's deadline.
func (k *key) renewedInTime(e *edit) bool {
	someRenewalWasLate := slices.ContainsFunc(k.Entries, func(entry Entry) bool { return entry.Reason == Expired }) ||
		slices.ContainsFunc(k.edits, func(s *edit) bool { return s.Entry.Reason == Expired })
	foundExpired := slices.ContainsFunc(e.endedBy, func(c *edit) bool { return !c.existed && k.holds(c) })
	return !someRenewalWasLate && !foundExpired && slices.ContainsFunc(k.edits, func(r *edit) bool {
		return r.TTL > 0 && r.saw(e) && slices.ContainsFunc(e.values, r.wasShown) && k.stands(r) && !k.of(r).quarantined
	})
}

// mayHaveExpired reports whether the document that an edit wrote to may have passed a deadline.
func (k *key) mayHaveExpired(e *edit) bool {
	return slices.ContainsFunc(k.edits, func(t *edit) bool {
		// A depot may have cleared the document away while the claim that set this deadline still stood.
		clearedAway := slices.ContainsFunc(t.endedBy, func(c *edit) bool { return !c.existed && k.holds(c) && c.time() >= t.deadline() })
		if t.TTL == 0 || !k.mayStand(t) && !clearedAway || t.deadline() > k.horizon(k.name) || k.renewedInTime(t) {
			return false
		}
		return slices.ContainsFunc(e.basis(), func(c *edit) bool { return c == t || c.existed || !c.saw(t) })
	})
}

// mayHaveGoneWithItsDocument reports whether expiry may have taken an edit without listing it.
// It may not take a renewal whose own deadline is still to come, or any write made after the deadline.
func (k *key) mayHaveGoneWithItsDocument(e *edit) bool {
	if !k.mayHaveExpired(e) {
		return false
	}
	return slices.ContainsFunc(k.edits, func(t *edit) bool {
		inTime := e.time() < t.deadline() || t.holds(e) || e.unreliableTime || k.foldedAtAWrongTime(e) || t.Op == Retry
		return t.TTL > 0 && t.deadline() <= k.horizon(k.name) && inTime && (e.TTL == 0 || !e.saw(t))
	})
}

func (k *key) checkExpiry() {
	if k.Doc == "" {
		return
	}
	if k.Expires == 0 {
		mayBePermanent := func(e *edit) bool { return e.TTL == 0 && (e.creates() || e.Op == Put) }
		if !slices.ContainsFunc(k.edits, mayBePermanent) {
			k.fail(Expires, "every write gave the document a deadline, yet it has none")
		}
		return
	}
	if k.Expires <= k.Now {
		k.fail(Expires, "the document shows at %d, after its deadline", k.Now)
	}
	setBy := func(e *edit) bool {
		asked := e.TTL > 0 && e.deadline() == k.Expires && !k.renewedInTime(e)
		return k.mayStand(e) && (asked || e.Op == Retry)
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
// the renewal itself, and was agreed after every deadline that it held for the key.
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
			if e == renewal && inCut || renewal.holds(e) && !inCut || inCut && (e.TTL == 0 || e.deadline() >= epoch.Time) {
				return false
			}
			hadADeadline = hadADeadline || inCut
		}
		return hadADeadline
	})
}
