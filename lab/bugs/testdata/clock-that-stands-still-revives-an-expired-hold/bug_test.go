package node_test

import (
	"testing"
	"time"
)

// It grants a hold by a right clock, and is then off for three hours, which its clock does not count.
func TestBugAClockThatStandsStillRevivesNothing(t *testing.T) {
	s := newSwarm(t, 3)
	c := s[2]
	stopAll(s)
	c.startAhead(0)
	c.book("hold", "2h")
	c.startAhead(0)
	s[0].startAhead(3 * time.Hour)
	s[1].startAhead(3 * time.Hour)
	for range 5 { // a correction may take a moment
		compact(s...)
		if _, _, err := s[0].Get(t.Context(), "hold"); err == nil {
			t.Fatal("a hold for two hours shows after three")
		}
		time.Sleep(time.Second)
	}
}
