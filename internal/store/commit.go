package store

import (
	"errors"
	"fmt"
	"sync"
)

// Local writes share fsyncs. Each joins a queue, and whoever finds no leader
// becomes one: it stages the writes that wait, logs them as one record, syncs,
// shows them, and hands the lead to the next in line. No goroutine is needed.
type commitQueue struct {
	mu      sync.Mutex
	waiting []*write
	led     bool
}

const (
	// maxGroupBytes ends a group early, to bound its record and its delay.
	maxGroupBytes = 4 << 20
	// maxWaiting bounds the queue. Further writes are refused as busy.
	maxWaiting = 10_000
)

func (s *Store) submit(w *write) (Receipt, error) {
	s.submitAll([]*write{w})
	return w.receipt, w.err
}

// submitAll queues writes in order, and returns once each has its outcome.
func (s *Store) submitAll(writes []*write) {
	q := &s.queue
	if !q.join(writes) {
		for _, w := range writes {
			w.err = ErrBusy
		}
		return
	}
	for _, w := range writes {
		if lead := <-w.turn; lead {
			group := q.take()
			s.commit(group)
			q.handOver()
			for _, other := range group[1:] {
				other.turn <- false
			}
		}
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

// commit gives each write of a group its receipt or its error.
func (s *Store) commit(group []*write) {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	if err := s.tryCommit(group); err != nil {
		// Even a refusal may rest on an earlier write of the group, which failed.
		for _, w := range group {
			w.err = err
		}
	}
}

func (s *Store) tryCommit(group []*write) error {
	v, err := s.RawView()
	if err != nil {
		return err
	}
	defer v.Close()
	switch held := v.Overlay.Seq(s.cfg.Writer); {
	case held < s.seq:
		return fmt.Errorf("%w; if this lasts, restart the node", ErrRepairing)
	case s.congested():
		return ErrBusy
	}
	st := s.newStage(v)
	for _, w := range group {
		w.err = st.add(w)
	}
	if len(st.spans) == 0 {
		return nil
	}

	encoded := st.record.encode()
	s.applyMu.Lock()
	err = s.appendLocked(encoded)
	s.applyMu.Unlock()
	if err != nil {
		return err
	}
	// Every remote change in the view was logged before the view was taken, so
	// this covers all that the writes saw.
	if err := s.log.Sync(); err != nil {
		return s.fail(s.segment, err)
	}

	s.seq = st.seq
	s.receipts.Add(st.receipts)
	s.applyMu.Lock()
	err = s.overlay.Apply(st.spans)
	s.own = append(s.own, st.spans...)
	s.mu.Lock()
	s.unpublished = append(s.unpublished, st.spans...)
	s.mu.Unlock()
	s.applyMu.Unlock()
	if err != nil {
		panic(errors.Join(errors.New("store: the overlay refused a durable local write"), err))
	}
	s.cfg.Applied(st.spans)
	return nil
}
