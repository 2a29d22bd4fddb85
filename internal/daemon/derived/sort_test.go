package derived_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

var (
	long = strings.Repeat("x", 200) // which a snapshot keeps apart
	// rising has every value that the naive answers know, but for counters, in order.
	rising = []string{``, `null`, `true`, `0`, `"Ada"`, `"Adam"`, `"Bea"`, `"` + long + `a"`, `"` + long + `b"`, `["Ada"]`, `["Ada",1]`, `{"x":1}`}
)

// naiveCompare takes JSON texts, of which the empty one is absent.
func naiveCompare(a, b string) int {
	x, aIsNumber := new(big.Rat).SetString(a)
	y, bIsNumber := new(big.Rat).SetString(b)
	switch {
	case aIsNumber && bIsNumber:
		return x.Cmp(y)
	case aIsNumber:
		a = "0"
	case bIsNumber:
		b = "0"
	}
	return slices.Index(rising, a) - slices.Index(rising, b)
}

type naiveDoc struct {
	key    string
	fields map[string]json.RawMessage
}

func (n naiveDoc) get(field string) string { return string(n.fields[field]) }

func matching(docs map[string]string, prefix, text string) (found []naiveDoc) {
	where, _ := selector.Parse([]byte(text))
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		if matches, _ := where.Matches(new(selector.Meter), []byte(docs[key])); matches && strings.HasPrefix(key, prefix) {
			doc := naiveDoc{key: key}
			_ = json.Unmarshal([]byte(docs[key]), &doc.fields)
			found = append(found, doc)
		}
	}
	return found
}

func naiveSort(docs map[string]string, q api.Search) (keys []string) {
	found := matching(docs, q.Prefix, string(q.Where))
	slices.SortStableFunc(found, func(a, b naiveDoc) (order int) {
		for _, field := range q.Sort {
			order = cmp.Or(order, naiveCompare(a.get(field), b.get(field)))
		}
		return order
	})
	for _, doc := range found {
		keys = append(keys, doc.key)
	}
	if q.Descending {
		slices.Reverse(keys)
	}
	return keys
}

// sortedKeys reads pages to the end, and reports whether each came from an index.
func (d *depot) sortedKeys(q api.Search) (keys []string, indexed bool) {
	d.Helper()
	for indexed = true; ; {
		page, err := d.Client.QueryPage(d.Context(), q)
		d.must(nil, err)
		indexed = indexed && page.Index != ""
		for _, doc := range page.Docs {
			keys = append(keys, doc.Key)
		}
		if page.Next == nil {
			return keys, indexed
		}
		q.After = *page.Next
	}
}

// sorts are served by the indexes (ship, tons) and (moves).
var sorts = []struct{ where, by string }{
	{`{}`, "ship tons"}, {`{}`, "ship"}, {`{}`, "moves"}, {`{"ship":"Ada"}`, "tons"}, {`{"ship":"Ada"}`, "ship tons"},
	{`{"ship":{"$in":["Ada",7,true]}}`, "tons"}, {`{"ship":{"$in":["Ada",1]},"tons":{"$gt":0}}`, "tons"},
	{`{"ship":{"$gte":1,"$lt":"Bea"}}`, "ship"}, {`{"ship":{"$type":"number"}}`, "ship tons"}, {`{"moves":{"$exists":true}}`, "moves"},
	{`{"note":"Bea"}`, "ship tons"}, {`{"$or":[{"note":1},{"tons":7}]}`, "moves"}, {`{"ship":{"$gt":7,"$lt":1}}`, "tons"},
}

func (d *depot) checkSorts(rng *rand.Rand, wantIndex bool) {
	d.Helper()
	docs := d.scan()
	for _, s := range sorts {
		q := api.Search{
			Prefix: []string{"m/", "m/", "m/001"}[rng.IntN(3)], Where: []byte(s.where), Sort: strings.Fields(s.by),
			Descending: rng.IntN(2) == 0, Limit: []int{7, 40, 1000}[rng.IntN(3)],
		}
		got, indexed := d.sortedKeys(q)
		if want := naiveSort(docs, q); !slices.Equal(got, want) || wantIndex && !indexed {
			d.Fatalf("%s of %s by %s, descending %t, in pages of %d, indexed %t:\n got %v\nwant %v", s.where, q.Prefix, s.by, q.Descending, q.Limit, indexed, got, want)
		}
	}
}

