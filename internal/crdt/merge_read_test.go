package crdt

import (
	"strconv"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/steps"
)

func TestListingAFieldsConflictsTakesLinearWork(t *testing.T) {
	steps.Linear(t, 150, func(writers int) {
		created := clock.Dot{Writer: 1, Seq: 1}
		entries := []Entry{{Incarnation: created, Kind: Create, Writer: 1, Seq: 1}}
		for w := range writers {
			entries = append(entries, Entry{Incarnation: created, Path: "\x00status", Kind: Value, Writer: clock.WriterID(w + 2), Seq: 1, Time: int64(w), Value: strconv.Itoa(w)})
		}
		if got := len(Resolve(entries, Committed{}).Conflicts()); got != writers-1 {
			t.Fatalf("%d writers left %d conflicts", writers, got)
		}
	})
}
