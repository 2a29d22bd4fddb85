package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// A sift of the second sort takes back whole transactions, which are spent: see aside_spent.go. It is for format 9.

// spentDetails encodes a sift of some changes, which are in order.
func spentDetails(changes []clock.Seq) string {
	if len(changes) == 0 {
		return ""
	}
	b, at := []byte{0, 0}, clock.Seq(0)
	for lo, hi := 0, 0; lo < len(changes); lo = hi {
		for hi++; hi < len(changes) && changes[hi] == changes[hi-1]+1; {
			hi++
		}
		b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(changes[lo]-1-at)), uint64(hi-lo))
		at = changes[hi-1]
	}
	return string(b)
}

// readSpent is the rest of [ReadSift].
func (s *Sift) readSpent(r *wire.Reader) *Sift {
	for r.Len() > 0 && r.Err() == nil {
		s.To += clock.Seq(r.Uvarint())
		s.spent = append(s.spent, s.To)
	}
	if r.Err() != nil || len(s.spent) == 0 || len(s.spent)%2 != 0 || !slices.IsSorted(s.spent) || s.To >= s.Seq {
		return nil
	}
	s.From = s.spent[0]
	return s
}

// TakesTransactions tells the second sort of sift from the first.
func (s *Sift) TakesTransactions() bool { return s.spent != nil }

// Spent reports whether a change begins a transaction that the sift takes back, or creates a document in one.
func (s *Sift) Spent(change clock.Dot) bool {
	if change.Writer != s.Writer || change.Seq <= s.From || change.Seq > s.To {
		return false
	}
	before, _ := slices.BinarySearch(s.spent, change.Seq)
	return before%2 == 1
}

// TakeBack reports whether an entry, or a notice, belongs to a spent transaction.
func (all Sifts) TakeBack(e *Entry) bool {
	return e.Guarded && slices.ContainsFunc(all[e.Writer], func(s *Sift) bool { return s.Spent(e.txn()) })
}

// release returns a key's changes, with a delete of each document that a snapshot holds by a spent claim. A writer never
// lets such a claim leave, but a copy of its disk may have. The release has gone with the sift, and the claim must not outlive it.
func (all Sifts) release(folded, changes []Entry) []Entry {
	for i := 0; i < len(folded) && len(all) > 0; i++ {
		e := &folded[i]
		if e.Kind != Create {
			continue
		}
		isOver := func(by Entry) bool {
			return by.Kind == Lost && e.Guarded && by.Writer == e.Writer && by.Incarnation == txnGroup(e.txn())
		}
		for _, s := range all[e.Incarnation.Writer] {
			if s.Spent(e.Incarnation) && !slices.ContainsFunc(folded, isOver) {
				end := Entry{Incarnation: e.Incarnation, Kind: End, Writer: s.Writer, Seq: s.Seq, Time: e.Time, Value: ending{}.encode()}
				end.CausalContext = []clock.Dot{{Writer: s.Writer, Seq: s.To}}
				changes = Join(nil, changes, []Entry{end})
			}
		}
	}
	return changes
}

// TakeBack forgets some transactions that stand, and are spent. Any may be taken again. [Replay.Judge] must follow.
func (r *Replay) TakeBack(txns []clock.Dot) {
	for _, id := range slices.Backward(txns) { // so that none queues another of them
		t := r.find(id)
		if t == nil { // the ledger has lost its items
			return
		}
		rec := r.spelledOut(t)
		r.seat(t, rec)
		r.reseat(t, rec, &docket.Move{Txn: t.Ref, At: t.Turn(), Contended: true, Stood: true})
		r.docket.EditTxn(t.Ref).Progress = docket.Progress{}
		r.count, r.hasTakenBack = r.count-1, true
	}
}
