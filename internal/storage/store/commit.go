package store

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// Local writes share fsyncs. Each joins a queue, and whoever finds no leader
// becomes one: it stages the writes that wait, logs them as one record, syncs, and shows
// them. It hands the lead to the next in line as early as it can: see [commitLock]. No goroutine is needed.
//
// A long batch takes milliseconds to stage, so a short write may overtake such batches,
// and may end their group early. Writes that are submitted together all count as short,
// and so keep their order. A write that would take longer than that leaves the queue: see [aside].
//
// A group also ends once it has taken long to stage, and the keys that it has served then go to the back of the queue.
// Otherwise each group on a slow core would gather a longer one, whose view would be too old for the cache.
//
// Overload costs time, and never an answer. The queue has no bound of its own: each write in it
// is a client that waits, and the servers parse no further requests while many do.
type commitQueue struct {
	mu      sync.Mutex
	waiting []*write
	led     bool
	handed  bool // the first that waits has been told to lead, and has yet to take its group
}

const (
	// maxGroupBytes ends a group early, to bound its record and its delay.
	maxGroupBytes = 4 << 20
	// maxStagedBytes ends a record early. Every row spells out its key and path,
	// so a request's size says little about that of its rows.
	maxStagedBytes = 32 << 20
	// maxStaging, of short writes, ends a group early, unless the disk takes longer than that to sync it. See journal 711.
	maxStaging = 50 * time.Millisecond
	// A write whose client has gone is still made, unless it has waited this long. So a node that
	// has fallen behind does no work for nobody, and is prompt again once its clients ask for less.
	maxUnwantedWait = 5 * time.Second
	// A write of more steps or bytes than these takes longer to stage than a fast disk takes to sync.
	maxShortSteps, maxShortBytes = 8, 64 << 10
)

func (s *Store) submit(w *write) (Receipt, error) {
	s.submitAll([]*write{w})
	return w.receipt, w.err
}

// submitAll queues writes in order, and returns once each has its outcome.
func (s *Store) submitAll(writes []*write) {
	for _, w := range writes {
		w.queuedAt = s.cfg.Now()
		w.long = len(writes) == 1 && (len(w.steps) > maxShortSteps || w.size > maxShortBytes || w.withdraws != nil)
	}
	for left := s.queueAll(writes); len(left) > 0; {
		left = s.resume(left)
	}
	s.awaitDeadlines(writes)
}

// queueAll takes writes through the queue once, and returns those that were put off.
func (s *Store) queueAll(writes []*write) (putOff []*write) {
	if hung := s.Hung(); hung != nil {
		refuseAll(writes, hung)
		return nil
	}
	s.queue.join(writes)
	for _, w := range writes {
		if lead := <-w.turn; lead {
			s.lead(s.queue.take())
		}
		if isPutOff(w.err) {
			putOff = append(putOff, w)
		}
	}
	return putOff
}

func refuseAll(writes []*write, err error) {
	for _, w := range writes {
		w.err = err
	}
}

// errAbandoned answers a write whose leader panicked before it was done.
var errAbandoned = errors.New("this write was cut short by an internal error, and may have taken effect")

// lead commits the start of a group, and passes on the lead even after a panic: the HTTP
// server recovers from those, and every later write would wait for ever.
func (s *Store) lead(group []*write) {
	leads, hasEnded := true, false
	handOver := func(done int) {
		if leads {
			s.queue.handOver(group[:done], group[done:])
			group, leads = group[:done], false
		}
	}
	defer func() {
		if !hasEnded {
			refuseAll(group, errAbandoned)
			handOver(len(group))
		}
		for _, other := range group[1:] {
			other.turn <- false
		}
	}()
	s.awaitRoom()
	handOver(s.commit(group, handOver))
	hasEnded = true
}

// join adds writes to the queue.
func (q *commitQueue) join(writes []*write) {
	together := &submission{isAlone: len(writes) == 1}
	for _, w := range writes {
		w.turn, w.submission = make(chan bool, 1), together
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, writes...)
	if !q.led && len(writes) > 0 {
		q.led, q.handed = true, true
		writes[0].turn <- true
	}
}

