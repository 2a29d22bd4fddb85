package crdt

import "testing"

func TestBugAHoldThatIsAddedToAndRenewedDoesNotGrow(t *testing.T) {
	const rounds = 20
	o, cached := newOutage(t, `{"ship":1}`, false, 0), &cachedDoc{compacts: true}
	var sizes []int
	for range 2 * rounds {
		o.writeFor(o.home, Increment, `{"lifts":1}`, false, day)
		o.writeFor(o.home, Patch, `{}`, true, day)
		o.checkReads(o.home, "k", cached)
		sizes = append(sizes, len(cached.entries))
	}
	if first, last := sizes[rounds-1], sizes[2*rounds-1]; last > first {
		t.Errorf("the cache had %d entries after %d rounds, and %d after as many more", first, rounds, last)
	}
}
