package crdt

import (
	"fmt"
	"testing"
)

// racedByOne has a counter with 100 that are due and 1 that raced the deadline, which is past. Away has renewed it unheard.
func racedByOne(t *testing.T, summed bool) outage {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.home, Increment, `{"n":100}`, false, 0)
	o.sync(o.home, o.office)
	o.writeFor(o.office, Patch, `{}`, false, minute)
	o.sync(o.home, o.away)
	o.sync(o.office, o.away)
	o.writeFor(o.away, Patch, `{}`, false, day)
	o.writeFor(o.home, Increment, `{"n":1}`, false, 0)
	o.sync(o.office, o.home)
	if summed {
		o.closeTotals(o.home)
		o.compact(o.home)
	}
	o.now += 2 * minute
	return o
}

func (o outage) settleTheFirst(retry bool) {
	o.t.Helper()
	held := o.home.state().At(o.now).Quarantine()
	if len(held) == 0 || string(held[0].JSON()) != `{"n":1}` {
		o.t.Fatalf("the increment is not listed: %s", describe(o.home.state().At(o.now)))
	}
	o.settle(o.home, "k", &held[0], retry)
}

func TestSettlingIncrementsLeavesThoseThatWereDue(t *testing.T) {
	for retry, want := range map[bool]string{false: `{"n":100}`, true: `{"n":101}`} {
		for _, summed := range []bool{false, true} {
			t.Run(fmt.Sprintf("retry=%v,summed=%v", retry, summed), func(t *testing.T) {
				o := racedByOne(t, summed)
				o.settleTheFirst(retry)
				o.closeTotals(o.home)
				o.ends(want)
			})
		}
	}
}

func TestDueIncrementsStillGoIfNobodyRenewedTheirDocument(t *testing.T) {
	o := racedByOne(t, false)
	o.settleTheFirst(false)
	o.closeTotals(o.home)
	o.compact(o.home)
	o.shows("")
}

// The delete had seen none of the increments, so it leaves those that were not discarded.
func TestIncrementsThatADiscardLeftCanBeListedLater(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.home, Increment, `{"n":100}`, false, 0)
	o.sync(o.home, o.office)
	o.writeFor(o.office, Patch, `{}`, false, minute)
	o.writeFor(o.home, Increment, `{"n":1}`, false, 0)
	o.sync(o.office, o.home)
	o.writeFor(o.away, Patch, `{}`, false, day)
	o.writeFor(o.away, Delete, ``, false, 0)
	o.now += 2 * minute
	o.settleTheFirst(false)
	o.ends(`deleted 1 {"n":100}; deleted 2 {}`)
}
