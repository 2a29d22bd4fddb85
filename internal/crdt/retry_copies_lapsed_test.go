package crdt

import (
	"slices"
	"testing"
)

// newRetriedTwice has home and away each retry one write, out of touch. Away may do something first.
func newRetriedTwice(t *testing.T, op Op, first func(o outage)) outage {
	o := newOutage(t, `{}`, false, 0)
	o.must(o.away, Delete, ``)
	o.must(o.home, op, `{"n":5}`)
	o.heal()
	o.must(o.home, Put, `{"ship":"Ada"}`)
	o.compact(o.home)
	held := o.heal().Quarantine()
	first(o)
	o.settle(o.home, "k", &held[0], true)
	o.settle(o.away, "k", &o.away.state().Quarantine()[0], true)
	return o
}

func TestARemovedCounterDoesNotLapseForItsTwin(t *testing.T) {
	o := newRetriedTwice(t, Increment, func(outage) {})
	o.must(o.away, Patch, `{"n":null}`)
	o.heal()
	o.writeFor(o.home, Patch, `{}`, false, minute)
	o.now += 2 * minute
	o.lapses(`1 {"ship":"Ada"}`)
	o.ends(``)
}

func TestAnIncrementThatHasLapsedIsNotListedWithALateTwin(t *testing.T) {
	for _, late := range []bool{false, true} {
		o := newRetriedTwice(t, Increment, func(outage) {})
		o.writeFor(o.home, Patch, `{}`, false, minute)
		if !late {
			o.heal()
		}
		if o.expireAtHome(); len(o.newest.lapsed["k"]) != 1 || string(o.newest.lapsed["k"][0].Doc) != `{"n":5,"ship":"Ada"}` {
			t.Errorf("the epoch took %v", o.newest.lapsed["k"])
		}
		o.heal()
		o.shows(``)
		o.lapses(``)
		o.ends(``)
	}
}

func TestAnIncrementThatShowedLapsesThoughItsTwinRacedADelete(t *testing.T) {
	o := newRetriedTwice(t, Increment, func(o outage) { o.must(o.away, Delete, ``) })
	o.ends(`{"n":5}`)
	o.writeFor(o.home, Patch, `{}`, false, minute)
	o.now += 2 * minute
	o.shows(``)
	o.lapses(`3 {"n":5} +/n`)
	o.ends(``)
}

func TestAValueThatShowedLapsesThoughItsTwinRacedADelete(t *testing.T) {
	o := newRetriedTwice(t, Patch, func(o outage) { o.must(o.away, Delete, ``) })
	o.ends(`{"n":5}`)
	o.writeFor(o.home, Patch, `{}`, false, minute)
	o.now += 2 * minute
	o.shows(``)
	o.lapses(`3 {"n":5}`)
	o.ends(``)
	if kept := o.newest.docs["k"]; slices.ContainsFunc(kept, func(e Entry) bool { return e.Kind == Value }) {
		t.Errorf("the epoch keeps a copy: %+v", kept)
	}
}

func TestAValueThatHasLapsedIsNotListedWithALateTwin(t *testing.T) {
	for _, late := range []bool{false, true} {
		o := newRetriedTwice(t, Patch, func(o outage) { o.must(o.home, Delete, ``) })
		o.writeFor(o.home, Patch, `{}`, false, minute)
		if !late {
			o.heal()
		}
		if o.expireAtHome(); len(o.newest.lapsed["k"]) != 1 || string(o.newest.lapsed["k"][0].Doc) != `{"n":5}` {
			t.Errorf("the epoch took %v", o.newest.lapsed["k"])
		}
		o.heal()
		o.shows(``)
		o.lapses(``)
		o.ends(``)
	}
}

func TestAValueWhoseRetryRacedTheDeadlineIsListedThoughItsTwinWasDue(t *testing.T) {
	o := newRetriedTwice(t, Patch, func(outage) {})
	o.writeFor(o.home, Patch, `{}`, false, minute)
	o.heal()
	o.now += 2 * minute
	o.ends(`expired 3 {"n":5}`)
}

func TestACounterLapsesAsItShowedThoughTwoDepotsRetriedItsSet(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.must(o.home, Delete, ``)
	o.writeFor(o.office, Increment, `{"n":7}`, false, minute)
	o.writeFor(o.away, Patch, `{"n":1000}`, false, minute)
	o.heal()
	o.settle(o.office, "k", &o.office.state().Quarantine()[0], true)
	o.settle(o.away, "k", &o.away.state().Quarantine()[1], true)
	o.settle(o.office, "k", &o.office.state().Quarantine()[0], true)
	o.heal()
	o.shows(`{"n":1007}`)
	o.now += 2 * minute
	o.lapses(`2 {"n":7} +/n; 3 {"n":1000}`)
}

func TestALateDeleteOfOneRetryRetractsItsTwinThatHasLapsed(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.must(o.home, Delete, ``)
	o.writeFor(o.office, Patch, `{"berth":4}`, false, minute)
	o.heal()
	o.settle(o.away, "k", &o.away.state().Quarantine()[0], true)
	twin := o.settle(o.home, "k", &o.home.state().Quarantine()[0], true)
	o.must(o.away, Delete, ``)
	o.expireAtHome()
	retractsIt := func(l Lapsed) bool { return l.Retracts && l.Change == twin.Dot && l.Incarnation == twin.Dot }
	for _, want := range []bool{true, false} {
		if o.lapses(``); slices.ContainsFunc(o.newest.lapsed["k"], retractsIt) != want {
			t.Errorf("epoch %d hands out %+v", o.newest.number, o.newest.lapsed["k"])
		}
	}
}
