package docket

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Queue has transactions, and gives out the earliest first. One that is added twice meanwhile comes out once.
type Queue struct {
	// Most come in order, and join the end of sorted. The others go in the heap.
	sorted, heap []due
	next         int // in sorted
	// Beyond the most, they are all put away in bundles, each under its first turn.
	most    int
	away    *Lists
	list    string
	bundles int
	// firstAway is the earliest turn in any.
	firstAway Turn
}

type due struct {
	Turn
	txn Ref
}

const (
	dueBytes        = int(unsafe.Sizeof(due{}))
	queuesPerBudget = 4
	bundleTurns     = 64
	// fewTurns take too little memory to give back.
	fewTurns = 1024
	// TurnBytes is the size of a [Turn.Key].
	TurnBytes = 24
)

// Key sorts as the turns do.
func (t Turn) Key() string { return string(t.appendKey(make([]byte, 0, TurnBytes))) }

func (t Turn) appendKey(b []byte) []byte {
	for _, n := range [...]uint64{uint64(t.Rank) ^ 1<<63, uint64(t.Txn.Writer), uint64(t.Txn.Seq)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

// TurnOfKey reads the start of a string.
func TurnOfKey(key string) Turn {
	number := func(at int) uint64 { return binary.BigEndian.Uint64([]byte(key[at : at+8])) }
	return Turn{int64(number(0) ^ 1<<63), clock.Dot{Writer: clock.WriterID(number(8)), Seq: clock.Seq(number(16))}}
}

func (q *Queue) open(away *Lists, list string, most int) *Queue {
	q.away, q.list, q.most = away, list, max(most, bundleTurns)
	return q
}

func (q *Queue) close() {
	q.empty()
	q.away, q.bundles = nil, 0
}

func (q *Queue) empty() {
	if cap(q.sorted)+cap(q.heap) > fewTurns {
		q.sorted, q.heap = nil, nil
	}
	q.sorted, q.heap, q.next = q.sorted[:0], q.heap[:0], 0
}

// Add queues a transaction at its turn.
func (q *Queue) Add(t *Txn) {
	if q.push(due{t.Turn(), t.Ref}); len(q.sorted)+len(q.heap) > q.most {
		q.putAway()
	}
}

func (q *Queue) push(it due) {
	if 2*q.next >= len(q.sorted) && q.next > 0 {
		q.sorted, q.next = q.sorted[:copy(q.sorted, q.sorted[q.next:])], 0
	}
	if len(q.sorted) == 0 || !it.Before(q.sorted[len(q.sorted)-1].Turn) {
		q.sorted = append(q.sorted, it)
		return
	}
	q.heap = pushHeap(q.heap, it, isSooner)
}

func isSooner(a, b due) bool { return a.Before(b.Turn) }

// Sort makes it quick to take many out.
func (q *Queue) Sort() {
	if len(q.heap) == 0 {
		return
	}
	q.sorted = append(q.sorted[:copy(q.sorted, q.sorted[q.next:])], q.heap...)
	q.heap, q.next = q.heap[:0], 0
	slices.SortFunc(q.sorted, func(a, b due) int { return a.Compare(b.Turn) })
}

// freeKey keeps apart two bundles that begin with the same turn.
func (q *Queue) freeKey(first Turn) string {
	for key := first.Key(); ; key += "+" {
		if _, isTaken := q.away.Get(q.list, key); !isTaken {
			return key
		}
	}
}

func (q *Queue) putAway() {
	q.Sort()
	var b []byte
	for bundle := range slices.Chunk(q.sorted[q.next:], bundleTurns) {
		b = b[:0]
		for _, it := range bundle {
			b = binary.BigEndian.AppendUint32(it.appendKey(b), uint32(it.txn))
		}
		q.away.SetIn(q.list, q.freeKey(bundle[0].Turn), string(b))
		if q.bundles++; q.bundles == 1 || bundle[0].Before(q.firstAway) {
			q.firstAway = bundle[0].Turn
		}
	}
	q.empty()
}

// bringBack takes out the first bundle.
func (q *Queue) bringBack() {
	key, bundle, _ := q.away.After(q.list, "")
	q.away.Delete(q.list, key)
	for ; bundle != ""; bundle = bundle[TurnBytes+4:] {
		q.push(due{TurnOfKey(bundle), Ref(binary.BigEndian.Uint32([]byte(bundle[TurnBytes:][:4])))})
	}
	if key, _, found := q.away.After(q.list, ""); found {
		q.bundles, q.firstAway = q.bundles-1, TurnOfKey(key)
	} else {
		q.bundles = 0
	}
}

// first returns nil if the queue is empty.
func (q *Queue) first() (first *due) {
	for ; ; q.bringBack() {
		if q.next < len(q.sorted) {
			first = &q.sorted[q.next]
		}
		if len(q.heap) > 0 && (q.next == len(q.sorted) || q.heap[0].Before(first.Turn)) {
			first = &q.heap[0]
		}
		if q.bundles == 0 || first != nil && first.Before(q.firstAway) {
			return first
		}
	}
}

// IsEmpty reports that it has no transaction.
func (q *Queue) IsEmpty() bool { return q.first() == nil }

// First returns the earliest turn, unless the queue is empty.
func (q *Queue) First() (at Turn, found bool) {
	if first := q.first(); first != nil {
		return first.Turn, true
	}
	return at, false
}

// Drain takes out the earliest transaction, again and again. More may be added meanwhile, at any turn.
func (q *Queue) Drain() iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		q.Sort()
		q.DrainUpTo(Turn{math.MaxInt64, clock.Dot{Writer: math.MaxUint64, Seq: math.MaxUint64}})(yield)
	}
}

// DrainUpTo is [Queue.Drain], as far as a turn.
func (q *Queue) DrainUpTo(last Turn) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for first := q.first(); first != nil && !last.Before(first.Turn); first = q.first() {
			it := *first
			for ; first != nil && *first == it; first = q.first() {
				if len(q.heap) > 0 && first == &q.heap[0] {
					q.heap = popHeap(q.heap, isSooner)
				} else {
					q.next++
				}
			}
			if !yield(it.txn) {
				return
			}
		}
		if q.first() == nil {
			q.empty()
		}
	}
}

// Soonest yields about so many of the first transactions, in order, and leaves them in the queue. None may be added meanwhile.
func (q *Queue) Soonest(count int) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for q.bundles > 0 && len(q.sorted)-q.next+len(q.heap) < min(count, q.most/2) {
			q.bringBack()
		}
		q.Sort()
		for _, it := range q.sorted[q.next:] {
			if q.bundles > 0 && q.firstAway.Before(it.Turn) || !yield(it.txn) {
				return
			}
		}
	}
}
