package zonesim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/home"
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
