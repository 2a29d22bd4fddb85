package watch

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"strings"
)

// A document expires without any change arriving, so the hub must name its key by the
// clock. It is given every deadline that is written, whether or not that one is in force.
// A key is then sometimes named at a deadline that has been put off, which is harmless,
// and the hub need know nothing of which deadline wins.

// maxDeadlineBytes bounds the deadlines in memory. Beyond it the later half is forgotten,
// and looked for again when its time comes.
const maxDeadlineBytes = 16 << 20

// deadlines is the times at which keys must be published. Times are in Unix milliseconds.
type deadlines struct {
	queue deadlineQueue
	bytes int
	// knownUntil says that the queue lacks no deadline before it. Once the clock
	// gets there, the store must be searched for those that follow.
	knownUntil int64
	searching  bool  // those from before knownUntil are still being looked for
	now        int64 // as last given to Tick
	// latest is the furthest that the clock has been. A document whose deadline lies
	// between now and latest had expired, and is back because the clock was put back.
	latest int64
}

type deadline struct {
	at  int64
	key string
}

func (d deadline) bytes() int { return len(d.key) + 32 }

// deadlineQueue implements [heap.Interface], with the earliest first.
type deadlineQueue []deadline

func (q deadlineQueue) Len() int           { return len(q) }
func (q deadlineQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q deadlineQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *deadlineQueue) Push(d any)        { *q = append(*q, d.(deadline)) }

func (q *deadlineQueue) Pop() any {
	last := len(*q) - 1
	d := (*q)[last]
	*q = slices.Delete(*q, last, last+1)
	return d
}

// forget is for when documents with any deadline may have appeared.
func (d *deadlines) forget() {
	d.queue = nil
	d.bytes = 0
	d.knownUntil = min(d.knownUntil, d.now)
}

// ExpiresAt has a key published once the clock reaches a deadline.
func (h *Hub) ExpiresAt(key string, at int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	d := &h.deadlines
	if at <= d.latest {
		h.publish(key, AllFields)
	}
	if at <= d.now || at >= d.knownUntil {
		return
	}
	added := deadline{at, strings.Clone(key)}
	heap.Push(&d.queue, added)
	d.bytes += added.bytes()
	if d.bytes > maxDeadlineBytes {
		d.halve()
	}
}

func (d *deadlines) halve() {
	slices.SortFunc(d.queue, func(a, b deadline) int { return cmp.Compare(a.at, b.at) }) // which is a heap too
	half := len(d.queue) / 2
	d.knownUntil = min(d.knownUntil, d.queue[half].at)
	for _, dropped := range d.queue[half:] {
		d.bytes -= dropped.bytes()
	}
	d.queue = slices.Delete(d.queue, half, len(d.queue))
}

// Expire publishes the keys whose deadlines are not after now. It reports whether that
// was all of them. Otherwise the rest follow when a search has found them.
func (h *Hub) Expire(now int64) (all bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	d := &h.deadlines
	for len(d.queue) > 0 && d.queue[0].at <= now {
		due := heap.Pop(&d.queue).(deadline)
		d.bytes -= due.bytes()
		h.publish(due.key, AllFields)
	}
	return !d.searching && now < d.knownUntil
}

// Tick is [Hub.Expire] for the node's loop, which must call it often with the wall clock.
func (h *Hub) Tick(now int64) {
	h.Expire(now)
	h.mu.Lock()
	defer h.mu.Unlock()
	d := &h.deadlines
	putBack := now < d.now
	d.now = now
	d.latest = max(d.latest, now)
	if putBack {
		d.forget()
	}
	if !h.Watched() {
		d.knownUntil = now
	}
}

// Moved says that the deadlines from some time on, past or not, may have moved. They are searched for again.
func (h *Hub) Moved(from int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.deadlines.forget()
	h.deadlines.knownUntil = min(h.deadlines.knownUntil, from)
}

// BeginSearch reports whether the store must be searched for deadlines. If so, the caller
// must then take a view, and give [Hub.ExpiresAt] all of its deadlines from that time on.
// It must then call EndSearch, and also Reset if it could not.
func (h *Hub) BeginSearch() (from int64, due bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	d := &h.deadlines
	if !h.Watched() || d.now < d.knownUntil {
		return 0, false
	}
	from = d.knownUntil
	d.knownUntil, d.searching = math.MaxInt64, true
	return from, true
}

// EndSearch reports that the search is over.
func (h *Hub) EndSearch() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.deadlines.searching = false
}
