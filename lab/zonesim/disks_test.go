package zonesim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestACutOffHomeWaitsAfterARebootUntilItIsVouchedForOrCurrent(t *testing.T) {
	for _, wayOut := range []string{"a vouch", "its link"} {
		t.Run(wayOut, func(t *testing.T) {
			s, a, _, _ := opened(t)
			s.reboots = true
			s.Isolate(a.Node)
			for _, powerCut := range []bool{true, false} {
				a.stop(powerCut)
				a.start()
				a.expect(api.CodeHomeClosed, "", release(crane))
				if s.Run(time.Second); !a.hasAlarm(api.AlarmHomeClosed) {
					t.Fatal("it has no alarm")
				}
			}
			if wayOut == "a vouch" {
				s.must(a.r.Front().Vouch(ctx, "a"))
			} else {
				s.Heal()
				s.converge(s.depots...)
				s.Isolate(a.Node)
			}
			s.Run(time.Second)
			a.expect("", "", take(crane, `{}`))
			a.stop(false)
			a.start()
			a.expect("", "", release(crane))
		})
	}
}

func TestAReadErrorThatPassesLeavesTheZoneOpen(t *testing.T) {
	s, a, _, _ := opened(t)
	s.Isolate(a.Node)
	a.stop(false)
	s.must(a.disk.SpoilSector("permit", 0))
	a.start()
	s.Run(5 * time.Second)
	a.expect(api.CodeHomeClosed, "", take(crane, `{}`))
	a.disk.HealSectors()
	s.Run(5 * time.Second)
	a.expect("", "", take(crane, `{}`))
}

func TestAWriteThatFollowsItsZoneAsksItsGuardAgain(t *testing.T) {
	s, a, b, c := opened(t)
	revoked := api.Errorf(api.CodeUnauthorized, "the token has been revoked")
	_, err := result(s, func(done func(home.Answer, error)) {
		to := &home.Elsewhere{Zone: "a", Home: c.Name, Guard: func() error { return revoked }}
		b.r.Homes().ForwardWrite(to, []api.Edit{take(crane, `{}`)}, "", 0, func(a home.Answer) { done(a, a.Err()) })
	})
	if a.shows(crane, ""); api.CodeOf(err) != api.CodeUnauthorized {
		t.Error(err)
	}
}

func TestANewDiskOpensNoZoneOfWhichOnlyAnAbsentDepotKnows(t *testing.T) {
	t.Parallel()
	s := found(t, 1, 5, simnet.LEO, time.Millisecond)
	a, b, c := s.depots[0], s.depots[1], s.depots[2]
	s.Partition(s.Nodes()[:2], s.Nodes()[2:])
	s.must(a.open("a", false))
	b.expect("", "", take(crane, `{"ship":"Ada"}`))
	s.Run(3 * time.Second)
	b.stop(false)
	a.stop(true)
	a.disk = memfs.New(1)
	s.Run(time.Minute)
	s.Heal()
	for range 2 {
		a.stop(false)
		s.converge(a, c, s.depots[3], s.depots[4])
		if err := a.open("a", false); api.CodeOf(err) != api.CodeConflict {
			t.Fatalf("to open gives %v", err)
		}
	}
	s.must(c.open("c", false)) // on its first disk
	s.converge(s.depots...)
	s.must(a.open("a", false))
	c.expect(api.CodePreconditionFailed, "", take(crane, `{"ship":"Bea"}`))
}
