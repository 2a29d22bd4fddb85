package leafsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// sees is zero while the node cannot say.
func (d *depot) sees(site *depot) api.Site {
	fleet, _ := d.r.Fleet()
	if i := slices.IndexFunc(fleet.Sites, func(s api.Site) bool { return s.Name == site.Name }); i >= 0 {
		return fleet.Sites[i]
	}
	return api.Site{}
}

func (s *swarm) awaitSeen(site *depot, state string, limit time.Duration, by ...*depot) {
	s.t.Helper()
	s.await(site.Name+" is seen to be "+state, limit, func() bool {
		return !slices.ContainsFunc(by, func(d *depot) bool { return d.sees(site).State != state })
	})
}

// checkAbsent requires a node to know since when a site has been away, to within an error that is early, and nothing that may have changed since.
func (d *depot) checkAbsent(site *depot, since time.Time, within time.Duration) api.Site {
	d.s.t.Helper()
	got := d.sees(site)
	if early := since.Sub(got.LastHeard); got.InTouch() || got.Unsent != nil || got.SecondsLeft != 0 || early < -2*time.Second || early > within {
		d.s.fatalf("%s left at %v, and %s says %+v", site.Name, since, d.Name, got)
	}
	return got
}

// checkFleet requires every full node of a swarm that has converged to come to know where each site is, and whether any changes are only there.
func (s *swarm) checkFleet() {
	s.t.Helper()
	for _, site := range s.all() {
		if site.isLane { // the rest of its leaf would speak for it
			continue
		}
		s.await("all know how "+site.Name+" is", time.Minute, func() bool {
			return !slices.ContainsFunc(s.hubs, func(d *depot) bool {
				got, own := d.sees(site), site.status()
				return !got.InTouch() || got.Unsent == nil || (*got.Unsent > got.UnsentFiles) != (own.Unshared.Unsent > 0) || (got.UnsentFiles > 0) != (own.Unshared.Files > 0) ||
					site.isLeaf() && got.Upstream != own.Leaf.Upstream
			})
		})
	}
}

func withShipAtA(t *testing.T) (*swarm, *depot) {
	s := found(t, 3)
	ship := s.addLeaf("ship", simnet.GEO, 0, s.hubs[0], s.hubs[1])
	ship.share, ship.leaf.MonthlyBytes = share.Share{Read: share.PrefixesOf("a/", "ship/"), Write: share.PrefixesOf("ship/")}, 1e12
	s.converge()
	s.Run(2 * time.Minute)
	return s, ship
}

func TestEveryFullNodeSeesEverySite(t *testing.T) {
	t.Parallel()
	s, ship := withShipAtA(t)
	for _, d := range s.hubs {
		for _, site := range s.all() {
			got := d.sees(site)
			if got.State != api.StateCurrent || got.Unsent == nil || *got.Unsent != 0 || got.SecondsLeft != 0 || s.Now().Sub(got.LastHeard) > time.Minute ||
				(got.Kind == api.KindLeaf) != site.isLeaf() || (got.Stage == api.StageLevel) == site.isLeaf() {
				t.Errorf("%s says %+v", d.Name, got)
			}
		}
		got, own := d.sees(ship), ship.status().Leaf
		if got.Upstream != own.Upstream || got.BudgetBytes != 1e12 || got.MonthBytes == 0 || own.MonthBytes-got.MonthBytes > 16_000 || got.ForecastBytes < got.MonthBytes {
			t.Errorf("%s says %+v, and the ship %+v", d.Name, got, own)
		}
	}
	if _, err := ship.r.Fleet(); api.CodeOf(err) != api.CodeBadRequest {
		t.Errorf("the ship answers with %v", err)
	}
}

func TestWordOfAnAbsentShipOutlastsRestartsAndItsHub(t *testing.T) {
	t.Parallel()
	s, ship := withShipAtA(t)
	s.Isolate(ship.Node)
	left := s.Now()
	s.awaitSeen(ship, api.StateAway, time.Minute, s.hubs...)
	was := s.hubs[2].checkAbsent(ship, left, 46*time.Second)
	s.Run(10 * time.Minute)
	for _, d := range s.hubs {
		d.stop(true)
	}
	s.hubs[2].start()
	s.awaitSeen(ship, api.StateUnknown, 10*time.Second, s.hubs[2]) // it is alone, and the ship may be back
	s.hubs[2].checkAbsent(ship, left, 46*time.Second)
	s.hubs[1].start()
	newcomer := s.add("d", simnet.LAN)
	s.hubs = append(s.hubs, newcomer)
	newcomer.start()
	s.awaitSeen(ship, api.StateAway, time.Minute, s.hubs[1:]...)
	for _, d := range s.hubs[1:] {
		if got := d.sees(ship); !got.LastHeard.Equal(was.LastHeard) || got.MonthBytes != was.MonthBytes || got.MonthBytes == 0 || got.Upstream != "a" {
			t.Errorf("%s says %+v, where it was %+v", d.Name, got, was)
		}
	}
}

