package budget

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// ErrOverloaded refuses a request that has changed nothing.
var ErrOverloaded = api.Errorf(api.CodeUnavailable, "this node is being asked for more than it can do, and has done nothing of this request; send less, or try again shortly")

const (
	// A queue compares what came with what it got done once in each period. It is
	// overloaded after periodsBehind in a row in which a twentieth more came.
	period, periodsBehind = time.Second, 3
	// fewWaiters are never an overload: an ordinary load leaves that many when a rejoin slows the node for a while.
	fewWaiters = 64
	// While it is overloaded, it holds no more than this part of a period's work.
	overloadedPart = 4
	// After each period of overload comes a probe, of two periods this long.
	probePeriod = period / 4
	// LongestWait leaves a request time to be done within the 30 s that clients usually allow.
	LongestWait = 15 * time.Second
	// waiterBytes is what a waiting request keeps beside its body: two stacks, and its connection's buffers.
	waiterBytes = 32 << 10
)

// queue lets a bounded amount of work run at once, and has the rest wait in order.
//
// A long queue is no sign of overload. A burst ends, and clients that each wait for their answer slow down by
// themselves, so both are served, unless a turn takes [LongestWait]. Overload is more coming than is done, for seconds on end. A queue would
// then grow until every client gave up just before its turn, so it is kept short, and the excess is refused.
//
// Clients that ask again as soon as they are refused look like an overload for as long as they are refused. So an
// overloaded queue keeps probing: it lets everybody wait for a moment, and sees whether they then stop coming.
type queue struct {
	allowance int64 // of work that may run at once
	room      *room

	mu          sync.Mutex
	running     int64
	waiters     list.List // of *waiter
	waitingWork int64

	// The tally of the present period. Work is useful if its client was still there at its end.
	since               time.Time
	came, ended, useful int64
	refused             bool
	behind              int   // periods in a row
	overloadedAllowed   int64 // the work that may wait; zero unless it is overloaded
	probe               int   // the periods that are left of one: the queue fills in the first, and is judged by the last
}

// room is the memory that the waiters of some queues may keep between them.
type room struct {
	maxBytes int64
	held     atomic.Int64
}

// request is what one client asks of a queue.
type request struct {
	work, bytes int64
	// patient says that its client sends nothing more until it is answered, and so cannot overload anything.
	patient bool
	until   time.Time // when it has waited too long, or zero
}

type waiter struct {
	request
	outcome chan error
}

// enter waits for a request's turn. The caller must then call done.
func (q *queue) enter(ctx context.Context, r request) (done func(), err error) {
	r.work, r.bytes = min(r.work, q.allowance), r.bytes+waiterBytes
	place, err := q.join(r)
	if place != nil {
		err = q.await(ctx, place)
	}
	if err != nil {
		return nil, err
	}
	return func() { q.leave(r, ctx.Err() == nil) }, nil
}

// join returns no place if the request may run at once.
func (q *queue) join(r request) (*list.Element, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.review()
	if !r.patient {
		q.came += r.work
	}
	switch {
	case q.waiters.Len() == 0 && q.running+r.work <= q.allowance:
		q.running += r.work
		return nil, nil
	case !r.patient && (q.isFull() || q.room.held.Load()+r.bytes > q.room.maxBytes):
		q.refused = true
		return nil, ErrOverloaded
	}
	q.waitingWork += r.work
	q.room.held.Add(r.bytes)
	return q.waiters.PushBack(&waiter{r, make(chan error, 1)}), nil
}

func (q *queue) isFull() bool {
	return q.overloadedAllowed > 0 && q.probe == 0 && q.waitingWork > q.overloadedAllowed
}

func (q *queue) await(ctx context.Context, place *list.Element) error {
	w := place.Value.(*waiter)
	var tooLong <-chan time.Time
	if !w.until.IsZero() {
		tooLong = time.After(time.Until(w.until))
	}
	select {
	case err := <-w.outcome:
		return err
	case <-ctx.Done():
	case <-tooLong:
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(w.outcome) == 0 {
		q.answer(place, cmp.Or[error](ctx.Err(), ErrOverloaded))
		q.admit()
	}
	return <-w.outcome
}

func (q *queue) answer(place *list.Element, outcome error) {
	w := q.waiters.Remove(place).(*waiter)
	q.waitingWork -= w.work
	q.room.held.Add(-w.bytes)
	w.outcome <- outcome
}

func (q *queue) leave(r request, useful bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.ended += r.work
	if q.running -= r.work; useful && !r.patient {
		q.useful += r.work
	}
	q.review()
	q.admit()
}

func (q *queue) admit() {
	for first := q.waiters.Front(); first != nil && q.running+first.Value.(*waiter).work <= q.allowance; first = q.waiters.Front() {
		q.running += first.Value.(*waiter).work
		q.answer(first, nil)
	}
}

// review ends the period, if it is time.
func (q *queue) review() {
	took := time.Since(q.since)
	if took < probePeriod || took < period && q.probe == 0 {
		return
	}
	keptUp := q.waiters.Len() < fewWaiters || q.came <= q.useful+q.useful/20
	switch {
	case q.probe > 0:
		if q.probe--; took >= period && !q.refused || q.probe == 0 && keptUp {
			q.behind, q.overloadedAllowed, q.probe = 0, 0, 0
		}
	case q.overloadedAllowed > 0 && q.refused && took < 2*period:
		q.overloadedAllowed, q.probe = max(q.ended/overloadedPart, 1), 2
	case keptUp:
		q.behind, q.overloadedAllowed = 0, 0
	default:
		if q.ended > 0 { // if nothing was done at all, the disk or the node has paused, which says nothing of its capacity
			q.behind++
		}
		if q.behind >= periodsBehind {
			q.overloadedAllowed = max(q.ended/overloadedPart, 1)
		}
	}
	for place := q.waiters.Front(); place != nil && q.isFull(); {
		oldest := place
		if place = place.Next(); !oldest.Value.(*waiter).patient {
			q.answer(oldest, ErrOverloaded)
		}
	}
	q.since, q.came, q.ended, q.useful, q.refused = time.Now(), 0, 0, 0, false
}
