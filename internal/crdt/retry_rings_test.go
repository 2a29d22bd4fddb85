package crdt

import (
	"strings"
	"testing"
)

func TestRetriesInOppositeOrdersLoseNoValue(t *testing.T) {
	const (
		deleted  = "1 put {}\nheal\n1 delete\n"
		opposite = `
			heal
			1 retry
			epochs at 1
			1 retry
			epochs at 1
			2 retry last
			epochs at 2
			2 retry
			epochs at 2
			`
		plain = deleted + `3 patch {"x":3}` + "\n" + `4 patch {"x":4}`
	)
	playWithEpochs(t, map[string]string{
		"two values":              plain + opposite + `heal => conflict /x=4; {"x":3}`,
		"equal values":            deleted + `3 patch {"x":3}` + "\n" + `4 patch {"x":3}` + opposite + `heal => {"x":3}`,
		"an object and a value":   deleted + `3 patch {"x":{"y":3}}` + "\n" + `4 patch {"x":4}` + opposite + `heal => conflict /x=4; {"x":{"y":3}}`,
		"a delete holds for both": plain + opposite + "1 delete\n" + `heal => nothing`,
		"one order is no ring": plain + `
			heal
			1 retry
			1 retry
			epochs at 1
			2 retry
			epochs at 2
			heal => {"x":4}`,
		"a set in between": plain + `
			heal
			1 retry
			1 patch {"x":9}
			epochs at 1
			1 retry
			epochs at 1
			2 retry last
			2 retry
			epochs at 2
			heal => conflict /x=4; {"x":3}`,
		"a single retry in between": deleted + `
			2 patch {"x":2}
			3 patch {"x":3}
			4 patch {"x":4}
			heal
			1 retry
			1 retry
			epochs at 1
			1 retry
			2 retry last
			2 retry
			epochs at 2
			heal => conflict /x=4; {"x":2}`,
		"a set that was heard without the copy that it replaced": deleted + `
			3 patch {"x":3}
			1 put {}
			heal
			1 retry
			4 hears 1
			4 patch {"x":9}
			2 overhears 4
			2 retry
			epochs at 2
			heal => {"x":3}`,
		"an epoch holds a third depot's copy": deleted + `
			2 patch {"x":2}
			3 patch {"x":3}
			4 patch {"x":4}
			1 put {}
			heal
			1 retry
			1 retry
			3 retry
			2 retry last-but-one
			2 retry last
			3 hears 1
			3 hears 2
			epochs at 3
			2 retry
			heal => conflict /x=3; {"x":2}`,
		"the second of two sets was heard alone": deleted + `
			3 patch {"x":3}
			1 put {}
			heal
			1 retry
			4 hears 1
			4 patch {"x":8}
			5 hears 4
			5 patch {"x":9}
			2 overhears 5
			2 retry
			epochs at 2
			heal => {"x":3}`,
		"an epoch holds a set without the copy that it replaced": deleted + `
			3 patch {"x":3}
			1 put {}
			heal
			1 retry
			4 hears 1
			4 patch {"x":9}
			2 overhears 4
			epochs at 2
			2 retry
			heal => {"x":3}`,
		"a set is retried in its turn": deleted + `
			3 patch {"x":3}
			1 put {}
			heal
			1 retry
			1 patch {"x":9}
			2 delete
			4 overhears 2
			2 hears 1
			2 retry last
			4 overhears 2
			4 retry
			epochs at 4
			heal => {"x":3}`,
		"increments and a text": deleted + `
			3 patch {"x":"text"}
			4 increment {"x":4}` + opposite + `heal => {"x":4}`,
		"a beaten copy is not withdrawn": plain + "\n1 put {}" + opposite + `heal
			1 compact
			1 withdraws
			heal => conflict /x=4; {"x":3}`,
		"a set holds for both": plain + opposite + `1 patch {"x":9}
			heal => {"x":9}`,
		"three depots": deleted + `
			2 patch {"x":2}
			3 patch {"x":3}
			4 patch {"x":4}
			heal
			1 retry
			1 retry
			2 retry last-but-one
			2 retry last
			3 retry last
			3 retry
			epochs at 3
			heal => conflict /x=3; conflict /x=4; {"x":2}`,
	})
}

func TestAReplacedCopyTakesItsTwinThoughItsDocumentExpires(t *testing.T) {
	s := newSwarm(t, 1, 2)
	a, b := s.replicas[0], s.replicas[1]
	s.must(a, Put, `{}`)
	s.heal()
	s.must(a, Delete, "")
	s.must(b, Patch, `{"x":3}`)
	held := s.heal().Quarantine()
	s.settle(b, "k", &held[0], true)
	_, _ = s.run(b, false, s.edit("k", Patch, `{"x":9}`, false, 1))
	s.settle(a, "k", &held[0], true)
	s.compact(b)
	if got := describe(s.heal()); got != `{}` {
		t.Errorf("got %s", got)
	}
}

// The longer retry has a value that replaced a copy, so it may come after any copy of that field. That says nothing of its other fields.
func TestADoubtAboutOneFieldBringsNoOtherBack(t *testing.T) {
	playWithEpochs(t, map[string]string{"": `
		1 claim-put {}
		4 claim-put {"b":"lost"}
		heal
		1 compact
		heal
		2 patch {"x":"old"}
		1 delete
		1 put {}
		3 hears 1
		3 hears 2
		2 retry
		2 patch {"b":"mine"}
		2 hears 1
		3 retry last
		3 patch {"x":"new"}
		epochs at 3
		2 retry
		2 shows {"b":"mine","x":"old"}
		epochs at 2
		heal => {"b":"mine","x":"new"}`})
}

func TestAnOverwrittenValueLeavesWithItsTwins(t *testing.T) {
	const retriedTwice = `
		1 put {}
		heal
		1 delete
		3 patch {"x":"secret"}
		4 patch {"x":4}
		heal
		1 retry
		2 retry
		epochs at 2
		`
	const erased = "heal\n1 pools\n1 has-erased secret\n"
	playWithEpochs(t, map[string]string{
		"by a patch": retriedTwice + "1 discard\n" + `1 patch {"x":9}` + "\nepochs at 1\n" + erased + `heal => {"x":9}`,
		"by a retry": retriedTwice + "1 retry\nepochs at 1\n" + erased + `heal => {"x":4}`,
		"by a retry, in a ring that closes later": strings.ReplaceAll(retriedTwice, "epochs at 2", "") + `
			1 retry
			5 hears 1
			5 hears 2
			5 pools-heard
			5 has-erased secret
			3 retry last
			3 retry
			heal => conflict /x=4; {"x":"secret"}`,
		"by a retry and a patch":     retriedTwice + "1 retry\nepochs at 1\n" + `1 patch {"x":9}` + "\n" + erased + `heal => {"x":9}`,
		"by a retry and its removal": retriedTwice + "1 retry\nepochs at 1\n" + `1 patch {"x":null}` + "\n" + erased + `heal => {}`,
		"and its own depot closes a ring": strings.ReplaceAll(retriedTwice, "epochs at 2", "") + `
			1 patch {"x":9}
			2 hears 1
			2 pools-heard
			2 retry
			3 retry last
			3 retry
			heal => conflict /x=4; {"x":"secret"}`,
		"and a ring closes later": `
			1 put {}
			heal
			1 delete
			3 patch {"x":"secret"}
			4 patch {"x":4}
			heal
			1 retry
			1 patch {"x":9}
			2 retry last
			2 retry
			3 hears 1
			3 hears 2
			3 pools-heard
			3 has-erased secret
			1 retry
			heal => {"x":4}`,
	})
}
