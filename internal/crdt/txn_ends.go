package crdt

import (
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A batch with a condition stands or falls whole. If one of its documents were deleted by a writer
// that had not seen it, that part would be quarantined alone. So until an epoch has made it final:
//
//   - It falls to such a delete if the delete cannot fall, whichever came first.
//   - If the delete is part of a conditional write too, they are rivals, and the later one falls. But see deadline_yield.go.
//
// Most deletes are not transactions and leave no record, so the replay looks at the End entries
// themselves, on just those keys that such a batch edits. The batch's record names the
// incarnations that it edits, and an End names the transactions that its writer saw there.

// witness says which undecided transactions a writer saw standing in an incarnation.
type witness struct {
	saw    []clock.Dot // for each writer, the last of them
	missed []clock.Dot // earlier ones that it held, but that waited or had fallen. In order
}

func (w witness) sawStanding(txn clock.Dot) bool {
	return covers(w.saw, txn) && !w.namesAsMissed(txn)
}

func (w witness) namesAsMissed(txn clock.Dot) bool {
	_, missed := slices.BinarySearchFunc(w.missed, txn, clock.Dot.Compare)
	return missed
}

func (w witness) append(b []byte) []byte {
	return clock.AppendDots(clock.AppendDots(b, w.saw), w.missed)
}

// readWitness returns an empty one if nothing is left to read.
func readWitness(r *wire.Reader) witness {
	if r.Len() == 0 {
		return witness{}
	}
	return witness{clock.ReadDots(r), clock.ReadDots(r)}
}

// or takes, for each writer, the word of whichever witness saw further.
func (w witness) or(other witness) (both witness) {
	if len(other.saw) == 0 {
		return w
	}
	isOthers := func(txn clock.Dot) bool { return dotIn(other.saw, txn.Writer).Seq > dotIn(w.saw, txn.Writer).Seq }
	both.saw, both.missed = joinContexts(slices.Clone(w.saw), other.saw), slices.DeleteFunc(slices.Clone(w.missed), isOthers)
	for _, txn := range other.missed {
		if isOthers(txn) {
			both.missed = append(both.missed, txn)
		}
	}
	both.tidy()
	return both
}

// note adds the transaction of entry i, if that is undecided or has left a [Seal].
func (w *witness) note(s *State, i int) {
	switch txn := s.entries[i].txn(); {
	case s.entries[i].Kind == Seal:
		w.saw = raise(w.saw, s.entries[i].Dot())
	case s.status[i].mayFall && s.inForce(i):
		w.saw = raise(w.saw, txn)
	case s.status[i].verdict == Waits || s.mayYetStand(i):
		w.missed = append(w.missed, txn)
	}
}

// tidy puts the missed ones in order, and keeps only those that would seem to have been seen.
func (w *witness) tidy() {
	w.missed = slices.DeleteFunc(w.missed, func(txn clock.Dot) bool { return !covers(w.saw, txn) })
	slices.SortFunc(w.missed, clock.Dot.Compare)
	w.missed = slices.Compact(w.missed)
}

// witnessOf is what the End of an incarnation must say of the transactions that edited or claimed it.
// If a retry wrote to it, the End may also take those that were created for twins, and so speaks of them too.
func (s *State) witnessOf(l *incarnation) (w witness) {
	w.noteAll(s, l)
	if s.awaitsItsCreator(l) { // see [stake.isRacedBy]
		w.saw, w.missed = raise(w.saw, l.first.txn()), append(w.missed, l.first.txn())
	}
	if slices.ContainsFunc(s.copies.settles, func(by *retried) bool { return by.into == l.id }) {
		for _, by := range s.copies.settles {
			if twin := s.incarnation(by.dot); twin != nil && twin != l {
				w.noteAll(s, twin)
			}
		}
	}
	w.tidy()
	return w
}

func (w *witness) noteAll(s *State, l *incarnation) {
	note := func(i int) {
		if e := &s.entries[i]; !l.isByItsCreator(e) || e.Kind == Seal || l.fate == lost { // see [stake.isRacedBy]
			w.note(s, i)
		}
	}
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation == (clock.Dot{}); i++ {
		if e := &s.entries[i]; e.Kind == Claim && holderOf(e).incarnation == l.id {
			note(i)
		}
	}
	for i := l.lo; i < l.hi; i++ {
		note(i)
	}
}

// awaitsBatches reports whether a delete saw a transaction that this fold does not decide.
// The snapshot must go on saying so, or a batch would seem to have raced that delete.
func (f *folder) awaitsBatches(l *incarnation) bool {
	for end := range f.ends(l) {
		if saw := endingOf(end).saw; len(saw) > 0 && (f.waiting || !allKnown(saw, f.at)) {
			return true
		}
	}
	return false
}

// BearsOnBatches reports whether the entry takes an incarnation out of its document, or says when that will be. A
// clearing does not, unless it takes over or borrows: it is void if a batch renewed the document, and otherwise the deadline did that.
func (e *Entry) BearsOnBatches() bool {
	if isClearing(e) {
		d := endingOf(e)
		return d.takesOver || d.borrowed
	}
	return (e.Kind == End || e.Kind == Lost || e.Kind == Expiry) && e.Incarnation.Writer != 0
}

// life names an incarnation of one key, within a [ledger]'s keys. The documents of the first epoch all have the same dot.
type life string

func lifeOf(key string, incarnation clock.Dot) life {
	return life(appendDotKey(wire.AppendString(make([]byte, 0, 96), key), incarnation))
}

// isForgotten reports whether the snapshot has dropped an incarnation. Only one that has ended is ever dropped.
func (r *Replay) isForgotten(key string, incarnation clock.Dot) bool {
	return r.cut.Covers(incarnation) && !r.has(createdList, string(lifeOf(key, incarnation)))
}

// ender is an entry that ends an incarnation.
type ender struct {
	txn clock.Dot // zero if it is plain or final
	ending
}

// enderOf reads the notice of an End or a Lost.
func enderOf(e *Entry) (end ender) {
	if e.Writer != 0 { // a fold leaves no transaction standing and undecided
		end.ending = endingOf(e) // a writer's Lost has the same as an End
	}
	if e.Guarded {
		end.txn = e.txn()
	}
	return end
}

// stakesIn yields the batches that have a stake in an incarnation.
func (r *Replay) stakesIn(l life) iter.Seq[stake] {
	return func(yield func(stake) bool) {
		prefix := editorList + string(l)
		for batch, detail, found := r.items.After(prefix, ""); found; batch, detail, found = r.items.After(prefix, batch) {
			if !yield(stakeOf(dotOfKey(batch), detail)) {
				return
			}
		}
	}
}

func (r *Replay) enders(l life) (all []ender) {
	prefix := enderList + string(l)
	for by, value, found := r.items.After(prefix, ""); found; by, value, found = r.items.After(prefix, by) {
		e := Entry{Kind: Kind(value[dotKeyBytes]), Value: value[dotKeyBytes+1:]}
		// A writer's word that a creation lost is overruled by an epoch in which it stood.
		if stood, _ := r.items.Get(createdList, string(l)); e.Kind == End || stood == "" {
			end := ender{dotOfKey(value), endingOf(&e)}
			end.took = slices.DeleteFunc(end.took, func(retry clock.Dot) bool { return r.endsNoTwin(l, retry) })
			all = append(all, end)
		}
	}
	return all
}

// noteStakes lists a contender under the incarnations that one of its parts edits.
func (r *Replay) noteStakes(rec *record, p *part) {
	for l, stake := range rec.stakes(p) {
		r.noteStake(l, stake)
	}
	if p.is(hasLifespan) {
		r.items.Set(dependantList+string(p.kin())+dotKey(rec.id), "")
	}
}

func (r *Replay) noteStake(l life, s stake) {
	r.items.Set(editorList+string(l)+dotKey(s.batch), s.detail())
}

// noteFolded takes in a watched key's document in the snapshot.
func (r *Replay) noteFolded(key string, entries []Entry) {
	r.docket.Pause()
	line := r.docket.FindKey(key)
	if len(entries) == 0 {
		r.docket.AddTraits(line, isNotFolded)
		return
	}
	s := r.state.Resolve(entries, r.committed())
	base := r.keepBaseline(baselineName{key: key}, s)
	for _, l := range s.incarnations {
		if l.fate == standing {
			r.items.Set(createdList+string(lifeOf(key, l.id)), "stands")
		} else if l.created != nil || l.wasVacant {
			r.items.Set(createdList+string(lifeOf(key, l.id)), "")
		}
	}
	if base.expired != nil { // whether a batch came in time goes by the [firmList]
		r.listLife(r.docket.LifeOf(line, base.expired.incarnation))
	}
	for i := range entries {
		if e := &entries[i]; e.BearsOnBatches() && s.status[i].verdict != Falls {
			r.noteEnding(line, noticeAt(key, e))
		} else if e.Kind == Seal {
			r.addTraits(line, listsAll)
			r.items.Set(sealList+string(lifeOf(key, e.Incarnation))+dotKey(e.Dot()), noticeText(e))
			if s.isCreatedByARetry(e.Incarnation) {
				r.items.Set(sealList+string(anyTwin(key))+dotKey(e.Incarnation)+dotKey(e.Dot()), noticeText(e))
			}
		}
	}
	for _, by := range s.copies.settles {
		if by.stands && len(by.notes) > 0 {
			copied := provenanceOf(by.notes)
			r.items.Set(retriedList+string(anyTwin(key))+dotKey(by.dot), string(appendCounts(clock.AppendDots(nil, copied.origins), copied.counts)))
		}
	}
	if took := s.takenByForgottenDeletes(); len(took) > 0 {
		r.noteEnder(anyTwin(key), dotKey(clock.Dot{}), End, ender{ending: ending{took: took}})
	}
}

// listEnding takes a notice in a life that is listed.
func (r *Replay) listEnding(e *Entry) {
	if e.Kind == Expiry {
		r.noteExpiry(e)
		return
	}
	end := enderOf(e)
	if len(end.took) > 0 {
		r.noteEnder(anyTwin(keyOf(e)), dotKey(e.Dot())+dotKey(e.Incarnation), e.Kind, end)
		end.took = nil // its own incarnation ends whatever it took
	}
	if !r.noteEnder(lifeAt(e), dotKey(e.Dot()), e.Kind, end) {
		return
	}
	if _, seemedLost := r.calledDeadBy(keyOf(e), e.Incarnation); seemedLost {
		for stake := range r.stakesIn(lifeAt(e)) {
			r.rejudge(stake.batch)
		}
	}
}

// noteEnder adds one to a life's, unless it has one by that name. It reports whether it did.
func (r *Replay) noteEnder(l life, name string, kind Kind, end ender) bool {
	item := enderList + string(l) + name
	if r.has(item) {
		return false
	}
	if end.txn != (clock.Dot{}) {
		r.items.Set(endedList+dotKey(end.txn)+string(l), "")
		r.noteListed(end.txn)
	}
	r.items.Set(item, string(append(appendDotKey(nil, end.txn), byte(kind)))+end.encode())
	r.rejudgeRaced(l, end)
	return true
}

// rejudgeRaced queues an ender's transaction, and the batches that it would tear.
func (r *Replay) rejudgeRaced(l life, end ender) {
	if end.txn != (clock.Dot{}) {
		r.rejudge(end.txn)
	}
	for stake := range r.stakesIn(l) {
		if stake.borrows || stake.isRacedBy(end, r.format) {
			r.rejudge(stake.batch)
		}
	}
}

// rejudge queues a transaction, unless it will have its turn in any case. One that
// sleeps may have contended during a trial, which must then be held again: see deadline_yield.go.
func (r *Replay) rejudge(id clock.Dot) {
	r.docket.Pause()
	if t := r.find(id); t != nil && (t.Contends || t.HasTurn && r.isInATrial(t.Turn())) {
		r.docket.Due.Add(t)
	}
}

// rejudgeEditors queues the batches whose documents a transaction ends, now that it no longer waits.
func (r *Replay) rejudgeEditors(t *txn) {
	for batch := range r.missedBy(t) {
		r.rejudge(batch)
	}
}

// missedBy yields the batches whose documents a transaction ends, and that its writer did not see standing.
func (r *Replay) missedBy(t *txn) iter.Seq[clock.Dot] {
	return func(yield func(clock.Dot) bool) {
		if !t.IsListed {
			return
		}
		for ended := range r.members(endedList + dotKey(t.ID)) {
			l := life(ended)
			own := slices.DeleteFunc(r.enders(l), func(end ender) bool { return end.txn != t.ID })
			for stake := range r.stakesIn(l) {
				if slices.ContainsFunc(own, func(end ender) bool { return r.races(l, stake, end) }) && !yield(stake.batch) {
					return
				}
			}
		}
	}
}

// rejudgeRivals queues the later transactions that end what one edits, or edit what it ends, now that its verdict has changed.
func (r *Replay) rejudgeRivals(t *txn, rec *record) {
	ifLater := func(id clock.Dot) {
		if other := r.find(id); other != nil && other.Contends && t.Turn().Before(other.Turn()) {
			r.docket.Due.Add(other)
		}
	}
	for batch := range r.missedBy(t) {
		ifLater(batch)
	}
	for i := range rec.parts {
		if !rec.parts[i].seat.isListed {
			continue
		}
		for l := range rec.stakes(&rec.parts[i]) {
			for _, end := range r.enders(l) {
				ifLater(end.txn)
			}
		}
	}
}

// tearsABatch reports whether some batch would stand in part, if this transaction stood at its turn.
func (r *Replay) tearsABatch(t *txn, rec *record) bool {
	at := t.Turn()
	standsBefore := func(id clock.Dot) bool {
		other := r.find(id)
		return other != nil && other.Verdict == Stands && other.Turn().Before(at)
	}
	takesEffect := func(end ender) bool {
		return end.txn == (clock.Dot{}) || standsBefore(end.txn) || r.lands(end.txn)
	}
	for i := range rec.parts {
		p := &rec.parts[i]
		isGone := func(incarnation clock.Dot) bool {
			isDue := p.cameInTime(incarnation) && r.firmExpiry(lifeOf(p.key, incarnation)) == nil // see [State.applyEpitaph]
			return r.isForgotten(p.key, incarnation) && !isDue || p.seat.isListed && r.racedALostEnd(at, p, incarnation)
		}
		if slices.ContainsFunc(p.edited, isGone) {
			return true
		}
		if !p.seat.isListed {
			continue
		}
		for l, stake := range rec.stakes(p) {
			if slices.ContainsFunc(r.enders(l), func(end ender) bool { return r.races(l, stake, end) && takesEffect(end) }) {
				return true
			}
		}
	}
	for batch := range r.missedBy(t) {
		if standsBefore(batch) {
			return true
		}
	}
	return false
}

// lands reports whether a transaction has no condition and waits for nothing, even if its turn is yet to come.
func (r *Replay) lands(id clock.Dot) bool {
	t := r.find(id)
	return t != nil && t.HasTurn && !r.record(t, new(recordDecoder)).conditional()
}
