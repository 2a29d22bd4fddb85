package crdt

import "testing"

func TestBugADeadlineThatComesBackTearsNoBatch(t *testing.T) {
	b := newBooking(t)
	b.plainly(b.deleter, "slot", Delete, "")
	b.heal()
	_, _ = b.run(b.booker, false, b.edit("slot", Patch, `{"a":1}`, false, minute))
	_, _ = b.run(b.other, false, b.edit("slot", Patch, `{"b":1}`, false, day))
	b.sync(b.other, b.booker)
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.plainly(b.other, "slot", Delete, "")
	b.now += 2 * minute
	b.heal()
	if slot := b.other.stateOf("slot").At(b.now); b.other.stateOf("crane").Exists() && !slot.Exists() {
		t.Errorf("the crane is held, and the slot is %s", describe(slot))
	}
}
