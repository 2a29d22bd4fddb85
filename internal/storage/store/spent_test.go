package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// spender is a depot that claims and releases keys, with another that hears of it only when told.
type spender struct {
	*siftSwarm
	away, home *paired
	listed     []string
}

func newSpender(t *testing.T, seed uint64) *spender {
	s := newSiftSwarm(t, seed, new(siftCases))
	return &spender{siftSwarm: s, away: s.depots[0], home: s.depots[1]}
}

// book makes one write for each word. In that, +k claims a key, ~k renews it and -k releases it; =k patches it with no condition.
func (b *spender) book(d *paired, words string) {
	for _, word := range strings.Fields(words) {
		var edits []api.Edit
		for ; word != ""; word = word[2:] {
			b.values++
			doc := fmt.Appendf(nil, `{"n":"booking %d"}`, b.values)
			e := map[byte]api.Edit{
				'+': {Op: api.Put, Doc: doc, IfAbsent: true}, '~': {Op: api.Patch, Doc: doc, IfMatch: "*"},
				'-': {Op: api.Delete, IfMatch: "*"}, '=': {Op: api.Patch, Doc: doc},
			}[word[0]]
			e.Key = "berth/" + word[1:2]
			edits = append(edits, e)
		}
		b.now = b.now.Add(time.Second)
		_, err := d.Write(edits, "")
		noError(b.t, err)
	}
}

// siftSpent makes some more writes while the documents are being listed.
func (b *spender) siftSpent(meanwhile string) (txns int) {
	w := b.away.Writer()
	txns, err := b.away.SiftSpent(b.t.Context(), clock.Dot{Writer: w, Seq: b.away.Seq(w)}, func(docs []store.Spent) error {
		for _, doc := range docs {
			b.listed = append(b.listed, doc.Key+doc.Doc)
		}
		b.book(b.away, meanwhile)
		return nil
	})
	noError(b.t, err)
	return txns
}

// send gives one depot another's changes as runs, and counts their transactions.
func (b *spender) send(from, to *paired) (txns int) {
	for w := from.Writer(); to.Seq(w) < from.Seq(w); {
		runs, err := from.Runs(b.t.Context(), []clock.Dot{{Writer: w, Seq: to.Seq(w)}})
		noError(b.t, errors.Join(err, to.Apply(runs)))
		from.NoteSent(clock.Dot{Writer: w, Seq: runs[0].To})
		txns += len(slices.Collect(crdt.Records(runs[0])))
	}
	return txns
}

func (b *spender) doc(d *paired, key string) api.Doc {
	v, err := d.View()
	noError(b.t, err)
	defer v.Close()
	doc, err := v.Get("berth/" + key)
	noError(b.t, err)
	return doc
}

// held lists the keys that both depots show, which must agree.
func (b *spender) held() (keys string) {
	b.t.Helper()
	for _, key := range siftKeys {
		x, y := b.doc(b.away, key), b.doc(b.home, key)
		if string(x.Doc) != string(y.Doc) || x.Version != y.Version || !slices.Equal(x.Quarantined, y.Quarantined) {
			b.t.Errorf("%s is %+v at its depot, and %+v at the other", key, x, y)
		}
		if x.Doc != nil {
			keys += key
		}
	}
	if x, y := b.away.Undecided(), b.home.Undecided(); x != y {
		b.t.Errorf("the depots judge %d and %d transactions", x, y)
	}
	return keys
}

func TestWhichClaimsAreSpent(t *testing.T) {
	for name, c := range map[string]struct {
		sent, alone, meanwhile, held string
		spent, stay                  int
	}{
		"claimed, renewed and released":     {alone: "+a+b ~a~b -a-b", spent: 3},
		"still held":                        {alone: "+a+b ~a~b", stay: 2, held: "ab"},
		"a batch that is held in part":      {alone: "+a+b -a", stay: 2, held: "b"},
		"claimed again":                     {alone: "+a+b -a-b +a+c", spent: 2, stay: 1, held: "ac"},
		"the claim has been sent":           {sent: "+a+b", alone: "-a-b", stay: 1},
		"after an older one":                {sent: "+a+b", alone: "-a-b +a+c -a-c", spent: 2, stay: 1},
		"between an older one and a newer":  {sent: "+a+b", alone: "-a-b +a+c -a-c +a+b", stay: 4, held: "ab"},
		"edited with no condition":          {alone: "+a+b =a -a-b", stay: 2},
		"its batch writes another document": {alone: "=c +a=c -a", stay: 2, held: "c"},
		"a chain on one key":                {alone: "+a -a +a -a", spent: 2},
		"a chain that goes on meanwhile":    {alone: "+a +b -b", meanwhile: "-a", spent: 1, stay: 1},
		"a released chain goes on no more":  {alone: "+a -a +b -b", meanwhile: "+a", spent: 2, stay: 1, held: "a"},
		"claimed again meanwhile":           {sent: "+a+b -a-b", alone: "+a+b -a-b +c -c", meanwhile: "+a+b", spent: 1, stay: 3, held: "ab"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newSpender(t, 1)
			b.book(b.away, c.sent)
			b.send(b.away, b.home)
			b.book(b.away, c.alone)
			spent := b.siftSpent(c.meanwhile)
			if stay, held := b.send(b.away, b.home), b.held(); spent != c.spent || stay != c.stay || held != c.held {
				t.Errorf("%d were spent and %d sent, and %q are held", spent, stay, held)
			}
		})
	}
}

