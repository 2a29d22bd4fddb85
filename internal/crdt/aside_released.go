package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Depots that were cut off together have claimed the same keys for hours, and all those claims fall wherever an epoch has the key held.
// Most were released long ago. Nobody will retry them, and they would be nearly all of the epoch, at every depot.
//
// So the fold that takes in the backlogs drops them from the quarantine, and hands them out for their own depots' lists.
// The snapshot is then as if an operator had discarded them. See journal 257.

// Released is a document that one writer claimed and released, in claims that have all lost.
type Released = Spent

// lostLife is such a document, for as long as nothing says otherwise.
type lostLife struct {
	created, released, stays bool
	time                     int64
}

// lostLives is those of one key.
type lostLives struct {
	byIncarnation map[clock.Dot]*lostLife
	byTxn         map[clock.Dot]*lostLife
}

// of returns the one that an entry belongs to, or gives the verdict on.
func (all lostLives) of(e *Entry) *lostLife {
	switch {
	case e.Guarded:
		return all.byTxn[e.txn()]
	case e.Kind == Lost && e.Incarnation.Writer == 0:
		return all.byTxn[clock.Dot{Writer: e.Writer, Seq: e.Incarnation.Seq}]
	case e.Kind == Lost:
		return all.byIncarnation[e.Incarnation]
	}
	return nil
}

func (l *lostLife) goes() bool { return l != nil && l.created && l.released && !l.stays }

// DropReleased takes those out of what [State.Fold] has made, in place. It overwrites s.
func (s *State) DropReleased(key string, folded []Entry, at *Folding) []Entry {
	isRelease := func(e Entry) bool { return e.Kind == Claim && e.Guarded && holderOf(&e).released }
	if len(at.Backlogs) == 0 || key >= SystemPrefix || !slices.ContainsFunc(folded, isRelease) {
		return folded
	}
	all := findLostLives(folded, at)
	for i := 0; i < len(folded) && folded[i].Incarnation == (clock.Dot{}); i++ {
		if e := &folded[i]; isRelease(*e) && all.of(e).goes() {
			id := holderOf(e).incarnation
			at.Lapses.released = append(at.Lapses.released, Released{id, all.of(e).time, s.beforeRelease(folded, id)})
		}
	}
	return slices.DeleteFunc(folded, func(e Entry) bool { return all.of(&e).goes() })
}

func findLostLives(folded []Entry, at *Folding) lostLives {
	all := lostLives{map[clock.Dot]*lostLife{}, map[clock.Dot]*lostLife{}}
	var settled []clock.WriterID
	for i := range folded {
		e, id, released := &folded[i], folded[i].Incarnation, false
		if e.Kind == Claim {
			id, released = ParseClaim(e.Value)
		} else if e.Kind == Settle {
			settled = append(settled, settlingOf(e).upto.Writer)
		}
		if id.Writer == 0 && !e.Guarded {
			continue
		}
		l := all.byIncarnation[id]
		if l == nil {
			l = new(lostLife)
			all.byIncarnation[id] = l
		}
		if !e.Guarded {
			l.stays = l.stays || e.Kind != Lost || e.Writer != 0
			continue
		}
		switch other := all.byTxn[e.txn()]; {
		case other == nil:
			all.byTxn[e.txn()], l.stays = l, l.stays || !at.fellInABacklog(e.txn())
		case other != l:
			l.stays, other.stays = true, true
		}
		l.stays = l.stays || e.Writer != id.Writer || e.Kind >= Shard || e.Kind == Lost || e.Kind == Settle || l.released && released
		l.released = l.released || released
		if clock.Seq(e.Tag) <= id.Seq && id.Seq <= e.Seq && (e.Kind == Create || e.Kind == Claim && e.Path == "") {
			l.created, l.time = l.created || e.Kind == Claim, e.Time
		}
	}
	for id, l := range all.byIncarnation { // an operator has been at work, and the Settle may need them
		l.stays = l.stays || slices.Contains(settled, id.Writer)
	}
	return all
}

// fellInABacklog reports whether a transaction has fallen in this very fold, and is one of a returning depot's.
func (f *Folding) fellInABacklog(txn clock.Dot) bool {
	isIn := func(b Backlog) bool { return b.From == f.Parent[txn.Writer] && b.From < txn.Seq }
	return f.Verdict(txn) == Falls && slices.ContainsFunc(f.Backlogs[txn.Writer], isIn)
}

// beforeRelease is what an incarnation showed while all its claims stood.
func (s *State) beforeRelease(folded []Entry, id clock.Dot) string {
	held := append(s.spare[:0], Entry{Incarnation: id, Kind: Create, Writer: id.Writer, Seq: id.Seq})
	lo, _ := findSlot(folded, &Entry{Incarnation: id})
	for _, e := range folded[lo:] {
		if e.Incarnation != id {
			break
		}
		if e.Guarded, e.Tag = false, 0; e.Kind >= Value {
			held = append(held, e)
		}
	}
	s.spare = held
	return string(s.Resolve(inSlotOrder(held), Committed{}).JSON())
}

// TakeReleased returns the documents that have been dropped since it was last called, wanted or not.
func (p *Lapses) TakeReleased() []Released {
	released := p.released
	p.released = nil
	return released
}
