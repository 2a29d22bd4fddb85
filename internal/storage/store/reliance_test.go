package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func parseChange(t *testing.T, r store.Receipt) []clock.Dot {
	dots, err := front.ParseChange(r.Name())
	noError(t, err)
	return dots
}

// Depots take turns at one document, and each sees all that came before. A reader has what the
// last write's receipt names, and any part of the rest. It must show that write's outcome, or know that it waits.
func TestAReceiptNamesAllThatItsOutcomeRestsOn(t *testing.T) {
	bodies := []string{`{}`, `{"a":1}`, `{"a":2}`, `{"a":1,"b":{"c":1}}`, `{"b":{"c":1,"d":1}}`, `{"b":3}`, `{"a":null}`, `{"b":{"c":null}}`}
	judged := 0
	for seed := range uint64(600) {
		rng, now := rand.New(rand.NewPCG(seed, 0)), time.UnixMilli(1e6)
		open := func(w clock.WriterID) *depot {
			return newDepot(t, seed, writingAs(w), func(c *store.Config) { c.Wall = func() time.Time { return now } })
		}
		depots, reader := []*depot{open(20), open(30), open(40)}, open(50)
		var story []string
		var spans []crdt.Span
		write := func(d *depot, e api.Edit) (store.Receipt, bool) {
			now = now.Add(time.Second)
			receipt, err := d.Write([]api.Edit{e}, "")
			made := d.TakeOwn()
			for _, other := range depots {
				if other != d {
					noError(t, other.Apply(made))
				}
			}
			spans, story = append(spans, made...), append(story, fmt.Sprintf("%s %s: %s", e.Op, e.Doc, receipt.Name()))
			return receipt, err == nil
		}
		edit := func(ops ...api.Op) api.Edit {
			e := api.Edit{Op: ops[rng.IntN(len(ops))], Key: "k", Doc: []byte(bodies[rng.IntN(len(bodies))])}
			if e.Op == api.Increment {
				e.Doc = []byte(`{"a":1}`)
			}
			return e
		}
		for range 1 + rng.IntN(5) {
			write(depots[rng.IntN(3)], edit(api.Put, api.Patch, api.Patch, api.Increment, api.Delete))
		}
		last := edit(api.Put, api.Put, api.Delete, api.Patch)
		if last.Op == api.Patch {
			last.Doc = []byte(`{"a":null,"b":null}`)
		}
		if version := versionAt(t, depots[0]); seed >= 300 && version != "" { // which makes it rest on every field
			last = api.Edit{Op: []api.Op{api.Patch, api.Increment}[seed%2], Key: "k", Doc: []byte(`{"a":3}`), IfMatch: api.Matching(version)}
		}
		receipt, made := write(depots[0], last)
		if !made && last.Op == api.Increment { // the field is no counter
			judged++
			continue
		}

		has := clock.Vector{30: clock.Seq(rng.IntN(4)), 40: clock.Seq(rng.IntN(4))}
		for _, dot := range parseChange(t, receipt) {
			has.Raise(dot)
		}
		for _, span := range spans {
			if has.Covers(clock.Dot{Writer: span.Writer, Seq: span.To}) {
				noError(t, reader.Apply([]crdt.Span{span}))
			}
		}
		want, _ := showing(t, depots[0], receipt)
		got, waits := showing(t, reader, receipt)
		if got != want && !waits {
			t.Fatalf("seed %d: with %v the reader shows %q, and not %q, after\n%s", seed, has, got, want, strings.Join(story, "\n"))
		}
		if !waits {
			judged++
		}
	}
	if judged < 560 {
		t.Errorf("a reader with all that the receipt names had to wait in %d stories of 600", 600-judged)
	}
}

func versionAt(t *testing.T, d *depot) string {
	v, err := d.View()
	noError(t, err)
	defer v.Close()
	doc, err := v.Get("k")
	if noError(t, err); doc.Doc == nil {
		return ""
	}
	return doc.Version
}

