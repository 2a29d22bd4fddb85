package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// These rules abridge a field's values and increments.

// thinField thins one sort in the field that starts at lo. The sorts before it must have been thinned.
func (a *abridger) thinField(lo int, sort []int, passedOn []clock.Seq, spared map[int]bool) {
	hidden := a.firstHidden(lo, &a.entries[sort[0]])
	var kept *Entry // the last that has stayed
	a.thinSort(sort, func(i, next int) bool {
		e, by := &a.entries[i], &a.entries[next]
		comesBetween := func(seq clock.Seq) bool { return e.Seq <= seq && seq < by.Seq }
		isNamedAlike := !comesBetween(hidden) && !slices.ContainsFunc(passedOn, comesBetween)
		// Whether a claim rests on a Removal depends on the very next: see [State.hasSuccessor].
		isRestedOnAlike := kept == nil || e.Kind != Removal || removesAsMuch(e, kept) == removesAsMuch(by, kept)
		if isNamedAlike && isRestedOnAlike && !spared[i] && a.isOverwritten(i, next) {
			return true
		}
		kept = e
		return false
	})
}

// namesPassedOn has what is named by each writer's last values in the field from lo to hi. Its next must go on naming those: see [editor.nameRivals].
func (s *State) namesPassedOn(lo, hi int) (names map[clock.WriterID][]clock.Seq) {
	var writer clock.WriterID
	for i, later := hi-1, 0; i >= lo; i-- {
		e := &s.entries[i]
		if e.Kind.class() != Value || !s.inForce(i) {
			continue
		}
		if later++; e.Writer != writer {
			writer, later = e.Writer, 0
		}
		for k := 0; k < len(e.CausalContext) && (later < 2 || !e.Guarded); k++ { // the last may fall
			if names == nil {
				names = map[clock.WriterID][]clock.Seq{}
			}
			d := e.CausalContext[k]
			names[d.Writer] = append(names[d.Writer], d.Seq)
		}
	}
	return names
}

// firstHidden is the first value of an entry's writer, in the field that starts at lo, that does not show and yet may. A write
// names that writer's later values and Resets in another way than its earlier ones: see [sparing.takes] and [editor.namesTooMuch].
func (s *State) firstHidden(lo int, e *Entry) clock.Seq {
	for i := lo; i < len(s.entries) && CompareField(&s.entries[i], e) == 0 && s.entries[i].Kind.class() <= Value; i++ {
		v := &s.entries[i]
		counts := e.Kind == Reset && v.Kind == Value || e.Kind.class() == Value && v.Kind.class() == Value
		if counts && v.Writer == e.Writer && s.isHidden(i) {
			return v.Seq
		}
	}
	return 0
}

// isOverwritten reports whether the next entry of a field says all that entry i does.
func (a *abridger) isOverwritten(i, next int) bool {
	e, by := &a.entries[i], &a.entries[next]
	switch e.Kind.class() {
	case Value:
		// After a clock has gone back, a write may have to name the earlier value for good: see [editor.nameRivals].
		namesAsMuch := coversAll(by.CausalContext, e.CausalContext)
		isAsWorn := a.status[i].wear == removed || a.status[next].wear != removed // a Removal may spare it
		return !a.isLive(i) && namesAsMuch && isAsWorn && e.Time <= by.Time && (a.removedByItsWriter(i) || !a.removedByItsWriter(next))
	case Spelling:
		return true
	case Removal:
		// Only its own transaction's Removal takes a value away for good: see [State.removedByItsWriter].
		own, found := a.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Value, Writer: e.Writer, Tag: e.Tag})
		// A claim may have to name it after a clock has gone back: see [editor.mustBeSeenToFollow].
		return removesAsMuch(by, e) && e.Time <= by.Time && (!found || a.gone[own] || !a.removedByItsWriter(own))
	case Reset, Due:
		earlier, last := sightingOf(e), sightingOf(by)
		readsMore := func(r reading) bool {
			at, found := slices.BinarySearchFunc(last.open, r, compareTotals)
			return (!found || r.count > last.open[at].count) && !last.hasInAPrefix(r)
		}
		if both := last.with(sighting{prefixes: earlier.prefixes}, nil); both.encode() != last.encode() {
			return false
		}
		isOutranked := e.Kind == Due || e.Time <= by.Time // see [editor.outrankResets]
		return isOutranked && earlier.sum == last.sum && earlier.deadline >= last.deadline && !slices.ContainsFunc(earlier.open, readsMore)
	}
	return false
}

