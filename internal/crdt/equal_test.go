package crdt

import (
	"encoding/json"
	"testing"
)

func TestValuesAreComparedByMeaning(t *testing.T) {
	// The texts in a row are one value, and no two rows are.
	rows := [][]string{
		{`"Tromsø"`, `"Troms\u00f8"`, `"Troms\u00F8"`}, {`"Tromso"`}, {`"A&B/\n"`, `"A\u0026B\/\u000a"`}, {`"n"`}, {`"\n"`}, {`"\\n"`},
		{`"🚢"`, `"\ud83d\udea2"`}, {`"\ud83d"`}, {`"\udea2"`}, {`"\ufffd"`},
		{`1.5`, `1.50`, `15e-1`, `0.15E+1`}, {`-1.5`}, {`"1.5"`}, {`100`, `100.0`, `1e2`}, {`1`}, {`0`, `-0`, `0.0e5`},
		{`9007199254740993`}, {`9007199254740992`}, {`1e99999999999`}, {`1e99999999998`},
		{`[{"a":1,"ø":[2.0]}]`, `[ {"\u00f8": [2], "a": 1} ]`}, {`[1,2]`}, {`[2,1]`}, {`[[1],2]`}, {`[[1,2]]`}, {`["1,2"]`},
		{`[]`}, {`{}`}, {`null`}, {`"null"`}, {`true`}, {``},
	}
	for i, row := range rows {
		for j, other := range rows {
			for _, a := range row {
				for _, b := range other {
					if SameValue(a, b) != (i == j) {
						t.Errorf("SameValue(%s, %s) is %t", a, b, i != j)
					}
				}
			}
		}
	}
}

func FuzzSameValue(f *testing.F) {
	f.Add(`[{"b":"\ud83d\udea2<","a":1.0}]`, `"\`)
	f.Fuzz(func(t *testing.T, a, b string) {
		if SameValue(a, b) != SameValue(b, a) {
			t.Error("the order matters")
		}
		if respelt, err := json.MarshalIndent(json.RawMessage(a), "", " "); err == nil && len(a) <= MaxDepth && !SameValue(a, string(respelt)) {
			t.Errorf("%s is not %s", a, respelt)
		}
	})
}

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
			heal => conflict /tons=7; {"slot":2,"tons":1.50}`,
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
