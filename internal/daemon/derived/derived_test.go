package derived_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// depot is a node, and a client's copy of "m/" that the node's feed keeps.
type depot struct {
	*testing.T
	*nodetest.Depot
	copy   map[string]string
	cursor string
}

func newDepot(t *testing.T, d *nodetest.Depot) *depot {
	return &depot{T: t, Depot: d, copy: map[string]string{}}
}

func (d *depot) must(_ any, err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

func (d *depot) put(key, doc string) {
	d.Helper()
	d.must(d.Client.Put(d.Context(), key, json.RawMessage(doc)))
}

// fill puts the documents m/00000 and on, a thousand at a time.
func (d *depot) fill(count int, doc func(i int) string) {
	var edits []api.Edit
	for i := range count {
		edits = append(edits, api.Edit{Op: api.Put, Key: fmt.Sprintf("m/%05d", i), Doc: json.RawMessage(doc(i))})
	}
	for batch := range slices.Chunk(edits, api.MaxBatchEdits) {
		d.must(d.Client.Batch(d.Context(), batch))
	}
}

var values = []string{`"Ada"`, `"Adam"`, `"Bea"`, `1`, `1.0`, `7`, `-2.5`, `null`, `true`, `["Ada"]`, `{"x":1}`}

// scribble makes random edits of every kind, inside "m/" and beside it.
func (d *depot) scribble(rng *rand.Rand, count int) {
	value := func() string { return values[rng.IntN(len(values))] }
	var edits []api.Edit
	for range count {
		edit := api.Edit{Op: api.Patch, Key: fmt.Sprintf("%c/%05d", "lmmmmn"[rng.IntN(6)], rng.IntN(400))}
		switch rng.IntN(6) {
		case 0:
			edit.Op = api.Delete
		case 1:
			edit.Op = api.Put
			edit.Doc = fmt.Appendf(nil, `{"ship":%s,"tons":%s}`, value(), value())
		case 2:
			edit.Op = api.Increment
			edit.Doc = []byte(`{"moves":1}`)
		default:
			edit.Doc = fmt.Appendf(nil, `{%q:%s}`, []string{"ship", "tons", "note"}[rng.IntN(3)], value())
		}
		edits = append(edits, edit)
	}
	for batch := range slices.Chunk(edits, 20) {
		d.must(d.Client.Batch(d.Context(), batch))
	}
}

func (d *depot) scan() map[string]string {
	docs := map[string]string{}
	for doc, err := range d.Client.Scan(d.Context(), "m/") {
		d.must(nil, err)
		docs[doc.Key] = string(doc.Doc)
	}
	return docs
}

// pull reads the feed to its end, and returns the keys that it named.
func (d *depot) pull() (keys []string) {
	d.Helper()
	for {
		page, err := d.Client.Changes(d.Context(), "m/", d.cursor, 70)
		d.must(nil, err)
		for _, change := range page.Changes {
			keys = append(keys, change.Key)
			d.copy[change.Key] = string(change.Doc)
			if change.Deleted {
				delete(d.copy, change.Key)
			}
		}
		d.cursor = page.Next
		if !page.More {
			slices.Sort(keys)
			return keys
		}
	}
}

// checkFeed requires the feed to bring the copy level, and to name only what differed.
func (d *depot) checkFeed() {
	d.Helper()
	before := maps.Clone(d.copy)
	named := d.pull()
	if want := d.scan(); !maps.Equal(d.copy, want) {
		d.Fatalf("the copy has %d documents, and differs from the node's %d", len(d.copy), len(want))
	}
	for _, key := range named {
		if before[key] == d.copy[key] {
			d.Errorf("the feed named %s, which is still %q", key, before[key])
		}
	}
}

var selectors = []string{
	`{"ship":"Ada"}`, `{"ship":1,"tons":7}`, `{"ship":{"$in":["Ada",7]},"tons":{"$gte":1}}`, `{"ship":{"$gt":0,"$lte":"Ada"}}`,
	`{"ship":{"$beginsWith":"Ad"},"note":{"$exists":true}}`, `{"ship":"Bea","tons":{"$exists":false}}`, `{"moves":1}`, `{"moves":{"$in":[2,3]}}`,
}

// checkQueries holds each selector's answer, in pages of several sizes, to a scan.
func (d *depot) checkQueries(wantIndex bool) {
	d.Helper()
	docs := d.scan()
	for _, text := range selectors {
		where, _ := selector.Parse([]byte(text))
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(docs)), func(key string) bool {
			matches, _ := where.Matches(new(selector.Meter), []byte(docs[key]))
			return !matches
		})
		for _, limit := range []int{3, 1000} {
			var got []string
			for q := (api.Search{Prefix: "m/", Where: []byte(text), Limit: limit}); ; {
				page, err := d.Client.QueryPage(d.Context(), q)
				d.must(nil, err)
				if wantIndex && page.Index == "" {
					d.Fatalf("%s used no index", text)
				}
				for _, doc := range page.Docs {
					got = append(got, doc.Key)
				}
				if page.Next == nil {
					break
				}
				q.After = *page.Next
			}
			if !slices.Equal(got, want) {
				d.Fatalf("%s in pages of %d:\n got %v\nwant %v", text, limit, got, want)
			}
		}
	}
}

