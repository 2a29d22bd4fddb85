package compact

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// withSomeAway switches off so many in twenty, and links the rest, as the mesh would.
func withSomeAway(s *swarm, inTwenty int) (present []*depot) {
	for i, d := range s.Members {
		if i%20 < inTwenty {
			d.powerOff()
		} else {
			present = append(present, d)
		}
	}
	for i, d := range present {
		d.compact.SetInTouch(true)
		d.peers = append(d.peers, present[(i+1)%len(present)])
		d.dial(d.peers[len(d.peers)-1].Addr)
	}
	s.Run(2 * time.Minute)
	return present
}

func TestEveryVoterRestartsATenthAtATimeWhileNearlyHalfAreAway(t *testing.T) {
	size := scale(60, 600)
	s := newSwarm(t, 1, size, simnet.LEO, 0)
	present := withSomeAway(s, 9)
	first := present[0]
	t.Logf("%d seats were suspended in %d terms, for %d bytes from each voter", first.compact.Status().Suspended, first.compact.term.Number, s.sum(bytesSent)/len(present))
	if terms := first.compact.term.Number; terms == 0 || terms > 2 {
		t.Errorf("suspending took %d terms", terms)
	}
	began := s.Elapsed()
	for batch := range slices.Chunk(present, size/10) {
		for _, d := range batch {
			if d.powerOff(); d.index%2 == 0 {
				d.fs = memfs.New(1)
			}
			d.restartInTouch()
		}
		s.Await("they have recovered", time.Minute, batch, sure)
	}
	t.Logf("%d terms after %v more, and %d bytes from each voter", first.compact.term.Number, s.Elapsed()-began, s.sum(bytesSent)/len(present))
	first.request()
	s.awaitEpoch(2, time.Minute)

	terms := first.compact.term.Number
	if s.Run(5 * time.Minute); first.compact.term.Number != terms || first.compact.Status().Suspended == 0 {
		t.Errorf("the epoch was followed by %d terms, and leaves %+v", first.compact.term.Number-terms, first.compact.Status())
	}
}

func TestAProposerThatHasYetToMissTheAbsentEndsNoSuspension(t *testing.T) {
	s := newSwarm(t, 1, 14, simnet.LAN, 0)
	present := withSomeAway(s, 4)
	late := present[2]
	late.unnoticed = 2
	present[0].powerOff()
	present[1].powerOff()
	s.AwaitThat("a seat is suspended", time.Minute, func() bool { return late.compact.Status().Suspended > 0 })
	s.AwaitThat("the epoch comes", time.Minute, late.request().given)
	if status := late.compact.Status(); late.compact.parent.Number != 2 || status.Suspended == 0 {
		t.Errorf("epoch %v leaves %+v", late.compact.parent, status)
	}
}

func TestNoSeatIsSuspendedWithoutNeedOrUnawares(t *testing.T) {
	for name, c := range map[string]struct {
		size, away int
		protocol9  bool
	}{"three in ten away": {60, 6, false}, "a small swarm": {9, 4, false}, "an earlier release": {60, 9, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, c.size, simnet.LAN, 0)
			s.protocol9 = c.protocol9
			if first := withSomeAway(s, c.away)[0].compact; first.term.Number > 0 {
				t.Errorf("there were %d terms, which leave %+v", first.term.Number, first.Status())
			}
		})
	}
}
