package crdt

import (
	"fmt"
	"testing"
)

func TestBugAQueueOfIncrementsLosesOneBatch(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.batch(o.home, o.edit("done/32", Put, `{}`, true, 0))
	for n := range 60 {
		o.must(o.away, Increment, `{"n":1}`)
		o.batch(o.away, o.edit(fmt.Sprint("done/", n), Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
	}
	if lost := len(o.heal().Quarantine()); lost > 1 {
		t.Errorf("%d batches with no rival fell", lost-1)
	}
}
