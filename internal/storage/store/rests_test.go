package store_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// hazards says what a story may have. None has both lags and claims: a depot that lacks the
// rival of a lost claim rightly shows that claim, as it would any write that was concurrent.
type hazards struct{ skew, lags, deadlines, claims bool }

// story is three depots that write to two documents, and a reader that gets some of their changes.
type story struct {
	hazards
	t       *testing.T
	rng     *rand.Rand
	now     time.Time
	depots  []*depot
	reader  *depot
	spans   []crdt.Span
	written []string
}

func newStory(t *testing.T, seed uint64, h hazards) *story {
	s := &story{hazards: h, t: t, rng: rand.New(rand.NewPCG(seed, 0)), now: time.UnixMilli(1e9)}
	open := func(w clock.WriterID) *depot {
		var skew time.Duration
		if h.skew {
			skew = time.Duration(s.rng.IntN(12)-6) * time.Second
		}
		return newDepot(t, seed, writingAs(w), func(c *store.Config) { c.Wall = func() time.Time { return s.now.Add(skew) } })
	}
	s.depots, s.reader = []*depot{open(20), open(30), open(40)}, open(50)
	return s
}

func (s *story) edit(key string, ops ...api.Op) api.Edit {
	bodies := []string{`{}`, `{"a":1}`, `{"a":2}`, `{"a":1,"b":{"c":1}}`, `{"b":{"c":1,"d":1}}`, `{"b":3}`, `{"a":null}`, `{"b":{"c":null}}`, `{"b":{}}`, `{"b":null}`}
	e := api.Edit{Op: ops[s.rng.IntN(len(ops))], Key: key, Doc: []byte(bodies[s.rng.IntN(len(bodies))])}
	if e.Op == api.Increment {
		e.Doc = []byte(`{"a":1}`)
	}
	if s.deadlines && e.Op != api.Delete && s.rng.IntN(3) == 0 {
		e.TTL = []api.TTL{"1500ms", "2500ms", "30s", api.Persist}[s.rng.IntN(4)]
	}
	return e
}

func (s *story) write(d *depot, edits ...api.Edit) (store.Receipt, error) {
	s.now = s.now.Add(time.Second)
	if !s.lags || s.rng.IntN(3) > 0 {
		noError(s.t, d.Apply(s.spans))
	}
	for i := range edits {
		if e := &edits[i]; s.claims && s.rng.IntN(3) == 0 {
			v, err := d.View()
			noError(s.t, err)
			found, err := v.Get(e.Key)
			v.Close()
			noError(s.t, err)
			e.IfMatch, e.IfAbsent = api.Condition(found.Version), found.Doc == nil && e.Op == api.Put
		}
	}
	receipt, err := d.Write(edits, "")
	told, _ := json.Marshal(edits)
	s.spans, s.written = append(s.spans, d.TakeOwn()...), append(s.written, fmt.Sprintf("%s: %s %v", told, receipt.Name(), err))
	return receipt, err
}

// fieldsAsked returns as much of a document as a patch speaks of.
func fieldsAsked(doc, patch any) any {
	members, isObject := doc.(map[string]any)
	asked, merges := patch.(map[string]any)
	if !isObject || !merges {
		return doc
	}
	fields := map[string]any{}
	for name := range asked {
		fields[name] = fieldsAsked(members[name], asked[name])
	}
	return fields
}

func outcomeOf(e api.Edit, shown string) string {
	var doc, patch any
	if e.Op != api.Patch || json.Unmarshal([]byte(shown), &doc) != nil || json.Unmarshal(e.Doc, &patch) != nil {
		return shown
	}
	return fmt.Sprint(fieldsAsked(doc, patch))
}

// The reader has what the last write's receipt names, and any part of the rest. If it would
// count as a copy, or answer a read that names the write, it must show that write's outcome.
func TestADepotThatHasAWriteWholeShowsItsOutcome(t *testing.T) {
	for _, h := range []hazards{{skew: true}, {lags: true, deadlines: true}, {claims: true, deadlines: true}, {claims: true, skew: true}} {
		t.Run(fmt.Sprintf("%+v", h), func(t *testing.T) {
			t.Parallel()
			const stories = 500
			counted := 0
			for seed := range uint64(stories) {
				if newStory(t, seed, h).play(seed) {
					counted++
				}
			}
			if counted < stories*3/4 {
				t.Errorf("the reader counted as a copy in only %d stories of %d", counted, stories)
			}
		})
	}
}

func (s *story) play(seed uint64) (isCopy bool) {
	for range 1 + s.rng.IntN(6) {
		var edits []api.Edit
		for _, key := range [][]string{{"k"}, {"k"}, {"k"}, {"j"}, {"j", "k"}}[s.rng.IntN(5)] {
			edits = append(edits, s.edit(key, api.Put, api.Patch, api.Patch, api.Increment, api.Delete))
		}
		_, _ = s.write(s.depots[s.rng.IntN(3)], edits...) // an increment may find no number
	}
	writer, last := s.depots[0], s.edit("k", api.Put, api.Put, api.Delete, api.Patch, api.Patch)
	receipt, err := s.write(writer, last)
	noError(s.t, err)

	has := clock.Vector{}
	for _, dot := range writer.Clock().Dots() {
		has[dot.Writer] = clock.Seq(s.rng.IntN(int(dot.Seq) + 1))
	}
	named := parseChange(s.t, receipt)
	for _, dot := range named {
		has.Raise(dot)
	}
	for _, span := range s.spans {
		if has.Covers(clock.Dot{Writer: span.Writer, Seq: span.From + 1}) {
			noError(s.t, s.reader.Apply([]crdt.Span{span}))
		}
	}
	want, _ := showing(s.t, writer, receipt)
	got, waits := showing(s.t, s.reader, receipt)
	if isCopy = s.reader.HasWhole(named); outcomeOf(last, got) != outcomeOf(last, want) && (isCopy || !waits) {
		s.t.Fatalf("seed %d: with %v the reader (a copy: %t, waits: %t) shows %q, and not %q, after\n%s",
			seed, has, isCopy, waits, got, want, strings.Join(s.written, "\n"))
	}
	return isCopy
}

