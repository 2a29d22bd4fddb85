package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// This is what a fold keeps of a counter. counter.go has the rule.

// isClosed reports whether a shard that is in force can grow no more.
func (f *Folding) isClosed(shard *Entry) bool {
	return shard.Writer == 0 || shard.Guarded || inSeries(shard) || shard.Tag < f.Closes[shard.Writer] && f.Closes[shard.Writer] != Frozen
}

// standingCounter adds the closed totals into the sum. The sum stays even when a removal
// has taken all of it, since a set that arrives late will subtract what it saw.
// In an incarnation that has been cleared the totals stay apart, as they are listed by writer.
func (f *folder) standingCounter(l *incarnation, lo, hi int) {
	taken := f.unite(lo, hi, func(i int) bool { return f.entries[i].Kind == Taken && f.inForce(i) })
	sum := Entry{Incarnation: f.entries[lo].Incarnation, Path: f.entries[lo].Path, Kind: Shard}
	sumAt := len(f.out)
	var summed sighting   // of the totals that join it now
	var heldUp []seriesID // those with a total that stays out, so that the rest must too
	for i := lo; i < hi; i++ {
		e := &f.entries[i]
		switch {
		case inSeries(e) && slices.Contains(heldUp, seriesOf(e)):
			if f.isLive(i) {
				f.keep(*e)
			}
		case inSeries(e) && f.status[i].verdict == Waits:
			heldUp = append(heldUp, seriesOf(e))
		case e.Kind != Shard || !f.inForce(i):
		case e.Writer == 0:
			sum.Time = max(sum.Time, e.Time)
		case f.isLive(i) && f.at.isClosed(e) && (inSeries(e) || taken.leaves(e) == total(e)) && !f.staysApart(l, i) && f.copies.of(e) == nil:
			sum.Time = max(sum.Time, e.Time)
			summed.open = append(summed.open, readingOf(e))
		case f.isLive(i):
			if f.keep(*e); inSeries(e) {
				heldUp = append(heldUp, seriesOf(e))
			}
		}
	}
	if whole := f.sumWith(lo, hi, summed.open, f.at.NewCuts); whole.sum.count > 0 {
		sum.Value, sum.CausalContext = sumValue(whole), whole.named()
		f.out = slices.Insert(f.out, sumAt, sum)
	}
	for i := lo; i < hi; i++ {
		e := f.entries[i]
		if e.Kind == Reset && l.cleared && f.inForce(i) && !f.isLive(i) && (l.takenOver || f.copies.involve(&e)) {
			e.Kind, e.Tag = Taken, uint64(e.Seq) // it has gone with a copy, or can never show again. What it saw must not be listed
		} else if e.Kind < Reset || e.Kind == Due || !f.isUnreplaced(i) || isOrphanMark(&e) {
			continue
		}
		v := f.withJoined(sightingOf(&e), lo, hi)
		e.Value = v.restated(func(v sighting) sighting { return f.afterSumming(v, lo, hi, summed) }).encode()
		f.keep(e)
	}
	if due := f.dueAfterFold(lo, hi, summed); due.deadline != 0 {
		f.out = append(f.out, Entry{Incarnation: sum.Incarnation, Path: sum.Path, Kind: Due, Value: f.afterSumming(due, lo, hi, summed).encode()})
	}
}

// afterSumming restates a sighting of the field from lo to hi, once the summed totals have joined its sum.
// It keeps its readings of those, so that it can still be united with one that arrives later.
func (f *folder) afterSumming(v sighting, lo, hi int, summed sighting) sighting {
	// A reading of a total that damage took from an earlier epoch passes for part of the sum.
	// It must not go on to take away increments that join the sum now.
	if before := f.wholeSum(lo, hi); v.ofSum().count > before.sum.count {
		v = v.withSum(before)
	}
	var open []reading
	for _, r := range v.open {
		if at, joins := slices.BinarySearchFunc(summed.open, r, compareTotals); joins {
			// Damage may have taken the last increments that were read. The sum lacks those.
			if summed.open[at].count < r.count {
				r = summed.open[at]
			}
			r.joined = true
		}
		if r.joined || f.hasTotal(lo, hi, r) || !f.at.Covers(r.Dot) {
			open = append(open, r)
		}
	}
	after := f.sumWith(lo, hi, summed.open, f.at.NewCuts)
	v.open, v.prefixes = open, f.placed(f.recounted(v.prefixes, lo, hi), after.portions, lo, hi)
	if isUpToDate := v.cut() != 0 && v.sum.count == after.sum.count; !isUpToDate && v.ofSum().count == after.sum.count {
		return v.withSum(after)
	}
	return v
}

