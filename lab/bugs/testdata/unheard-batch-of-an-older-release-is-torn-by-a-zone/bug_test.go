package zonesim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestBugAnUnheardBatchStandsOrFallsWhole(t *testing.T) {
	s := found(t, 1, 3, simnet.LEO, time.Millisecond)
	a, away := s.depots[0], s.depots[2]
	s.Isolate(away.Node)
	_, err := away.r.Store().Write([]api.Edit{take(crane, `{"ship":"Bea"}`), put("booking", `{}`)}, "") // as 450e2491 would
	s.must(err)
	s.must(a.open("a", false))
	s.Heal()
	s.Isolate(a.Node)
	s.converge(s.depots[1:]...)
	s.compact(away)
	s.Heal()
	s.converge(s.depots...)
	if a.get(crane).Doc == nil && a.get("booking").Doc != nil {
		t.Error("the booking stands without its hold")
	}
}
