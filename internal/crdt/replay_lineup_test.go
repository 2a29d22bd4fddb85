package crdt

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A verdict can queue an earlier turn, so the replay may go back while a change is being passed on.
func TestAChangeIsPassedOnThoughEarlierTurnsArePlayedAgain(t *testing.T) {
	r := NewReplay(nil)
	line := lineupOf("k", "")
	turns := make([]turn, 5)
	for i := range turns {
		turns[i] = (&txn{id: clock.Dot{Writer: 1, Seq: clock.Seq(i + 1)}, rank: int64(i + 1)}).turn()
		r.include(line.seats(), turns[i], "", true)
	}
	play := func(i int, holds, stood bool) {
		r.items.Delete(queueList + string(turns[i]))
		r.passOn(place{lineup: line, holds: holds}, "", move{at: turns[i], contended: true, contends: true, stood: stood, stands: true})
	}
	play(2, true, false)
	play(0, true, true)
	play(1, true, true)
	play(2, true, true)
	play(3, false, true) // it holds nothing, so the last can still see the change
	if !r.has(queueList + string(turns[4])) {
		t.Error("the last contender keeps a verdict that took no account of the change")
	}
}
