package store_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/steps"
)

func (d *depot) edit(op api.Op, doc string, ifMatch api.Condition) error {
	_, err := d.Write([]api.Edit{{Op: op, Key: "a", Doc: []byte(doc), IfMatch: ifMatch}}, "")
	return err
}

func (d *depot) shows(key string) string {
	v, err := d.View()
	noError(d.t, err)
	defer v.Close()
	doc, err := v.Get(key)
	noError(d.t, err)
	return string(doc.Doc)
}

func TestABatchOfSmallEditsResolvesAWideDocumentOnce(t *testing.T) {
	t.Parallel()
	steps.Linear(t, 120, func(n int) {
		for _, like := range []api.Edit{{Op: api.Patch}, {Op: api.Increment}, {Op: api.Patch, IfMatch: "*"}} {
			op, d := like.Op, newDepot(t, 1)
			noError(t, d.edit(api.Put, `{"boxes":`+wideDoc(10*n, "1")+`}`, ""))
			var edits []api.Edit
			for i := range n {
				edits = append(edits, api.Edit{Op: op, Key: "a", IfMatch: like.IfMatch, Doc: fmt.Appendf(nil, `{"boxes":{"new%d":1},"n":1}`, i)}, api.Edit{Op: op, Key: "b", Doc: []byte(`{"n":1}`)})
			}
			_, err := d.Write(edits, "")
			noError(t, err)
			if got := strings.Count(d.shows("a"), "new"); got != n {
				t.Errorf("%d of %d edits show", got, n)
			}
		}
	})
}

func TestPatchesAndIncrementsInTurnResolveAWideDocumentOnce(t *testing.T) {
	t.Parallel()
	steps.Linear(t, 120, func(n int) {
		d := newDepot(t, 1)
		noError(t, d.edit(api.Put, `{"set":`+wideDoc(10*n, "1")+`}`, ""))
		var edits []api.Edit
		for i := range n {
			edits = append(edits, api.Edit{Op: api.Patch, Key: "a", Doc: fmt.Appendf(nil, `{"set":{"new%d":1}}`, i)}, api.Edit{Op: api.Increment, Key: "a", Doc: []byte(`{"n":1}`)})
		}
		_, err := d.Write(edits, "")
		noError(t, err)
		d.wantCount("a", n)
	})
}

func TestCombinedEditsDoWhatTheyWouldInTurn(t *testing.T) {
	t.Parallel()
	bodies := map[api.Op][]string{
		api.Patch:     {`{}`, `{"x":1}`, `{"x":null}`, `{"x":{}}`, `{"x":{"p":2}}`, `{"x":{"p":null,"q":3}}`, `{"x":{"p":{"r":4}}}`, `{"y":"text"}`, `{"y":5}`},
		api.Increment: {`{"x":1}`, `{"y":2}`, `{"x":{"p":3}}`, fmt.Sprintf(`{"z":%d}`, math.MaxInt64)},
	}
	together, apart := newDepot(t, 1), newDepot(t, 1)
	noError(t, errors.Join(together.edit(api.Put, wideDoc(1024, "0"), ""), apart.edit(api.Put, wideDoc(1024, "0"), "")))
	rng := rand.New(rand.NewPCG(1, 1))
	for round := range 80 {
		var edits []api.Edit
		var refusal error
		for len(edits) < 5 && refusal == nil {
			op := []api.Op{api.Patch, api.Increment}[rng.IntN(2)]
			if len(edits) > 0 && rng.IntN(4) > 0 {
				op = edits[len(edits)-1].Op
			}
			doc := bodies[op][rng.IntN(len(bodies[op]))]
			condition := []api.Condition{"", "", "", "*", "*", "*", "*", "*", "*", "stale"}[rng.IntN(10)*(round%2)]
			edits, refusal = append(edits, api.Edit{Op: op, Key: "a", Doc: []byte(doc), IfMatch: condition}), apart.edit(op, doc, condition)
		}
		_, err := together.Write(edits, "")
		if (err == nil) != (refusal == nil) {
			t.Fatalf("%v: together they gave %v, and apart %v", edits, err, refusal)
		}
		if err != nil && len(edits) > 1 {
			_, err = together.Write(edits[:len(edits)-1], "")
			noError(t, err)
		}
		if got, want := together.shows("a"), apart.shows("a"); got != want {
			t.Fatalf("%v: got …%s, want …%s", edits, got[len(got)-60:], want[len(want)-60:])
		}
		noError(t, errors.Join(together.edit(api.Patch, `{"z":null}`, ""), apart.edit(api.Patch, `{"z":null}`, "")))
	}
}

func TestAPutIsMeasuredAsItWillBeRead(t *testing.T) {
	d := newDepot(t, 1)
	doc := `{"` + strings.Repeat(`\n`, crdt.MaxDocBytes/4) + `":1}`
	if err := d.edit(api.Put, doc, ""); api.CodeOf(err) != api.CodeTooLarge || len(d.Oversized()) > 0 {
		t.Errorf("the put gave %.100v, and these are too large: %q", err, d.Oversized())
	}
	if _, err := crdt.Import([]byte(doc), founder, 1); !errors.Is(err, crdt.ErrTooLarge) {
		t.Errorf("an import gave %.100v", err)
	}
}

func TestTheMarksOfRemovedFieldsRaiseAnAlarmAndHaveALimit(t *testing.T) {
	const nameBytes, limit = 1_000_000, crdt.ManyLeftovers + 1<<20
	store.LowerLimits(t, limit)
	for op, condition := range map[api.Op]api.Condition{api.Increment: "", api.Patch: "*"} {
		d, names := newDepot(t, 1), 0
		addAndRemove := func(count int) error {
			var edits []api.Edit
			for range count {
				names++
				name := fmt.Sprint(names, strings.Repeat("n", nameBytes))
				edits = append(edits, api.Edit{Op: op, Key: "a", Doc: []byte(`{"` + name + `":1}`), IfMatch: condition},
					api.Edit{Op: api.Patch, Key: "a", Doc: []byte(`{"` + name + `":null}`)})
			}
			_, err := d.Write(edits, "")
			return err
		}
		wantAlarm := func(want bool) {
			t.Helper()
			if doc := d.shows("a"); doc != `{}` || len(d.Littered()) > 0 != want {
				t.Fatalf("%s: after %d names it shows %.20s, and these are littered: %q", op, names, doc, d.Littered())
			}
		}
		noError(t, addAndRemove(crdt.ManyLeftovers/nameBytes))
		wantAlarm(false)
		noError(t, errors.Join(addAndRemove(1), d.compact()))
		wantAlarm(true)
		noError(t, addAndRemove(limit/nameBytes+1-names))
		if err := addAndRemove(1); api.CodeOf(err) != api.CodeTooLarge {
			t.Errorf("%s: past the limit it gave %.100v", op, err)
		}
		_, err := d.Write([]api.Edit{{Op: api.Delete, Key: "a"}, {Op: api.Put, Key: "a", Doc: []byte(`{}`)}}, "")
		noError(t, errors.Join(err, addAndRemove(1)))
		wantAlarm(false)
	}
}
