package crdt

import (
	"errors"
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
