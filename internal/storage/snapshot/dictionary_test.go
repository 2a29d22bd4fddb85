package snapshot

import (
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The two ends of a delta have seen different deltas before it.
func TestADictionaryForgetsTheLastDelta(t *testing.T) {
	p := &primer{writers: []clock.Dot{{}, {Writer: 1, Seq: 9}}, positions: map[clock.WriterID]int{0: 0, 1: 1}}
	var used, fresh dictionary
	used.start(p)
	for writer := range clock.WriterID(3) {
		used.saw(used.find(writer), 0, &crdt.Entry{Writer: writer, Seq: 5, Time: 1000}, 1, &fieldContext{})
	}
	used.start(p)
	fresh.start(p)
	for i := range used.writers {
		if w := &used.writers[i]; len(w.samples) == 0 {
			w.samples = nil
		}
	}
	if used.seen = nil; !reflect.DeepEqual(used, fresh) {
		t.Errorf("it is left with %+v", used)
	}
}
