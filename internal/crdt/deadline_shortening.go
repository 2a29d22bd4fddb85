package crdt

import (
	"iter"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// A batch with a condition falls to a deadline that shortens the life of one of its documents: see deadline_lifespan.go.
// As with a delete, one that cannot fall wins whichever came first, and a conditional one is a rival.
//
// A hold may be renewed thousands of times between epochs, so no transaction looks at them all. A batch looks
// at the Expiry that governs each incarnation at its turn. A conditional Expiry looks at each writer's last
// batch, since what a writer accepts goes for its earlier writes too.

// kin names the incarnations of a key that may be one document: one that a claim created, or else all the plain ones.
type kin string

func kinOf(key string, incarnation clock.Dot, isExclusive bool) kin {
	if !isExclusive {
		incarnation = clock.Dot{}
	}
	return kin(lifeOf(key, incarnation))
}

func (p *part) kin() kin { return kinOf(p.key, p.lifespan.incarnations[0], p.lifespan.exclusive) }

// A [ledger] keeps an Expiry as its notice, which has the key in its path.
func keyOf(notice *Entry) string { return string(notice.Path) }
func lifeAt(notice *Entry) life  { return lifeOf(keyOf(notice), notice.Incarnation) }
func kinAt(notice *Entry) kin {
	return kinOf(keyOf(notice), notice.Incarnation, lifetimeOf(notice).exclusive)
}
func noticeText(e *Entry) string { return string(AppendEntry(nil, e)) }

func readNotice(value string) *Entry {
	if value == "" {
		return nil
	}
	return new(Entry).readNotice(value)
}

func (e *Entry) readNotice(text string) *Entry {
	ReadEntry(wire.NewReader(text), e)
	return e
}

// notices yields the items that start with a prefix, by the rest of their keys.
func (l ledger) notices(prefix string) iter.Seq2[string, *Entry] {
	return func(yield func(string, *Entry) bool) {
		for rest, value, found := l.items.After(prefix, ""); found && yield(rest, readNotice(value)); {
			rest, value, found = l.items.After(prefix, rest)
		}
	}
}

// noticesUnder is that for a list whose keys begin with a transaction.
func (l ledger) noticesUnder(list string, t *txn) iter.Seq2[string, *Entry] {
	return func(yield func(string, *Entry) bool) {
		if t.IsListed {
			l.notices(list + dotKey(t.ID))(yield)
		}
	}
}

// keepLatest stores a notice unless the item has one as late, and reports whether it did.
func (l ledger) keepLatest(item string, e *Entry) bool {
	value, _ := l.items.Get(item)
	if !later(e, readNotice(value)) {
		return false
	}
	l.items.Set(item, noticeText(e))
	return true
}

// noteExpiry lists the notice of an Expiry.
func (r *Replay) noteExpiry(e *Entry) {
	var txn clock.Dot
	if e.Guarded {
		txn = e.txn()
	}
	r.keepLatest(unplacedList+dotKey(e.Incarnation)+keyOf(e)+dotKey(txn), e)
}

// placeExpiries sorts the new ones into those that cannot fall and those that may, once their incarnations
// and transactions wait for nothing. Every transaction that can have a turn must have been given it.
func (r *Replay) placeExpiries(known Known) {
	r.lacksCreations = false
	for bound := ""; ; {
		item, value, found := r.items.After(unplacedList, bound)
		if !found {
			break
		}
		r.docket.Pause()
		if e := readNotice(value); known.Covers(e.Incarnation) {
			r.items.Delete(unplacedList, item)
			r.placeExpiry(e)
		} else {
			r.lacksCreations = true
			bound = dotKey(clock.Dot{Writer: e.Incarnation.Writer, Seq: math.MaxUint64})
		}
	}
	for l := range r.drain(newlyFirmList) {
		r.rejudgeUnseenBy(r.firmExpiry(life(l)))
	}
}

func (r *Replay) placeExpiry(e *Entry) {
	var t *txn
	if e.Guarded {
		t = r.txn(e.txn())
	} else if r.parked > 0 { // or else none waits
		t = r.ownerOf(keyOf(e), e.Incarnation)
	}
	l := string(lifeAt(e))
	if t != nil {
		r.noteListed(t.ID)
	}
	if t != nil && !t.HasTurn {
		r.items.Set(heldBackList+dotKey(t.ID)+l+dotKey(e.Dot()), noticeText(e))
		return
	}
	r.items.Set(mortalList+string(kinAt(e))+dotKey(clock.Dot{Writer: exemptWriter(e)})+dotKey(e.Incarnation), "")
	if e.Guarded && !r.lands(t.ID) {
		r.keepLatest(setterList+dotKey(t.ID)+l, e)
		r.rejudge(t.ID)
	} else if r.keepLatest(firmList+l, e) {
		r.items.Set(newlyFirmList+l, "")
	}
}

// exemptWriter is the writer, if any, whose batches on other incarnations an Expiry cannot fell. Its own
// deadlines on its own creations came before such a batch or after, and there may be thousands.
func exemptWriter(e *Entry) clock.WriterID {
	if e.Writer != e.Incarnation.Writer || len(lifetimeOf(e).felled) > 0 {
		return 0
	}
	return e.Writer
}

// ownerOf returns the transaction that a change to a key belongs to, or may return nil if that does not wait.
// Format 8 goes by the numbers alone, and so may take a chain of claims on another key for it.
func (r *Replay) ownerOf(key string, change clock.Dot) (owner *txn) {
	next := clock.Dot{Writer: change.Writer, Seq: change.Seq + 1}
	spans := func(t *txn) bool { return t != nil && t.ID.Writer == change.Writer && change.Seq <= t.Last }
	owner = r.docket.LastUpTo(change)
	if spans(owner) && (r.format == epoch.Format8 || len(r.record(owner, &r.beside).parts) > 1) { // a batch has all its numbers to itself
		return owner
	}
	if id, _, found := r.items.Before(waitingList+keyItem(key), dotKey(next)); found && spans(r.find(dotOfKey(id))) {
		return r.find(dotOfKey(id))
	}
	return nil
}

// releaseExpiries is for a transaction that no longer waits.
func (r *Replay) releaseExpiries(t *txn) {
	for item, e := range r.noticesUnder(heldBackList, t) {
		r.items.Delete(heldBackList, dotKey(t.ID), item)
		r.noteExpiry(e)
	}
}

func (r *Replay) firmExpiry(l life) *Entry {
	value, _ := r.items.Get(firmList, string(l))
	return readNotice(value)
}

// governing returns the Expiry that governs an incarnation just before some turn, or nil.
func (r *Replay) governing(l life, at turn) *Entry {
	_, value, _ := r.items.Before(governingList+string(l), at.Key())
	conditional, firm := readNotice(value), r.firmExpiry(l)
	if later(conditional, firm) {
		return conditional
	}
	return firm
}

// writersIn yields the writers in a list whose keys go on with one.
func (l ledger) writersIn(prefix string) iter.Seq[clock.WriterID] {
	return func(yield func(clock.WriterID) bool) {
		for bound := ""; ; {
			rest, _, found := l.items.After(prefix, bound)
			if !found || !yield(dotOfKey(rest).Writer) {
				return
			}
			bound = dotKey(clock.Dot{Writer: dotOfKey(rest).Writer, Seq: math.MaxUint64})
		}
	}
}

// rejudgeUnseenBy queues the transactions whose verdicts may change, now that an Expiry which cannot fall governs its incarnation.
func (r *Replay) rejudgeUnseenBy(e *Entry) {
	if e == nil { // the ledger has lost its items
		return
	}
	for id := range r.members(shortenedList + keyItem(keyOf(e))) { // the deadline that they fell over may no longer count
		r.rejudge(dotOfKey(id))
	}
	if r.isForgotten(keyOf(e), e.Incarnation) { // its epitaph no longer holds
		for stake := range r.stakesIn(lifeAt(e)) {
			r.rejudge(stake.batch)
		}
	}
	t, batches := lifetimeOf(e), dependantList+string(kinAt(e))
	for _, batch := range slices.Concat(t.missed, t.felled) {
		r.rejudge(batch)
	}
	if t.deadline == 0 {
		return
	}
	seen := raise(slices.Clone(t.saw), e.Dot())
	for w := range r.writersIn(batches) {
		from := clock.Dot{Writer: w}
		if i, found := findDot(seen, w); found {
			from = seen[i]
		}
		for batch, _, found := r.items.After(batches, dotKey(from)); found && dotOfKey(batch).Writer == w; {
			r.rejudge(dotOfKey(batch))
			batch, _, found = r.items.After(batches, batch)
		}
	}
}

// reseatDeadlines brings the lists of what stands up to date with a transaction's verdict. If that changes
// them, every later contender for the key is judged again, each by the one before it.
func (r *Replay) reseatDeadlines(t *txn, rec *record, m *docket.Move) {
	for l, e := range r.noticesUnder(setterList, t) {
		value := ""
		if _, earlier, _ := r.items.Before(governingList+l, m.At.Key()); m.Stands && later(e, readNotice(earlier)) {
			value = noticeText(e)
		}
		if was, _ := r.items.Get(governingList, l, m.At.Key()); was != value {
			r.include(governingList+l, m.At.Key(), value, value != "")
			r.stir(keyOf(e), true)
		}
	}
	for i := range rec.parts {
		p := &rec.parts[i]
		if p.is(hasLifespan) && p.seat.isListed && m.Stood != m.Stands {
			r.include(standingBatches(p.kin(), rec.id.Writer), m.At.Key(), "", m.Stands)
			if _, _, isMortal := r.items.After(mortalList+string(p.kin()), ""); isMortal {
				r.stir(p.key, true)
			}
		}
		if r.stirred > 0 && r.has(stirredList, p.key) {
			if next := r.docket.NextContender(p.seat.key, m.At); next != nil {
				r.docket.Due.Add(next)
			} else {
				r.stir(p.key, false)
			}
		}
	}
}

func standingBatches(k kin, w clock.WriterID) string {
	return standingList + string(k) + dotKey(clock.Dot{Writer: w})
}

func (r *Replay) stir(key string, stirred bool) {
	if r.has(stirredList, key) == stirred {
		return
	}
	if r.include(stirredList+key, "", "", stirred); stirred {
		r.stirred++
	} else {
		r.stirred--
	}
}

// shortensABatch reports whether some batch would expire in part, if this transaction stood at its turn.
func (r *Replay) shortensABatch(t *txn, rec *record) bool {
	at := t.Turn()
	for i := range rec.parts {
		if p := &rec.parts[i]; p.is(hasLifespan) && p.seat.isListed && r.isShortened(at, rec, p) {
			r.items.Set(shortenedList+keyItem(p.key)+dotKey(rec.id), "")
			r.shortenings.Set(rec.id, Falls)
			return true
		}
	}
	for _, e := range r.noticesUnder(setterList, t) {
		if e.Deadline() != 0 && r.shortensAnEarlierBatch(at, e) {
			r.items.Set(shortenedList+keyItem(keyOf(e))+dotKey(rec.id), "")
			return true
		}
	}
	return false
}

// isShortened reports whether a deadline that is in force at a batch's turn fells it.
func (r *Replay) isShortened(at turn, rec *record, p *part) bool {
	fells := func(incarnation clock.Dot) bool {
		e := r.governing(lifeOf(p.key, incarnation), at)
		if e == nil || exemptWriter(e) == rec.id.Writer && !slices.Contains(p.lifespan.incarnations, incarnation) {
			return false
		}
		return slices.Contains(lifetimeOf(e).felled, rec.id) || r.shortens(e, at, rec, p)
	}
	if slices.ContainsFunc(p.lifespan.incarnations, fells) {
		return true
	}
	// The list only saves time. It also has Expiry entries that no longer govern, if they arrived before those that do.
	mortal := mortalList + string(p.kin())
	for rest, _, found := r.items.After(mortal, ""); found; rest, _, found = r.items.After(mortal, rest) {
		if dotOfKey(rest).Writer == rec.id.Writer {
			rest = dotKey(clock.Dot{Writer: rec.id.Writer, Seq: math.MaxUint64})
		} else if other := dotOfKey(rest[dotKeyBytes:]); !slices.Contains(p.lifespan.incarnations, other) && fells(other) {
			return true
		}
	}
	return false
}

// shortensAnEarlierBatch reports whether a conditional write's Expiry has a rival that stands.
func (r *Replay) shortensAnEarlierBatch(at turn, e *Entry) bool {
	k := kinAt(e)
	var d recordDecoder
	isShortened := func(batch clock.Dot) bool {
		t := r.find(batch)
		if t == nil || t.Verdict != Stands || !t.Turn().Before(at) || lifetimeOf(e).sawStanding(batch) || batch.Writer == e.Writer {
			return false
		}
		rec := r.record(t, &d)
		i := slices.IndexFunc(rec.parts, func(p part) bool { return p.is(hasLifespan) && p.kin() == k })
		return i >= 0 && r.shortens(e, t.Turn(), rec, &rec.parts[i])
	}
	for w := range r.writersIn(dependantList + string(k)) {
		if last, _, found := r.items.Before(standingBatches(k, w), at.Key()); found && isShortened(docket.TurnOfKey(last).Txn) {
			return true
		}
	}
	return slices.ContainsFunc(lifetimeOf(e).missed, isShortened)
}

// shortens reports whether an Expiry that is in force would end a document sooner than a batch, whose turn is given, knew.
func (r *Replay) shortens(e *Entry, at turn, batch *record, p *part) bool {
	span := &p.lifespan
	if !span.isShortenedBy(e, batch.id) {
		return false
	}
	// The Expiry that the batch went by hides the earlier ones, unless it has fallen.
	if relied := span.expiry(); !later(e, relied) {
		if batch.owns(relied.Dot()) {
			return false
		}
		if now := r.governing(lifeOf(p.key, span.setBy.incarnation), at); now != nil && !later(relied, now) && !r.mayLoseItsDeadline(batch, p, e) {
			return false
		}
	}
	return !r.endsAllThatGoBy(e, batch.id) && !r.isForgotten(keyOf(e), e.Incarnation)
}

// endsAllThatGoBy reports whether a batch itself ends an Expiry's incarnation, and those that its writer saw merged with that.
func (r *Replay) endsAllThatGoBy(e *Entry, batch clock.Dot) bool {
	outlastsIt := func(incarnation clock.Dot) bool {
		return !slices.ContainsFunc(r.enders(lifeOf(keyOf(e), incarnation)), func(end ender) bool { return end.txn == batch })
	}
	if sharedDeadlinesFellTakers.holdsIn(r.format) && slices.ContainsFunc(lifetimeOf(e).incarnations, outlastsIt) {
		return false
	}
	return !outlastsIt(e.Incarnation)
}
