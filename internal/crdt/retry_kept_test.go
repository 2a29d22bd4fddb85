package crdt

import (
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

var keptValues = map[string]Kept{
	"count":    {Doc: []byte(`{"at":{"n":7},"none":null}`), Lapsed: true, Counters: []string{"/at/n"}, Deadline: 5},
	"base":     {Doc: []byte(`{"at":{"n":800}}`), Lapsed: true, Time: 9, Deadline: 5},
	"ship":     {Doc: []byte(`{"ship":"Ada"}`), Lapsed: true, Deadline: 5},
	"rival":    {Doc: []byte(`{"ship":"Cleo"}`), Lapsed: true, Deadline: 5},
	"paid":     {Doc: []byte(`{"paid":true}`), Lapsed: true, Deadline: 5},
	"empty":    {Doc: []byte(`{}`), Lapsed: true, Deadline: 5},
	"anothers": {Doc: []byte(`{"late":true}`), Lapsed: true, Deadline: 6},
	"older":    {Doc: []byte(`{"berth":1}`), Time: 1, Incarnation: clock.Dot{Writer: 1, Seq: 1}},
	"newer":    {Doc: []byte(`{"berth":2}`), Time: 2, Incarnation: clock.Dot{Writer: 1, Seq: 1}},
	"unplaced": {Doc: []byte(`{"berth":0}`), Time: -1},
}

// retryKept retries one of those in bulk.
func (s *swarm) retryKept(r *replica, name string, isRefused bool) {
	_, err := s.run(r, true, step{"k", func(c *Change, state *State, by Author) ([]Entry, error) {
		return c.RetryKept("k", state, keptValues[name], true, by)
	}})
	if refused := errors.Is(err, ErrNotInBulk) || errors.Is(err, ErrSettled); refused != isRefused || err != nil && !refused {
		s.t.Errorf("the retry of %s gave %v", name, err)
	}
}

func TestAKeptValueThatIsRetriedTwiceTakesEffectOnce(t *testing.T) {
	twice := func(between, want string) string {
		return "1 retry-kept count\n2 retry-kept count\n1 is-refused count\nepochs at 1\n" + between + "\nepochs at 1\nepochs at 2\nheal => " + want
	}
	playWithEpochs(t, map[string]string{
		"a counter":           twice("1 retry-kept paid", `{"at":{"n":7},"none":null,"paid":true}`),
		"that is added to":    twice(`1 increment {"at":{"n":1}}`, `{"at":{"n":8},"none":null}`),
		"that is set":         twice(`1 patch {"at":{"n":0}}`, `{"at":{"n":0},"none":null}`),
		"whose key is reused": twice("1 delete\n1 put {}", `{}`),
		"a superseded value that is removed": `
			1 put {"berth":3}
			heal
			1 retry-kept older
			2 retry-kept older
			epochs at 1
			1 patch {"berth":null}
			epochs at 1
			heal => {}`,
	})
}

func TestRetriesInBulkOfSupersededValuesEndOnTheLatest(t *testing.T) {
	story := func(first, second, want string) string {
		return "1 put {\"berth\":3}\nheal\n" + first + "\nepochs at 1\n" + second + "\nheal => " + want
	}
	playWithEpochs(t, map[string]string{
		"oldest first": story("1 retry-kept older", "1 retry-kept newer", `{"berth":2}`),
		"newest first": story("1 retry-kept newer", "1 retry-kept older", `{"berth":2}`),
		"out of touch": story("1 retry-kept newer", "2 retry-kept older", `conflict /berth=1; {"berth":2}`),
	})
}

func TestARetryInBulkLeavesALaterDocumentAlone(t *testing.T) {
	playWithEpochs(t, map[string]string{
		"superseded": `
			1 put {"berth":3}
			1 delete
			1 is-refused older
			epochs at 1
			1 put {"berth":4}
			epochs at 1
			1 is-refused older
			1 is-refused unplaced
			heal => {"berth":4}`,
		"lapsed": `
			1 put {"ship":"Bea"}
			epochs at 1
			1 is-refused paid
			heal => {"ship":"Bea"}`,
		"put over one that came back": `
			1 retry-kept ship
			1 put {"ship":"Bea"}
			epochs at 1
			1 is-refused paid
			heal => {"ship":"Bea"}`,
		"a set joins the increments of a merged creation": "1 retry-kept count\nepochs at 1\n1 retry-kept base\n" + `heal => {"at":{"n":807},"none":null}`,
		"and they join it": "1 retry-kept base\nepochs at 1\n1 retry-kept count\n" + `heal => {"at":{"n":807},"none":null}`,
		"but the parts of one document join": `
			1 retry-kept empty
			1 retry-kept ship
			epochs at 1
			1 is-refused anothers
			1 is-refused rival
			1 retry-kept paid
			heal => {"paid":true,"ship":"Ada"}`,
	})
}
