package crdt

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func randomObject(dice *rand.Rand, depth int) map[string]any {
	names := []string{"", "a", "ab", "\x00", "\x01\x02", `"`, `\`, "\n", "é"}
	object := map[string]any{}
	for range dice.IntN(4) {
		var value any = dice.IntN(1000)
		if depth > 0 && dice.IntN(2) == 0 {
			value = randomObject(dice, depth-1)
		}
		object[names[dice.IntN(len(names))]] = value
	}
	return object
}

func TestSizeIsThatOfTheJSON(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		// Two depots create the document, so some of its values are beaten.
		var entries []Entry
		cut := clock.Vector{1: 1, 2: 1}
		for writer := range clock.WriterID(2) {
			body, _ := json.Marshal(randomObject(dice, 3))
			made, err := Import(body, clock.Dot{Writer: 1 + writer, Seq: 1}, 0)
			if err != nil {
				t.Fatal(err)
			}
			entries = Join(nil, entries, made)
		}
		s := Resolve(entries, Committed(cut))
		p := parser{op: Put, rest: string(s.JSON()), size: Size{JSON: len(s.JSON())}}
		if _, err := p.object(1, 0); err != nil || s.Size() != p.size {
			t.Fatalf("%s measures %+v, and when it is written %+v (%v)", s.JSON(), s.Size(), p.size, err)
		}
	}
}
