package transfer

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Otherwise a depot whose only neighbour had a passing fault would sit out two of the longest pauses.
func TestDataFromBeforeAPauseDoesNotStartAnother(t *testing.T) {
	world := simnet.NewWorld(1, simnet.Config{})
	host := world.AddNode("a", "10.0.0.1:7000")
	suspects, bad := NewSuspects(host, slog.New(slog.DiscardHandler)), errors.New("bad data")
	before := host.Now()
	world.Run(time.Millisecond)
	suspects.Blame("b", bad)
	world.Run(longestBackOff)

	if suspects.BlameSince(before, "b", bad); suspects.BackedOff("b") {
		t.Error("one fault was punished twice")
	}
	if suspects.BlameSince(host.Now(), "b", bad); !suspects.BackedOff("b") {
		t.Error("a new fault was let pass")
	}
}

// A depot has 60 seconds to catch up once a fault is over, and its only sources may all be suspects.
func TestAPauseLeavesMostOfAMinuteForCatchingUp(t *testing.T) {
	world := simnet.NewWorld(1, simnet.Config{})
	suspects := NewSuspects(world.AddNode("a", "10.0.0.1:7000"), slog.New(slog.DiscardHandler))
	for offence := range 20 {
		suspects.Blame("b", errors.New("bad data"))
		if world.Run(20 * time.Second); suspects.BackedOff("b") {
			t.Fatalf("offence %d is punished for more than a third of the minute", offence+1)
		}
	}
}
