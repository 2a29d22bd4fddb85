package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A retry or discard is a transaction that leaves a Settle, which takes an entry's values out of
// quarantine. A retry also writes copies of them. Those of two retries are one: see retry_copies.go.
//
// A retry may arrive many epochs after its entry has gone. It must then fall if the entry's write has landed
// after all, and stand if the entry was only retried or discarded. A snapshot cannot tell those apart
// by what it lacks, so it keeps the Settles that do: see [folder.settles] and [baseline.allowsSettling].

// settleFlags say what a retry or discard knew of its entry.
type settleFlags uint32

const (
	retries settleFlags = 1 << iota
	// hadIncrements says that the entry had some, so that to write it twice would count them twice.
	hadIncrements
	// mayLand says that the entry's write may yet take effect by itself: it waited, or had lost to a claim that was not final.
	mayLand
	// mayHaveSeemedToLand says that some depot may have listed the entry as one that [mayLand].
	mayHaveSeemedToLand
	// leavesValues says that the entry was increments that are listed apart, which are Taken.
	leavesValues
	// inBulk says that no operator had singled the entry out.
	inBulk
	// adoptsAnOrphan says that the retry created a document for a write that waited.
	adoptsAnOrphan
	// A fold sets these in a retry's Settle, to say what became of the document that it wrote to.
	documentDeleted
	documentExpired
	// takenByADelete says that it was deleted there, and not only ended with a twin's: see retry_twins.go.
	takenByADelete
	// copiesRecovered says that the entry's increments had been given up, and so are Taken from no total: see damage_recovered.go.
	copiesRecovered
	// mayFollowAny says that the retry may have come after copies that it does not name: see retry_rings.go.
	mayFollowAny
	// followsATwinsDelete says that the document had an End that was worked out from copies, which this may hand over: see retry_twins.go.
	followsATwinsDelete
	// namesClaims is only in the encoding, and says that [settling.claims] follows.
	namesClaims
	// ofALostClaim says that the entry was a transaction which had fallen. So while the Settle stands, that has.
	ofALostClaim
	// keepsClaimsDown marks a discard from format 10 on: see retry_discard.go.
	keepsClaimsDown
	// incrementsLapsed is set by the fold that hands a retry's increments out: see retry_copies_lapsed.go.
	incrementsLapsed
	// namesEarlier is only in the encoding, and says that [settling.earlier] follows.
	namesEarlier
)

// settling is the detail of a Settle entry.
type settling struct {
	upto  clock.Dot // the last change that it takes out of quarantine
	flags settleFlags
	// unshown lists earlier changes that it leaves, as the entry did not have them: see [State.notInEntry].
	unshown []clock.Dot
	// claims is the transactions that it takes even if they fall: see retry_settled_claims.go.
	claims settledClaims
	// earlier is the same writer's lost claims that had been discarded before. A fold fills it in: see [folder.gatherDiscards].
	earlier settledClaims
	// into is the incarnation that a retry wrote to.
	into      clock.Dot
	handovers []handover
	// overwrote is the earlier retries' copies that it wrote over: see retry_rings.go.
	overwrote []copyPlace
	notes     []note
}

func (d settling) is(f settleFlags) bool { return d.flags&f != 0 }

func (d settling) encode() string {
	if d.claims != "" {
		d.flags |= namesClaims
	}
	if d.earlier != "" {
		d.flags |= namesEarlier
	}
	b := clock.AppendDots(wire.AppendUvarint(d.upto.Append(nil), uint64(d.flags)), d.unshown)
	if d.claims != "" {
		b = wire.AppendString(b, string(d.claims))
	}
	if d.earlier != "" {
		b = wire.AppendString(b, string(d.earlier))
	}
	if len(d.handovers) == 0 && len(d.notes) == 0 {
		return string(b)
	}
	b = wire.AppendUvarint(d.into.Append(b), uint64(len(d.handovers)))
	for i := range d.handovers {
		b = d.handovers[i].append(b)
	}
	b = wire.AppendUvarint(b, uint64(len(d.overwrote)))
	for _, place := range d.overwrote {
		b = wire.AppendString(place.retry.Append(b), string(place.path))
	}
	for i := range d.notes {
		b = d.notes[i].append(b)
	}
	return string(b)
}

// settlingOf leaves out what is about copies.
func settlingOf(e *Entry) settling { return readSettling(wire.NewReader(e.Value)) }

func readSettling(r *wire.Reader) settling {
	d := settling{upto: clock.ReadDot(r), flags: settleFlags(r.Uvarint()), unshown: clock.ReadDots(r)}
	if d.is(namesClaims) {
		d.flags, d.claims = d.flags&^namesClaims, settledClaims(r.Text())
	}
	if d.is(namesEarlier) {
		d.flags, d.earlier = d.flags&^namesEarlier, settledClaims(r.Text())
	}
	return d
}

