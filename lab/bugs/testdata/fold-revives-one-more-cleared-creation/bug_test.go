package crdt

import "testing"

// This is one history of TestAClockThatIsMendedInTwoStepsTakesNoValueBeforeItsTime. The swarm checks every fold.
func TestBugAFoldRevivesNoClearedCreation(t *testing.T) {
	s := newSwarm(t, 5004276, 4)
	s.keys = []string{"k", "other"}
	d := &slowDepot{swarm: s, first: s.replicas[2], now: s.replicas[2+s.rng.IntN(2)], owed: map[string]int64{}}
	by := []int64{10_000, 3_600_000}[s.rng.IntN(2)]
	d.slow, d.first.skew = Slowness{Known: by}, -by
	d.play(5+s.rng.IntN(30), false)
	d.leapAhead(by / (1 + s.rng.Int64N(2)))
	d.playOut(false)
}
