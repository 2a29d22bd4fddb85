package crdt

import (
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Most of a ledger's lists are there for when something comes late, or races. On most keys nothing ever does: each claim
// comes after the last, and stands. Such a key is quiet. It keeps only the lane of all that stand there, and its releases' Ends.
//
// Its claims are judged by the same rules as any, less those that keep batches whole, which could find nothing.
// Before anything else may happen to a key it is roused: its lists are filled in, as if they had been kept all along. See journal 255.

// TheLongWay has a replay take no short cuts. It is for checks, and must be called before any transaction is taken.
func (r *Replay) TheLongWay() *Replay {
	r.neverQuiet, r.turnsAtOnce = true, math.MaxInt
	return r
}

// isQuiet reports whether a key has yet to be roused.
func (r *Replay) isQuiet(key string) bool { return !r.neverQuiet && !r.has(rousedList, keyItem(key)) }

// findQuiet marks the parts of a contender that leave their keys quiet if it stands. It rouses its other keys.
func (r *Replay) findQuiet(t *txn, at turn, rec *record) {
	for i := range rec.parts {
		p := &rec.parts[i]
		p.quiet = r.isQuiet(p.key) && (t.isAsBefore() || !r.cut.Covers(t.id) && p.isOrdinary() && !r.needsThePast(at, p.key) && r.comesNext(at, p))
		if !p.quiet {
			r.rouse(p.key)
		}
	}
}

// isQuiet reports whether it has so marked every part.
func (r *record) isQuiet() bool {
	for i := range r.parts {
		if !r.parts[i].quiet {
			return false
		}
	}
	return true
}

// isOrdinary reports whether a part just claims an empty key, or edits or releases one incarnation, with a condition.
func (p *part) isOrdinary() bool {
	const ordinary = foundEmpty | leavesEmpty | everReleased | listsEdited | hasLifespan | cutsShort
	if p.flags&^ordinary != 0 || len(p.paths) == 0 || len(p.dead) > 0 || len(p.edited) > 0 && !slices.Equal(p.edited, p.incarnations) {
		return false
	}
	if p.is(foundEmpty) {
		return len(p.incarnations) == 0 && p.claimsKey()
	}
	return len(p.incarnations) == 1
}

// comesNext reports whether an ordinary part has the last turn on a quiet key, and goes on from the one before.
func (r *Replay) comesNext(at turn, p *part) bool {
	line := r.lineOf(p.key)
	if _, _, found := r.items.After(line, string(at)); found || p.is(foundEmpty) {
		return !found
	}
	for incarnation := p.incarnations[0]; ; {
		earlier, value, found := r.items.Before(line, string(at))
		if at = turn(earlier); !found {
			return true
		}
		last := &r.beside.ofOnePart(at, value).parts[0]
		switch {
		case last.incarnation != incarnation || last.is(leavesEmpty):
			return false
		case !p.claimsKey(): // a claim on other fields would have to look through them all
			return last.claimsKey() || slices.Equal(last.paths, p.paths)
		case len(last.edited) > 0 && r.isMissedByARelease(p.key, incarnation, at.txn()):
			return false
		case last.claimsKey() && !slices.Contains(last.incarnations, incarnation):
			return true
		}
	}
}

// seatQuietly is [Replay.reseat] for a part that has come to stand on a quiet key.
func (r *Replay) seatQuietly(at turn, p *part, value string) {
	r.include(r.lineOf(p.key), at, value, true)
	if p.is(foundEmpty) {
		r.putPastAway(at, p.key)
	}
}

func (r *Replay) isMissedByARelease(key string, incarnation, batch clock.Dot) bool {
	ends := quietEndList + string(lifeOf(key, incarnation))
	for by, value, found := r.items.After(ends, ""); found; by, value, found = r.items.After(ends, by) {
		if !endingOf(&Entry{Kind: End, Value: value[8:]}).sawStanding(batch) {
			return true
		}
	}
	return false
}

// keepsQuietly takes the notice of a release's End on a quiet key, and reports whether it was one. Any other rouses its key.
func (r *Replay) keepsQuietly(e *Entry) bool {
	if e.Kind == End && e.Guarded && r.isQuiet(keyOf(e)) {
		if d := endingOf(e); d.claimed && !d.clears && !d.expired && !d.takesOver && !d.keepsOut && len(d.took) == 0 {
			r.items.SetIn(quietEndList+string(lifeAt(e)), dotKey(e.Dot()), dotKey(e.txn())[8:]+e.Value)
			return true
		}
	}
	r.rouse(keyOf(e))
	return false
}

// rouseAll is for a transaction that has contended, and does not stand.
func (r *Replay) rouseAll(rec *record) {
	for i := range rec.parts {
		rec.parts[i].quiet = false
		r.rouse(rec.parts[i].key)
	}
}

// rouse fills in a quiet key's lists. That changes no verdict, so it queues nothing.
func (r *Replay) rouse(key string) {
	if !r.isQuiet(key) {
		return
	}
	r.items.SetIn(rousedList, keyItem(key), "")
	r.bringPastBack(key)
	ends := quietEndList + keyItem(key)
	for rest, value, found := r.items.After(ends, ""); found; rest, value, found = r.items.After(ends, rest) {
		name := rest[dotKeyBytes:]
		r.keepEnder(lifeOf(key, dotOfKey(rest)), name, End, ender{dotOfKey(name[:8] + value[:8]), endingOf(&Entry{Kind: End, Value: value[8:]})})
		r.items.Delete(ends, rest)
	}
	for at := range r.members(r.lineOf(key)) {
		r.fillIn(turn(at), key)
	}
}

// fillIn does that for one transaction that stands there.
func (r *Replay) fillIn(at turn, key string) {
	t := r.txn(at.txn())
	rec := r.record(t, &r.beside)
	i := slices.IndexFunc(rec.parts, func(p part) bool { return p.key == key })
	if i < 0 { // the ledger has lost its items
		return
	}
	p := &rec.parts[i]
	for i, place := range p.places() {
		if i > 0 {
			r.include(string(place.within()), at, "", true)
		}
		if place.holdsExactly {
			r.include(string(place.exactly()), at, "", true)
		}
	}
	if p.is(hasLifespan) {
		r.include(standingBatches(p.kin(), t.id.Writer), at, "", true)
	}
	r.noteStakes(rec, p)
	r.reseatRelease(p, move{at: at, stands: true})
	r.watch(at, rec)
	p.base = &noBaseline
	r.holds(at, rec, p, false) // which notes how far it looks
}
