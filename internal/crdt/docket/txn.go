package docket

import (
	"cmp"
	"iter"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Turn is a transaction's place in the agreed order.
type Turn struct {
	Rank int64
	Txn  clock.Dot
}

// Compare orders turns by rank, and then by name.
func (t Turn) Compare(other Turn) int {
	if t.Rank != other.Rank {
		return cmp.Compare(t.Rank, other.Rank)
	}
	return t.Txn.Compare(other.Txn)
}

// Before reports whether t comes first.
func (t Turn) Before(other Turn) bool { return t.Compare(other) < 0 }

// Txn is a transaction.
type Txn struct {
	ID clock.Dot // its first change
	Progress
	// IsListed says that the [Docket.Lists] may have something under its name.
	IsListed bool
	// HasWaited says that it has at some time been left without a turn.
	HasWaited bool

	Ref    Ref
	Record Text
	parts  Ref // the first
	// waiters need it to have a turn, and dependants go by its verdict.
	waiters, dependants list
}

// Progress is how far a transaction has been judged. It is zero until that is taken, and once it has been taken back.
type Progress struct {
	Last clock.Seq
	Time int64
	// Rank is its timestamp. Once it has a turn, it is past the ranks of all that it builds on.
	Rank    int64
	Verdict Verdict
	IsTaken bool
	// IsCarried says that the snapshot holds it undecided.
	IsCarried bool
	HasTurn   bool
	// Contends says that all that it builds on have the verdicts that it needs, so it is in its lineups.
	Contends bool
	// HasGrown says that its holders are not those that later transactions were judged by.
	HasGrown bool
}

// Turn goes by its timestamp until it has one.
func (t *Txn) Turn() Turn { return Turn{t.Rank, t.ID} }

// Part is what a transaction with a condition does to one key.
type Part struct {
	Txn, Key Ref
	Next     Ref // of the same transaction
	// Holding is what it holds while it stands, so that a rival need not decode a whole batch.
	Holding Text
	// IsListed says that it is a [Batch] in a [Life] that is listed.
	IsListed bool
}

// writer has its transactions, and the lives that it created, by the numbers of their changes.
type writer struct {
	_       tree // the transactions, whose Ref is the writer's
	lives   tree
	id      clock.WriterID
	earlier Ref // of the docket's writers
}

const livesWithin = Ref(unsafe.Offsetof(writer{}.lives) / wordBytes)

func hashOf(n uint64) uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint32(n * goldenRatio >> 32)
}

func hashOfDot(d clock.Dot) uint32 { return hashOf(uint64(d.Writer) + uint64(d.Seq)) }

// findWriter returns zero if there is none, which is an empty tree.
func (d *Docket) findWriter(id clock.WriterID) Ref {
	return d.lookUp(&d.writers, hashOf(uint64(id)), func(w Ref) bool { return read[writer](d, w).id == id })
}

// writerOf adds the writer if it is new.
func (d *Docket) writerOf(id clock.WriterID) Ref {
	if w := d.findWriter(id); w != 0 {
		return w
	}
	d.lastWriter = add(d, &d.present, writer{id: id, earlier: d.lastWriter})
	d.enter(&d.writers, hashOf(uint64(id)), d.lastWriter)
	return d.lastWriter
}

// A turn asks for the same few transactions again and again.
const latelyFound = 64

type foundTxn struct {
	id clock.Dot
	at Ref
}

func (d *Docket) recall(id clock.Dot) *foundTxn {
	return &d.lately[hashOfDot(id)%latelyFound]
}

// Recall makes it quick to find what a transaction most likely builds on: the last contenders for its first few keys.
func (d *Docket) Recall(t *Txn) {
	*d.recall(t.ID) = foundTxn{t.ID, t.Ref}
	for at, n := t.parts, 0; at != 0 && n < latelyFound/4; at, n = d.Part(at).Next, n+1 {
		if seats := read[tree](d, d.Part(at).Key); seats.count > 0 {
			last := d.Txn(d.Part(seats.last[seats.count-1].record).Txn)
			*d.recall(last.ID) = foundTxn{last.ID, last.Ref}
		}
	}
}

func (d *Docket) refOf(id clock.Dot) Ref {
	found := d.recall(id)
	if found.id != id || found.at == 0 {
		*found = foundTxn{id, d.find(d.findWriter(id.Writer), place{order: orderOf(id.Seq)})}
	}
	return found.at
}