// take removes the next group, which starts with the leader's own write. Short writes
// overtake all long ones but the first, so that neither kind can starve the other.
func (q *commitQueue) take() []*write {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.handed = false
	if first := slices.IndexFunc(q.waiting, isLong); first >= 0 {
		sendToBack(q.waiting[first+1:], isLong)
	}
	n, size := 0, 0
	for ; n < len(q.waiting) && size < maxGroupBytes; n++ {
		size += q.waiting[n].size
	}
	group := q.waiting[:n:n]
	q.waiting = append([]*write(nil), q.waiting[n:]...)
	return group
}

// sendToBack keeps the order of those that it moves, and of the others.
func sendToBack(writes []*write, moves func(*write) bool) {
	back := slices.DeleteFunc(slices.Clone(writes), func(w *write) bool { return !moves(w) })
	copy(writes[len(slices.DeleteFunc(writes, moves)):], back)
}

// keysOf returns a test for the writes that came alone, and begin with the same key as one of these.
func keysOf(served []*write) func(*write) bool {
	keys := map[string]bool{}
	for _, w := range served {
		if len(w.steps) > 0 {
			keys[w.steps[0].key] = true
		}
	}
	return func(w *write) bool { return w.submission.isAlone && len(w.steps) > 0 && keys[w.steps[0].key] }
}

func isLong(w *write) bool  { return w.long }
func isShort(w *write) bool { return !w.long }

func (q *commitQueue) hasShort() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.ContainsFunc(q.waiting, isShort)
}

// handOver puts back what is left of a group, and picks the next leader.
func (q *commitQueue) handOver(served, left []*write) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = slices.Insert(q.waiting, 0, left...); len(left) > 0 {
		sendToBack(q.waiting, keysOf(served))
	}
	if q.led = len(q.waiting) > 0; q.led {
		q.handed = true
		q.waiting[0].turn <- true
	}
}

// addGroup stages some leading writes, and counts them.
func (st *stage) addGroup(writes []*write) (done int, err error) {
	defer func() { st.replay.Close() }() // so that the judge need not copy what it changes
	s, v := st.store, st.view
	switch held := v.Overlay.Seq(s.cfg.Writer); {
	case held < st.shown:
		return len(writes), ErrRepairing // until the repair has ended, and taken a new writer
	case s.busyForClients():
		return len(writes), ErrBusy
	}
	began, anyLong := s.cfg.Now(), false
	var shortsBegan time.Time
	for ; done < len(writes) && st.bytes < maxStagedBytes; done++ {
		if s.cfg.GiveWay != nil {
			s.cfg.GiveWay()
		}
		w := writes[done]
		now := s.cfg.Now()
		if done == 0 || writes[done-1].long {
			shortsBegan = now
		} else if w.submission != writes[done-1].submission && now.Sub(shortsBegan) >= max(maxStaging, s.lastSyncTook()) {
			break
		}
		// Long writes get at least as much time as the disk, or a slow one would starve them.
		hadTheirTurn := w.long && anyLong && now.Sub(began) >= s.lastSyncTook()
		if hadTheirTurn && (slices.ContainsFunc(writes[:done], isShort) || s.queue.hasShort()) {
			break
		}
		anyLong = anyLong || w.long
		w.err = w.checkWithheld(v.Withheld)
		if w.draft == nil && w.client != nil && w.client.Err() != nil && s.cfg.Now().Sub(w.queuedAt) > maxUnwantedWait {
			w.err = w.client.Err()
		}
		if w.err == nil {
			w.err = w.guard.Check()
		}
		if w.err == nil {
			w.err = s.aside.putsOff(w)
		}
		if w.err == nil {
			w.err = st.add(w)
		}
		w.submission.putOff = w.submission.putOff || isPutOff(w.err)
	}
	return done, nil
}
