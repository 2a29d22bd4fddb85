package crdt

import "testing"

// newRetriedTwice has home and away each retry one increment, out of touch. Away may do something first.
func newRetriedTwice(t *testing.T, first func(o outage)) outage {
	o := newOutage(t, `{}`, false, 0)
	o.must(o.away, Delete, ``)
	o.must(o.home, Increment, `{"n":5}`)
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
	o := newRetriedTwice(t, func(outage) {})
	o.must(o.away, Patch, `{"n":null}`)
	o.heal()
	o.writeFor(o.home, Patch, `{}`, false, minute)
	o.now += 2 * minute
	o.lapses(`1 {"ship":"Ada"}`)
	o.ends(``)
}

func TestAnIncrementThatHasLapsedIsNotListedWithALateTwin(t *testing.T) {
	for _, late := range []bool{false, true} {
		o := newRetriedTwice(t, func(outage) {})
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
	o := newRetriedTwice(t, func(o outage) { o.must(o.away, Delete, ``) })
	o.ends(`{"n":5}`)
	o.writeFor(o.home, Patch, `{}`, false, minute)
	o.now += 2 * minute
	o.shows(``)
	o.lapses(`3 {"n":5} +/n`)
	o.ends(``)
}