func (d *depot) declare(name string, fields ...string) {
	d.Helper()
	d.must(d.Client.PutIndex(d.Context(), name, api.IndexSpec{Prefix: "m/", Fields: fields}))
}

func (d *depot) awaitIndexes(count int) {
	d.Helper()
	nodetest.Eventually(d.T, "the indexes are ready", func() bool {
		list, err := d.Client.Indexes(d.Context())
		return err == nil && len(list) == count && !slices.ContainsFunc(list, func(x api.Index) bool { return x.State != api.IndexReady })
	})
}

func TestIndexesAndFeedsThroughCompactionsAndRejoins(t *testing.T) {
	t.Parallel()
	a, b, c := nodetest.Three(t)
	alpha, beta, gamma := newDepot(t, a), newDepot(t, b), newDepot(t, c)
	rng := rand.New(rand.NewPCG(1, 2))
	check := func() {
		t.Helper()
		nodetest.Converge(t, a, b)
		nodetest.Converge(t, a, c)
		for _, d := range []*depot{gamma, alpha} {
			d.checkQueries(false) // at once, whatever state the indexes are in
			d.checkFeed()
			d.awaitIndexes(2)
			d.checkQueries(true)
		}
	}
	alpha.scribble(rng, 1000)
	beta.declare("by-ship", "ship", "tons")
	beta.declare("by-moves", "moves")
	check()
	for range 3 {
		beta.scribble(rng, 200)
		check()
		alpha.must(alpha.Client.Compact(t.Context()))
		check()

		// Gamma writes while apart from the others, who compact twice without it.
		a.Stop()
		b.Stop()
		gamma.scribble(rng, 100)
		gamma.checkQueries(true)
		gamma.checkFeed()
		c.Stop()
		a.Start()
		b.Start()
		nodetest.Converge(t, a, b)
		alpha.must(nil, a.Client.Vouch(t.Context(), "alpha"))
		beta.must(nil, b.Client.Vouch(t.Context(), "beta"))
		nodetest.Converge(t, a, b)
		for range 2 {
			alpha.scribble(rng, 200)
			alpha.must(alpha.Client.Compact(t.Context()))
		}
		// Its tables are level with its old view when the rejoin swaps that away.
		a.Stop()
		b.Stop()
		c.Start()
		gamma.awaitIndexes(2)
		gamma.checkFeed()
		a.Start()
		b.Start()
		check()
	}
}

// A hold moves from one document to another in each batch, so every view has the same number.
func TestIndexedPageComesFromOneView(t *testing.T) {
	t.Parallel()
	const docs, held = 600, 5
	alpha := newDepot(t, nodetest.Found(t))
	alpha.fill(docs, func(i int) string { return fmt.Sprintf(`{"held":%t}`, i < held) })
	alpha.declare("by-held", "held")
	beta := newDepot(t, alpha.Join("beta"))
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.awaitIndexes(1)

	ctx, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for _, d := range []*depot{alpha, beta} {
		readers.Go(func() {
			for ctx.Err() == nil {
				page, err := d.Node.Query(ctx, api.Search{Prefix: "m/", Where: []byte(`{"held":true}`), Limit: 100})
				if err == nil && (len(page.Docs) != held || page.Next != nil) {
					t.Errorf("a page by the index %q has %d holds", page.Index, len(page.Docs))
					return
				}
			}
		})
	}
	for i := range docs - held {
		alpha.must(alpha.Client.Batch(ctx, []api.Edit{
			{Op: api.Patch, Key: fmt.Sprintf("m/%05d", i), Doc: []byte(`{"held":false}`)},
			{Op: api.Patch, Key: fmt.Sprintf("m/%05d", i+held), Doc: []byte(`{"held":true}`)},
		}))
		if i%200 == 100 {
			alpha.must(alpha.Client.Compact(ctx))
		}
		if i%20 == 0 {
			beta.pull()
			if holds := len(slices.DeleteFunc(slices.Collect(maps.Values(beta.copy)), func(doc string) bool { return doc != `{"held":true}` })); holds != held {
				t.Fatalf("the feed's copy has %d holds", holds)
			}
		}
	}
}

