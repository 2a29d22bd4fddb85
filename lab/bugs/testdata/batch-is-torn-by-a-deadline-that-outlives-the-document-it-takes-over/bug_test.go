package crdt

import "testing"

// The deleter's last deadline is for the old slot and the booker's new one. Other then sets one for the old slot alone.
func TestBugABatchFallsToASharedDeadlineThatAnotherHides(t *testing.T) {
	b := newBooking(t)
	b.give(b.deleter, Patch, false, minute)
	b.heal()
	b.give(b.deleter, Patch, false, day)
	b.now += 2 * minute
	b.give(b.booker, Put, false, 0)
	b.sync(b.booker, b.deleter)
	b.give(b.deleter, Patch, false, minute)
	b.send(b.deleter, b.other, b.deleter.writer, true)
	b.give(b.other, Patch, false, minute)
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.wantBooked(false)
}
