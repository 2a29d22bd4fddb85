package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func (n *testNode) wordOf(other *testNode) Presence {
	all := n.mesh.Presence()
	return all[slices.IndexFunc(all, func(p Presence) bool { return p.Name == other.Name })]
}

func showsAlarms(of *testNode, want ...api.AlarmCode) func(*testNode) bool {
	return func(n *testNode) bool {
		got := n.wordOf(of).Alarms
		return got != nil && slices.Equal(got, want)
	}
}

func (s star) startCalm() {
	s.start()
	for _, n := range s.Members {
		n.mesh.SetAlarms(nil)
	}
	s.Run(2 * time.Minute)
}

func TestEveryHubHearsOfADepotsAlarms(t *testing.T) {
	atScale(t, func(t *testing.T, size int) {
		s := newStar(t, 1, size, max(6, size/50), simnet.GEO)
		s.startCalm()
		ship := s.depots[0]
		s.Hold("sure that it has none", 0, s.hubs, showsAlarms(ship))
		ship.mesh.SetAlarms([]api.AlarmCode{api.AlarmClockWrong, api.AlarmDiskFailed, api.AlarmClockWrong})
		took := s.Await("told", time.Minute, s.hubs, showsAlarms(ship, api.AlarmDiskFailed, api.AlarmClockWrong))
		t.Logf("all %d hubs knew in %v", len(s.hubs), took)
		ship.mesh.SetAlarms([]api.AlarmCode{api.AlarmDiskFailed})
		s.Await("told that one is over", time.Minute, s.hubs, showsAlarms(ship, api.AlarmDiskFailed))

		ship.Kill()
		s.Await("out of touch", 3*time.Minute, s.hubs, func(n *testNode) bool { return !n.wordOf(ship).InTouch })
		s.Run(time.Minute)
		s.Hold("left with its last word", 0, s.hubs, showsAlarms(ship, api.AlarmDiskFailed))
		ship.start()
		ship.mesh.SetAlarms(nil)
		s.Await("told after a restart", time.Minute, s.hubs, showsAlarms(ship))
	})
}

func TestAlarmsCostADepotNextToNothing(t *testing.T) {
	atScale(t, func(t *testing.T, size int) {
		// It returns the bytes a second that a hub and a dial-only depot send.
		cost := func(tell func(i int, m *Mesh)) (hub, depot float64) {
			s := newStar(t, 1, size, max(3, size/50), simnet.LEO)
			s.start()
			for i, n := range s.Members {
				tell(i, n.mesh)
			}
			s.Run(2 * time.Minute)
			_, _, hubs := totals(s.hubs)
			_, _, depots := totals(s.depots)
			const seconds = 120
			for range 4 {
				s.Run(seconds / 4 * time.Second)
				s.Hold("in touch with all", 0, s.hubs, func(n *testNode) bool {
					return !slices.ContainsFunc(n.mesh.Presence(), func(p Presence) bool { return !p.InTouch })
				})
			}
			_, _, hubsLater := totals(s.hubs)
			_, _, depotsLater := totals(s.depots)
			return float64(hubsLater-hubs) / seconds / float64(len(s.hubs)), float64(depotsLater-depots) / seconds / float64(len(s.depots))
		}
		hub, depot := cost(func(int, *Mesh) {})
		for name, tell := range map[string]func(int, *Mesh){
			"none":          func(_ int, m *Mesh) { m.SetAlarms(nil) },
			"all different": func(i int, m *Mesh) { m.SetAlarms([]api.AlarmCode{alarmCodes[i%len(alarmCodes)]}) },
		} {
			hubWith, depotWith := cost(tell)
			t.Logf("%s: a hub sends %.0f B/s for %.0f, and a depot %.0f for %.0f", name, hubWith, hub, depotWith, depot)
			if hubWith > 1.03*hub || depotWith > 1.03*depot {
				t.Errorf("%s: that is over 3%% more", name)
			}
		}
	})
}

func TestAlarmsKeepToTheirDepotWhenTheRosterChanges(t *testing.T) {
	t.Parallel()
	s := newStar(t, 1, 24, 6, simnet.LEO)
	s.startCalm()
	gone, ship, next := s.depots[0], s.depots[1], s.depots[2]
	ship.mesh.SetAlarms([]api.AlarmCode{api.AlarmLagging})
	right := func(n *testNode) bool { return showsAlarms(ship, api.AlarmLagging)(n) && showsAlarms(next)(n) }
	s.Await("told", time.Minute, s.hubs, right)
	without := slices.DeleteFunc(slices.Clone(s.members), func(m Member) bool { return m.Name == gone.Name })
	for _, roster := range [][]Member{without, s.members} {
		for _, n := range s.Members {
			n.mesh.SetMembers(roster)
			s.Hold("sure whose it is", time.Second, s.hubs, right)
		}
	}
}

func TestADepotThatIsTooOldToLinkToCountsAsAway(t *testing.T) {
	t.Parallel()
	s := newStar(t, 1, 24, 6, simnet.LEO)
	s.startCalm()
	old := s.depots[0]
	old.mesh.announced.version = host.OldestVersion - 1 // as hubs that speak to both would tell of it
	for _, l := range old.mesh.neighbours {
		old.mesh.send(l, &old.mesh.announced)
	}
	s.Await("alarmed", time.Minute, s.hubs, alarmed(old.Name+" speaks another version"))
	s.Hold("not counting on it", time.Minute, s.hubs, func(n *testNode) bool { return !n.wordOf(old).InTouch })
}

func TestALaterReleasesAlarmStillShows(t *testing.T) {
	if len(alarmCodes) > 62 {
		t.Fatal("an alarmSet has no room for more codes")
	}
	set := alarmSetOf([]api.AlarmCode{api.AlarmFork}) | 1<<63
	if got := set.codes(); !slices.Equal(got, []api.AlarmCode{api.AlarmOther, api.AlarmFork}) {
		t.Errorf("it shows as %q", got)
	}
}
