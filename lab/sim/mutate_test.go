package sim

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/model"
)

// A tale that once broke a rule has found a corner of the merge which random tales seldom reach.
// So this tells variations on those: steps are left out, moved, put in, or taken by another depot.
//
// It runs only with -mutate, since every new file draws all its seeds afresh, and the model
// still refuses a few right answers in 100,000. Run it after any change to the merge: see journal 145.
func TestMutatedTales(t *testing.T) {
	if *mutated == "" {
		t.Skip("it needs -mutate")
	}
	files, _ := filepath.Glob(filepath.Join("testdata", "tales", *mutated+".txt"))
	var corpus []tale
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		steps, err := parseTale(string(text))
		if err != nil {
			t.Fatal(err)
		}
		corpus = append(corpus, steps)
	}
	if len(corpus) == 0 {
		t.Fatalf("no tale is named %s", *mutated)
	}
	tellEach(t, *tales, func(seed uint64) (tale, error) {
		rng := rand.New(rand.NewPCG(seed, 0))
		steps := slices.Clone(corpus[rng.IntN(len(corpus))])
		for i := range 1 + rng.IntN(5) {
			steps = mutate(steps, rng, i)
		}
		return steps, steps.tell(nil)
	})
}

// mutate makes the nth change to a tale.
func mutate(steps tale, rng *rand.Rand, nth int) tale {
	at, to := rng.IntN(len(steps)), rng.IntN(len(steps))
	depot := func() int { return steps[rng.IntN(len(steps))].at }
	s := steps[at]
	switch rng.IntN(9) {
	case 0:
		steps[at] = step{verb: verbLook, at: s.at}
	case 1:
		steps = slices.Insert(slices.Delete(steps, at, at+1), to, s)
	case 2:
		steps[at].at = rng.IntN(4)
	case 3:
		steps = slices.Insert(steps, to+1, step{verb: verbCompact, at: depot()})
	case 4, 5:
		steps = slices.Insert(steps, to+1, step{verb: []verb{verbSync, verbHear}[rng.IntN(2)], at: rng.IntN(4), other: depot()})
	case 6:
		if len(s.edits) > 0 {
			op := []api.Op{opRetry, opRetry, opDiscard}[rng.IntN(3)]
			steps = slices.Insert(steps, to+1, step{verb: verbSettle, at: depot(), nth: rng.IntN(6), edits: []api.Edit{{Op: op, Key: s.edits[0].Key}}})
		}
	default:
		if len(s.edits) > 0 {
			steps = slices.Insert(steps, to+1, step{at: depot(), edits: []api.Edit{freshEdit(s.edits[0].Key, rng, nth)}})
		}
	}
	return steps
}

// freshEdit has values that no other write in the tale has, as the model needs.
func freshEdit(key string, rng *rand.Rand, nth int) api.Edit {
	value := `"a":"v` + strconv.Itoa(9000+nth) + `"`
	set, increment := strconv.Itoa((9000+nth)*model.SetUnit), strconv.Itoa(model.SetUnit>>(1+nth))
	options := []api.Edit{
		{Op: api.Delete},
		{Op: api.Delete, IfAbsent: true},
		{Op: api.Put, Doc: []byte("{" + value + "}")},
		{Op: api.Put, Doc: []byte("{" + value + "}"), IfAbsent: true},
		{Op: api.Patch, Doc: []byte("{" + value + "}")},
		{Op: api.Patch, Doc: []byte("{" + value + "}"), IfAbsent: true},
		{Op: api.Patch, Doc: []byte(`{"a":null,"n0":null}`)},
		{Op: api.Patch, Doc: []byte(`{"n0":` + set + `}`)},
		{Op: api.Increment, Doc: []byte(`{"n0":` + increment + `}`)},
	}
	e := options[rng.IntN(len(options))]
	e.Key = key
	return e
}
