package replica

import (
	"tideline/internal/clock"
	"tideline/internal/store"
)

// syncStore is the store as the relay sees it. Clients write without waiting for
// the loop, so the store may be ahead of what the relay has been handed.
type syncStore struct {
	*store.Store
	self      clock.WriterID
	published clock.Seq
}

// Clock implements [relay.Store].
func (s *syncStore) Clock() clock.Vector {
	c := s.Store.Clock()
	if c[s.self] > s.published {
		c[s.self] = s.published
	}
	return c
}

// publishOwn hands the relay what clients have written.
func (r *Replica) publishOwn() {
	if own := r.store.TakeOwn(); len(own) > 0 {
		r.sync.published = own[len(own)-1].To
		r.relay.Publish(own)
	}
}
