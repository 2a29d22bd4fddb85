package bench

import (
	"encoding/json"
	"testing"

	"github.com/tidewater-freight/tideline/lab/workload"
)

var smallSpec = workload.Spec{Name: "freight", Seed: 1, Depots: 3, Docs: 100, Rate: 10}

func TestCheckCatchesWrongAnswers(t *testing.T) {
	work, err := workload.New(smallSpec)
	if err != nil {
		t.Fatal(err)
	}
	depot, doc := NewDepot(work, nil, &Bookmark{Depot: 1}), workload.Doc{Depot: 1, Number: 5}
	wrote := expectation{added: 3}
	wrote.set[workload.Weight] = 200

	for name, c := range map[string]struct {
		change map[string]any // nil values remove
		want   expectation
		racing bool
		ok     bool
	}{
		"as written":                {want: wrote, ok: true},
		"a visitor's value":         {map[string]any{"weight": 201}, wrote, false, true},
		"a visitor's increments":    {map[string]any{"moves": 4}, wrote, false, true},
		"a patch still in flight":   {map[string]any{"weight": 198}, wrote, true, true},
		"a failed write":            {map[string]any{"weight": 198, "moves": 2}, expectation{added: 3, doubtful: true}, false, true},
		"a lost patch":              {map[string]any{"weight": 198}, wrote, false, false},
		"a patch that was not sent": {nil, expectation{}, false, false},
		"a lost increment":          {map[string]any{"moves": 2}, wrote, false, false},
		"a lost field":              {map[string]any{"slot": nil}, wrote, true, false},
		"a value from nowhere":      {map[string]any{"status": "sunk"}, wrote, true, false},
		"a field from nowhere":      {map[string]any{"extra": 1}, wrote, true, false},
		"damaged text":              {map[string]any{"notes": "x"}, wrote, true, false},
		"a lost delete":             {nil, expectation{deleted: true}, false, false},
	} {
		var fields map[string]any
		if err := json.Unmarshal(work.AppendDocument(nil, doc), &fields); err != nil {
			t.Fatal(err)
		}
		fields["weight"], fields["moves"] = 200, 3
		for field, value := range c.change {
			if fields[field] = value; value == nil {
				delete(fields, field)
			}
		}
		body, _ := json.Marshal(fields)
		if _, err := depot.check(doc, body, c.want, !c.racing); (err == nil) != c.ok {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, err := depot.check(doc, nil, wrote, true); err == nil {
		t.Error("a lost document passed")
	}
}
