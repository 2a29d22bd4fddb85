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
