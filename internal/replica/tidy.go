package replica

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// tidying is the changes that a node makes by itself, so that the cost of a document
// does not grow with the number of depots that write it.
type tidying struct {
	close chore
	// A writer closes its running totals once in each epoch. Doing so more often would
	// give every busy counter more totals in the overlay.
	closeDue bool
	closedIn uint64
}

// ballotHeard is the best moment to close: the cut that follows will hold the change.
func (t *tidying) ballotHeard(now epoch.ID) {
	if t.closedIn != now.Number {
		t.closeDue, t.closedIn = true, now.Number
	}
}

// swapped closes the totals of a node that missed the ballot.
func (t *tidying) swapped(now epoch.ID) {
	t.closeDue = t.closeDue || t.closedIn+1 != now.Number
}

func (r *Replica) tendMerge() {
	t := &r.tidying
	if t.closeDue && t.close.ready(r) {
		t.closeDue, t.close.urgent = false, true
		t.close.start(r, "close the running totals", func(context.Context) error { return r.store.CloseTotals() }, nil)
	}
}
