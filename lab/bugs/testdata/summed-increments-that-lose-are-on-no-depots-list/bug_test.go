package crdt

import (
	"slices"
	"testing"
)

func TestBugSummedIncrementsThatLoseNameTheirDepot(t *testing.T) {
	s := newSwarm(t, 1, 2)
	home, away := s.replicas[0], s.replicas[1]
	s.must(home, Put, `{}`)
	s.heal()
	s.must(home, Increment, `{"n":2}`)
	s.pool(home, home)
	s.must(away, Patch, `{"n":"unknown"}`)
	got := s.heal().Conflicts()
	if len(got) != 1 {
		t.Fatalf("the conflicts are %+v", got)
	}
	if !slices.Contains(got[0].Adders, home.writer) {
		t.Errorf("the conflict names no depot: %+v", got[0])
	}
}