func TestAnIncrementRestsOnAnEarlierWritersValue(t *testing.T) {
	d := newDepot(t, 1)
	_, err := d.Write([]api.Edit{{Op: api.Put, Key: "k", Doc: []byte(`{}`)}}, "")
	noError(t, err)
	set, err := d.Write([]api.Edit{{Op: api.Patch, Key: "k", Doc: []byte(`{"n":10}`)}}, "")
	noError(t, err)
	d.crash()
	added, err := d.Write([]api.Edit{{Op: api.Increment, Key: "k", Doc: []byte(`{"n":-3}`)}}, "")
	noError(t, err)
	if !slices.Contains(parseChange(t, added), set.Change) {
		t.Errorf("%s does not rest on %v", added.Name(), set.Change)
	}
}

func showing(t *testing.T, d *depot, receipt store.Receipt) (doc string, waits bool) {
	v, err := d.View()
	noError(t, err)
	defer v.Close()
	for _, dot := range parseChange(t, receipt) {
		w, err := v.Waits(clock.Vector{dot.Writer: dot.Seq}, "k")
		noError(t, err)
		waits = waits || w
	}
	got, err := v.Get("k")
	noError(t, err)
	return string(got.Doc), waits
}

func TestAPutRestsOnWhatItsDepotWroteBeforeARestart(t *testing.T) {
	d := newDepot(t, 1)
	early, err := d.Write([]api.Edit{{Op: api.Put, Key: "k", Doc: []byte(`{"state":"held"}`)}}, "")
	noError(t, err)
	d.crash()
	if _, all := d.AllWrites(); !all.Covers(early.Change) {
		t.Errorf("all of the disk's writes are said to be %v, without %v", all, early.Change)
	}
	// The write is sent again while its receipt is in memory, in the log, and in a file.
	for _, then := range []func(){func() {}, d.crash, d.crash, func() {}} {
		receipt, err := d.Write([]api.Edit{{Op: api.Put, Key: "k", Doc: []byte(`{"state":"held","by":"ada"}`)}}, "once")
		noError(t, err)
		if dots := parseChange(t, receipt); len(dots) != 2 || dots[1] != early.Change {
			t.Fatalf("the put is named %s, though it rests on %v", receipt.Name(), early.Change)
		}
		then()
	}
}

func TestAnEditWaitsWhileItsDocumentsCreationDoes(t *testing.T) {
	first, second, third, reader := newDepot(t, 1), newDepot(t, 2, writingAs(20)), newDepot(t, 3, writingAs(30)), newDepot(t, 4, writingAs(40))
	write := func(d *depot, op api.Op, doc string, to ...*depot) (store.Receipt, []crdt.Span) {
		receipt, err := d.Write([]api.Edit{{Op: op, Key: "k", Doc: []byte(doc)}}, "")
		noError(t, err)
		made := d.TakeOwn()
		for _, other := range to {
			noError(t, other.Apply(made))
		}
		return receipt, made
	}
	write(first, api.Put, `{"ship":"Ada"}`, second, third, reader)
	_, deletion := write(first, api.Delete, "", second, third)
	write(second, api.Put, `{"ship":"Bea"}`, third, reader)
	patch, _ := write(third, api.Patch, `{"paid":true}`, reader)
	patch.RestsOn = "" // the change alone must be enough to tell
	if doc, waits := showing(t, reader, patch); !waits {
		t.Errorf("the patch is said to show in %s", doc)
	}
	noError(t, reader.Apply(deletion))
	if doc, waits := showing(t, reader, patch); waits || doc != `{"paid":true,"ship":"Bea"}` {
		t.Errorf("once the delete has come, the document is %s, and the patch waits: %t", doc, waits)
	}
}

func TestAllWritesStillHasWhatTheyRestOnAfterARestart(t *testing.T) {
	d, other := newDepot(t, 1), newDepot(t, 2, writingAs(20))
	held, err := other.Write([]api.Edit{{Op: api.Put, Key: "k", Doc: []byte(`{"state":"held"}`)}}, "")
	noError(t, err)
	noError(t, d.Apply(other.TakeOwn()))
	_, err = d.Write([]api.Edit{{Op: api.Put, Key: "k", Doc: []byte(`{"state":"held","by":"ada"}`)}}, "")
	noError(t, err)
	d.crash()
	if _, all := d.AllWrites(); !all.Covers(held.Change) {
		t.Errorf("all of the disk's writes are said to need %v, without %v", all, held.Change)
	}
}