func TestAHubThatComesBackDoesNotBringItsShipsWithIt(t *testing.T) {
	t.Parallel()
	for _, losesDisk := range []bool{false, true} {
		s, ship := withShipAtA(t)
		hub, left := s.hubs[0], s.Now()
		s.Isolate(ship.Node)
		if hub.stop(true); losesDisk {
			hub.wipe()
		}
		s.awaitSeen(ship, api.StateAway, time.Minute, s.hubs[1:]...)
		s.Run(20 * time.Minute)
		s.hubs[1].stop(true)
		s.hubs[1].start()
		s.Run(time.Minute)
		s.hubs[1].checkAbsent(hub, left, 5*time.Second)
		hub.start()
		for range 600 {
			s.Run(100 * time.Millisecond)
			s.hubs[1].checkAbsent(ship, left, time.Minute)
			s.hubs[2].checkAbsent(ship, left, time.Minute)
		}
		hub.checkAbsent(ship, left, time.Minute)
	}
}

func TestANodeThatIsCutOffSaysOfNobodyThatItIsAway(t *testing.T) {
	t.Parallel()
	s, ship := withShipAtA(t)
	alone, left := s.hubs[2], s.Now()
	s.Isolate(alone.Node)
	for step := range 3000 {
		if s.Run(100 * time.Millisecond); step == 2000 {
			alone.checkAbsent(ship, left, time.Minute)
			s.Heal()
		}
		for _, site := range s.all() {
			if got := alone.sees(site); got.State == api.StateAway {
				s.fatalf("it says %+v", got)
			}
		}
	}
	s.awaitSeen(ship, api.StateCurrent, 0, alone)
}

// The old link stays up at the first hub for two minutes.
func TestAShipThatMovesIsNeverAwayWhateverTheClocks(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, 25 * time.Second, -25 * time.Second} {
		s, ship := withShipAtA(t)
		s.hubs[0].skew = skew
		s.Run(time.Minute)
		s.Cut([]*simnet.Node{ship.Node}, []*simnet.Node{s.hubs[0].Node})
		s.Cut([]*simnet.Node{s.hubs[0].Node}, []*simnet.Node{ship.Node})
		s.Run(30 * time.Second)
		for second := range 240 {
			s.Run(time.Second)
			for _, d := range s.hubs {
				if got := d.sees(ship); !got.InTouch() || got.Upstream != "b" && second > 45 {
					s.fatalf("with a skew of %v, %s says %+v", skew, d.Name, got)
				}
			}
		}
	}
}

func TestTheShoreSeesAReturn(t *testing.T) {
	t.Parallel()
	s, ship := withShipAtA(t)
	shore := s.hubs[2]
	s.Isolate(ship.Node)
	s.Run(3 * time.Minute)
	ship.churn(300, 1<<30, 1000)
	s.hubs[0].churn(2000, 1<<30, 1000)
	s.compact()
	ship.Path = thin
	s.Heal()
	s.await("its backlog is seen", 20*time.Second, func() bool { n := shore.sees(ship).Unsent; return n != nil && *n > 100 })
	s.Run(time.Minute)
	said := shore.sees(ship)
	began := s.Elapsed()
	s.awaitSeen(ship, api.StateCurrent, 10*time.Minute, shore)
	if took := (s.Elapsed() - began).Seconds(); said.State != api.StateRejoining || said.SecondsLeft < took/1.5 || said.SecondsLeft > took*1.5 {
		t.Errorf("it took %.0f s after %+v", took, said)
	}
	if got := shore.sees(ship); *got.Unsent != 0 || got.SecondsLeft != 0 {
		t.Errorf("afterwards, %+v", got)
	}
}

func TestAShipOnTheLastReleaseIsOnlyLinked(t *testing.T) {
	t.Parallel()
	s := found(t, 2)
	ship := s.addLeaf("ship", simnet.GEO, 0)
	ship.NewestVersion = host.Version11
	s.converge()
	s.awaitSeen(ship, api.StateLinked, 10*time.Second, s.hubs...)
	if got := s.hubs[1].sees(ship); got.Unsent != nil || got.MonthBytes != 0 || got.LastHeard.IsZero() || ship.Sent[host.TopicJoin] != 0 {
		t.Errorf("%+v", got)
	}
}

func TestAnIdleShipSpendsLittleOnReports(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, simnet.Config{TickEvery: 500 * time.Millisecond})
	s.found(1)
	ship := s.addLeaf("ship", simnet.GEO, 0)
	ship.share = share.Share{Read: share.PrefixesOf("ship/")}
	s.converge()
	s.Run(time.Hour)
	const hours = 6
	billed, bill := 0, s.Alter
	s.Alter = func(from, to *simnet.Node, f host.Frame) host.Frame {
		if f.Topic == host.TopicJoin {
			billed += len(f.Body) + packetBytes
		}
		return bill(from, to, f)
	}
	for range hours {
		s.compact()
		s.Run(time.Hour)
	}
	if month := billed * 720 / hours; month > 2e6 || month == 0 {
		t.Errorf("its reports come to %d bytes a month", month)
	} else {
		t.Logf("%d bytes a month", month)
	}
}
