package crdt

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// baseline is what a snapshot says of one key, as far as a [Replay] cares. All of
// it is final, and so comes before every transaction that is still to be judged.
type baseline struct {
	holders []holder    // newest first
	byPath  []int32     // their positions; nil if they are few
	alive   []clock.Dot // the incarnations that have been created and not ended
	backed  []clock.Dot // those whose first Create has fallen: see merge_backing.go
	// lost and deleted are the incarnations with those fates that it still knows of.
	lost, deleted []clock.Dot
	// awaited has those that only unconditional deletes have ended, while a transaction waits or a change
	// that they saw is yet to come. Such a delete may have come after that one, and must not make it fall.
	awaited    []clock.Dot
	fallen     []fall // the transactions that are in quarantine, in order
	lostTotals []lostTotal
	// fellAndWent has those that have been retried or discarded since, as far as it knows.
	fellAndWent []dependency
	// held has the first change of each quarantine entry. A key may have thousands, and only
	// a retry or discard asks about them, so until then it is nil, and so are the next four.
	held map[heldID]clock.Seq
	// settled has the last change of each entry that is known to have been, and lastDiscarded that of each writer's discarded ones.
	settled       map[heldID]clock.Seq
	lastDiscarded []clock.Dot
	// orphans are the changes that wait, which a replica with more changes may list in another way.
	orphans []clock.Dot
	// remembered has the incarnations whose creation the snapshot still holds. It then holds their retries too.
	remembered []clock.Dot
	deadlines  deadlines
	retries    finalRetries
	// expired is the key's epitaph, if that takes claims. The holders are then its own.
	expired *epitaph
}

func (s *State) baseline(withQuarantine bool) *baseline {
	b := new(baseline)
	for i := range s.incarnations {
		l := &s.incarnations[i]
		if l.fate == standing || l.mayStandAgain() || l.fate == orphaned && l.created != nil || l.wasVacant {
			b.alive = append(b.alive, l.id)
		}
		if l.wasVacant || l.created != l.first {
			b.backed = append(b.backed, l.id)
		}
		if l.fate == lost && !l.wasVacant {
			b.lost = append(b.lost, l.id)
		} else if l.fate == deleted && !s.outlook.Covers(l.id) {
			b.deleted = append(b.deleted, l.id)
		}
		if s.isAwaited(l) {
			b.awaited = append(b.awaited, l.id)
		}
		if l.fate == standing && l.created.Value != exclusive {
			b.holders = append(b.holders, holder{dot: l.id, incarnation: l.id, shared: true, final: true})
		}
	}
	for h := range s.holders(s.claims(s.inForce)) {
		h.path = Path(strings.Clone(string(h.path))) // it would keep a whole block in memory
		b.holders = append(b.holders, h)
	}
	if t := s.epitaph(); t != nil && t.takesClaims && !withQuarantine && len(b.holders)+len(b.alive) == 0 {
		b.expired, b.holders = t, t.holders
	}
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation.Writer == 0; i++ {
		if e := &s.entries[i]; e.Kind == Lost {
			b.fallen = append(b.fallen, fall{clock.Dot{Writer: e.Writer, Seq: e.Incarnation.Seq}, e.Seq})
		} else if e.Kind == Settle && s.inForce(i) && settlingOf(e).is(ofALostClaim) {
			b.noteWent(e)
		}
	}
	for i := range s.entries {
		if e := &s.entries[i]; inSeries(e) && s.status[i].verdict == Falls {
			b.lostTotals = append(b.lostTotals, lostTotal{fieldID{e.Incarnation, Path(strings.Clone(string(e.Path)))}, e.txn()})
		}
	}
	slices.SortFunc(b.fallen, func(x, y fall) int { return x.txn.Compare(y.txn) })
	b.deadlines, b.retries, b.byPath = s.deadlines(), s.finalRetries(), indexByPath(b.holders)
	if !withQuarantine {
		return b
	}
	b.held, b.settled = map[heldID]clock.Seq{}, map[heldID]clock.Seq{}
	for _, h := range s.Quarantine() {
		id := heldID{h.Incarnation, h.Writer}
		b.held[id] = min(h.oldest, cmp.Or(b.held[id], h.oldest))
	}
	for i := range s.entries {
		e := &s.entries[i]
		if l := s.incarnation(e.Incarnation); s.status[i].verdict == Waits || l != nil && l.fate == orphaned {
			b.orphans = append(b.orphans, e.Dot())
		}
		if byAnOperator := e.Kind == Settle && e.Tag != 0; byAnOperator && s.inForce(i) {
			b.noteSettled(e)
		}
		if e.Kind == Create && s.inForce(i) {
			b.remembered = append(b.remembered, e.Incarnation)
		}
	}
	return b
}

