package leafsim

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// claim creates a document of a zone, as a node does for its client, and returns the error's code.
func (d *depot) claim(key string, ttl api.TTL) api.Code {
	edits := []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{"by":"` + d.Name + `"}`), IfAbsent: true, TTL: ttl}}
	_, err := d.r.Homes().Write(ctx, edits, "")
	if to, elsewhere := errors.AsType[*home.Elsewhere](err); elsewhere {
		_, err = result(d.s, func(done func(home.Answer, error)) {
			d.r.Homes().ForwardWrite(to, edits, "", 0, func(a home.Answer) { done(a, a.Err()) })
		})
	}
	return api.CodeOf(err)
}

func (d *depot) expectClaim(key string, want api.Code) {
	d.s.t.Helper()
	if got := d.claim(key, ""); got != want {
		d.s.fatalf("%s's claim of %s got %q, want %q", d.Name, key, got, want)
	}
}

func (d *depot) openZone() {
	d.s.t.Helper()
	_, err := result(d.s, func(done func(api.Zone, error)) { d.r.Homes().OpenZone(ctx, d.Name, false, done) })
	d.s.must(err)
}

func (d *depot) moveZone(name string, to *depot) {
	d.s.t.Helper()
	_, err := result(d.s, func(done func(api.Zone, error)) { d.r.Homes().Move(ctx, name, to.Name, done) })
	d.s.must(err)
}

func TestALeafForwardsToAHome(t *testing.T) {
	s, ship := withShip(t, time.Minute)
	c := s.hubs[2]
	c.openZone()
	s.converge()
	ship.expectClaim("@home/c/berth", "")
	s.awaitKey(ship, "@home/c/berth", 0)
	c.expectClaim("@home/c/crane", "")
	ship.expectClaim("@home/c/crane", api.CodePreconditionFailed)
	s.Isolate(ship.Node)
	s.Run(20 * time.Second)
	ship.expectClaim("@home/c/tug", api.CodeHomeUnreachable)
}

func TestALeafIsAHome(t *testing.T) {
	s, ship := withShip(t, 0)
	c := s.hubs[2]
	ship.openZone()
	c.openZone()
	c.moveZone("c", ship)
	s.converge()
	c.expectClaim("@home/ship/hold/1", "")
	c.expectClaim("@home/c/hold/1", "")
	s.Isolate(ship.Node)
	ship.expectClaim("@home/c/hold/1", api.CodePreconditionFailed)
	ship.expectClaim("@home/ship/hold/2", "")
	c.expectClaim("@home/ship/hold/2", api.CodeOutcomeUnknown)
	c.expectClaim("@home/ship/hold/2", api.CodeHomeUnreachable)
	s.Heal()
	s.converge()
	c.expectClaim("@home/ship/hold/2", api.CodePreconditionFailed)
	ship.moveZone("c", c)
	s.converge()

	ship.wipe()
	s.converge()
	ship.expectClaim("@home/ship/hold/3", api.CodeHomeClosed)
	ship.openZone()
	ship.expectClaim("@home/ship/hold/2", api.CodePreconditionFailed)
	ship.expectClaim("@home/c/hold/2", "")
}

func TestFullNodesKeepALeafsLapsedValues(t *testing.T) {
	s, ship := withShip(t, 0)
	ship.openZone()
	if ship.claim("@home/ship/hold", "1s") != "" || ship.claim("note", "1s") != "" {
		s.fatalf("a write was refused")
	}
	s.Run(15 * time.Minute)
	s.compact()
	s.Run(time.Minute)
	v, err := s.hubs[1].r.Store().View()
	s.must(err)
	defer v.Close()
	if waiting, _, _ := home.Pending(v, "ship", "", "", 10, 1000); len(waiting) > 0 {
		s.fatalf("the zone's value has not been listed")
	}
	for _, d := range s.all() {
		page, err := result(s, func(done func(aside.Page, error)) {
			d.r.Aside().Page(aside.List{Reason: api.ReasonLapsed, Owner: "ship"}, aside.Query{Limit: 10}, done)
		})
		if s.must(err); len(page.Values) != 2 || len(d.status().Alarms) > 0 {
			s.fatalf("%s lists %+v", d.Name, page.Values)
		}
		if assessment := d.r.Aside().Assessment(time.Time{}); len(assessment.Unsafe)+len(assessment.Alarms) > 0 || assessment.Fetching {
			s.fatalf("%s has the assessment %+v", d.Name, assessment)
		}
	}
}

func TestALeafThatIsSeededWithADepotsFolderOwesNoList(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	s.hubs[0].claim("note", "1s")
	s.Run(15 * time.Minute)
	s.compact()
	s.Run(time.Minute)
	ship := s.addLeaf("ship", simnet.LEO, 0)
	ship.disk, ship.origin = s.hubs[0].disk.Clone(), catchup.Copied
	s.converge()
	if assessment := ship.r.Aside().Assessment(time.Time{}); len(assessment.Unsafe)+len(assessment.Alarms) > 0 || assessment.Fetching {
		s.fatalf("it has the assessment %+v", assessment)
	}
	s.Run(time.Hour)
	ship.Received = simnet.Traffic{}
	if s.Run(time.Hour); ship.Received.Total() > 10_000 {
		s.fatalf("it receives %v bytes in an idle hour", ship.Received)
	}
}

func TestALeafThatBeganOnACopyStaysAHomeThroughRestarts(t *testing.T) {
	s, ship := withShip(t, 0)
	ship.openZone()
	ship.stop(false)
	ship.origin = catchup.Copied
	ship.start()
	s.converge()
	ship.expectClaim("@home/ship/hold", api.CodeHomeClosed)
	ship.openZone()
	s.Run(5 * time.Second)
	s.Isolate(ship.Node)
	ship.stop(true)
	ship.start()
	ship.expectClaim("@home/ship/hold", "")
}

func TestAZoneIsNotReopenedWhileALeafIsAwayWithAGrant(t *testing.T) {
	t.Parallel()
	s := found(t, 5)
	a := s.hubs[0]
	ship := s.addLeaf("ship", simnet.LEO, 0, a)
	a.openZone()
	s.converge()
	s.Partition([]*simnet.Node{a.Node, ship.Node}, s.Nodes()[1:5])
	ship.expectClaim("@home/a/crane", "")
	s.awaitKey(ship, "@home/a/crane", 5*time.Second)
	s.Run(2 * time.Second)
	ship.stop(false)
	a.wipe()
	s.Heal()
	a.start()
	s.await("the home is current", time.Minute, func() bool { return !a.status().Stale })
	open := func() error {
		_, err := result(s, func(done func(api.Zone, error)) { a.r.Homes().OpenZone(ctx, "a", false, done) })
		return err
	}
	if err := open(); api.CodeOf(err) != api.CodeConflict || !strings.Contains(err.Error(), "ship") {
		s.fatalf("to open gives %v", err)
	}
	ship.start()
	s.await("the zone opens", 5*time.Minute, func() bool { return open() == nil })
	a.expectClaim("@home/a/crane", api.CodePreconditionFailed)
}

func TestAZoneMovesToALeafWhateverItsPace(t *testing.T) {
	s, ship := withShip(t, time.Hour)
	c := s.hubs[2]
	c.openZone()
	c.moveZone("c", ship)
	s.hubs[1].expectClaim("@home/c/crane", "")
}

func TestALeafListsAZoneWhoseHomeIsCutOffAsUnreachable(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	c, ship := s.hubs[2], s.addLeaf("ship", simnet.LEO, 0, s.hubs[0])
	c.openZone()
	s.converge()
	for _, want := range []api.ZoneState{api.ZoneOpen, api.ZoneUnreachable} {
		if zones, err := result(s, ship.r.Homes().List); err != nil || zones.Homes[0].State != want {
			s.fatalf("the list is %+v: %v", zones, err)
		}
		s.Isolate(c.Node)
		s.Run(time.Minute)
	}
}

func TestAZoneIsNotReopenedIfOnlyALeafKnowsThatItHasMovedThere(t *testing.T) {
	t.Parallel()
	s := found(t, 5)
	a := s.hubs[0]
	ship := s.addLeaf("ship", simnet.LEO, 0, a)
	a.openZone()
	s.converge()
	s.Partition([]*simnet.Node{a.Node, ship.Node}, s.Nodes()[1:5])
	a.moveZone("a", ship)
	ship.expectClaim("@home/a/crane", "")
	a.wipe()
	s.Heal()
	a.start()
	for range 100 {
		if _, err := result(s, func(done func(api.Zone, error)) { a.r.Homes().OpenZone(ctx, "a", false, done) }); err == nil {
			s.fatalf("the zone has two homes")
		}
		s.Run(time.Second)
	}
	s.converge()
	a.expectClaim("@home/a/crane", api.CodePreconditionFailed)
}

// withBrokeShip returns a swarm whose last depot has a zone, and a leaf that has spent its budget. With prefixes, it is partial.
func withBrokeShip(t *testing.T, prefixes ...string) (*swarm, *depot) {
	t.Parallel()
	s := found(t, 3)
	ship := s.addLeaf("ship", simnet.LEO, time.Minute)
	if prefixes != nil {
		ship.enroll(prefixes, prefixes)
	}
	ship.leaf.MonthlyBytes = 1_000_000
	s.hubs[2].openZone()
	s.converge()
	for i := range 3 {
		ship.write(api.Put, fmt.Sprint("in/photo/", i), fmt.Sprintf(`{"v":%q}`, s.noise(700_000)))
	}
	s.await("the budget is spent", 3*time.Minute, func() bool { return ship.hasAlarm(api.AlarmBudgetSpent) })
	return s, ship
}

func TestAZoneMovesToALeafThatRestartsMeanwhile(t *testing.T) {
	s, ship := withBrokeShip(t, "in/", "@home/c/")
	c := s.hubs[2]
	c.write(api.Put, "in/chart", fmt.Sprintf(`{"v":%q}`, s.noise(300_000)))
	s.compact()
	ship.Path = thin
	c.moveZone("c", ship)
	s.Run(10 * time.Second)
	ship.Path = simnet.LEO
	ship.restart()
	s.await("the zone grants", time.Minute, func() bool { return c.claim("@home/c/crane", "") == "" })
}

func TestAZoneMovesToALeafWhateverItsBudget(t *testing.T) {
	t.Parallel()
	t.Run("whole", func(t *testing.T) { moveToBrokeShip(withBrokeShip(t)) })
	t.Run("partial", func(t *testing.T) { moveToBrokeShip(withBrokeShip(t, "in/", "@home/c/")) })
}

func moveToBrokeShip(s *swarm, ship *depot) {
	c := s.hubs[2]
	s.compact()
	c.moveZone("c", ship)
	s.hubs[1].expectClaim("@home/c/crane", "")
	s.Run(time.Minute)
	c.write(api.Put, "in/later", `{}`)
	if s.Run(5 * time.Minute); ship.has("in/later") {
		s.fatalf("the budget no longer holds anything back")
	}
}

func TestALeafFindsAZoneWhoseOldHomeHasClosed(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	c := s.hubs[2]
	c.openZone()
	s.converge()
	ship := s.addLeaf("ship", simnet.LEO, time.Hour)
	s.converge()
	c.moveZone("c", s.hubs[0])
	s.Isolate(c.Node)
	s.Run(time.Minute)
	ship.claim("@home/c/first", "")
	s.hubs[0].write(api.Put, "photo", `{}`)
	if s.Run(2 * time.Second); ship.status().Leaf.AgeSeconds < 60 {
		s.fatalf("a request that failed has broken the pace")
	}
	ship.expectClaim("@home/c/second", "")
}

func TestALeafsZoneIsOpenAtTheUpstreamThatItHasLeft(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	a := s.hubs[0]
	ship := s.addLeaf("ship", simnet.LEO, 0, a, s.hubs[1])
	s.converge()
	ship.openZone()
	s.converge()
	s.Partition(simnet.Machines(a), simnet.Machines(ship))
	s.Run(20 * time.Second)
	a.expectClaim("@home/ship/crane", "")
}

func TestAReadAtHomeFetchesNoUpdate(t *testing.T) {
	all := []string{"in/", "@home/c/"}
	s, ship := withPartialShip(t, time.Hour, all, all)
	s.hubs[2].openZone()
	s.converge()
	s.hubs[0].write(api.Put, "in/photo", `{}`)
	_, err := result(s, func(done func(home.Answer, error)) {
		ship.r.Homes().ForwardRead(&home.Elsewhere{Zone: "c", Home: "c"}, "@home/c/crane", 0, func(a home.Answer) { done(a, a.Err()) })
	})
	if s.Run(10 * time.Second); api.CodeOf(err) != api.CodeNotFound || ship.has("in/photo") {
		s.fatalf("the read got %v, and must not break the pace", err)
	}
}

func TestAPartialLeafStaysAHomeThoughItsNewUpstreamLacksTheMove(t *testing.T) {
	all := []string{"@home/a/"}
	s, ship := withPartialShip(t, 0, all, all)
	a := s.hubs[0]
	a.openZone()
	s.converge()
	s.maroon()
	a.moveZone("a", ship)
	ship.expectClaim("@home/a/crane", "")
	s.Isolate(a.Node)
	ship.restart()
	s.Run(3 * time.Minute)
	ship.expectClaim("@home/a/crane", api.CodePreconditionFailed)
	ship.expectClaim("@home/a/tug", "")
	s.Heal()
	s.converge()
	a.expectClaim("@home/a/tug", api.CodePreconditionFailed)
}

func TestALeafLinksAtOnceWhileItsZoneIsAskedFor(t *testing.T) {
	s, ship := withShip(t, 0)
	ship.openZone()
	s.converge()
	ship.restart()
	for range 2000 {
		for _, d := range s.hubs {
			d.r.Homes().ForwardRead(&home.Elsewhere{Zone: "ship", Home: "ship"}, "@home/ship/crane", 0, func(home.Answer) {})
		}
		s.Run(time.Millisecond)
	}
	if ship.status().State == api.StateOffline {
		s.fatalf("the leaf has not linked in 2 s")
	}
}

func TestABusyZoneStaysOpenUntilItsReceiptsHaveCrossed(t *testing.T) {
	for i, prefixes := range [][]string{nil, nil, {"@home/a/"}} {
		s := found(t, 3)
		a, ship := s.hubs[0], s.addLeaf("ship", simnet.Path{UplinkBytesPerSec: 2000, DownlinkBytesPerSec: 2000}, time.Hour)
		if prefixes != nil {
			ship.enroll(prefixes, prefixes)
		}
		ship.start()
		s.Run(time.Minute)
		a.openZone()
		count := func(d *depot, key int) (api.Receipt, error) {
			return d.r.Homes().Write(ctx, []api.Edit{{Op: api.Increment, Key: "@home/a/moves", Doc: []byte(`{"n":1}`)}}, strconv.Itoa(key))
		}
		var granted []api.Receipt
		grant := func() bool {
			r, err := count(a, len(granted))
			if err == nil {
				granted = append(granted, r)
			}
			return err == nil
		}
		for range 3000 {
			grant()
		}
		if i == 0 { // the first move is cut short
			a.r.Homes().Move(ctx, "a", "ship", func(api.Zone, error) {})
			s.Run(3 * time.Second)
			a.restart()
			s.await("the ship is back", time.Minute, func() bool { return !a.status().Stale && ship.status().Leaf.Upstream != "" })
		}
		moved, refused := false, 0
		a.r.Homes().Move(ctx, "a", "ship", func(_ api.Zone, err error) { s.must(err) })
		for tries := 0; !moved; tries++ {
			if s.Run(100 * time.Millisecond); !grant() {
				refused++
			}
			_, err := count(ship, 0)
			if moved = err == nil; refused > 100 || tries > 3000 {
				s.fatalf("%d of %d writes have been refused, and the zone has yet to move", refused, tries)
			}
		}
		for key, first := range granted {
			if again, err := count(ship, key); err != nil || again.Change != first.Change {
				s.fatalf("write %d was %s, and its repeat is %s: %v", key, first.Change, again.Change, err)
			}
		}
	}
}

func TestALeafShowsItsGrantsWhileABusyZoneMovesToIt(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	a, ship := s.hubs[0], s.addLeaf("ship", simnet.Path{UplinkBytesPerSec: 2000, DownlinkBytesPerSec: 2000}, time.Second)
	ship.start()
	s.Run(time.Minute)
	a.openZone()
	for i := range 6000 {
		_, err := a.r.Homes().Write(ctx, []api.Edit{{Op: api.Increment, Key: "@home/a/moves", Doc: []byte(`{"n":1}`)}}, strconv.Itoa(i))
		s.must(err)
	}
	s.converge()
	moved := false
	a.r.Homes().Move(ctx, "a", "ship", func(_ api.Zone, err error) { s.must(err); moved = true })
	for i := 0; !moved; i++ {
		s.Run(time.Second)
		key := fmt.Sprint("@home/a/berth/", i)
		ship.expectClaim(key, "")
		a.write(api.Put, fmt.Sprint("news/", i), `{}`)
		s.awaitKey(ship, key, 15*time.Second)
		s.awaitKey(ship, fmt.Sprint("news/", i), 15*time.Second)
	}
}
