package relay

import "github.com/tidewater-freight/tideline/internal/base/clock"

// Offer says that the store may have had a writer's changes, up to one, by some other way.
func (r *Relay) Offer(last clock.Dot) {
	if w := r.writer(last.Writer); w.have < last.Seq {
		r.catchUp(w, r.store.Clock())
	}
}
