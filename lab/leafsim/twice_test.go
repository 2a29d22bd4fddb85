package leafsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// A busy field is overwritten across the cut, so no leaf has exactly the epoch's changes. The one with every key must fetch that field's range, and the last.
func TestAnEpochDoesNotSendALeafItsLongValuesAgain(t *testing.T) {
	t.Parallel()
	const docs, docBytes = 40, 40_000
	s := newSwarm(t, 1, simnet.Config{TickEvery: 50 * time.Millisecond})
	s.layout = snapshot.Layout{BlockBytes: 16 << 10, RangeBytes: 100 << 10}
	s.found(3)
	whole, partial := s.addLeaf("whole", simnet.LEO, 0), s.addLeaf("partial", simnet.LEO, 0).enroll([]string{"file/"}, []string{"file/"})
	s.converge()
	for i := range docs {
		[]*depot{s.hubs[0], whole, partial}[i%3].write(api.Put, fmt.Sprint("file/", i), `{"b":"`+s.noise(docBytes)+`"}`)
		s.Run(time.Second)
	}
	s.converge()
	isBusy := true
	var tick func()
	tick = func() {
		if isBusy {
			s.hubs[1].write(api.Put, "busy", fmt.Sprintf(`{"at":%d}`, s.Elapsed()))
			s.After(100*time.Millisecond, tick)
		}
	}
	tick()
	s.Run(3 * time.Second)
	whole.Received, partial.Received = simnet.Traffic{}, simnet.Traffic{}
	s.compact()
	isBusy = false
	s.converge()
	if all := int64(docs * docBytes); whole.Received.Total() > all/4 || partial.Received.Total() > all/100 {
		s.fatalf("of %d bytes, the leaves were sent %d and %d again", all, whole.Received.Total(), partial.Received.Total())
	}
}