func (d *depot) checkTotals() {
	d.Helper()
	docs, summed := d.scan(), []string{"tons", "moves"}
	for _, where := range append(selectors, `{}`, `{"note":{"$ne":1}}`) {
		totals, err := d.Client.Totals(d.Context(), api.TotalsQuery{Prefix: "m/", Where: []byte(where), GroupBy: "ship", Sum: summed})
		d.must(nil, err)
		shipOf := func(doc naiveDoc) string { return cmp.Or(doc.get("ship"), "null") }
		left := matching(docs, "m/", where)
		slices.SortStableFunc(left, func(a, b naiveDoc) int { return naiveCompare(shipOf(a), shipOf(b)) })
		for _, g := range totals.Groups {
			count := slices.IndexFunc(left, func(doc naiveDoc) bool { return naiveCompare(shipOf(doc), string(g.Value)) != 0 })
			if count < 0 {
				count = len(left)
			}
			for _, field := range summed {
				if want, got := naiveSum(left[:count], field), describeSum(g, field); got != want {
					d.Fatalf("%s: %s of the ship %s is %s, and should be %s", where, field, g.Value, got, want)
				}
			}
			left = left[count:]
		}
		if len(left) > 0 {
			d.Fatalf("%s: %d documents are in no group", where, len(left))
		}
	}
}

func naiveSum(docs []naiveDoc, field string) string {
	var sum big.Rat
	var others, missing int
	for _, doc := range docs {
		if n, isNumber := new(big.Rat).SetString(doc.get(field)); isNumber {
			sum.Add(&sum, n)
		} else if doc.get(field) == "" {
			missing++
		} else {
			others++
		}
	}
	return fmt.Sprint(len(docs), &sum, others, missing)
}

func describeSum(g api.Group, field string) string {
	sum, _ := new(big.Rat).SetString(g.Sum[field].String())
	return fmt.Sprint(g.Count, sum, g.NotNumbers[field], g.Missing[field])
}

// scribbleOddly adds long values, numbers that floats confuse, and deadlines.
func (d *depot) scribbleOddly(rng *rand.Rand, count int) {
	d.scribble(rng, count)
	odd := append([]string{`0.1`, `0.2`, `9007199254740992`, `9007199254740993`}, rising[7:]...)
	var edits []api.Edit
	for range count / 5 {
		doc := fmt.Appendf(nil, `{%q:%s}`, []string{"ship", "tons", "note"}[rng.IntN(3)], odd[rng.IntN(len(odd))])
		edits = append(edits, api.Edit{Op: api.Patch, Key: fmt.Sprintf("m/%05d", rng.IntN(400)), Doc: doc, TTL: []api.TTL{"", "", "24h"}[rng.IntN(3)]})
	}
	d.must(d.Client.Batch(d.Context(), edits))
}

func TestSortsAndTotalsEqualNaiveOnesThroughAnOutageAndEpochs(t *testing.T) {
	t.Parallel()
	a, b, c := nodetest.Three(t)
	alpha, gamma := newDepot(t, a), newDepot(t, c)
	rng := rand.New(rand.NewPCG(7, 8))
	check := func(d *depot) {
		t.Helper()
		d.checkSorts(rng, false) // at once, whatever state the indexes are in
		d.checkTotals()
		d.awaitIndexes(2)
		d.checkSorts(rng, true)
		d.checkTotals()
	}
	alpha.scribbleOddly(rng, 1000)
	alpha.declare("by-ship", "ship", "tons")
	alpha.declare("by-moves", "moves")
	check(alpha)
	for range 2 {
		nodetest.Converge(t, a, c)
		a.Stop()
		b.Stop()
		gamma.scribbleOddly(rng, 200)
		check(gamma)
		c.Stop()
		a.Start()
		b.Start()
		nodetest.Converge(t, a, b)
		alpha.must(nil, a.Client.Vouch(t.Context(), "alpha"))
		alpha.must(nil, b.Client.Vouch(t.Context(), "beta"))
		nodetest.Converge(t, a, b)
		for range 2 {
			alpha.scribbleOddly(rng, 200)
			alpha.must(alpha.Client.Compact(t.Context()))
			check(alpha)
		}
		c.Start()
		nodetest.Converge(t, a, c)
		nodetest.Converge(t, b, c)
		check(gamma)
	}
}

func TestSortsAreRightWhileTheIndexLagsOrIsUnusable(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	rng := rand.New(rand.NewPCG(9, 10))
	d.declare("by-ship", "ship", "tons")
	d.declare("by-moves", "moves")
	d.scribbleOddly(rng, 1000)
	d.must(d.Client.Compact(t.Context()))
	d.awaitIndexes(2)
	thaw, err := d.Node.Hang()
	d.must(nil, err)
	defer thaw()
	for range 4 {
		d.scribbleOddly(rng, 100)
		d.checkSorts(rng, true)
		d.checkTotals()
	}
	d.Node.MissChanges()
	d.scribbleOddly(rng, 100)
	d.checkSorts(rng, false)
	if _, indexed := d.sortedKeys(api.Search{Prefix: "m/", Sort: []string{"moves"}}); indexed {
		t.Error("an index that has missed changes was used")
	}
}