// noteSettled takes in a Settle that a snapshot has kept.
func (b *baseline) noteSettled(e *Entry) {
	d := settlingOf(e)
	for _, c := range d.claims.list() {
		id := heldID{txnGroup(clock.Dot{Seq: c.first}), d.upto.Writer}
		b.settled[id] = max(b.settled[id], c.last)
	}
	id := heldID{e.Incarnation, d.upto.Writer}
	if b.settled[id] = max(b.settled[id], d.upto.Seq); !d.is(retries) && d.is(mayHaveSeemedToLand) {
		b.lastDiscarded = raise(b.lastDiscarded, d.upto)
	}
}

// stillHas reports whether the snapshot has a change's claim, or the document that it made.
func (b *baseline) stillHas(change clock.Dot) bool {
	isIt := func(h holder) bool { return h.dot == change }
	return (slices.ContainsFunc(b.holders, isIt) || slices.Contains(b.alive, change)) && !slices.Contains(b.backed, change)
}

// fall is a transaction that has fallen for good.
type fall struct {
	txn clock.Dot
	// stoodUpto is zero, unless an earlier epoch found that it stood. Then only its changes after this one fell.
	stoodUpto clock.Seq
}

// fell reports whether one of a transaction's changes has fallen.
func (b *baseline) fell(txn clock.Dot, change clock.Seq) bool {
	i, found := slices.BinarySearchFunc(b.fallen, txn, func(f fall, txn clock.Dot) int { return f.txn.Compare(txn) })
	return found && change > b.fallen[i].stoodUpto
}

// allows checks that what a claim is about has not gone with an epoch. A snapshot
// keeps no tombstones, so absence is all the evidence that there is: if the cut covers
// a change and the snapshot lacks it, then something has since taken it away.
func (b *baseline) allows(p *part, cut clock.Vector) bool {
	isAlive := func(incarnation clock.Dot) bool { return slices.Contains(b.alive, incarnation) }
	switch {
	case p.is(settles):
		return b.allowsSettling(p, cut)
	case p.is(foundEmpty):
		return true
	}
	isGone := func(incarnation clock.Dot) bool {
		return cut.Covers(incarnation) && !isAlive(incarnation) && !slices.Contains(b.awaited, incarnation) && !p.cameInTime(incarnation)
	}
	return !slices.ContainsFunc(p.incarnations, isGone)
}

// allowsSettling checks a retry or discard whose entry the snapshot may no longer list.
// What is to fear is that the entry's write has landed after all. If it has not, the retry stands as it would without the epoch.
func (b *baseline) allowsSettling(p *part, cut clock.Vector) bool {
	oldest, held := b.held[heldID{p.group, p.oldest.Writer}]
	stillListed := held && (oldest <= p.oldest.Seq || slices.Contains(b.remembered, p.group))
	if !cut.Covers(p.oldest) || slices.Contains(b.orphans, p.oldest) || stillListed {
		return true
	}
	// What has been written to such a retry's document raced nothing, unless a claim has the key.
	if p.settling&adoptsAnOrphan != 0 && !slices.ContainsFunc(b.holders, func(h holder) bool { return h.path == "" && !h.shared }) {
		return true
	}
	return p.settling&mayLand == 0 || p.settling&retries != 0 && b.wasSettled(p)
}

// hasNotLanded reports whether the snapshot shows that the entry which a part settles never took effect.
// One that lies in a creation is a write of its own, and outlasts the settling of that creation's entry.
func (b *baseline) hasNotLanded(p *part, cut clock.Vector) bool {
	isYetToCome := p.group.Writer != 0 && !cut.Covers(p.oldest)
	return isYetToCome || slices.Contains(b.lost, p.group) || b.wasSettled(p)
}

// wasSettled reports whether the entry that a part settles was retried or discarded, and so has not landed. Without
// increments it is enough that a later one of the same writer's was discarded, as writing values again does no harm.
func (b *baseline) wasSettled(p *part) bool {
	upto, found := b.settled[heldID{p.group, p.oldest.Writer}]
	return found && p.oldest.Seq <= upto || p.settling&hadIncrements == 0 && covers(b.lastDiscarded, p.oldest)
}

// isAwaited reports whether an incarnation belongs in [baseline.awaited].
func (s *State) isAwaited(l *incarnation) bool {
	if l.fate != deleted || l.created == nil {
		return false
	}
	lacksWhatTheySaw := false
	for end := range s.ends(l) {
		detail := endingOf(end)
		if detail.claimed || detail.expired {
			return false
		}
		lacksWhatTheySaw = lacksWhatTheySaw || !allKnown(end.CausalContext, s.outlook) || !allKnown(detail.unshown, s.outlook)
	}
	return lacksWhatTheySaw || s.hasWaiting()
}
