package lists_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
	"github.com/tidewater-freight/tideline/lab/steps"
)

// holdLoop keeps a node from starting any work of its own, until what it returns is called.
func holdLoop(t *testing.T, n *node.Node) (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	go func() { _ = n.Lists().OnLoop(t.Context(), func() { close(held); <-released }) }()
	<-held
	return func() { close(released) }
}

func TestAWideDocumentWithSupersededValuesCostsNoMoreThanItsFields(t *testing.T) {
	steps.Linear(t, 150, func(fields int) {
		s := newSwarm(t)
		s.alpha.Stop()
		s.beta.Stop()
		gamma := s.gamma.Node
		defer holdLoop(t, gamma)() // or it would fold marks, in whichever run lasted long enough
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
			values := make([]segment.Value, fields)
			for i := range values {
				values[i] = segment.Value{Key: "yard", Field: fmt.Sprint("/slots/", i), Value: "0", Change: nodetest.Change(1, round+1)}
			}
			nodetest.Supersede(s, gamma, values...)
			wantConflicts(fields)
			s.must(gamma.Write(t.Context(), []api.Edit{edit(op, 2)}, ""))
			wantConflicts(0)
		}
	})
}

func TestSupersededValuesCountTowardTheSizeOfAPage(t *testing.T) {
	s := newSwarm(t)
	gamma := s.gamma.Node
	const docs = 20
	var values []segment.Value
	for i := range docs {
		key := fmt.Sprintf("k%02d", i)
		s.patch(s.gamma, key, `{"f":0}`)
		values = append(values, segment.Value{Key: key, Field: "/f", Value: `"` + strings.Repeat("x", 1_000_000) + `"`, Change: nodetest.Change(1, 1)})
	}
	nodetest.Supersede(s, gamma, values...)
	query := func(ctx context.Context, q api.Query) (api.Page, error) {
		return gamma.Query(ctx, api.Search{After: q.After, Limit: q.Limit})
	}
	s.must(nil, gamma.PutIndex(t.Context(), "by-f", api.IndexSpec{Fields: []string{"f"}}))
	sorted := func(ctx context.Context, q api.Query) (api.Page, error) {
		return gamma.Query(ctx, api.Search{Sort: []string{"f"}, After: q.After, Limit: q.Limit})
	}
	for _, read := range []func(context.Context, api.Query) (api.Page, error){gamma.Scan, gamma.Conflicts, query, sorted} {
		first, err := read(t.Context(), api.Query{Limit: 100})
		if err != nil || first.Next == nil {
			t.Fatalf("one page has %d documents, each with a megabyte of conflicts: %v", len(first.Docs), err)
		}
		rest, err := read(t.Context(), api.Query{After: *first.Next, Limit: 100})
		if err != nil || rest.Next != nil || len(first.Docs)+len(rest.Docs) != docs {
			t.Errorf("the pages have %d and %d documents: %v", len(first.Docs), len(rest.Docs), err)
		}
	}
}
