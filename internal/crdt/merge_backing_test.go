package crdt

import (
	"fmt"
	"strings"
	"testing"
)

// The day's first booking creates the day's counter, and loses its crane.
func TestEditsOutlastTheBatchThatCreatedTheirDocument(t *testing.T) {
	for name, meanwhile := range map[string]func(o outage){
		"with no epoch":                         func(outage) {},
		"after an epoch has found that it lost": func(o outage) { o.compact(o.home) },
		"after its entry has gone": func(o outage) {
			o.settle(o.home, "k", &o.home.state().Quarantine()[0], false)
			o.compact(o.home)
			o.compact(o.home)
		},
	} {
		for _, plain := range []int{0, 3} {
			t.Run(name, func(t *testing.T) {
				o := newOutage(t, "", false, 0)
				count := o.edit("k", Increment, `{"n":1}`, false, 0)
				o.batch(o.home, o.edit("crane/0", Put, `{}`, true, 0))
				o.batch(o.office, o.edit("crane/0", Put, `{}`, true, 0), count)
				o.sync(o.office, o.away)
				for crane := range 20 {
					o.batch(o.away, o.edit(fmt.Sprint("crane/", crane+1), Put, `{}`, true, 0), count)
				}
				for range plain {
					o.must(o.away, Increment, `{"n":1}`)
				}
				o.sync(o.office, o.home)
				meanwhile(o)
				o.heal()
				for range 3 {
					if got, want := string(o.home.state().JSON()), fmt.Sprintf(`{"n":%d}`, 20+plain); got != want {
						t.Fatalf("the counter is %s, and not %s", got, want)
					}
					o.wantAt(o.home, "crane/20", `{}`)
					o.compact(o.home)
				}
			})
		}
	}
}

func TestABackerRevivesNoDeletedDocument(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.batch(o.home, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Put, `{"a":1}`, false, 0))
	o.sync(o.home, o.away)
	o.must(o.away, Patch, `{"b":1}`)
	o.must(o.home, Delete, ``)
	o.compact(o.home)
	o.compact(o.home)
	o.ends(`deleted 3 {"b":1}`)
}

func TestAnEditOutlastsTheRetryThatCreatedItsDocument(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		2 patch {"cargo":"grain"}
		1 claim-patch {"by":1}
		3 claim-delete
		3 hears 2
		3 retry
		3 patch {"late":1}
		heal => lost-claim 3 {}; {"by":1,"cargo":"grain","late":1}`)
}

func TestEditsOutlastTheBatchThatStartedTheirCounterAfresh(t *testing.T) {
	for _, inABatch := range []bool{false, true} {
		o := newOutage(t, `{"n":100}`, false, minute)
		o.now += 2 * minute
		count := o.edit("k", Increment, `{"n":1}`, false, 0)
		o.batch(o.home, o.edit("crane/0", Put, `{}`, true, 0))
		o.batch(o.away, o.edit("crane/0", Put, `{}`, true, 0), count)
		_, _ = o.run(o.away, inABatch, o.edit("crane/1", Put, `{}`, inABatch, 0), count)
		o.ends(`lost-claim 3 {"n":1}; {"n":1}`)
	}
}

func TestAnEditThatReliesOnItsCreatorsValuesFallsWithThem(t *testing.T) {
	for name, c := range map[string]struct {
		createdFor, ttl int64
		op              Op
		body, listed    string
	}{
		"it keeps to the deadline": {day, 0, Increment, `{"scans":1}`, `{"scans":1}`},
		"it renews":                {day, day, Patch, `{}`, `{}`},
		"it amends":                {0, 0, Patch, `{"status":2}`, `{"status":2}`},
		"it puts":                  {0, 0, Put, `{"n":100,"status":2}`, `{"status":2}`},
		"it adds to a value":       {0, 0, Increment, `{"n":-2}`, `{"n":-2}`},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, "", false, 0)
			o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
			o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Put, `{"n":100}`, false, c.createdFor))
			o.writeFor(o.away, c.op, c.body, false, c.ttl)
			if s := o.heal(); s.Exists() || !strings.Contains(describe(s), "lost-claim 3 "+c.listed) {
				t.Errorf("it ends as %s", describe(s))
			}
		})
	}
}

// Away's booking loses its crane for a time. Meanwhile away adds to the counter that the booking had created, and then deletes it.
func TestABatchFallsToADeleteThatSawOnlyTheBackersOfItsCreation(t *testing.T) {
	o := newOutage(t, "", false, 0)
	claim := o.edit("crane", Put, `{}`, true, 0)
	o.batch(o.home, o.edit("berth", Put, `{}`, true, 0))
	o.batch(o.office, o.edit("berth", Put, `{}`, true, 0), claim)
	o.batch(o.away, claim, o.edit("k", Increment, `{"n":1}`, false, 0))
	o.must(o.away, Increment, `{"n":10}`)
	o.sync(o.office, o.away)
	o.must(o.away, Delete, ``)
	o.heal()
	o.wantAt(o.home, "k", `lost-claim 3 {"n":1}`)
	o.wantAt(o.home, "crane", `lost-claim 2 {}; lost-claim 3 {}`)
}

// The counter loses to a claim on its key instead, and that claim's document is deleted.
func TestAKeyCanBeClaimedOnceABackedCreationHasBeenKeptDown(t *testing.T) {
	for name, key := range map[string]string{"a batch on two keys": "crane", "a batch on one": "k"} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, "", false, 0)
			o.batch(o.home, o.edit("berth", Put, `{}`, true, 0))
			o.batch(o.office, o.edit("berth", Put, `{}`, true, 0), o.edit("crane", Put, `{}`, true, 0), o.edit("k", Put, `{"by":2}`, true, 0))
			o.batch(o.away, o.edit("k", Increment, `{"n":1}`, false, 0), o.edit(key, Patch, `{}`, true, 0))
			o.must(o.away, Increment, `{"n":10}`)
			o.sync(o.office, o.away)
			o.must(o.away, Delete, ``)
			o.heal()
			o.batch(o.home, o.edit("k", Put, `{"by":1}`, true, 0))
			if got := describe(o.heal()); !strings.HasSuffix(got, `; {"by":1}`) {
				t.Errorf("the claim left %s", got)
			}
		})
	}
}

// A read calls a document final, with no more ado, if it has no changes beyond the epoch and is not provisional.
func TestABackedDocumentIsProvisionalIfItsEpochLeftItsCreatorWaiting(t *testing.T) {
	s := newSwarm(t, 1, 3)
	rival, creator, folder := s.replicas[0], s.replicas[1], s.replicas[2]
	s.plainly(rival, "crane", Put, `{}`)
	s.sync(rival, creator)
	s.batch(rival, s.patchIfItExists("crane", `{"by":1}`))
	s.batch(creator, s.patchIfItExists("crane", `{"by":2}`), s.edit("k", Increment, `{"n":1}`, false, 0))
	s.must(creator, Increment, `{"m":1}`)
	s.send(creator, folder, creator.writer, true)
	s.compact(folder)
	existed := folder.state().Exists()
	s.heal()
	if state := folder.state(); existed || len(folder.overlay["k"]) > 0 || !state.Exists() {
		t.Fatalf("the epoch has the document: %t; it is now %s", existed, describe(state))
	} else if !state.Provisional() {
		t.Errorf("%s is not provisional", describe(state))
	}
}
