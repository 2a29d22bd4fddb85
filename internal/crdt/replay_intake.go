package crdt

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// intake has the transactions that a [ledger] has just taken, until each has been given its turn or left to wait. They come
// writer by writer, but take their turns by time. Kept here meanwhile, each is stored just once, and in the ledger's own order.
type intake struct {
	taken []taken
	index map[clock.Dot]int32
	bytes int
	// ready has those that are due a turn, the last first.
	ready []readyTurn
}

type taken struct {
	txn
	time        int64
	record      string
	hasSleepers bool
}

type readyTurn struct {
	rank int64
	id   clock.Dot
}

func (t readyTurn) turn() turn { return (&txn{id: t.id, rank: t.rank}).turn() }

// takenBytes is what one takes beside its record, with its places in the index and among the ready.
const takenBytes = int(unsafe.Sizeof(taken{}) + 3*unsafe.Sizeof(readyTurn{}))

func (in *intake) find(id clock.Dot) *taken {
	if i, found := in.index[id]; found {
		return &in.taken[i]
	}
	return nil
}

// add makes room for a new transaction, which must then be saved.
func (in *intake) add(t *txn, recordBytes int) {
	if in.index == nil {
		in.index = map[clock.Dot]int32{}
	}
	in.index[t.id], in.taken = int32(len(in.taken)), append(in.taken, taken{})
	in.ready = append(in.ready, readyTurn{t.rank, t.id})
	in.bytes += takenBytes + recordBytes
}

// empty keeps the memory of a small one.
func (in *intake) empty() {
	const fewTaken = 64
	if len(in.taken) > fewTaken {
		*in = intake{}
	}
	clear(in.index)
	clear(in.taken)
	in.taken, in.ready, in.bytes = in.taken[:0], in.ready[:0], 0
}

func (t *taken) keepRecord(e *Entry) { t.time, t.record = e.Time, strings.Clone(e.Value) }

// readyTurns yields those that [ledger.drainReady] has yet to, in order.
func (in *intake) readyTurns() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, t := range slices.Backward(in.ready) {
			if !yield(string(t.turn())) {
				return
			}
		}
	}
}

// drainReady takes out the earliest turn of the intake's and the [readyList]'s, again and again. More may be added to that list meanwhile.
func (l ledger) drainReady() iter.Seq[turn] {
	return func(yield func(turn) bool) {
		in := l.intake
		slices.SortFunc(in.ready, func(a, b readyTurn) int { return cmp.Or(cmp.Compare(b.rank, a.rank), b.id.Compare(a.id)) })
		for {
			listed, _, isListed := l.items.After(readyList, "")
			next, last := afterAllTurns, len(in.ready)-1
			if last >= 0 {
				next = in.ready[last].turn()
			}
			switch {
			case isListed && turn(listed) < next:
				l.items.Delete(readyList, listed)
				next = turn(listed)
			case last >= 0:
				in.ready = in.ready[:last]
			default:
				return
			}
			if !yield(next) {
				return
			}
		}
	}
}

// storeIntake is for when none of it is ready.
func (l ledger) storeIntake() {
	clear(l.intake.index)
	for i := range l.intake.taken {
		t := &l.intake.taken[i]
		l.items.Pause()
		l.storeRecord(t.id, t.time, t.record)
		l.save(&t.txn)
	}
	l.intake.empty()
}
