package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestARemovedDepotSeldomDialsAndKeepsItsAlarm(t *testing.T) {
	s := settledSwarm(t, 1, 30, simnet.LEO)
	s.members[3].Removed = true
	removed := s.Members[3]
	for _, n := range s.Members {
		if n != removed {
			n.mesh.SetMembers(s.members)
		}
	}
	s.Run(time.Minute)
	removed.Dials = 0
	if s.RunUntil(func() bool { return len(removed.mesh.Alarms()) == 0 }, 10*time.Minute) {
		t.Error("its alarm has lapsed")
	}
	if removed.Dials > 31 {
		t.Errorf("it dialled %d times in ten minutes", removed.Dials)
	}
}

func TestADepotThatHasLongBeenCutOffDialsLessAndStillReturnsSoon(t *testing.T) {
	s := settledSwarm(t, 1, 30, simnet.LEO)
	away := s.Members[3]
	s.CutOff(away)
	s.Run(longOutage + time.Minute)
	away.Dials = 0
	if s.Run(10 * time.Minute); away.Dials > 400 {
		t.Errorf("it dialled %d times in ten minutes", away.Dials)
	}
	s.Heal()
	s.Await("it has its neighbours again", 4*time.Second, []*testNode{away}, degreeAtLeast(wantDegree))
}
