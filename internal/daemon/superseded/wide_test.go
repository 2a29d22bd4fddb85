package superseded_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/superseded"
	"github.com/tidewater-freight/tideline/lab/steps"
)

func TestAWideDocumentWithSupersededValuesCostsNoMoreThanItsFields(t *testing.T) {
	steps.Linear(t, 150, func(fields int) {
		s := newSwarm(t)
		gamma := s.gamma.Node
		edit := func(op api.Op, value int) api.Edit {
			slots := map[string]int{}
			for i := range fields {
				slots[fmt.Sprint(i)] = value
			}
			doc, _ := json.Marshal(map[string]any{"slots": slots})
			return api.Edit{Op: op, Key: "yard", Doc: doc}
		}
		wantConflicts := func(want int) {
			doc, _, err := gamma.Get(t.Context(), "yard")
			if err != nil || len(doc.Conflicts) != want {
				t.Fatalf("%d conflicts, want %d: %v", len(doc.Conflicts), want, err)
			}
		}
		s.must(gamma.Write(t.Context(), []api.Edit{edit(api.Put, 1)}, ""))
		for round, op := range []api.Op{api.Put, api.Patch} {
			values := make([]superseded.Value, fields)
			for i := range values {
				values[i] = superseded.Value{Key: "yard", Field: fmt.Sprint("/slots/", i), Value: []byte("0"), Change: fmt.Sprint("1-", round+1)}
			}
			s.must(nil, gamma.Superseded().Add(values))
			wantConflicts(fields)
			s.must(gamma.Write(t.Context(), []api.Edit{edit(op, 2)}, ""))
			wantConflicts(0)
		}
	})
}
