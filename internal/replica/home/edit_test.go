package home

import (
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

func TestAnEditThatWasInTimeIsInTimeWhenItIsDraftedAgain(t *testing.T) {
	const deadline = 5000
	hold, err := crdt.Import(zone.WithDeadline([]byte(`{}`), deadline, deadline), clock.Dot{Writer: 1, Seq: 1}, 0)
	if err != nil {
		t.Fatal(err)
	}
	for first, want := range map[int64]error{deadline - 1: nil, deadline: errUntidy} {
		edits, err := editsOf([]store.Step{{Key: "@home/a/yard", Op: api.Patch, Doc: []byte(`{}`), TTL: "1h"}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		for _, now := range []int64{first, 2 * deadline} {
			by := crdt.Author{Dot: clock.Dot{Writer: 1, Seq: 2}, Time: now}
			if _, err := edits[0].grant(crdt.NewChange(false), crdt.Resolve(hold, crdt.Committed{1: 1}), by); !errors.Is(err, want) {
				t.Errorf("a renewal that was first drafted at %d gives %v at %d", first, err, now)
			}
		}
	}
}

func TestOnlyPlainEditsOfOneKeyInARowAreCombined(t *testing.T) {
	steps, conditions := make([]store.Step, 12), make([]api.Edit, 12)
	for i := range steps {
		steps[i] = store.Step{Key: "@home/a/yard", Op: api.Patch, Doc: []byte(`{"slot":1}`)}
	}
	conditions[3].IfMatch, steps[6].TTL, steps[9].Key = "*", "1h", "@home/a/crane"
	if edits, err := editsOf(steps, conditions); err != nil || len(edits) != 7 {
		t.Errorf("they are made as %d edits: %v", len(edits), err)
	}
}
