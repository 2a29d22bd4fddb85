package extract

import "github.com/tidewater-freight/tideline/internal/base/clock"

// maxExpected bounds the writers that a position asks about. Whoever waits for others asks again.
const maxExpected = 1 << 14

// expectations are the changes for which somebody at the leaf has looked in vain. It hears of a writer that touches none of its keys only if it asks.
type expectations struct {
	// missed are those since the last position, and asked those in it.
	missed, asked clock.Vector
}

// Expect implements [store.Partial].
func (h *Holder) Expect(change clock.Dot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.missed == nil {
		h.missed = clock.Vector{}
	}
	if len(h.missed) < maxExpected {
		h.missed.Raise(change)
	}
}

// ExpectsMore reports that a new position would ask for some change that the last did not. It may be called beside any other method.
func (h *Holder) ExpectsMore() bool {
	unshown := h.unshown()
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.asked.Includes(unshown)
}

// unshown returns the changes that have been missed, and forgets those that have come since.
func (h *Holder) unshown() clock.Vector {
	h.mu.Lock()
	missed := h.missed
	h.missed = nil
	h.mu.Unlock()
	for _, d := range missed.Dots() {
		if h.store.Shows(d) { // or else it is missed again
			delete(missed, d.Writer)
		}
	}
	return missed
}

func (h *Holder) takeExpected() clock.Vector {
	unshown := h.unshown()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.missed, h.asked = nil, unshown
	return unshown
}
