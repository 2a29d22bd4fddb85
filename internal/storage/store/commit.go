package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Local writes share fsyncs. Each joins a queue, and whoever finds no leader
// becomes one: it stages the writes that wait, logs them as one record, syncs,
// shows them, and hands the lead to the next in line. No goroutine is needed.
type commitQueue struct {
	mu      sync.Mutex
	waiting []*write
	led     bool
	served  serviceClock
}

// serviceClock counts the time that the queue has spent on one write after another. A single
// long pause, as of a slow sync or a stopped process, counts for little: it is no sign of overload.
type serviceClock struct {
	total atomic.Int64
	last  time.Time // guarded by commitMu
}

func (c *serviceClock) read() time.Duration { return time.Duration(c.total.Load()) }

// tick is called as each write has its turn.
func (c *serviceClock) tick(now time.Time) time.Duration {
	const longestTurn = time.Second
	turn := min(now.Sub(c.last), longestTurn)
	c.last = now
	return time.Duration(c.total.Add(int64(turn)))
}

const (
	// maxGroupBytes ends a group early, to bound its record and its delay.
	maxGroupBytes = 4 << 20
	// maxStagedBytes ends a record early. Every row spells out its key and path,
	// so a request's size says little about that of its rows.
	maxStagedBytes = 32 << 20
	// maxWaiting bounds the queue's memory, and maxWait its delay, by its own clock. Writes past either are refused,
	// which costs next to nothing. So however far behind the node falls, it never works on writes
	// whose clients have given up, and it is prompt again as soon as they ask for less.
	maxWaiting = 10_000
	maxWait    = 5 * time.Second
)

func (s *Store) submit(w *write) (Receipt, error) {
	s.submitAll([]*write{w})
	return w.receipt, w.err
}

// submitAll queues writes in order, and returns once each has its outcome.
func (s *Store) submitAll(writes []*write) {
	q := &s.queue
	for _, w := range writes {
		w.queuedAt = q.served.read()
	}
	if !q.join(writes) {
		for _, w := range writes {
			w.err = ErrOverloaded
		}
		return
	}
	for _, w := range writes {
		if lead := <-w.turn; lead {
			s.lead(q.take())
		}
	}
}

// errAbandoned answers a write whose leader panicked before it was done.
var errAbandoned = errors.New("this write was cut short by an internal error, and may have taken effect")

// lead commits a group, and passes on the lead even after a panic: the HTTP
// server recovers from those, and every later write would wait for ever.
func (s *Store) lead(group []*write) {
	rest := group
	defer func() {
		for _, w := range rest {
			w.err = errAbandoned
		}
		s.queue.handOver()
		for _, other := range group[1:] {
			other.turn <- false
		}
	}()
	for len(rest) > 0 {
		rest = rest[s.commit(rest):]
	}
}

// join adds writes to the queue, unless that would pass its bound.
func (q *commitQueue) join(writes []*write) bool {
	for _, w := range writes {
		w.turn = make(chan bool, 1)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting)+len(writes) > maxWaiting {
		return false
	}
	q.waiting = append(q.waiting, writes...)
	if !q.led && len(writes) > 0 {
		q.led = true
		writes[0].turn <- true
	}
	return true
}

// take removes the next group, which starts with the leader's own write.
func (q *commitQueue) take() []*write {
	q.mu.Lock()
	defer q.mu.Unlock()
	n, size := 0, 0
	for ; n < len(q.waiting) && size < maxGroupBytes; n++ {
		size += q.waiting[n].size
	}
	group := q.waiting[:n:n]
	q.waiting = append([]*write(nil), q.waiting[n:]...)
	return group
}

func (q *commitQueue) handOver() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.led = len(q.waiting) > 0; q.led {
		q.waiting[0].turn <- true
	}
}

// commit gives some leading writes their receipts or errors, and counts them.
func (s *Store) commit(writes []*write) (done int) {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	done, err := s.tryCommit(writes)
	if err != nil {
		// Even a refusal may rest on an earlier write of the group, which failed.
		for _, w := range writes[:done] {
			w.err = err
		}
	}
	return done
}

func (s *Store) tryCommit(writes []*write) (done int, err error) {
	v, err := s.RawView()
	if err != nil {
		return len(writes), err
	}
	defer v.Close()
	switch held := v.Overlay.Seq(s.cfg.Writer); {
	case held < s.seq:
		return len(writes), ErrRepairing // until the repair has ended, and taken a new writer
	case s.busyForClients():
		return len(writes), ErrBusy
	}
	st := s.newStage(v)
	for ; done < len(writes) && st.bytes < maxStagedBytes; done++ {
		w := writes[done]
		w.err = w.checkWithheld(v.Withheld)
		if s.queue.served.tick(s.cfg.Now())-w.queuedAt > maxWait {
			w.err = ErrOverloaded
		}
		if w.err == nil {
			w.err = st.add(w)
		}
	}
	return done, s.enact(st)
}

// enact makes a stage durable, and then shows it.
func (s *Store) enact(st *stage) (err error) {
	if len(st.spans) == 0 {
		return nil
	}
	if s.cfg.Staged != nil && s.failed() == nil {
		s.cfg.Staged(st.spans)
	}
	if err := s.logOwn(&st.record); err != nil {
		return err
	}

	s.seq, s.totals = st.seq, st.totals
	s.receipts.Add(st.receipts)
	err = s.show(st.spans)
	s.own = append(s.own, st.spans...)
	s.mu.Lock()
	s.unpublished = append(s.unpublished, st.spans...)
	s.mu.Unlock()
	if err != nil {
		panic(errors.Join(errors.New("store: the overlay refused a durable local write"), err))
	}
	s.announce(st.spans)
	return nil
}
