package node

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The clock misses three hours, and the node starts ten minutes after the machine. It makes a change, and stops. At its next start the clock is right.
func TestBugAClockThatIsMendedBetweenStartsIsDoubted(t *testing.T) {
	const minute, stopped = 60_000, 1_800_000_000_000
	change := clock.Dot{Writer: 1, Seq: 1}
	r := &timeRecord{ranUntil: stopped, reading: stopped}
	r.restart(stopped+10*minute, true)
	r.advance(stopped+10*minute, true, 0)
	r.doubtAfter(clock.Dot{Writer: change.Writer})
	r.restart(stopped+190*minute, true)
	if r.slowness(change) == (crdt.Slowness{}) {
		t.Error("its deadline is neither postponed nor contested")
	}
}
