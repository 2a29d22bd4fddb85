package crdt

import (
	"slices"
	"testing"
)

func TestAPutDoesNotWriteWhatItOnlyRespells(t *testing.T) {
	playStory(t, `
		1 put {"port":"Tromsø","tons":1.50,"slot":1}
		heal
		1 patch {"port":"Bergen","tons":null}
		2 put {"port":"Troms\u00f8","tons":1.5,"slot":2}
		heal => {"port":"Bergen","slot":2}
		1 patch {"port":"A&B"}
		2 patch {"port":"A\u0026B"}
		heal => {"port":"A\u0026B","slot":2}`)
}

// In each story a client changes only "slot", and its JSON library respells a number.
func TestAPutThatOnlyRespellsANumberUndoesNothing(t *testing.T) {
	playStories(t, map[string]string{
		"a final claim": `
			1 put {"slot":1}
			heal
			1 claim-patch {"berth":7}
			1 compact
			2 claim-patch {"berth":9.0}
			2 put {"berth":9,"slot":2}
			heal => lost-claim 2 {"berth":9.0}; {"berth":7,"slot":2}`,
		"its own depot's conflict": `
			1 put {}
			heal
			3 patch {"tons":7}
			1 patch {"tons":1.50}
			heal
			3 put {"tons":1.5,"slot":2}
			heal => conflict /tons=7; {"slot":2,"tons":1.5}`,
		"an increment": `
			1 put {"n":5}
			heal
			3 increment {"n":1}
			2 put {"n":5.0,"slot":2}
			heal => {"n":6,"slot":2}`,
		"a removal": `
			1 put {"tons":1.50,"slot":1}
			heal
			1 patch {"tons":null}
			2 put {"tons":1.5,"slot":2}
			heal => {"slot":2}`,
	})
}

func TestAPutsDigitsShow(t *testing.T) {
	playStories(t, map[string]string{
		"through epochs, and until the next write": `
			1 put {"price":1.5,"sizes":[1,2.0]}
			heal
			2 put {"price":1.50,"sizes":[1.0,2]}
			heal => {"price":1.50,"sizes":[1.0,2]}
			1 compact
			1 compact
			heal => {"price":1.50,"sizes":[1.0,2]}
			1 put {"price":1.5,"sizes":[1.0,2]}
			heal => {"price":1.5,"sizes":[1.0,2]}
			2 patch {"price":15e-1}
			1 put {"price":1.500}
			heal => {"price":15e-1}`,
		"an epoch has the digits before the value": `
			1 put {}
			heal
			1 patch {"price":1.5}
			2 hears 1
			2 put {"price":1.50}
			3 overhears 2
			3 compact
			heal => {"price":1.50}`,
		"12.0 is a whole number": `
			1 put {"n":12.0,"m":1e2}
			heal
			2 increment {"n":1,"m":2.0}
			3 increment {"n":2}
			heal => {"m":102,"n":15}
			1 compact
			1 compact
			1 increment {"n":1}
			heal => {"m":102,"n":16}`,
		"an increment of 12.0 does not beat a set": `
			1 put {"n":12.0}
			heal
			1 patch {"n":50}
			2 increment {"n":1}
			heal => {"n":51}`,
		"a counter is made of 1.0": `
			1 put {"n":1.0}
			heal
			2 put {"n":1}
			2 increment {"n":2}
			3 put {"n":1.00}
			heal => {"n":3}
			1 compact
			heal => {"n":3}`,
		"increments that it was in conflict with": `
			only format9
			1 put {}
			heal
			2 increment {"n":5}
			1 patch {"n":1.0}
			heal
			3 put {"n":1}
			heal => conflict /n=5; {"n":1}`,
		"increments that it had not seen": `
			1 put {}
			heal
			2 increment {"n":5}
			1 patch {"n":1.0}
			heal
			3 put {"n":6.0}
			heal => {"n":6.0}`,
		"a total": `
			1 increment {"n":6}
			heal
			2 put {"n":6.0}
			2 compact
			1 increment {"n":1}
			1 increment {"n":-1}
			2 compact
			heal => {"n":6}
			2 put {"n":6.0}
			2 compact
			heal => {"n":6.0}`,
		"a claim that loses": `
			1 put {"price":1.5}
			heal
			1 claim-patch {"by":1}
			2 claim-put {"price":1.50,"by":2}
			heal => lost-claim 2 {"by":2}; {"by":1,"price":1.5}`,
	})
}

func TestOtherDigitsAreAnotherVersion(t *testing.T) {
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	s.plainly(r, "k", Put, `{"price":1.5}`)
	before := r.state().Version()
	if s.plainly(r, "k", Put, `{"price":1.50}`); r.state().Version() == before {
		t.Error("the version is the same")
	}
	s.plainly(r, "k", Put, `{}`)
	if s.compact(r); slices.ContainsFunc(r.entries("k"), func(e Entry) bool { return e.Kind == Spelling }) {
		t.Error("the note has outlived its value")
	}
}