// sumShards adds up each writer's series in the field from lo to hi, as far as nothing tells them apart.
func (a *abridger) sumShards(l *incarnation, lo, hi int) {
	if !a.isCounter(hi) {
		return
	}
	var seers []int
	var sightings []sighting
	for i := lo; i < hi; i++ {
		if a.entries[i].Kind >= Reset && !a.gone[i] {
			seers, sightings = append(seers, i), append(sightings, sightingOf(&a.entries[i]))
		}
	}
	if slices.ContainsFunc(sightings, func(v sighting) bool { return v.start != nil }) {
		return
	}
	spared := a.sparedIn(l)
	summed := false
	a.eachSort(lo, hi, func(sort []int) {
		last := map[string]int{} // by what is known of it
		var traits []byte
		for _, i := range sort {
			e := &a.entries[i]
			if !inSeries(e) || !a.isLive(i) || spared[e.Dot()] || a.outlook.Committed(e.txn()) {
				continue
			}
			traits = wire.AppendUvarint(traits[:0], uint64(seriesOf(e).number))
			traits = append(traits, trait(a.claimedByItsTxn(e)), trait(a.hasBeside(e, Touch)), trait(a.hasBeside(e, Expiry)))
			whole := true
			for k := range sightings {
				seen := sightings[k].of(e)
				traits, whole = append(traits, trait(seen.count > 0)), whole && (seen.count == 0 || seen == total(e))
			}
			if earlier, found := last[string(traits)]; whole && found && later(e, &a.entries[earlier]) {
				a.restate(i).Value, summed = string(total(e).plus(total(a.out(earlier))).append(nil)), true
				a.leaveOut(earlier, i)
			}
			if whole {
				last[string(traits)] = i
			}
		}
	})
	for k := 0; k < len(seers) && summed; k++ {
		a.restate(seers[k]).Value = a.afterSumming(sightings[k], lo, hi).encode()
	}
}

// hasBeside reports whether a guarded entry's transaction also wrote one of this kind, about the whole incarnation.
func (s *State) hasBeside(e *Entry, kind Kind) bool {
	_, found := s.slot(&Entry{Incarnation: e.Incarnation, Kind: kind, Writer: e.Writer, Tag: e.Tag})
	return found
}

func trait(has bool) byte {
	if has {
		return 1
	}
	return 0
}

// afterSumming restates a sighting of the field from lo to hi in terms of the totals that are left.
func (a *abridger) afterSumming(v sighting, lo, hi int) sighting {
	field, open := &a.entries[lo], v.open[:0]
	for _, r := range v.open {
		i, found := findSlot(a.entries[lo:hi], &Entry{Incarnation: field.Incarnation, Path: field.Path, Kind: Shard, Writer: r.Writer, Tag: r.tag})
		if i += lo; found && a.gone[i] {
			continue
		}
		if found && r.amount == total(&a.entries[i]) {
			r.amount = total(a.out(i))
		}
		open = append(open, r)
	}
	v.open = open
	return v
}

// sparedIn has the changes that some lifetime in an incarnation makes an exception of.
func (s *State) sparedIn(l *incarnation) map[clock.Dot]bool {
	spared := map[clock.Dot]bool{}
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
		for _, d := range lifetimeOf(&s.entries[i]).spared {
			spared[d] = true
		}
		for _, h := range lifetimeOf(&s.entries[i]).heads {
			if at, found := s.slot(h.total(&s.entries[i])); found {
				spared[s.entries[at].Dot()] = true
			}
		}
	}
	return spared
}
