package front

import (
	"sync/atomic"
	"time"
)

// freshFor is how long the loop's word that the node is current holds. A process
// that was paused must not answer as current before its loop has looked around.
const freshFor = 3 * time.Second

// Freshness is the loop's word on whether answers are stale. They are until it
// is first renewed. It is safe for concurrent use.
type Freshness struct {
	now   func() time.Time
	lease atomic.Pointer[lease] // nil while stale
	age   atomic.Pointer[age]   // nil unless the node is a leaf
}

type lease struct {
	epoch uint64
	until time.Time
}

type age struct{ asOf, freshUntil time.Time }

// NewFreshness returns a Freshness that runs on a steady clock.
func NewFreshness(now func() time.Time) *Freshness { return &Freshness{now: now} }

// Renew says that the node is current, on the epoch of that number.
func (f *Freshness) Renew(epoch uint64) { f.lease.Store(&lease{epoch, f.now().Add(freshFor)}) }

// Revoke marks all answers stale from now on.
func (f *Freshness) Revoke() { f.lease.Store(nil) }

// SetAsOf gives the time of day as of which a leaf has its view, and the steady time after which that is stale in any case.
func (f *Freshness) SetAsOf(asOf, freshUntil time.Time) { f.age.Store(&age{asOf, freshUntil}) }

// AsOf is [api.LeafStatus.AsOf]. It is zero at a full node.
func (f *Front) AsOf() time.Time {
	if a := f.fresh.age.Load(); a != nil {
		return a.asOf
	}
	return time.Time{}
}

// IsStale reports how an answer from the epoch of that number would be marked now.
func (f *Front) IsStale(epoch uint64) bool { return f.fresh.stale(epoch) }

func (f *Freshness) stale(epoch uint64) bool {
	l, a := f.lease.Load(), f.age.Load()
	return l == nil || epoch < l.epoch || f.now().After(l.until) || a != nil && f.now().After(a.freshUntil)
}