func TestUnindexedPageDoesBoundedWork(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.fill(12_000, func(i int) string { return fmt.Sprintf(`{"n":%d,"x":0}`, i) })
	q := api.Search{Where: []byte(`{"n":11999}`), Fields: []string{"n"}}
	page, err := d.Client.QueryPage(t.Context(), q)
	if err != nil || len(page.Docs) != 0 || page.Next == nil {
		t.Fatalf("want an empty page that has a next, got %+v, %v", page, err)
	}
	var found []string
	for doc, err := range d.Client.Query(t.Context(), q) {
		d.must(nil, err)
		found = append(found, doc.Key+string(doc.Doc))
	}
	if !slices.Equal(found, []string{`m/11999{"n":11999}`}) {
		t.Errorf("found %v", found)
	}
}

func TestDroppedIndexFreesItsRows(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.fill(10, func(int) string { return `{"n":1}` })
	d.declare("by-n", "n")
	d.awaitIndexes(1)
	if got := d.Node.Keys(); got != 20 {
		t.Fatalf("want a row and an entry for each document, got %d keys", got)
	}
	d.must(nil, d.Client.DeleteIndex(t.Context(), "by-n"))
	nodetest.Eventually(t, "the rows are deleted", func() bool { return d.Node.Keys() == 0 })
}

func (d *depot) wantRefusal(prefix, cursor string, code api.Code) {
	d.Helper()
	if _, err := d.Client.Changes(d.Context(), prefix, cursor, 0); api.CodeOf(err) != code {
		d.Errorf("the cursor %q got %v, want %s", cursor, err, code)
	}
}

func TestCursorLastsAWeekAndTombstonesNoLonger(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	d := newDepot(t, nodetest.Found(t))
	d.fill(3, func(int) string { return `{}` })
	d.pull()
	slow := *d
	slow.copy = maps.Clone(d.copy)
	first := d.cursor
	d.must(d.Client.Delete(t.Context(), "m/00001"))
	d.must(d.Client.Compact(t.Context()))
	d.checkFeed()
	if named := newDepot(t, d.Depot).pull(); len(named) != 2 {
		t.Errorf("a new client was told of %v", named)
	}

	d.must(nil, d.Node.Age(t.Context(), 7*day))
	slow.checkFeed()
	d.must(nil, d.Node.Age(t.Context(), day))
	d.wantRefusal("m/", first, api.CodeCursorGone)
	slow.checkFeed()
	if got := d.Node.Keys(); got != 4 {
		t.Errorf("want two keys for each of two documents, got %d", got)
	}
	d.must(nil, d.Node.Age(t.Context(), 8*day))
	d.wantRefusal("m/", slow.cursor, api.CodeCursorGone)
	nodetest.Eventually(t, "the unread feed is deleted", func() bool { return d.Node.Keys() == 0 })
}

func TestCursorsThatCannotBeServedAreRefused(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.put("m/1", `{}`)
	d.pull()
	d.wantRefusal("m/", "17", api.CodeBadRequest)
	d.wantRefusal("n/", d.cursor, api.CodeBadRequest)
	other := newDepot(t, d.Join("beta"))
	other.pull()
	other.wantRefusal("m/", d.cursor, api.CodeCursorGone)

	// The tables are put back from a copy, and then number other changes alike.
	tables, older := filepath.Join(d.DataDir(), "derived"), filepath.Join(t.TempDir(), "older")
	d.must(nil, os.CopyFS(older, os.DirFS(tables)))
	sound := d.cursor
	d.put("m/2", `{}`)
	d.pull()
	d.Stop()
	d.must(nil, os.RemoveAll(tables))
	d.must(nil, os.CopyFS(tables, os.DirFS(older)))
	d.Start()
	d.put("m/0", `{}`)
	newDepot(t, d.Depot).pull()
	d.wantRefusal("m/", d.cursor, api.CodeCursorGone)
	d.cursor = sound
	if named := d.pull(); !slices.Equal(named, []string{"m/0", "m/2"}) {
		t.Errorf("the cursor from before the copy was told of %v", named)
	}
}

