package replica

import (
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Feed takes other writers' changes as if a neighbour had sent them, so that one
// replica can speak for a whole swarm in a benchmark. After an error, feed the
// same spans again.
func (r *Replica) Feed(spans []crdt.Span) error {
	if err := r.store.Apply(spans); err != nil {
		return err
	}
	r.relay.Publish(spans)
	return nil
}

// Store is the replica's data, for reading. It may be used off the loop.
func (r *Replica) Store() *store.Store { return r.store }
