package model

import (
	"maps"
	"slices"
)

// Between its deadline and the epoch that ends it, a document is only hidden, so the other rules cannot ask where its values are.
// This one can, since it judges a view in which every deadline has been passed by an epoch. It asks no clock, and takes no deadline for an excuse.

// CheckLapsed requires that every value shows, was replaced or discarded by a write that saw it, or is listed. The view must
// be as for [History.CheckKept], have all that has ever lapsed, and be on an epoch that is well past every deadline.
func (h *History) CheckLapsed(v View) error {
	o := h.read(v)
	o.pastAllDeadlines = true
	for _, key := range slices.Sorted(maps.Keys(v.Keys)) {
		o.keys[key].checkNoClockLostAnything()
		o.keys[key].checkWhatLapsed()
	}
	if o.violation != nil {
		return o.violation
	}
	return nil
}

func (k *key) checkNoClockLostAnything() {
	// No epoch ends a document while a write to it waits, since that may be a renewal. Its values are still stored.
	if slices.ContainsFunc(k.Entries, func(entry Entry) bool { return entry.Reason == Orphaned }) {
		return
	}
	for _, e := range k.edits {
		for _, v := range e.values {
			if k.stands(e) && !slices.Contains(k.shown, v.atom) && !k.isListed(v.atom) && !k.mayBeGone(v) && !k.needsNoListing(v) {
				k.fail(LapsedIsKept, "%v of %v is gone, and has not lapsed", v.atom, e)
			}
		}
	}
}

// checkWhatLapsed requires that each lapsed value was written to a document that had a deadline, and that no increment could be retried twice.
func (k *key) checkWhatLapsed() {
	for i, a := range k.lapsed {
		sources := k.sourcesOf(a)
		if !slices.ContainsFunc(k.history.edits[k.name], func(e *edit) bool { return e.TTL > 0 }) {
			k.fail(ListedForACause, "%v has lapsed, though no write set a deadline", a)
		}
		isElsewhere := slices.Contains(k.lapsed[:i], a) || slices.Contains(k.shown, a) || k.quarantined[a]
		if a.increment && len(sources) == 1 && isElsewhere {
			k.fail(CounterAddsUp, "%v has lapsed, and is also somewhere else", a)
		}
	}
}

// foundItGone reports whether a value's document may have expired for a later edit, or for one that this had not seen lose. That edit then cannot have replaced it.
func (e *edit) foundItGone(v *value) bool {
	return !e.wasShown(v) && slices.ContainsFunc(v.edit.endedBy, func(d *edit) bool { return d.mayClear && (d == e || !e.missed(d)) })
}