// The second depot's clock is ahead, so its value would beat the first's wherever the third's removal has not come.
func TestAValueRestsOnTheRemovalOfALaterOne(t *testing.T) {
	for _, remover := range []int{1, 2} {
		s := newStory(t, 0, hazards{})
		patch := func(by int, doc string) store.Receipt {
			receipt, err := s.write(s.depots[by], api.Edit{Op: api.Patch, Key: "k", Doc: []byte(doc)})
			noError(t, err)
			return receipt
		}
		patch(0, `{}`)
		s.now = s.now.Add(20 * time.Second)
		patch(1, `{"state":"unsafe"}`)
		removal := patch(remover, `{"state":null}`)
		s.now = s.now.Add(-20 * time.Second)
		if receipt := patch(0, `{"state":"held"}`); !strings.Contains(receipt.Name(), removal.Change.String()) {
			t.Errorf("the patch is named %s, though it rests on %v", receipt.Name(), removal.Change)
		}
	}
}

// The epoch holds the document's creation, but not what that builds on. So another depot may have the epoch, and not show the document.
func TestAWriteRestsOnATransactionThatItsEpochLeftWaiting(t *testing.T) {
	d, first, second := newDepot(t, 1), newDepot(t, 2, writingAs(20)), newDepot(t, 3, writingAs(30))
	write := func(by *depot, e api.Edit) store.Receipt {
		e.Key = "k"
		receipt, err := by.Write([]api.Edit{e}, "")
		noError(t, err)
		return receipt
	}
	write(first, api.Edit{Op: api.Put, Doc: []byte(`{}`)})
	late := first.TakeOwn()
	noError(t, second.Apply(late))
	write(second, api.Edit{Op: api.Delete, IfMatch: "*"})
	write(second, api.Edit{Op: api.Put, Doc: []byte(`{"state":"held"}`)})
	noError(t, d.Apply(second.TakeOwn()))
	noError(t, d.compact())
	lacking, err := d.View()
	noError(t, err)
	defer lacking.Close()

	noError(t, d.Apply(late))
	named := parseChange(t, write(d, api.Edit{Op: api.Put, Doc: []byte(`{"state":"held","by":"ada"}`)}))
	if lacking.HasWhole(named[1:]) {
		t.Errorf("a depot with just the epoch has all that %v rests on", named)
	}
}

// A reader has the epoch and the write, but not what the epoch's transaction builds on.
func TestAReadWaitsForATransactionThatItsEpochLeftWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		waiting []api.Edit
		last    string
	}{
		"a field that the put left alone": {[]api.Edit{{Op: api.Delete, Key: "lock", IfMatch: "*"}, {Op: api.Patch, Key: "k", Doc: []byte(`{"state":"held"}`)}}, `{"by":"ada","state":"held"}`},
		"the document's creation":         {[]api.Edit{{Op: api.Delete, Key: "lock", IfMatch: "*"}, {Op: api.Delete, Key: "k"}, {Op: api.Put, Key: "k", Doc: []byte(`{}`)}}, `{"by":"ada"}`},
	} {
		t.Run(name, func(t *testing.T) {
			writer, reader := newDepot(t, 1, writingAs(10)), newDepot(t, 4, writingAs(40))
			first, second := newDepot(t, 2, writingAs(20)), newDepot(t, 3, writingAs(30))
			put := func(by *depot, key, doc string) store.Receipt {
				receipt, err := by.Write([]api.Edit{{Op: api.Put, Key: key, Doc: []byte(doc)}}, "")
				noError(t, err)
				return receipt
			}
			put(first, "lock", `{}`)
			late := first.TakeOwn()
			noError(t, second.Apply(late))
			put(second, "k", `{"state":"free"}`)
			_, err := second.Write(c.waiting, "")
			noError(t, err)
			folded := second.TakeOwn()
			for _, d := range []*depot{writer, reader} {
				noError(t, d.Apply(folded))
				noError(t, d.compact())
			}

			noError(t, writer.Apply(late))
			receipt := put(writer, "k", c.last)
			noError(t, reader.Apply(writer.TakeOwn()))
			if got, waits := showing(t, reader, receipt); !waits {
				t.Errorf("a read after %s does not wait, and shows %s", receipt.Name(), got)
			}
			v, err := reader.View()
			noError(t, err)
			defer v.Close()
			if waits, err := v.WaitsUnder(t.Context(), clock.Vector{second.Writer(): 1}, "k"); !waits || err != nil {
				t.Errorf("a scan after %s does not wait: %v", receipt.Name(), err)
			}
			if _, all := writer.AllWrites(); reader.HasWhole(all.Dots()) {
				t.Errorf("a depot that does not show the write has %v, which is said to be all that the disk's writes need", all)
			}

			noError(t, reader.Apply(late))
			if got, waits := showing(t, reader, receipt); waits || got != c.last {
				t.Errorf("with everything it shows %s, and waits: %t", got, waits)
			}
		})
	}
}
