package leafsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

func TestEpochsKeepWhatAShipThatIsAwayMayNeed(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	hub := s.hubs[0]
	edits := []api.Edit{{Op: api.Put, Key: "in/ticket", Doc: []byte(`{}`), TTL: "3m"}}
	for i := range 4200 { // which use up the room of ordinary epitaphs
		edits = append(edits, api.Edit{Op: api.Put, Key: fmt.Sprint("crowd/", i), Doc: []byte(`{}`), TTL: "3m"})
	}
	for some := range slices.Chunk(edits, 500) {
		_, err := hub.r.Front().Write(ctx, some, "")
		s.must(err)
	}
	s.converge()
	absentAfterAnEpoch := func() []epoch.Absence {
		s.compact()
		_, m := s.hubs[2].r.Store().Epoch()
		return m.Absent
	}
	s.Run(time.Minute)
	if absent := absentAfterAnEpoch(); len(absent) > 0 {
		s.fatalf("all are in touch, and %v are absent", absent)
	}
	s.converge()
	s.Isolate(ship.Node)
	ship.write(api.Patch, "in/ticket", `{"used":true}`)
	s.Run(5 * time.Minute)
	first := absentAfterAnEpoch()
	s.hubs[2].stop(true) // the epoch remembers for it
	s.hubs[2].start()
	s.Run(10 * time.Minute)
	if later := absentAfterAnEpoch(); len(later) != 1 || !slices.Equal(later[0].Writes, in) || later[0].Since != first[0].Since {
		s.fatalf("first %v were absent, and then %v", first, later)
	}
	s.Heal()
	s.converge()
	s.Run(time.Minute)
	absentAfterAnEpoch()
	if listed := hub.get("in/ticket").Quarantined; len(listed) > 0 {
		s.fatalf("an edit that was made in time is listed as %q", listed)
	}
	s.converge()
	s.Run(time.Minute)
	if absent := absentAfterAnEpoch(); len(absent) > 0 {
		s.fatalf("%v are still absent", absent)
	}
}
