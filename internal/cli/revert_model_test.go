package cli

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

type fields = map[string]json.RawMessage

func documentsAt(t *testing.T, d *nodetest.Depot) map[string]fields {
	docs := map[string]fields{}
	for doc, err := range d.Client.Scan(t.Context(), "") {
		var members fields
		if err != nil || json.Unmarshal(doc.Doc, &members) != nil {
			t.Fatalf("%s: %v", doc.Doc, err)
		}
		docs[doc.Key] = members
	}
	return docs
}

// randomEdit returns an edit of a document, which may be absent, and the fields that it speaks for.
func randomEdit(r *rand.Rand, key string, doc fields) (api.Edit, []string) {
	name := string(rune('a' + r.IntN(3)))
	edit := api.Edit{Op: api.Patch, Key: key}
	value := []string{"1", "2", `"x"`, `{"m":1}`, "null"}[r.IntN(5)]
	var n int
	switch kind := r.IntN(8); {
	case kind == 0 && doc != nil:
		edit.Op = api.Put
		edit.Doc, _ = json.Marshal(doc)
		return edit, []string{"a", "b", "c"}
	case kind == 1 && (doc[name] == nil || json.Unmarshal(doc[name], &n) == nil):
		edit.Op, value = api.Increment, "10"
	case value == "null" && doc[name] == nil:
		value = "3"
	}
	edit.Doc = fmt.Appendf(nil, `{%q:%s}`, name, value)
	return edit, []string{name}
}

// Each key has a history of its own, of which the test knows every write.
func TestRevertOfRandomHistoriesKeepsEveryGoodWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		r, folds := rand.New(rand.NewPCG(seed, 0)), seed == 1
		m := newMishap(t)
		round := func(at *nodetest.Depot, wrote map[string][]string) {
			var edits []api.Edit
			docs := documentsAt(t, at)
			for i := range 600 {
				if key := fmt.Sprint(i); r.IntN(2) == 0 {
					edit, names := randomEdit(r, key, docs[key])
					edits, wrote[key] = append(edits, edit), append(wrote[key], names...)
				}
			}
			if _, err := at.Client.Batch(t.Context(), edits); err != nil {
				t.Fatal(err)
			}
			m.play(m.good)
		}
		spoilt, good := map[string][]string{}, map[string][]string{}
		round(m.alpha, map[string][]string{})
		m.good.run("backup "+m.backup, exitOK)
		backup := documentsAt(t, m.alpha)
		m.errBy(func() { round(m.beta, spoilt); round(m.beta, spoilt) })
		round(m.alpha, good)
		if folds {
			m.play(m.good, "compact", "compact")
		}
		before := documentsAt(t, m.alpha)
		told := reportedKeys(t, m.good.run(m.flags+" --yes --json", exitOK), "unsure")
		after, undone := documentsAt(t, m.alpha), 0
		for key, doc := range before {
			if len(good[key]) > 0 && after[key] == nil {
				t.Errorf("seed %d: %s was deleted, though another depot wrote %v of %s", seed, key, good[key], doc)
			}
			for _, name := range []string{"a", "b", "c"} {
				switch now := string(after[key][name]); {
				case slices.Contains(good[key], name) || !slices.Contains(spoilt[key], name):
					if now != string(doc[name]) {
						t.Errorf("seed %d: %s went from %s to %s, though %s was good", seed, key, doc, after[key], name)
					}
				case now == string(backup[key][name]):
					undone++
				case !told[key]:
					t.Errorf("seed %d: %s is %s, and not %s, without a word", seed, key, after[key], backup[key])
				}
			}
		}
		if undone < 100 {
			t.Errorf("seed %d: only %d fields were undone", seed, undone)
		}
	}
}
