package crdt

import (
	"errors"
	"strings"
	"testing"
)

func TestALostClaimListsOnlyWhatWasSent(t *testing.T) {
	const rival = `
		1 put {"cargo":{"box":5},"n":0}
		heal
		1 claim-patch {"by":1,"n":1}
		`
	playStories(t, map[string]string{
		"an empty object": rival + `2 claim-patch {"by":2,"cargo":{}}
			heal => lost-claim 2 {"by":2,"cargo":{}}; {"by":1,"cargo":{"box":5},"n":1}
			1 retry
			heal => {"by":2,"cargo":{"box":5},"n":1}`,
		"an increment and then a set": rival + `2 claim-increment {"n":4}
			2 claim-patch {"n":100}
			heal => lost-claim 2 {"n":100}; {"by":1,"cargo":{"box":5},"n":1}
			1 compact
			heal => lost-claim 2 {"n":100}; {"by":1,"cargo":{"box":5},"n":1}`,
		"an increment and then a removal": rival + `2 claim-increment {"n":4}
			2 claim-patch {"n":null}
			heal => lost-claim 2 {"n":null}; {"by":1,"cargo":{"box":5},"n":1}`,
		"an empty patch": `
			1 put {"":1}
			heal
			1 claim-patch {}
			2 claim-patch {}
			heal => lost-claim 2 {}; {"":1}
			1 retry
			heal => {"":1}`,
	})
}

func TestAnIncrementReplacesNoValue(t *testing.T) {
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	s.must(r, Put, `{"n":41,"ship":"Ada"}`)
	for _, body := range []string{`{"n":{}}`, `{"ship":{"crew":{}}}`} {
		if _, err := s.write(r, Increment, body, false); !errors.Is(err, ErrNotCounter) {
			t.Errorf("an increment of %s gave %v, and left %s", body, err, r.state().JSON())
		}
	}
}

func TestIncrementsHideNoValueInTheQuarantine(t *testing.T) {
	const stringAndIncrement = `
		1 put {}
		heal
		2 patch {"n":"unknown"}
		1 patch {"n":40}
		2 hears 1
		2 increment {"n":2}
		3 delete
		heal => deleted 1 {"n":40}; deleted 2 {"n":"unknown"}; deleted 2 {"n":2}
		`
	playStories(t, map[string]string{
		"the increment is settled first": stringAndIncrement + `1 discard last
			1 compact
			heal => deleted 1 {"n":40}; deleted 2 {"n":"unknown"}`,
		"the value is settled first": stringAndIncrement + `1 retry last-but-one
			1 compact
			heal => deleted 1 {"n":40}; deleted 2 {"n":2}; {"n":"unknown"}`,
		"one sum lies beneath another": `
			1 put {}
			heal
			1 increment {"n":{"grain":16}}
			1 pools
			2 increment {"n":4}
			2 adopts
			1 hears 2
			1 pools
			3 delete
			heal => deleted 0 {"n":4}; deleted 0 {"n":{"grain":16}}; deleted 1 {"n":{}}`,
	})
}

// A depot writes over a batch's value, and has seen the same writer's earlier batch only in the quarantine.
// Then the two batches change places.
func TestAWriteSparesAValueThatItSawOnlyInTheQuarantine(t *testing.T) {
	for _, body := range []string{`{"note":null}`, `{"note":"third"}`} {
		for _, late := range []bool{false, true} {
			s := newSwarm(t, 1, 3)
			a, b, c := s.replicas[0], s.replicas[1], s.replicas[2]
			s.must(a, Put, `{}`)
			s.heal()
			_, _ = s.run(a, true, s.edit("crane", Put, `{"by":"a"}`, true, 0))
			_, _ = s.run(b, true, s.edit("crane", Put, `{"by":"b"}`, true, 0), s.edit("k", Patch, `{"note":"first"}`, false, 0))
			s.sync(a, b)
			_, _ = s.run(a, true, s.edit("crane", Delete, "", true, 0))
			_, _ = s.run(b, true, s.edit("crane", Patch, `{"by":"b2"}`, true, 0), s.edit("k", Patch, `{"note":"second"}`, false, 0))
			s.sync(b, c)
			s.must(c, Patch, body)
			if s.sync(b, a); late {
				s.compact(a)
			}
			s.heal()
			s.compact(a)
			if got := describe(s.heal()); !strings.Contains(got, "first") {
				t.Errorf("after %s (late: %t), the first value is nowhere in %s", body, late, got)
			}
		}
	}
}