func TestDamagedTablesNeverGiveAWrongAnswer(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.log", "*.ldb"} {
		d := newDepot(t, nodetest.Found(t))
		d.declare("by-ship", "ship", "tons")
		d.declare("by-moves", "moves")
		rng := rand.New(rand.NewPCG(3, 4))
		for range 20 {
			d.scribble(rng, 200)
			d.pull()
		}
		if pattern == "*.ldb" {
			d.Stop()
			d.Start() // which turns the database's log into a table
			d.awaitIndexes(2)
		}
		d.Stop()
		files, _ := filepath.Glob(filepath.Join(d.DataDir(), "derived", pattern))
		content, err := os.ReadFile(files[0])
		d.must(nil, err)
		for i := len(content) / 8; i < len(content)/2; i += 1000 {
			content[i] ^= 1
		}
		d.must(nil, os.WriteFile(files[0], content, 0o600))
		d.Start()
		nodetest.Eventually(t, "the cursor is refused", func() bool {
			d.checkQueries(false)
			_, err := d.Client.Changes(t.Context(), "m/", d.cursor, 0)
			return api.CodeOf(err) == api.CodeCursorGone
		})
		d.awaitIndexes(2)
		d.checkQueries(true)
		newDepot(t, d.Depot).checkFeed()
		if status, _ := d.Client.Status(t.Context()); len(status.Alarms) == 0 {
			t.Errorf("damage to %s raised no alarm", pattern)
		}
	}
}

func TestDocumentsThatReturnWithTheClockAreFoundAtOnce(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.declare("by-ship", "ship", "tons")
	d.declare("by-moves", "moves")
	d.must(d.Client.Put(t.Context(), "m/1", json.RawMessage(`{"ship":"Ada"}`), client.TTL(time.Hour)))
	for range 3 {
		d.SetClock(2 * time.Hour)
		d.Stop()
		d.Start() // which compares the rows with the documents
		d.awaitIndexes(2)
		d.pull()
		d.SetClock(0)
		page, err := d.Node.Query(t.Context(), api.Search{Prefix: "m/", Where: []byte(`{"ship":"Ada"}`), Limit: 10})
		if err != nil || len(page.Docs) != 1 {
			t.Errorf("the query found %d documents by the index %q: %v", len(page.Docs), page.Index, err)
		}
		d.checkFeed()
	}
}

func TestExpiryReachesTheFeedAndTheIndex(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.declare("by-ship", "ship", "tons")
	d.declare("by-moves", "moves")
	d.awaitIndexes(2)
	d.pull()
	for _, restart := range []bool{false, true} {
		d.must(d.Client.Put(t.Context(), "m/1", json.RawMessage(`{"ship":"Ada"}`), client.TTL(time.Second)))
		d.pull()
		if restart {
			d.Stop()
			d.Start()
			d.pull()
		}
		nodetest.Eventually(t, "the hold expires", func() bool { return len(d.scan()) == 0 })
		d.checkQueries(false)
		if d.pull(); len(d.copy) != 0 {
			t.Errorf("the feed has no more to say, yet leaves %v", d.copy)
		}
	}
}

// When a batch loses its claim it falls whole, so documents change that the arriving change does not name.
func TestFallenBatchReachesTheFeedAndTheIndex(t *testing.T) {
	t.Parallel()
	alpha := newDepot(t, nodetest.Found(t))
	alpha.declare("by-ship", "ship", "tons")
	alpha.declare("by-moves", "moves")
	alpha.put("m/manifest", `{"ship":"Ada"}`)
	beta := newDepot(t, alpha.Join("beta"))
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.Stop()
	alpha.must(alpha.Client.Put(t.Context(), "crane", struct{}{}, client.IfAbsent()))
	alpha.Stop()
	beta.Start()
	beta.must(beta.Client.Batch(t.Context(), []api.Edit{
		{Op: api.Put, Key: "crane", Doc: []byte(`{}`), IfAbsent: true},
		{Op: api.Put, Key: "m/slot", Doc: []byte(`{"ship":"Bea"}`)},
		{Op: api.Patch, Key: "m/manifest", Doc: []byte(`{"ship":"Bea"}`)},
	}))
	beta.awaitIndexes(2)
	beta.checkFeed()
	alpha.Start()
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.checkQueries(true)
	if named := beta.pull(); !slices.Equal(named, []string{"m/manifest", "m/slot"}) || len(beta.copy) != 1 {
		t.Errorf("the feed named %v, and leaves %v", named, beta.copy)
	}
}
