package watch

import (
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const (
	// MaxWatchers bounds the watchers of one hub.
	MaxWatchers = 10_000
	// maxPending bounds the positions that a watcher remembers. Beyond it the
	// watcher's keys are dense enough for a scan of the ring to be cheap.
	maxPending = 256
	// maxEventBlocks bounds the part of the ring that one event covers.
	maxEventBlocks = 4

	// An event costs a wake-up and a system call, far more than a key does. So watchers rest between events,
	// the longer the more of them are busy. Together they then take about half of a core at most.
	minRest      = 20 * time.Millisecond
	restsPerCost = 3 // sending is only about two thirds of what an event costs
	// An event that took longer than maxEventCost was waiting for its client or for the core.
	maxEventCost = 200 * time.Microsecond
	// With few events in the mean, a short stall would have some watchers rest for seconds.
	eventsInMean = 1024
)

// ErrTooMany refuses a watcher beyond [MaxWatchers].
var ErrTooMany = errors.New("too many watchers")

// Watcher follows the keys under one prefix. It belongs to one goroutine.
type Watcher struct {
	hub    *Hub
	prefix string
	fields Fields // it hears of no change that leaves all of these alone
	woken  chan struct{}

	// The rest is guarded by hub.mu.
	//
	// Invariant: every matching key in the ring that has not been reported is
	// in pending, or else scanning is set and it lies at or past pending[0]. So a
	// watcher with none pending is at the ring's head, wherever that has moved to.
	pending  []position
	scanning bool
	view     api.View // as last reported
	reported position // the id last reported
}

// Subscribe starts a watcher, after the event named by lastID unless that is
// empty. The event returned is the watch's first: ready, or reset if it cannot
// resume from there. The caller must close the watcher, once.
func (h *Hub) Subscribe(prefix, lastID string) (*Watcher, api.Event, error) {
	return h.subscribe(prefix, AllFields, lastID)
}

// SubscribeToFields starts a watcher that needs to hear only of changes to some fields,
// and of documents that come or go. The caller must close it, once.
func (h *Hub) SubscribeToFields(prefix string, fields Fields) (*Watcher, error) {
	w, _, err := h.subscribe(prefix, fields, "")
	return w, err
}

func (h *Hub) subscribe(prefix string, fields Fields, lastID string) (*Watcher, api.Event, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.watchers.count >= MaxWatchers {
		return nil, api.Event{}, ErrTooMany
	}
	if !h.watched.Swap(true) {
		h.idPrefix = rand.Text()[:12]
	}
	w := &Watcher{hub: h, prefix: prefix, fields: fields, woken: make(chan struct{}, 1)}
	h.watchers.add(w)
	if lastID == "" {
		return w, w.event(api.EventReady, h.ring.head), nil
	}
	at, ok := h.parseID(lastID)
	if !ok || h.hasOmitted(prefix, at) {
		return w, w.event(api.EventReset, h.ring.head), nil
	}
	w.scanFrom(at)
	return w, w.event(api.EventReady, at), nil
}

func (h *Hub) parseID(id string) (position, bool) {
	idPrefix, number, _ := strings.Cut(id, "-")
	at, err := strconv.ParseUint(number, 10, 64)
	return position(at), err == nil && idPrefix == h.idPrefix && h.ring.startsKey(position(at))
}

// Close ends the watch.
func (w *Watcher) Close() {
	w.hub.mu.Lock()
	defer w.hub.mu.Unlock()
	w.hub.watchers.remove(w)
}

// Woken signals that Poll may have something new.
func (w *Watcher) Woken() <-chan struct{} { return w.woken }

// Rest calls sleep with how long to rest after an event that took so long to send, so that changes coalesce.
func (w *Watcher) Rest(took time.Duration, sleep func(time.Duration)) {
	h := w.hub
	h.mu.Lock()
	h.eventCost += (min(took, maxEventCost) - h.eventCost) / eventsInMean
	cost, isBehind := h.eventCost, w.scanning
	h.mu.Unlock()
	if isBehind {
		return // more is waiting than one event could carry
	}
	busy := h.resting.Add(1)
	defer h.resting.Add(-1)
	sleep(max(minRest, time.Duration(busy)*cost*restsPerCost))
}

// Poll returns the next event, if there is one, without waiting. Call it when
// woken, and now and then besides: it renews the id of a quiet watch before the
// ring forgets it.
func (w *Watcher) Poll() (api.Event, bool) {
	event, records := w.take()
	for _, data := range records {
		for len(data) > 0 {
			wanted := firstFields(data)&w.fields != 0
			var key []byte
			key, data = cutKey(data)
			if wanted && len(key) >= len(w.prefix) && string(key[:len(w.prefix)]) == w.prefix {
				event.Keys = append(event.Keys, string(key))
			}
		}
	}
	if event.Type == api.EventChange && len(event.Keys) == 0 {
		event.Type = api.EventView // a scan that found nothing still moves the id on
	}
	slices.Sort(event.Keys)
	event.Keys = slices.Compact(event.Keys)
	return event, event.Type != ""
}

// take does the part of Poll that needs the lock: it moves the watcher on, and
// returns the stretches of the ring that it moved over.
func (w *Watcher) take() (api.Event, [][]byte) {
	h := w.hub
	h.mu.Lock()
	defer h.mu.Unlock()
	ring := &h.ring
	switch {
	case len(w.pending) > 0 && w.pending[0] < ring.tail:
		w.scanFrom(ring.head)
		return w.event(api.EventReset, ring.head), nil
	case w.view != h.View():
		// A change of view is an event of its own; any keys follow it.
		at := ring.head
		if len(w.pending) > 0 {
			at = w.pending[0]
			w.wake()
		}
		return w.event(api.EventView, at), nil
	case len(w.pending) > 0:
		records, next := w.unread()
		w.scanFrom(next)
		return w.event(api.EventChange, next), records
	case ring.head-w.reported > position(ring.limit/8):
		return w.event(api.EventView, ring.head), nil
	}
	return api.Event{}, nil
}

func (w *Watcher) unread() (records [][]byte, next position) {
	ring := &w.hub.ring
	if w.scanning {
		for next = w.pending[0]; next < ring.head && len(records) < maxEventBlocks; {
			var data []byte
			data, next = ring.from(next)
			records = append(records, data)
		}
		return records, next
	}
	records = make([][]byte, len(w.pending))
	for i, at := range w.pending {
		data, _ := ring.from(at)
		_, rest := cutKey(data)
		records[i] = data[:len(data)-len(rest)]
	}
	return records, ring.head
}

// scanFrom records that everything before at has been reported.
func (w *Watcher) scanFrom(at position) {
	w.pending = w.pending[:0]
	w.scanning = false
	if at < w.hub.ring.head {
		w.note(at)
		w.scanning = true
	}
}

func (w *Watcher) event(kind api.EventType, at position) api.Event {
	w.view = w.hub.View()
	w.reported = at
	return api.Event{Type: kind, ID: w.hub.idPrefix + "-" + strconv.FormatUint(uint64(at), 10), View: w.view}
}

// note records a matching key at a position past all those noted before.
func (w *Watcher) note(at position) {
	if len(w.pending) == 0 {
		w.wake()
	}
	if len(w.pending) == maxPending {
		w.scanning = true
	}
	if !w.scanning {
		w.pending = append(w.pending, at)
	}
}

func (w *Watcher) wake() {
	select {
	case w.woken <- struct{}{}:
	default:
	}
}
