package crdt

import (
	"fmt"
	"strings"
	"testing"
)

// fallenRetryOfAnExpiredValue has away retry home's expired value, on top of a batch that loses. Meanwhile an epoch
// drops that value, after home has done something to it. The document's deadline is past when they meet.
func fallenRetryOfAnExpiredValue(t *testing.T, unsure bool, meanwhile func(o outage)) outage {
	o := newOutage(t, ``, false, 0)
	o.keys = []string{"k", "lock"}
	o.writeFor(o.home, Put, `{"ship":"Bea"}`, false, 0)
	hold := o.edit("k", Put, `{}`, false, minute)
	_, _ = o.run(o.away, false, step{"k", func(c *Change, state *State, by Author) ([]Entry, error) {
		by.Unsure = unsure
		return hold.make(c, state, by)
	}})
	o.sync(o.home, o.away)
	o.now += 2 * minute
	meanwhile(o)
	o.batch(o.away, o.edit("lock", Put, `{}`, true, 0), o.edit("k", Patch, `{"n":1}`, true, 0))
	o.batch(o.home, o.edit("lock", Put, `{}`, true, 0))
	o.compact(o.home)
	o.settleAll(o.away, false)
	o.heal()
	return o
}

func TestAnEpochNeitherListsNorUnlistsAFallenRetryOfAnExpiredDocument(t *testing.T) {
	for _, unsure := range []bool{false, true} {
		t.Run(fmt.Sprint("unsure ", unsure), func(t *testing.T) {
			o := fallenRetryOfAnExpiredValue(t, unsure, func(o outage) { o.writeFor(o.home, Put, `{}`, false, 0) })
			before := describe(o.home.state().At(o.now))
			if !strings.Contains(before, `{"n":1}`) {
				t.Fatalf("the batch has not lost: %s", before)
			}
			for range 3 {
				o.ends(before)
				o.now += 2 * minute
			}
		})
	}
}

// With an unsure deadline, the epoch that holds the discard leaves the document for the one that decides the retry.
func TestAFallenRetryOfAnExpiredDocumentIsListedIfItsOriginalWasDiscarded(t *testing.T) {
	for _, unsure := range []bool{false, true} {
		o := fallenRetryOfAnExpiredValue(t, unsure, func(o outage) {
			o.sync(o.away, o.home)
			o.settleAll(o.home, true)
		})
		o.now += 10 * minute
		o.ends(`lost-claim 3 {"n":1}; lost-claim 3 {"ship":"Bea"}`)
	}
}

// The claim in the retry's entry loses, and its own depot releases the key, claims it again, and discards what an epoch has listed of all that.
func TestAnEpochUnlistsNoFallenRetryOfReleasedIncrements(t *testing.T) {
	s := newSwarm(t, 1, 3)
	loser, operator, holder := s.replicas[0], s.replicas[1], s.replicas[2]
	s.batch(holder, s.edit("k", Put, `{"by":3}`, true, 0))
	s.batch(loser, s.edit("k", Increment, `{"n":1}`, true, 0))
	s.sync(loser, operator)
	s.sync(holder, operator)
	s.settleAll(operator, false)
	s.batch(loser, s.edit("k", Delete, ``, true, 0))
	s.batch(loser, s.edit("k", Put, `{"by":1}`, true, 0), s.edit("k", Patch, `{"x":1}`, false, 0))
	s.sync(holder, loser)
	s.compact(loser)
	s.settleAll(loser, true)
	s.endsAs(`lost-claim 2 {"n":1}; {"by":3}`)
	s.settleAll(operator, false)
	s.endsAs(`{"by":3,"n":1}`)
}
