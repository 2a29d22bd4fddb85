//go:build !race

package overlay

import (
	"testing"

	"github.com/tidewater-freight/tideline/lab/steps"
)

// A change to shared keys is merged two or three times in an epoch. It takes about 200 statements, and 240 if its entries are decoded.
func TestTheCostOfMergingSharedKeys(t *testing.T) {
	const tables, callsPerTable, most = 5, 20, 235
	if order := steps.Order(); order != "" {
		o, w := openEmpty(t, Options{}), newWorkload(3000, func(w *workload, _ int) (int, int) { return 0, w.rank() })
		for range tables {
			for range callsPerTable - 1 {
				must(t, o.Apply(w.spans()))
			}
			flushOne(t, o, w.spans()...)
		}
		if order == "merge" {
			if must(t, o.Merge(t.Context())); o.Stats().Tables != 2 {
				t.Fatalf("the merge left %d tables", o.Stats().Tables)
			}
		}
		return
	}
	counter := steps.Build(t)
	each := (counter.Statements("merge") - counter.Statements("flush")) / ((tables - 1) * callsPerTable * spansPerCall)
	if t.Logf("%d statements for each change", each); each > most {
		t.Errorf("the limit is %d", most)
	}
}
