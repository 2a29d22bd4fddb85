package crdt

import "testing"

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
