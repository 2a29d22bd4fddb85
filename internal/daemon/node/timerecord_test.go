package node

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const hourMs = int64(time.Hour / time.Millisecond)

var firstChange = clock.Dot{Writer: 1, Seq: 1}

// stoodStill is the record of a node that has made its first change by a clock which seems not to have moved since it stopped.
func stoodStill() *timeRecord {
	r := &timeRecord{ranUntil: hourMs, reading: hourMs}
	r.restart(hourMs)
	r.doubtAfter(clock.Dot{Writer: 1})
	return r
}

func TestAClockThatStoodStillIsDoubtedThroughLaterStarts(t *testing.T) {
	r := stoodStill()
	for _, now := range []int64{2 * hourMs, 5 * hourMs} {
		r.restart(now)
		r.advance(now, true, 0)
	}
	if got, want := r.slowness(firstChange), (crdt.Slowness{Possible: 4 * hourMs}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAnErrorThatHasBeenCheckedStaysAsItIs(t *testing.T) {
	r := stoodStill()
	r.leapt(r.advance(4*hourMs, true, 0), firstChange)
	r.check(firstChange)
	r.leapt(r.advance(5*hourMs, true, 0), firstChange)
	r.restart(hourMs)
	if got, want := r.slowness(firstChange), (crdt.Slowness{Known: 3 * hourMs}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
