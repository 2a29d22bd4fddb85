package overlay

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// flushEach makes a table for each of one writer's changes, from one to another.
func flushEach(t *testing.T, o *Overlay, first, last clock.Seq) {
	t.Helper()
	for seq := first; seq <= last; seq++ {
		flushOne(t, o, set(1, seq, "1", fmt.Sprintf("%04d", seq)))
	}
}

func tablesOf(o *Overlay) []uint64 {
	v := o.acquire()
	defer v.release()
	return numbers(v.layers)
}

func TestASwapRewritesNothingThatWasMergedDuringItsFold(t *testing.T) {
	o, cut := openEmpty(t, Options{}), clock.Vector{1: 6}
	flushEach(t, o, 1, 6)
	spared := tablesOf(o)
	o.Expect(cut)
	flushEach(t, o, 7, 30)
	must(t, o.Merge(t.Context()))
	merged := tablesOf(o)
	if len(merged) != len(spared)+2 || !slices.Equal(merged[:len(spared)], spared) {
		t.Fatalf("the cut has tables %v, and the merge left %v", spared, merged)
	}
	o.Advance(cut)
	must(t, o.Merge(t.Context()))
	if left := tablesOf(o); !slices.Equal(left, merged[len(spared):]) {
		t.Errorf("the swap turned tables %v into %v", merged, left)
	}
}

// interrupting calls a function whenever a scan looks at its context.
type interrupting struct {
	context.Context
	interrupt func()
}

func (c interrupting) Err() error {
	c.interrupt()
	return c.Context.Err()
}

func TestAFoldEndsAMergeOfItsTables(t *testing.T) {
	o := openEmpty(t, Options{})
	flushEach(t, o, 1, 6)
	before := tablesOf(o)
	if !o.NeedsMerge() {
		t.Fatal("no merge is due")
	}
	must(t, o.Merge(interrupting{t.Context(), func() { o.Expect(clock.Vector{1: 6}) }}))
	if after := tablesOf(o); !slices.Equal(after, before) || o.NeedsMerge() {
		t.Errorf("tables %v became %v; NeedsMerge is %t", before, after, o.NeedsMerge())
	}
}

func TestTablesStayFewThoughFoldsNeverEnd(t *testing.T) {
	o, folds := openEmpty(t, Options{}), clock.Seq(0)
	for seq := clock.Seq(1); seq <= 200; seq++ {
		flushEach(t, o, seq, seq)
		o.Expect(clock.Vector{1: seq})
		must(t, o.Merge(interrupting{t.Context(), func() { folds++; o.Expect(clock.Vector{1: seq, 2: folds}) }}))
		if n := o.Stats().Tables; n > maxSparedTables+1 {
			t.Fatalf("%d tables after %d flushes", n, seq)
		}
	}
}

// A swap leaves a small table in front of those that were merged during its fold.
func TestASmallOldTableDoesNotHaveALargeOneRewritten(t *testing.T) {
	o := openEmpty(t, Options{})
	var keys []string
	for i := range 1000 {
		keys = append(keys, fmt.Sprint(i))
	}
	flushEach(t, o, 1, 1)
	flushOne(t, o, set(1, 2, "1", keys...))
	flushEach(t, o, 3, 5)
	if o.NeedsMerge() {
		t.Error("a merge is due")
	}
}
