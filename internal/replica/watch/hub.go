// Package watch tells clients which keys have changed.
//
// The store publishes keys to a [Hub], which keeps the latest of them in one
// bounded ring. A [Watcher] is only a few positions in that ring, so a slow one
// neither stalls a writer nor holds memory: when the ring has passed it by, it
// is told to read afresh. There is never a silent gap.
//
// The publisher's duties: call Publish only after the changes can be read, and
// Reset after any change whose keys it does not know. The hub starts no
// goroutines and reads no clock.
package watch

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// DefaultRingBytes holds about twenty seconds of a full-size swarm's keys.
const DefaultRingBytes = 16 << 20

// Hub is the meeting point of one store and its watchers.
type Hub struct {
	// watched is set by the first watcher. Until then no event id exists that
	// could be resumed from, so nothing needs recording.
	watched atomic.Bool
	view    atomic.Pointer[api.View]
	resting atomic.Int64 // the watchers that are in Rest

	mu        sync.Mutex
	idPrefix  string // makes the ids of other hubs, such as that before a restart, invalid here
	ring      ring
	omissions []omission // oldest first
	watchers  index
	progress  progress
	deadlines deadlines
	eventCost time.Duration // a running mean
}

// NewHub returns a hub with a ring of [DefaultRingBytes].
func NewHub() *Hub { return newHub(DefaultRingBytes) }

func newHub(ringBytes int) *Hub {
	h := &Hub{ring: ring{limit: ringBytes}, progress: progress{changes: clock.Vector{}}}
	h.view.Store(new(api.View))
	return h
}

// Watched reports whether there has ever been a watcher. Until then Publish does nothing.
func (h *Hub) Watched() bool { return h.watched.Load() }

// Publish reports keys whose changes have become visible. It never blocks on a
// watcher, and does not retain the strings.
func (h *Hub) Publish(keys iter.Seq[string]) {
	h.PublishFields(func(yield func(string, Fields) bool) {
		for key := range keys {
			if !yield(key, AllFields) {
				return
			}
		}
	})
}

// PublishFields is Publish, for a caller that knows which of each key's fields may have changed.
func (h *Hub) PublishFields(changes iter.Seq2[string, Fields]) {
	if !h.watched.Load() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	count := 0
	for key, fields := range changes {
		h.publish(key, fields)
		count++
		if count%keysPerLock == 0 {
			h.mu.Unlock()
			runtime.Gosched()
			h.mu.Lock()
		}
	}
}

// keysPerLock bounds how long a backlog keeps clients' writes waiting: about a millisecond.
const keysPerLock = 2048

// publish needs h.mu.
func (h *Hub) publish(key string, fields Fields) {
	if len(key) > 0 && key[0] == systemKey {
		return
	}
	at := h.ring.head
	h.ring.append(key, fields)
	h.watchers.matching(key, func(w *Watcher) {
		if w.fields&fields != 0 {
			w.note(at)
		}
	})
}

// systemKey starts the keys of the swarm's own documents, which clients never see.
const systemKey = 0xff

// Reset reports that any key may have changed.
func (h *Hub) Reset() {
	h.mu.Lock()
	defer h.mu.Unlock()
	at := h.ring.head
	h.ring.forget()
	h.deadlines.forget()
	h.watchers.each(func(w *Watcher) { w.note(at) })
}

// SetView reports the node's epoch and staleness. Repeating a view costs nothing.
func (h *Hub) SetView(v api.View) {
	if h.View() == v {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.view.Store(new(v))
	h.watchers.each((*Watcher).wake)
}

// View returns what was last given to SetView.
func (h *Hub) View() api.View { return *h.view.Load() }
