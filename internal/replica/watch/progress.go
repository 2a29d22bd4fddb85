package watch

import (
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// progress is how far publishing has got. A change can be read a moment before
// its key is published, so a watcher that must not miss anything in a view it
// holds, such as an index, first waits until [Hub.HasPublished] that view.
type progress struct {
	changes clock.Vector
	epoch   uint64
	// openSwaps counts the swaps whose keys are still being looked for.
	openSwaps int
}

// Published records that the keys of each writer's changes up to these have been published.
func (h *Hub) Published(upTo iter.Seq[clock.Dot]) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for dot := range upTo {
		h.progress.changes.Raise(dot)
	}
}

// Swapped records that the node shows a new epoch, which holds the changes in cut.
// Call done once the keys that this changed have been published, or after a Reset.
func (h *Hub) Swapped(epoch uint64, cut clock.Vector) (done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.progress.epoch = epoch
	h.progress.openSwaps++
	h.deadlines.forget() // a fold may bring forward a deadline that a wrong clock wrote
	for writer, seq := range cut {
		h.progress.changes.Raise(clock.Dot{Writer: writer, Seq: seq})
	}
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.progress.openSwaps--
	}
}

// HasPublished reports whether watchers have been told of all that a view of that
// epoch, holding those changes, shows.
func (h *Hub) HasPublished(epoch uint64, changes clock.Vector) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := &h.progress
	return p.openSwaps == 0 && p.epoch >= epoch && p.changes.Includes(changes)
}
