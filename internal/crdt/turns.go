package crdt

import "cmp"

// turn is a transaction's place in the agreed order.
type turn struct {
	rank int64 // a copy, so that most comparisons need not visit the transaction
	txn  txnRef
}

func (l *ledger) compareTurns(a, b turn) int {
	if a.rank != b.rank {
		return cmp.Compare(a.rank, b.rank)
	}
	return l.txn(a.txn).id.Compare(l.txn(b.txn).id)
}

// turns is a priority queue, earliest first. Most are added in order, and those pass
// through a plain list rather than the heap.
type turns struct {
	compare func(a, b turn) int
	inOrder []turn
	others  []turn // a heap
}

func (q *turns) empty() bool { return len(q.inOrder)+len(q.others) == 0 }

func (q *turns) push(t turn) {
	if n := len(q.inOrder); n == 0 || q.compare(q.inOrder[n-1], t) < 0 {
		q.inOrder = append(q.inOrder, t)
	} else {
		heapPush(&q.others, t, q.compare)
	}
}

func (q *turns) pop() turn {
	if len(q.inOrder) == 0 || len(q.others) > 0 && q.compare(q.others[0], q.inOrder[0]) < 0 {
		return heapPop(&q.others, q.compare)
	}
	t := q.inOrder[0]
	if q.inOrder = q.inOrder[1:]; len(q.inOrder) == 0 {
		q.inOrder = nil // it may have held a whole backlog
	}
	return t
}

// heapPush and heapPop keep the least item first. Unlike container/heap, they do not
// allocate for each item.
func heapPush[T any](heap *[]T, item T, compare func(a, b T) int) {
	h := append(*heap, item)
	for i := len(h) - 1; i > 0 && compare(h[i], h[(i-1)/2]) < 0; i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*heap = h
}

func heapPop[T any](heap *[]T, compare func(a, b T) int) T {
	h, last := *heap, len(*heap)-1
	least := h[0]
	h[0], h = h[last], h[:last]
	for i, child := 0, 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) && compare(h[child+1], h[child]) < 0 {
			child++
		}
		if compare(h[i], h[child]) <= 0 {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	*heap = h
	return least
}
