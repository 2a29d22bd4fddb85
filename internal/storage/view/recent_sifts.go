package view

import (
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
)

// A sift may take entries from any document, so every remembered one must be read afresh after it.
// But a depot knows the keys of the claims that it takes back, and its other documents stand.

// maxKnownSifts is how many of those a document may miss between two uses.
const maxKnownSifts = 16

// knownSift is the next sift after a moment, and all the clients' keys that it touches.
type knownSift struct {
	after overlay.Moment
	keys  map[string]bool
}

// Sifting calls write, which applies a sift that touches no clients' keys but these. Nothing else may be applied between the view and its return.
func (r *Recent) Sifting(v *View, keys map[string]bool, write func() error) error {
	r.mu.Lock()
	r.sifts = append(r.sifts[max(0, len(r.sifts)+1-maxKnownSifts):], knownSift{v.Overlay.Moment(), keys})
	r.mu.Unlock()
	err := write()
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sifts = nil
	}
	return err
}

// isExtendedBy reports that a view has every entry of a key that the one at some moment had. The lock is held.
func (r *Recent) isExtendedBy(v *View, key string, at overlay.Moment) bool {
	for _, s := range r.sifts {
		if !v.Overlay.Extends(at) && at.HasSiftsOf(s.after) && !s.keys[key] && key < crdt.SystemPrefix {
			at = at.PastSift()
		}
	}
	return v.Overlay.Extends(at)
}