// Txn returns one to be read.
func (d *Docket) Txn(at Ref) *Txn { return read[Txn](d, at) }

// EditTxn returns one to be changed.
func (d *Docket) EditTxn(at Ref) *Txn { return edit[Txn](d, at) }

// Find returns a transaction that has been taken, or nil.
func (d *Docket) Find(id clock.Dot) *Txn {
	if t := d.Txn(d.refOf(id)); t.IsTaken {
		return t
	}
	return nil
}

// Enter returns a transaction's record, which it makes if there is none.
func (d *Docket) Enter(id clock.Dot) *Txn {
	txns, p := d.writerOf(id.Writer), place{order: orderOf(id.Seq)}
	at := d.find(txns, p)
	if at == 0 {
		at = add(d, &d.history, Txn{ID: id})
		d.EditTxn(at).Ref = at
		d.put(txns, p, at, anyLane)
	}
	return d.Txn(at)
}

// LastUpTo returns the last of a writer's transactions to begin by some change, or nil.
func (d *Docket) LastUpTo(change clock.Dot) *Txn {
	for t := range d.backFrom(d.findWriter(change.Writer), place{orderOf(change.Seq), afterAll.tie}) {
		if t := d.Txn(t); t.IsTaken {
			return t
		}
	}
	return nil
}

// All yields every transaction that has been taken.
func (d *Docket) All() iter.Seq[*Txn] {
	return func(yield func(*Txn) bool) {
		for w := d.lastWriter; w != 0; w = read[writer](d, w).earlier {
			for t := range d.backFrom(w, afterAll) {
				if t := d.Txn(t); t.IsTaken && !yield(t) {
					return
				}
			}
		}
	}
}

// backFrom is for a tree that has no ties.
func (d *Docket) backFrom(in Ref, p place) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for it := d.before(in, p, anyLane); it != nil && yield(it.record); it = d.before(in, place{order: it.order}, anyLane) {
			d.Pause()
		}
	}
}

// SetRecord keeps a transaction's record in the place of any earlier one.
func (d *Docket) SetRecord(txn Ref, record string) {
	text := d.write(&d.history, d.Txn(txn).Record, record)
	d.EditTxn(txn).Record = text
}

// Part returns one to be read.
func (d *Docket) Part(at Ref) *Part { return read[Part](d, at) }

// FirstPart is zero unless the transaction has a condition.
func (t *Txn) FirstPart() Ref { return t.parts }

// SetPart gives a transaction its first part, or the one after another. A transaction that is extended keeps its parts, with new holdings.
func (d *Docket) SetPart(txn, after, key Ref, holding string) (at Ref, isNew bool) {
	if at = d.Txn(txn).parts; after != 0 {
		at = d.Part(after).Next
	}
	if isNew = at == 0 || d.Part(at).Key != key; isNew {
		if at = add(d, &d.history, Part{Txn: txn, Key: key}); after != 0 {
			edit[Part](d, after).Next = at
		} else {
			d.EditTxn(txn).parts = at
		}
	}
	text := d.write(&d.history, d.Part(at).Holding, holding)
	edit[Part](d, at).Holding = text
	return at, isNew
}

// Await leaves a transaction until an earlier one is given its turn.
func (d *Docket) Await(txn, earlier Ref) {
	waiters := d.prepend(txn, d.Txn(earlier).waiters)
	d.EditTxn(earlier).waiters = waiters
}

// Depend has a transaction judged again whenever an earlier one's verdict changes.
func (d *Docket) Depend(txn, earlier Ref) {
	dependants := d.prepend(txn, d.Txn(earlier).dependants)
	d.EditTxn(earlier).dependants = dependants
}

// GiveTurn makes a transaction due a verdict, and those that awaited it ready.
func (d *Docket) GiveTurn(txn Ref, rank int64) {
	t := d.EditTxn(txn)
	waiters := t.waiters
	t.Rank, t.HasTurn, t.waiters = rank, true, 0
	d.Due.Add(t)
	for waiter := range d.each(waiters) {
		d.Ready.Add(d.Txn(waiter))
	}
}

// QueueDependants is for a transaction whose verdict has changed. One that has had none yet is due already.
func (d *Docket) QueueDependants(txn Ref) {
	for dependant := range d.each(d.Txn(txn).dependants) {
		if t := d.Txn(dependant); t.HasTurn && t.Verdict != Waits {
			d.Due.Add(t)
		}
	}
}
