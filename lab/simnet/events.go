package simnet

import "time"

type event struct {
	at    time.Duration
	order uint64 // breaks ties: first pushed, first run
	run   func()
}

func (e event) before(o event) bool { return e.at < o.at || e.at == o.at && e.order < o.order }

// eventQueue is a binary heap. It is the simulator's innermost loop, where
// container/heap would allocate for every event that it boxes.
type eventQueue struct {
	heap   []event
	pushed uint64
}

func (q *eventQueue) dueBy(t time.Duration) bool { return len(q.heap) > 0 && q.heap[0].at <= t }

func (q *eventQueue) push(at time.Duration, run func()) {
	q.pushed++
	e := event{at, q.pushed, run}
	q.heap = append(q.heap, e)
	i := len(q.heap) - 1
	for ; i > 0 && e.before(q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

func (q *eventQueue) pop() event {
	n := len(q.heap) - 1
	first, last := q.heap[0], q.heap[n]
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && q.heap[child+1].before(q.heap[child]) {
			child++
		}
		if last.before(q.heap[child]) {
			break
		}
		q.heap[i] = q.heap[child]
		i = child
	}
	q.heap[i] = last
	q.heap[n] = event{}
	q.heap = q.heap[:n]
	return first
}

// fifo is a queue that reuses its memory whenever it empties.
type fifo[T any] struct {
	items []T
	head  int
}

func (f *fifo[T]) len() int  { return len(f.items) - f.head }
func (f *fifo[T]) first() *T { return &f.items[f.head] }
func (f *fifo[T]) push(v T)  { f.items = append(f.items, v) }

func (f *fifo[T]) pop() T {
	v := f.items[f.head]
	if f.head++; 2*f.head >= len(f.items) {
		n := copy(f.items, f.items[f.head:])
		clear(f.items[n:])
		f.items, f.head = f.items[:n], 0
	}
	return v
}
