package store_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

var combinedHistories = flag.Uint64("combined-histories", 12, "how many random histories to play with and without combining")

func TestABatchOnAWideDocumentAnswersWithTheVersionOfItsLastEdit(t *testing.T) {
	d := newDepot(t, 1)
	noError(t, d.edit(api.Put, wideDoc(1024, "0"), ""))
	var edits []api.Edit
	for i, key := range []string{"a", "b", "a"} {
		edits = append(edits, api.Edit{Op: api.Patch, Key: key, Doc: fmt.Appendf(nil, `{"new%d":1}`, i)})
	}
	receipt, err := d.Write(edits, "")
	noError(t, err)
	if err := d.edit(api.Patch, `{"x":1}`, api.Matching(view.FormatVersion(receipt.Version))); err != nil {
		t.Errorf("the answer's version is not that of the last document edited: %v", err)
	}
}

func TestCombinedEditsTakeANumberEach(t *testing.T) {
	store.CombineFrom(t, 0)
	d := newSiftSwarm(t, 1, new(siftCases)).depots[0]
	patch := api.Edit{Op: api.Patch, Key: "a", Doc: []byte(`{"x":1}`)}
	before, err := d.Write([]api.Edit{patch}, "")
	noError(t, err)
	for _, last := range []api.Edit{patch, {Op: api.Delete, Key: "a"}} {
		got, err := d.Write([]api.Edit{patch, patch, last}, "")
		noError(t, err)
		if want := before.Change.Seq + 3; got.Change.Seq != want || d.Seq(d.Writer()) != want {
			t.Errorf("three edits after change %d end at %d, and are acknowledged as %d", before.Change.Seq, d.Seq(d.Writer()), got.Change.Seq)
		}
		before = got
	}
}

// Three depots play one history twice, with rival batches, claims, deletes, deadlines and epochs.
func TestCombiningChangesNoOutcomeOfAHistory(t *testing.T) {
	seeds := []uint64{131, 144} // a field is set and then removed, beside a rival value and beside a delete
	seeds = append(seeds, 1006, 1044, 1380, 1490)
	for seed := range *combinedHistories {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		store.CombineFrom(t, math.MaxInt)
		want := playBatches(t, seed)
		store.CombineFrom(t, 0)
		wantSameHistory(t, seed, playBatches(t, seed), want)
	}
}

func wantSameHistory(t *testing.T, seed uint64, told, want []string) {
	t.Helper()
	for i, got := range told {
		if got != want[i] {
			t.Errorf("history %d:\n%s\nbut played plainly:\n%s", seed, strings.Join(append(want[max(0, i-6):i:i], got), "\n"), want[i])
			return
		}
	}
}

// playBatches returns what was done at each step, and what the depot then showed.
func playBatches(t *testing.T, seed uint64) (told []string) {
	s, rng := newSiftSwarm(t, seed, new(siftCases)), rand.New(rand.NewPCG(seed, 1))
	for range 40 {
		s.now = s.now.Add(time.Second)
		d, other := s.depots[rng.IntN(3)], s.depots[rng.IntN(3)]
		var did any
		switch n := rng.IntN(20); {
		case n < 11:
			edits := drawBatch(rng, &s.values)
			_, err := d.Write(edits, "")
			did = []any{edits, err == nil}
		case n < 17 && inStep(d, other):
			did = "hears " + other.cfg.Name
			for _, last := range other.Clock().Dots() {
				noError(t, d.Apply(between(s.made[last.Writer], d.Seq(last.Writer), last.Seq)))
			}
		case n < 19:
			did = "rejoins"
			s.rejoin(d)
		default:
			did = "compacts"
			s.compact(d)
		}
		s.record(d, nil)
		s.compare(d)
		text, err := json.Marshal([]any{d.cfg.Name, did, d.outcome()})
		noError(t, err)
		told = append(told, string(text))
	}
	return told
}

func drawBatch(rng *rand.Rand, values *int) (edits []api.Edit) {
	bodies := map[api.Op][]string{
		api.Put:       {`{"x":V}`, `{"x":{"p":V},"y":V}`},
		api.Patch:     {`{}`, `{"x":V}`, `{"x":null}`, `{"x":{}}`, `{"x":{"p":V}}`, `{"x":{"p":null,"q":V}}`, `{"y":V}`, `{"y":null}`},
		api.Increment: {`{"x":V}`, `{"y":V}`, `{"y":0}`, `{"x":{"p":V}}`},
	}
	var like api.Edit
	for range 1 + rng.IntN(5) {
		if like.Op == "" || rng.IntN(4) == 0 {
			like.Op = []api.Op{api.Patch, api.Patch, api.Patch, api.Patch, api.Increment, api.Increment, api.Put, api.Delete}[rng.IntN(8)]
			like.IfMatch = []api.Condition{"", "", "*"}[rng.IntN(3)]
		}
		e := like
		e.Key = []string{"a", "a", "a", "b"}[rng.IntN(4)]
		if some := bodies[e.Op]; some != nil {
			*values++
			e.Doc = []byte(strings.ReplaceAll(some[rng.IntN(len(some))], "V", fmt.Sprint(*values)))
			if rng.IntN(15) == 0 {
				e.TTL = "5s"
			}
		}
		edits = append(edits, e)
	}
	return edits
}

// outcome is what a depot shows and lists, less the numbers of changes, which combining alters.
func (d *depot) outcome() (lines []string) {
	v, err := d.View()
	noError(d.t, err)
	defer v.Close()
	for _, key := range siftKeys[:2] {
		doc, err := v.Get(key)
		noError(d.t, err)
		lines = append(lines, fmt.Sprintf("%s shows %s until %v", key, cmp.Or(string(doc.Doc), "nothing"), doc.Expires))
		for path, beaten := range doc.Conflicts {
			for _, c := range beaten {
				lines = append(lines, fmt.Sprintf("%s%s beat %s", key, path, c.Value))
			}
		}
	}
	page, err := v.Quarantine(d.t.Context(), "", view.QuarantineID{}, 1000)
	noError(d.t, err)
	for _, e := range page.Entries {
		lines = append(lines, fmt.Sprintf("%s lists %s as %s", e.Key, e.Doc, e.Reason))
	}
	slices.Sort(lines)
	return lines
}
