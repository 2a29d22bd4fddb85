package bench

import (
	"encoding/json"
	"testing"

	"github.com/tidewater-freight/tideline/lab/workload"
)

func TestBookCatchesWrongAnswers(t *testing.T) {
	work, err := workload.New(workload.Spec{Name: "freight", Seed: 1, Depots: 3, Docs: 100, Rate: 10})
	if err != nil {
		t.Fatal(err)
	}
	doc := work.Write(1, 0).Doc
	weight := func(v workload.Value) []workload.Write {
		return []workload.Write{{Op: workload.Patch, Doc: doc, Set: [workload.Fields]workload.Value{workload.Weight: v}}}
	}
	acknowledge := func(b *book, writes []workload.Write) {
		b.begin(writes)
		b.end(writes, true)
	}
	overlap := func(b *book) {
		b.begin(weight(198))
		acknowledge(b, weight(196))
		b.end(weight(198), true)
	}

	// Each case starts from weight 200 and moves 3, written by the document's owner.
	for name, c := range map[string]struct {
		then   func(*book)
		answer map[string]any // how it differs from that; nil removes a field
		broken Rule
	}{
		"as written":              {},
		"a visitor's value":       {answer: map[string]any{"weight": 201}},
		"a visitor's increments":  {answer: map[string]any{"moves": 4}},
		"a patch still in flight": {then: func(b *book) { b.begin(weight(198)) }, answer: map[string]any{"weight": 198}},
		"patches that overlapped": {then: overlap, answer: map[string]any{"weight": 196}},
		"a write never answered":  {then: func(b *book) { b.begin(weight(198)); b.end(weight(198), false) }},

		"a lost patch":                  {answer: map[string]any{"weight": 198}, broken: ReadYourWrites},
		"a lost patch after an overlap": {then: func(b *book) { overlap(b); acknowledge(b, weight(2)) }, broken: ReadYourWrites},
		"a lost patch in one batch":     {then: func(b *book) { acknowledge(b, append(weight(200), weight(2)...)) }, broken: ReadYourWrites},
		"a lost increment":              {answer: map[string]any{"moves": 2}, broken: ReadYourWrites},
		"a lost delete":                 {then: func(b *book) { acknowledge(b, []workload.Write{{Op: workload.Delete, Doc: doc}}) }, broken: ReadYourWrites},
		"a lost field":                  {answer: map[string]any{"slot": nil}, broken: NothingLost},
		"damaged text":                  {answer: map[string]any{"notes": "x"}, broken: NothingLost},
		"a value from nowhere":          {answer: map[string]any{"status": "sunk"}, broken: NothingInvented},
		"a field from nowhere":          {answer: map[string]any{"extra": 1}, broken: NothingInvented},
	} {
		b := newBook(work, int(doc.Depot))
		acknowledge(b, append(weight(200), workload.Write{Op: workload.Increment, Doc: doc, By: 3}))
		if c.then != nil {
			c.then(b)
		}
		var answer map[string]any
		json.Unmarshal(work.AppendDocument(nil, doc), &answer)
		answer["weight"], answer["moves"] = 200, 3
		for field, value := range c.answer {
			answer[field] = value
			if value == nil {
				delete(answer, field)
			}
		}
		body, _ := json.Marshal(answer)
		var broken Rule
		if _, flaw := b.check(doc, body, b.now()); flaw != nil {
			broken = flaw.rule
		}
		if broken != c.broken {
			t.Errorf("%s: broke %q, want %q", name, broken, c.broken)
		}
	}
	if _, flaw := newBook(work, 0).check(doc, nil, 0); flaw == nil {
		t.Error("a lost document passed")
	}
}