func TestASpentClaimIsListedAndMeetsNoRival(t *testing.T) {
	b := newSpender(t, 1)
	b.book(b.home, "+a")
	b.book(b.away, "+a+b ~a~b -a-b")
	b.siftSpent("")
	b.send(b.away, b.home)
	b.send(b.home, b.away)
	noError(t, b.away.Sync())
	b.away.crash()
	if want := []string{`berth/a{"n":"booking 4"}`, `berth/b{"n":"booking 5"}`}; !slices.Equal(b.listed, want) {
		t.Errorf("it listed %q", b.listed)
	}
	if a := b.doc(b.away, "a"); b.held() != "a" || len(a.Quarantined) > 0 {
		t.Errorf("it shows %+v", a)
	}
}

// A copy of the disk may pass on a claim that its original goes on to release, and to sift.
func TestASiftReleasesASpentClaimThatHasLeftAfterAll(t *testing.T) {
	for _, inAnEpoch := range []bool{false, true} {
		b := newSpender(t, 1)
		b.book(b.away, "+a+b")
		noError(t, b.home.Apply(b.away.TakeOwn()))
		if inAnEpoch {
			noError(t, b.home.depot.compact())
		}
		b.book(b.away, "-a-b")
		if b.siftSpent("") != 2 || b.send(b.away, b.home) != 0 {
			t.Fatal("they were not spent")
		}
		for range 2 {
			if held := b.held(); held != "" {
				t.Errorf("%q are held", held)
			}
			noError(t, b.home.depot.compact())
		}
		b.book(b.home, "+a")
	}
}

// The depot that sifts changes its verdicts in place, and the other works them out afresh.
func TestSiftingSpentClaimsLeavesTheVerdictsOfAFreshReplay(t *testing.T) {
	spent := 0
	for seed := range *siftHistories {
		b, rng := newSpender(t, seed), rand.New(rand.NewPCG(seed, 1))
		anyWrite := func(d *paired) (word string) {
			for _, i := range rng.Perm(3)[:1+rng.IntN(2)] {
				verb := "+"
				if b.doc(d, siftKeys[i]).Doc != nil {
					verb = []string{"-", "-", "-", "-", "~"}[rng.IntN(5)]
				}
				word += verb + siftKeys[i]
			}
			return word
		}
		for range 30 {
			b.now = b.now.Add(-time.Duration(rng.IntN(1100)) * time.Millisecond)
			switch n := rng.IntN(20); {
			case n < 12:
				b.book(b.away, anyWrite(b.away))
			case n < 17:
				spent += b.siftSpent(anyWrite(b.away))
			case n < 19:
				b.book(b.home, anyWrite(b.home))
			default:
				b.send(b.home, b.away)
			}
		}
		b.send(b.away, b.home)
		b.send(b.home, b.away)
		if b.held(); t.Failed() {
			t.Fatal("seed", seed)
		}
	}
	if spent == 0 {
		t.Error("none was spent")
	}
}

// A log repeats them too, when the node starts.
func TestASpentClaimThatComesAgainIsNotJudged(t *testing.T) {
	b := newSpender(t, 1)
	b.book(b.away, "+a+b -a-b")
	again := b.away.TakeOwn()
	b.siftSpent("")
	b.send(b.away, b.home)
	noError(t, b.home.Apply(again))
	b.held()
}

func TestASiftOfSpentClaimsHasNoOtherDocumentReadAfresh(t *testing.T) {
	b := newSpender(t, 1)
	for i := range 2000 {
		_, err := b.away.Write([]api.Edit{putIfFree(fmt.Sprint("booking/", i), `{}`), plainEdit(api.Increment, "total", `{"n":1}`)}, "")
		noError(t, err)
	}
	for range 2 {
		if b.book(b.away, "+a -a"); b.siftSpent("") == 0 {
			t.Fatal("the claim was not spent")
		}
	}
	v, err := b.away.View()
	noError(t, err)
	defer v.Close()
	var before, cached, whole runtime.MemStats
	runtime.ReadMemStats(&before)
	doc, err := v.Get("total")
	runtime.ReadMemStats(&cached)
	_, wholeErr := v.Entries("total")
	runtime.ReadMemStats(&whole)
	noError(t, errors.Join(err, wholeErr))
	if read, history := cached.TotalAlloc-before.TotalAlloc, whole.TotalAlloc-cached.TotalAlloc; string(doc.Doc) != `{"n":2000}` || read > history/2 {
		t.Errorf("to read %s took %d bytes, and its whole history %d", doc.Doc, read, history)
	}
}
