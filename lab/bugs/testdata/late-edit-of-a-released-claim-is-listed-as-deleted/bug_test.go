package crdt

import "testing"

// A homecoming drops a hold that was released and has lost. Another depot's edit of that hold comes after the epoch.
func TestBugALateEditOfAReleasedClaimLosesToItsRival(t *testing.T) {
	s := newSwarm(t, 1, 3)
	winner, loser, late := s.replicas[0], s.replicas[1], s.replicas[2]
	s.mustClaim(winner, Put, `{"by":"winner"}`)
	s.mustClaim(loser, Put, `{"by":"loser"}`)
	s.sync(loser, late)
	s.mustClaim(late, Patch, `{"note":"late"}`)
	s.mustClaim(loser, Delete, `{}`)
	s.sync(loser, winner)

	at := &Folding{Parent: s.newest.cut, Verdicts: winner.verdicts, Backlogs: Backlogs{}}
	at.Backlogs.Add(Backlog{Writer: loser.writer, To: loser.clock[loser.writer]})
	s.newest = s.fold(winner.overlay, winner.clock)
	s.newest.docs["k"] = new(State).DropReleased("k", s.newest.docs["k"], at)
	if len(at.Lapses.TakeReleased()) != 1 {
		t.Fatal("the hold was not dropped")
	}
	if held := s.heal().Quarantine(); len(held) != 1 {
		t.Errorf("there are %d entries", len(held))
	} else if held[0].Reason != LostClaim {
		t.Errorf("the edit is listed as %s", held[0].Reason)
	}
}