func wholeSettlingOf(e *Entry) settling {
	r := wire.NewReader(e.Value)
	d := readSettling(r)
	if r.Len() == 0 {
		return d
	}
	d.into = clock.ReadDot(r)
	for range r.Count(4) {
		d.handovers = append(d.handovers, readHandover(r))
	}
	for range r.Count(3) {
		d.overwrote = append(d.overwrote, copyPlace{retry: clock.ReadDot(r), path: Path(r.Text())})
	}
	for r.Len() > 0 {
		d.notes = append(d.notes, readNote(r))
	}
	return d
}

// isLasting reports whether an entry is a Settle that a late retry may need to find.
func isLasting(e *Entry) bool {
	if e.Kind != Settle {
		return false
	}
	r := wire.NewReader(e.Value)
	return readSettling(r).is(retries|mayHaveSeemedToLand) || r.Len() > 0
}

// applySettles takes away what retries and discards have dealt with.
func (s *State) applySettles() {
	var settles map[heldID][]int
	var all []int
	for i := range s.entries {
		e := &s.entries[i]
		if e.Kind != Settle {
			continue
		}
		if all = append(all, i); settles == nil {
			settles = map[heldID][]int{}
		}
		if s.inForce(i) {
			id := heldID{e.Incarnation, settlingOf(e).upto.Writer}
			settles[id] = append(settles[id], i)
		}
	}
	if all == nil {
		return
	}
	take := func(i int, group clock.Dot) {
		e := &s.entries[i]
		for _, k := range settles[heldID{group, e.Writer}] {
			by := settlingOf(&s.entries[k])
			switch {
			case by.is(leavesValues) || e.Seq > by.upto.Seq || slices.Contains(by.unshown, e.Dot()):
			case s.entries[k].Guarded:
				s.wearDown(i, shadowed)
			default:
				s.wearDown(i, removed)
			}
		}
	}
	var renewals []*Entry
	for i := range s.entries {
		e := &s.entries[i]
		if e.Kind.isContent() && s.inForce(i) {
			wasLive := s.isLive(i)
			if take(i, e.Incarnation); e.Kind == Expiry && wasLive && !s.isLive(i) {
				renewals = append(renewals, e)
			}
		}
		// An increment that counts is Taken instead. And what a retry has taken stays taken.
		if e.Guarded && (e.Kind != Shard && e.Kind != Taken || !s.inForce(i)) {
			take(i, txnGroup(e.txn()))
		}
	}
	s.applySettledClaims(all)
	for _, e := range renewals {
		s.takeOvertakenRenewals(e)
	}
	s.readCopies(all)
}

// takeOvertakenRenewals lets a writer's earlier Expiry entries go with its last, which has been settled. They did not stand where that
// was done, and a fold may write the last over them. They stay if that writer has values left, whose retry needs their time to live.
func (s *State) takeOvertakenRenewals(last *Entry) {
	l := s.incarnation(last.Incarnation)
	if l == nil || s.lastWord(last, Expiry) != last {
		return
	}
	var earlier []int
	i, _ := s.slot(&Entry{Incarnation: l.id, Kind: Expiry, Writer: last.Writer})
	for ; i < l.hi && s.entries[i].Kind == Expiry && s.entries[i].Writer == last.Writer; i++ {
		if s.isLive(i) {
			earlier = append(earlier, i)
		}
	}
	for i = l.lo; i < l.hi && earlier != nil; i++ {
		if e := &s.entries[i]; e.Writer == last.Writer && s.isLive(i) && (e.Kind == Create || e.Kind.class() == Value || e.Kind == Shard) {
			return
		}
	}
	for _, i := range earlier {
		s.wearDown(i, shadowed)
	}
}

// settles keeps a retry or discard for as long as a repeat of it could find anything.
//
// A depot may be away for any time, so those that [isLasting] stay for good. But of one writer's
// discarded entries, of which a contested key may have thousands, the last speaks for the rest.
// Only increments need more than that: see [baseline.wasSettled].
func (f *folder) settles() {
	if len(f.copies.settles) == 0 {
		return
	}
	var lastDiscarded []clock.Dot
	for _, by := range f.copies.settles {
		if by.stands && !by.is(retries) && by.is(mayHaveSeemedToLand) {
			lastDiscarded = raise(lastDiscarded, by.upto)
		}
	}
	kept, gathered := map[heldID]bool{}, f.gatherDiscards()
	for k := range f.out {
		if o := &f.out[k]; o.Guarded {
			kept[heldID{txnGroup(o.txn()), o.Writer}] = true
		} else {
			kept[heldID{incarnation: o.Incarnation}] = true
		}
	}
	for _, by := range f.copies.settles {
		e := &f.entries[by.at]
		isLast := slices.Contains(lastDiscarded, by.upto)
		earlier, gathers := gathered[by]
		lasts := gathers || by.is(retries) || len(by.handovers) > 0 || by.is(mayHaveSeemedToLand) && (by.is(hadIncrements) || isLast) || f.strandsIncrements(by)
		inIncarnation := e.Incarnation.Writer != 0 && kept[heldID{incarnation: e.Incarnation}]
		if by.stands && (lasts || inIncarnation || kept[heldID{e.Incarnation, by.upto.Writer}] || !f.at.Covers(by.upto)) {
			by.earlier = earlier
			f.keep(f.withOutcome(by))
		}
	}
}
