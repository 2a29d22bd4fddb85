package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// The rules that keep batches whole (txn_ends.go, deadline_shortening.go and deadline_yield.go) need a dozen of the ledger's lists.
// But each is about a batch and a delete or deadline that raced it, and nearly all of those saw every batch in their incarnation.
//
// So the docket keeps each incarnation's batches and notices side by side, and each new one is tried against the other sort.
// While no pair could matter, whatever the verdicts, the lists hear of neither. Otherwise the life is listed: its batches are entered,
// and its notices are taken as if they had only now arrived. Where a rule reaches from one incarnation to another, all of the key's are. See journal 730.

// TheLongWay has a replay list every life. It is for checks, and must be called before any transaction is taken.
func (r *Replay) TheLongWay() *Replay {
	r.isLongWay = true
	return r
}

// The traits of a key.
const (
	isWatched     docket.Traits = 1 << iota // some batch edits it, or some claim may cut it short, so its notices are wanted
	hasUnreleased                           // it may be in the [unreleasedList]
	isNotFolded                             // the snapshot lacks it
	listsAll                                // all its lives are listed
	// A deadline that is not a claimed document's may shorten the life of any plain creation.
	hasLifespans
	hasSharedDeadlines
	hasDead // it is in the [deadList]
)

// fewInALife bounds the pairs that are tried. A life that has more batches than this, and more notices too, is listed.
const fewInALife = 8

func (r *Replay) listsAllLives(key docket.Ref) bool {
	return r.isLongWay || r.docket.Traits(key)&listsAll != 0
}

// addTraits lists all of a key's lives, if its traits then call for that.
func (r *Replay) addTraits(key docket.Ref, more docket.Traits) {
	const sharing = hasLifespans | hasSharedDeadlines
	wereListed := r.listsAllLives(key)
	if all := r.docket.AddTraits(key, more); wereListed || all&listsAll == 0 && all&sharing != sharing {
		return
	}
	r.docket.AddTraits(key, listsAll)
	for life := range r.docket.Lives(key) {
		r.listLife(life)
	}
}

// batchOf says what a part takes for granted, and in which incarnation. It has none if it is not a batch's.
func (r *record) batchOf(p *part) (b docket.Batch, in clock.Dot, its docket.Traits) {
	b = docket.Batch{Edits: len(p.edited) > 0, Creates: r.createsInABatch(p), HasLifespan: p.is(hasLifespan)}
	all := append(make([]clock.Dot, 0, 4), p.edited...)
	if b.Creates {
		all = append(all, p.incarnation)
	}
	if span := &p.lifespan; b.HasLifespan {
		all, its = append(all, span.incarnations...), its|hasLifespans
		if b.Deadline, b.IsExclusive = span.setBy.deadline, span.exclusive; r.owns(span.setBy.setBy) {
			b.SetAt = span.setBy.setAt
		}
	}
	if all = slices.Compact(all); len(all) > 0 {
		in = all[0]
	}
	if _, borrows := r.lender(p); borrows || p.is(listsHarmless) || len(all) > 1 || len(all) == 1 && in.Writer == 0 {
		its |= listsAll
	}
	return b, in, its
}

// enterPart is for a part that the docket has just been given.
func (r *Replay) enterPart(t *txn, rec *record, p *part, flat, key docket.Ref) {
	b, in, its := rec.batchOf(p)
	if its != 0 || b.Edits || b.Creates || p.is(cutsShort) {
		r.watch(key, p.key)
	}
	if p.claimsKey() {
		for _, id := range p.incarnations {
			r.docket.AddRelease(r.docket.LifeOf(key, id), t.Ref)
		}
	}
	if r.addTraits(key, its); in.Writer == 0 || r.listsAllLives(key) {
		return
	}
	life := r.docket.LifeOf(key, in)
	if b.Part = flat; r.racesANotice(life, &b, t.ID) || b.Edits && r.isCalledDead(key, p.key, in) {
		r.listLife(life)
	}
	r.docket.AddBatch(life, b)
}

func (r *Replay) racesANotice(life docket.Ref, b *docket.Batch, batch clock.Dot) bool {
	if l := r.docket.Life(life); l.IsListed || l.Notices == 0 {
		return false
	} else if l.Batches >= fewInALife && l.Notices > fewInALife {
		return true
	}
	var e Entry
	for text := range r.docket.Notices(life) {
		if n := menaceOf(e.readNotice(text)); n.mayFell(b, batch, r) {
			return true
		}
	}
	return false
}