// endedCounter keeps a counter of an incarnation that does not stand as it is, so that
// its increments keep their writers' names, until none is left and none can come.
func (f *folder) endedCounter(l *incarnation, lo, hi int) {
	seen := f.accountedFor(lo, hi)
	spent := l.fate != orphaned && seen.readsOnly(f.at)
	for i := lo; i < hi && spent; i++ {
		e := &f.entries[i]
		if e.Kind == Shard && f.inForce(i) {
			spent = f.at.isClosed(e) && seen.leaves(e).count == 0 || f.status[i].spent
		} else if e.Kind == Shard {
			spent = f.status[i].verdict == Falls
		} else if e.Kind.class() == Value && f.isLive(i) { // its retry will ask what it had seen
			spent = false
		}
	}
	for i := lo; i < hi && !spent; i++ {
		e := f.entries[i]
		if e.Kind < Shard || !f.inForce(i) || e.Kind == Due && l.fate != orphaned {
			continue
		}
		if e.Kind == Reset && l.fate == orphaned && !f.isLive(i) { // what replaced it is being dropped, and it may yet show
			continue
		}
		if e.Guarded && e.Kind != Shard {
			e.Value = f.withItsSibling(&e)
		}
		if e.Kind == Reset && e.Guarded { // every sighting counts here, so none may overwrite another
			e.Kind = Taken
		}
		if e.Kind != Shard {
			e.Value = f.withoutLostTotals(&e, lo, hi)
		} else if l.fate == orphaned && e.Writer != 0 && !e.Guarded {
			f.keep(orphanMark(&e))
		}
		f.keep(e)
	}
}

// withItsSibling unites a transaction's Reset and Taken in one field, since they are about to share a slot.
func (f *folder) withItsSibling(e *Entry) string {
	in := func(kind Kind) (int, bool) {
		return f.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: kind, Writer: e.Writer, Tag: e.Tag})
	}
	reset, resets := in(Reset)
	taken, takes := in(Taken)
	if !resets || !takes || e.Kind == Due || f.at.NewFormat == epoch.Format8 {
		return e.Value
	}
	return sightingOf(&f.entries[reset]).with(sightingOf(&f.entries[taken]), f.at.Cuts()).encode()
}

// withoutLostTotals returns a sighting without its readings of totals that this fold should
// have been given and was not, since damage took them. They would pass for part of the sum.
func (f *folder) withoutLostTotals(e *Entry, lo, hi int) string {
	isLost := func(r reading) bool { return !f.hasTotal(lo, hi, r) && f.at.Covers(r.Dot) && !f.at.Committed(r.Dot) }
	return sightingOf(e).restated(func(v sighting) sighting {
		v.open = slices.DeleteFunc(v.open, isLost)
		return v
	}).encode()
}

// outlasts reports whether entry i belongs to a transaction that does not stand, and
// must be kept: it waits, or it is in quarantine.
func (f *folder) outlasts(i int) bool {
	e, st := &f.entries[i], f.status[i]
	switch {
	case st.verdict == Stands:
		return false
	case st.verdict == Waits:
		return true
	case e.Kind == Record || e.Kind == Lost || isFarewell(e) || isEdition(e) || isBacking(e):
		return false
	}
	_, needed := f.stranded[i]
	return st.wear == live && (needed || !f.guards.list[st.guard].settling) || f.ordersARetry(i)
}
