package jsonvalue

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
		{`20`, `0.2E2`}, {`[{"1":0,"2":0}]`, `[{"2":0,"1":0}]`}, {`[]`}, {`{}`}, {`null`}, {`"null"`}, {`true`}, {``},
	}
	for i, row := range rows {
		for j, other := range rows {
			for _, a := range row {
				for _, b := range other {
					if Same(a, b) != (i == j) {
						t.Errorf("Same(%s, %s) is %t", a, b, i != j)
					}
				}
			}
		}
	}
}

func FuzzSameValue(f *testing.F) {
	f.Add(`[{"b":"\ud83d\udea2<","a":1.0}]`, `"\`)
	f.Fuzz(func(t *testing.T, a, b string) {
		if Same(a, b) != Same(b, a) {
			t.Error("the order matters")
		}
		if respelt, err := json.MarshalIndent(json.RawMessage(a), "", " "); err == nil && len(a) <= MaxDepth && !Same(a, string(respelt)) {
			t.Errorf("%s is not %s", a, respelt)
		}
	})
}