// noteEnding takes a notice on a watched key.
func (r *Replay) noteEnding(key docket.Ref, e *Entry) {
	r.docket.Pause()
	n := menaceOf(e)
	if e.Kind == Expiry && (!n.term.exclusive || len(n.term.incarnations) > 1) {
		r.addTraits(key, hasSharedDeadlines)
	}
	if !r.listsAllLives(key) {
		life := r.docket.LifeOf(key, e.Incarnation)
		if !r.docket.Life(life).IsListed && len(n.end.took) == 0 && !r.racesABatch(life, &n) {
			keyless := *e
			keyless.Path = ""
			r.text = AppendEntry(r.text[:0], &keyless)
			r.docket.AddNotice(life, stringOf(r.text), e.Kind == End, e.Kind == End && n.end.isPlain())
			return
		}
		r.listLife(life)
	}
	r.listEnding(e)
}

func (r *Replay) racesABatch(life docket.Ref, n *menace) bool {
	if l := r.docket.Life(life); l.Batches > fewInALife && l.Notices >= fewInALife {
		return true
	}
	for b := range r.docket.Batches(life) {
		if n.mayFell(b, r.nameOf(b), r) {
			return true
		}
	}
	return false
}

func (r *Replay) nameOf(b *docket.Batch) clock.Dot { return r.docket.Txn(r.docket.Part(b.Part).Txn).ID }

// menace is a notice, decoded.
type menace struct {
	*Entry
	end  ender
	term lifetime
}

func menaceOf(e *Entry) menace {
	if e.Kind == Expiry {
		return menace{Entry: e, term: lifetimeOf(e)}
	}
	return menace{Entry: e, end: enderOf(e)}
}

// mayFell reports whether, for any verdicts, a notice could be the ruin of a batch in its incarnation, or that batch of it.
// For a delete that is [stake.isRacedBy]. For a deadline it is as much of [Replay.isShortened] as goes by no verdict.
func (n *menace) mayFell(b *docket.Batch, batch clock.Dot, r *Replay) bool {
	if n.Kind != Expiry {
		return b.Edits && stake{batch: batch}.isRacedBy(n.end, r.format) || b.Creates && stake{batch: batch, creates: true}.isRacedBy(n.end, r.format)
	}
	isOutranked := b.SetAt != 0 && n.Time < b.SetAt
	mayShorten := n.term.endsBefore(b.Deadline) && !isOutranked && (n.term.ttl == borrowedTTL || !n.term.knewOf(n.Entry, batch))
	return b.HasLifespan && (mayShorten || slices.Contains(n.term.felled, batch))
}

func (r *Replay) isCalledDead(key docket.Ref, name string, incarnation clock.Dot) (is bool) {
	if r.docket.Traits(key)&hasDead != 0 {
		_, is = r.calledDeadBy(name, incarnation)
	}
	return is
}

// listUnended is for a part that has come to speak for some dead incarnations. [Replay.racedALostEnd] can fell
// a batch in one that has no End, and in one whose plain End it repeats if that is missing. Ends are never taken away.
func (r *Replay) listUnended(p *part) {
	key := r.docket.FindKey(p.key)
	if r.docket.AddTraits(key, hasDead); r.listsAllLives(key) {
		return
	}
	for life := range r.docket.TakeEdited(key) {
		if !r.docket.Life(life).HasEnd {
			r.listLife(life)
		}
	}
	for _, end := range p.deleted {
		if life := r.docket.LifeOf(key, end.incarnation); !r.docket.Life(life).HasPlainEnd {
			r.listLife(life)
		}
	}
}

// listLife moves a life to the ledger's lists, unless it is there.
func (r *Replay) listLife(life docket.Ref) {
	l := *r.docket.Life(life)
	if l.IsListed {
		return
	}
	r.docket.SetListed(life)
	key := r.docket.Name(l.Key)
	for b := range r.docket.Batches(life) {
		t := r.docket.Txn(r.docket.Part(b.Part).Txn)
		if b.Edits || b.Creates {
			r.noteStake(lifeOf(key, l.Incarnation), stake{batch: t.ID, creates: b.Creates})
		}
		if k := kinOf(key, l.Incarnation, b.IsExclusive); b.HasLifespan {
			r.items.Set(dependantList+string(k)+dotKey(t.ID), "")
			r.include(standingBatches(k, t.ID.Writer), t.Turn().Key(), "", t.Contends && t.Verdict == Stands)
		}
	}
	for text := range r.docket.Notices(life) {
		e := new(Entry).readNotice(text)
		e.Path = Path(key)
		r.listEnding(e)
	}
}
