package cli

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// Both sides edit the same keys, and the test knows every write.
func TestRandomForksLoseNoWriteOfEitherSide(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, r := newParting(t), rand.New(rand.NewPCG(seed, 2))
			folded, withBase := seed&1 == 0, seed&2 == 0
			edit := func(deletes bool) (wrote map[string][]string) {
				var edits []api.Edit
				docs, wrote := documentsAt(t, p.depot), map[string][]string{}
				for i := range 600 {
					key := fmt.Sprint(i)
					e, names := randomEdit(r, key, docs[key])
					if deletes && docs[key] != nil && r.IntN(6) == 0 {
						e, names = api.Edit{Op: api.Delete, Key: key}, []string{"a", "b", "c"}
					}
					if e.Op != api.Increment && e.Op != api.Put {
						edits, wrote[key] = append(edits, e), names
					}
				}
				_, err := p.depot.Client.Batch(t.Context(), edits)
				p.must(err)
				return wrote
			}
			edit(false)
			edit(false)
			p.play("compact")
			p.part()
			forkedWrote := edit(true)
			p.play("compact")
			forked := documentsAt(t, p.depot)
			p.changeSides()
			p.play("compact")
			keptWrote := edit(false)
			if folded {
				p.play("compact")
			}
			kept, command := documentsAt(t, p.depot), "carry-over --from "+p.forked
			if withBase {
				command += " --base " + p.image
			}
			p.play(command)
			after := documentsAt(t, p.depot)
			_, listed := p.contents()
			differs := func(side map[string]fields, key string) func(string) bool {
				return func(name string) bool { return string(side[key][name]) != string(after[key][name]) }
			}
			for key, names := range keptWrote {
				if after[key] == nil || slices.ContainsFunc(names, differs(kept, key)) {
					t.Errorf("the kept side wrote %v of %s, which went from %s to %s", names, key, kept[key], after[key])
				}
			}
			for key, names := range forkedWrote {
				bothSet := func(name string) bool { return slices.Contains(keptWrote[key], name) && forked[key][name] != nil }
				if isListed := len(listed[key]) > 0; !isListed && (slices.ContainsFunc(names, differs(forked, key)) || slices.ContainsFunc(names, bothSet)) {
					t.Errorf("the forked side wrote %v of %s as %s, and the kept side %v; it is %s, and not listed", names, key, forked[key], keptWrote[key], after[key])
				} else if isListed && keptWrote[key] == nil {
					text, _ := json.Marshal(listed[key])
					t.Errorf("only the forked side wrote to %s, yet it is listed: %s", key, text)
				}
			}
		})
	}
}