func TestASortsCursorOutlastsEpochsRestartsAndItsIndex(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.fill(60, func(i int) string { return fmt.Sprintf(`{"tons":%d,"ship":%d}`, i*7%4, i*13%60) })
	d.declare("by-tons", "tons")
	q := api.Search{Prefix: "m/", Sort: []string{"tons"}, Limit: 10}
	want := naiveSort(d.scan(), q)
	var got []string
	for _, between := range []func(){
		func() { d.must(d.Client.Compact(t.Context())) },
		func() { d.must(d.Client.Delete(t.Context(), got[len(got)-1])) },
		func() { d.Stop(); d.Start() },
		func() { d.declare("by-tons", "tons", "ship"); d.awaitIndexes(1) },
		func() { other := d.Join("beta"); nodetest.Converge(t, d.Depot, other); d = newDepot(t, other) },
	} {
		page, err := d.Client.QueryPage(t.Context(), q)
		d.must(nil, err)
		for _, doc := range page.Docs {
			got = append(got, doc.Key)
		}
		q.After = *page.Next
		between()
	}
	if rest, _ := d.sortedKeys(q); !slices.Equal(append(got, rest...), want) {
		t.Errorf("got %v and then %v, want %v", got, rest, want)
	}
}

func TestASortedPageDoesBoundedWork(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.fill(12_000, func(i int) string { return fmt.Sprintf(`{"n":%d,"x":%d}`, -i, i) })
	d.declare("by-n", "n")
	d.awaitIndexes(1)
	q := api.Search{Prefix: "m/", Where: []byte(`{"x":0}`), Sort: []string{"n"}}
	var pages []int
	for more := true; more; {
		page, err := d.Client.QueryPage(t.Context(), q)
		d.must(nil, err)
		if pages, more = append(pages, len(page.Docs)), page.Next != nil; more {
			q.After = *page.Next
		}
	}
	if !slices.Equal(pages, []int{0, 0, 1}) {
		t.Errorf("the pages have %v documents", pages)
	}
}

// Each batch moves a ton from one document to another, so every view has the same sum.
func TestTotalsComeFromOneView(t *testing.T) {
	t.Parallel()
	const docs = 12_000 // several turns' worth
	d := newDepot(t, nodetest.Found(t))
	d.fill(docs, func(int) string { return `{"tons":1}` })
	done := make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 200 && err == nil; i++ {
			_, err = d.Client.Batch(t.Context(), []api.Edit{
				{Op: api.Increment, Key: fmt.Sprintf("m/%05d", i), Doc: []byte(`{"tons":-1}`)},
				{Op: api.Increment, Key: fmt.Sprintf("m/%05d", docs-1-i), Doc: []byte(`{"tons":1}`)},
			})
		}
		done <- err
	}()
	for more := true; more; more = len(done) == 0 {
		totals, err := d.Client.Totals(t.Context(), api.TotalsQuery{Sum: []string{"tons"}})
		if err != nil || totals.Groups[0].Sum["tons"] != "12000" {
			t.Errorf("got %+v, %v", totals, err)
			break
		}
	}
	d.must(nil, <-done)
}

func TestSortsAndTotalsShowZonesAndLeaveOutWhatHasExpired(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.must(d.Client.PutIndex(t.Context(), "by-n", api.IndexSpec{Fields: []string{"n"}}))
	d.must(d.Node.OpenZone(t.Context(), "alpha", false))
	d.put("@home/alpha/a", `{"n":4}`)
	d.put("z", `{"n":1}`)
	for _, key := range []string{"@home/alpha/b", "y"} {
		d.must(d.Client.Put(t.Context(), key, json.RawMessage(`{"n":2}`), client.TTL(time.Second)))
	}
	nodetest.Eventually(t, "both expire", func() bool {
		page, err := d.Client.ScanPage(t.Context(), api.Query{})
		return err == nil && len(page.Docs) == 2
	})
	for range 2 {
		keys, _ := d.sortedKeys(api.Search{Sort: []string{"n"}})
		totals, err := d.Client.Totals(t.Context(), api.TotalsQuery{Sum: []string{"n"}})
		if d.must(nil, err); !slices.Equal(keys, []string{"z", "@home/alpha/a"}) || totals.Groups[0].Sum["n"] != "5" {
			t.Errorf("got %q and %+v", keys, totals)
		}
		d.awaitIndexes(1)
	}
}
