package crdt

import "testing"

// mergedSlot has two depots create the slot. The booker's creation takes the edits, and the other's has the deadline.
func mergedSlot(t *testing.T, first, second int64) booking {
	b := newBooking(t)
	b.plainly(b.deleter, "slot", Delete, "")
	b.heal()
	_, _ = b.run(b.booker, false, b.edit("slot", Patch, `{"a":1}`, false, first))
	_, _ = b.run(b.other, false, b.edit("slot", Patch, `{"b":1}`, false, second))
	b.sync(b.other, b.booker)
	return b
}

func TestADeadlineThatComesBackTearsNoBatch(t *testing.T) {
	for name, ttl := range map[string]int64{"a later deadline": day, "none": -1} {
		t.Run(name, func(t *testing.T) {
			b := mergedSlot(t, minute, ttl)
			b.book(Patch, `{"ship":"Ada"}`, false)
			b.plainly(b.other, "slot", Delete, "")
			b.now += 2 * minute
			b.heal()
			if slot := b.other.stateOf("slot").At(b.now); b.other.stateOf("crane").Exists() && !slot.Exists() {
				t.Errorf("the crane is held, and the slot is %s", describe(slot))
			}
		})
	}
}

func TestABatchOutlastsTheDeleteOfADeadlineThatItDoesNotNeed(t *testing.T) {
	b := mergedSlot(t, day, minute)
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.plainly(b.other, "slot", Delete, "")
	if b.heal(); !b.other.stateOf("crane").Exists() {
		t.Errorf("the batch fell, and the slot is %s", describe(b.other.stateOf("slot")))
	}
}

func TestABatchOutlastsADeleteOfAMergedDocumentThatSawIt(t *testing.T) {
	b := mergedSlot(t, minute, day)
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.sync(b.booker, b.other)
	b.plainly(b.other, "slot", Delete, "")
	if b.heal(); !b.other.stateOf("crane").Exists() || describe(b.other.stateOf("slot")) != "" {
		t.Errorf("the crane is %s, and the slot is %s", describe(b.other.stateOf("crane")), describe(b.other.stateOf("slot")))
	}
}

// The batch has not heard of the office's creation, whose deadline the delete uncovers.
func TestABatchFallsToTheDeleteOfItsDeadline(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.home, Patch, `{"a":1}`, false, 0)
	o.writeFor(o.office, Patch, `{"c":1}`, false, minute)
	o.writeFor(o.away, Patch, `{"b":1}`, false, day)
	o.sync(o.away, o.home)
	o.batch(o.home, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Patch, `{"ship":1}`, false, 0))
	o.must(o.away, Delete, ``)
	o.booked("crane", false)
}
