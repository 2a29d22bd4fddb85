package leafsim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// withShip returns a swarm of three, and a leaf that has joined through the first.
func withShip(t *testing.T, pace time.Duration) (*swarm, *depot) {
	t.Parallel()
	s := found(t, 3)
	ship := s.addLeaf("ship", simnet.LEO, pace)
	s.converge()
	return s, ship
}

func (s *swarm) awaitKey(d *depot, key string, limit time.Duration) time.Duration {
	s.t.Helper()
	return s.await(d.Name+" has "+key, limit, func() bool { return d.has(key) })
}

func (d *depot) copies(r api.Receipt, want int) int {
	changes, err := front.ParseChange(r.Change)
	d.s.must(err)
	count, _ := result(d.s, func(done func(int, error)) {
		d.r.AwaitCopies(copies.Needs{Changes: changes}, want, 5*time.Second, func(n int) { done(n, nil) })
	})
	return count
}

func TestUpdatesKeepThePaceAndOwnWritesDoNot(t *testing.T) {
	s, ship := withShip(t, time.Minute)
	s.hubs[1].write(api.Put, "first", `{}`)
	s.awaitKey(ship, "first", time.Minute+time.Second)
	s.hubs[1].write(api.Put, "second", `{}`)
	ship.write(api.Put, "own", `{}`)
	s.awaitKey(s.hubs[2], "own", time.Second)
	s.Run(50 * time.Second)
	if status := ship.status(); ship.has("second") || status.State != api.StatePaced || !status.Stale || status.Leaf.AgeSeconds < 50 || status.Unshared.Changes != 0 {
		s.fatalf("between updates the status is %+v, with %+v", status, status.Leaf)
	}
	s.awaitKey(ship, "second", 11*time.Second)
	for range 300 {
		if s.Run(time.Second); ship.status().Stale {
			s.fatalf("the leaf is stale although nothing is written")
		}
	}
}

func TestALeafLeavesAnUpstreamThatIsOfNoUse(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(s *swarm, a *depot){
		"killed":  func(_ *swarm, a *depot) { a.stop(false) },
		"silent":  func(_ *swarm, a *depot) { a.Pause() },
		"cut off": func(s *swarm, a *depot) { s.Partition(simnet.Machines(a), simnet.Machines(s.hubs[1:]...)) },
		"full":    func(_ *swarm, a *depot) { a.disk.SetCapacity(a.disk.Used() + 1000) },
		"wiped": func(s *swarm, a *depot) {
			a.wipe()
			s.Partition(simnet.Machines(a), simnet.Machines(s.hubs[1:]...))
			a.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, ship := withShip(t, 0)
			spoil(s, s.hubs[0])
			ship.write(api.Put, "up", `{}`)
			s.hubs[2].write(api.Put, "down", `{}`)
			s.awaitKey(s.hubs[2], "up", 20*time.Second)
			s.awaitKey(ship, "down", 3*time.Second)
		})
	}
}

func TestNoWriteGoesToAnUpstreamOnAnEarlierEpoch(t *testing.T) {
	s, ship := withShip(t, 0)
	a, b, c := s.hubs[0], s.hubs[1], s.hubs[2]
	s.Partition(simnet.Machines(b), simnet.Machines(a, c))
	a.write(api.Put, "k", `{}`)
	s.Run(time.Second)
	s.compact()
	s.await("the leaf has the epoch", 5*time.Second, func() bool { return ship.status().Epoch == c.status().Epoch })
	s.Partition(simnet.Machines(ship), simnet.Machines(a, c))
	ship.write(api.Put, "later", `{}`)
	if s.Run(time.Minute); b.has("later") || !ship.status().Stale {
		s.fatalf("the write went back an epoch, or the leaf is not stale")
	}
	s.Heal()
	s.converge()
	s.awaitKey(b, "later", 0)
}

func TestWhatAWipedUpstreamHadComesBackFromItsLeaf(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	a := s.hubs[0]
	ship := s.addLeaf("ship", simnet.LEO, 0, a)
	s.converge()
	s.Partition(simnet.Machines(a), simnet.Machines(s.hubs[1:]...))
	if a.copies(a.write(api.Put, "order", `{"from":"a"}`), 2) != 1 || !ship.has("order") {
		s.fatalf("the leaf counts as a copy, or lacks the write")
	}
	if got := ship.copies(ship.write(api.Patch, "order", `{"seen":true}`), 3); got != 2 {
		s.fatalf("the leaf's write has %d copies", got)
	}
	a.wipe()
	s.Heal()
	s.converge()
	if got := string(s.hubs[2].get("order").Doc); got != `{"from":"a","seen":true}` {
		s.fatalf("the swarm has %s", got)
	}
	if got := ship.copies(ship.write(api.Put, "more", `{}`), 4); got != 4 {
		s.fatalf("the leaf's write has %d copies", got)
	}
}

func TestALeafsBeatenValueStaysThroughEpochs(t *testing.T) {
	s, ship := withShip(t, 0)
	s.hubs[0].write(api.Put, "crane", `{"at":0}`)
	s.converge()
	s.Isolate(ship.Node)
	ship.write(api.Patch, "crane", `{"at":"sea"}`)
	s.Run(time.Second)
	s.hubs[2].write(api.Patch, "crane", `{"at":"quay"}`)
	for i := range 6 {
		if i == 3 {
			s.Heal()
			s.converge()
		}
		s.compact()
		s.Run(20 * time.Second)
	}
	for _, d := range s.all() {
		if beaten := d.get("crane").Conflicts["/at"]; len(beaten) != 1 || beaten[0].Node != "ship" {
			s.fatalf("%s has the conflicts %+v", d.Name, beaten)
		}
	}
}

func TestWritesLeaveALeafThatCanAffordNothing(t *testing.T) {
	s, ship := withShip(t, 0)
	ship.stop(false)
	ship.leaf.MonthlyBytes = 1000
	ship.start()
	on := ship.status().Epoch
	ship.write(api.Increment, "count", `{"n":1}`)
	for _, m := s.hubs[2].r.Store().Epoch(); m.Number-uint64(len(m.Ancestors)) <= on.Number; _, m = s.hubs[2].r.Store().Epoch() {
		s.compact()
	}
	s.Run(5 * time.Second)
	ship.write(api.Put, "late", `{}`)
	s.awaitKey(s.hubs[2], "late", 2*time.Second)
	if status := ship.status(); status.Epoch != on || status.State != api.StatePaced || !ship.hasAlarm(api.AlarmBudgetSpent) {
		s.fatalf("the leaf should be held back")
	}
	s.hubs[2].write(api.Increment, "count", `{"n":1}`) // a fold looks only at what has changed
	s.compact()
	snap := s.hubs[2].r.Store().Snapshot()
	defer snap.Close()
	c := snap.Cursor()
	if c.Seek("count"); slices.ContainsFunc(c.EntriesInto(nil), func(e crdt.Entry) bool { return e.Kind == crdt.Shard && e.Writer == ship.r.Store().Writer() }) {
		s.fatalf("the leaf's running total has not been added into the sum")
	}
}

func TestALeafGoesByItsUpstreamsTime(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		s := found(t, 3)
		ship := s.addLeaf("ship", simnet.GEO, time.Minute)
		ship.skew = skew
		s.converge()
		_, err := ship.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "1m"}}, "")
		s.must(err)
		s.awaitKey(s.hubs[1], "hold", 3*time.Second)
		if left := s.hubs[1].get("hold").Expires.Sub(s.Now()); (left-time.Minute).Abs() > 5*time.Second || !ship.hasAlarm(api.AlarmClockWrong) {
			s.fatalf("with a clock that is off by %v, a ttl of a minute has %v left", skew, left)
		}
	}
}

func TestALeafsClockThatIsSomeSecondsOffChangesNoHold(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-25 * time.Second, -5 * time.Second, 25 * time.Second} {
		s := found(t, 3)
		ship := s.addLeaf("ship", simnet.GEO, time.Second)
		ship.skew = skew
		s.converge()
		s.Run(10 * time.Second)
		_, err := ship.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "1m"}}, "")
		s.must(err)
		ends := s.Now().Add(time.Minute)
		s.awaitKey(s.hubs[1], "hold", 3*time.Second)
		if off := s.hubs[1].get("hold").Expires.Sub(ends); off.Abs() > time.Second {
			s.fatalf("with a clock that is off by %v, the deadline is off by %v", skew, off)
		}
	}
}

// The hold's depot is away, and so cannot put its deadline off.
func TestALeafSparesAHoldAfterTheClocksLeap(t *testing.T) {
	t.Parallel()
	s := found(t, 5)
	away := s.hubs[4]
	_, err := away.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "20m"}}, "")
	s.must(err)
	running := s.addLeaf("running", simnet.GEO, time.Second)
	s.converge()
	away.Crash()
	s.Run(2 * time.Minute)
	s.skew += time.Hour
	s.Run(time.Minute)
	joining := s.addLeaf("joining", simnet.GEO, time.Second)
	joining.start()
	for _, ship := range []*depot{running, joining} {
		s.awaitKey(ship, "hold", time.Minute)
	}
}

func TestARevokedTokenDoesNotWaitForThePace(t *testing.T) {
	s, ship := withShip(t, 10*time.Minute)
	setToken, honours := s.hubs[2].setToken, ship.honoursAToken
	setToken(new("admin"))
	s.await("the leaf has the token", 11*time.Minute, honours)
	s.Run(time.Minute)
	setToken(nil)
	s.await("the leaf drops the token", 3*time.Second, func() bool { return !honours() })
}

func TestALeafThatIsShutOutGetsAndGivesNothing(t *testing.T) {
	t.Parallel()
	for code, shutOut := range map[api.AlarmCode]func(*front.Front) error{
		api.AlarmRemoved:            func(f *front.Front) error { return f.RemoveMember(ctx, "ship", false) },
		api.AlarmCertificateRevoked: func(f *front.Front) error { return f.Revoke(ctx, "ship", "51") },
	} {
		s := found(t, 3)
		ship := s.addLeaf("ship", simnet.LEO, 0)
		ship.Serial = "51"
		s.converge()
		s.must(shutOut(s.hubs[2].r.Front()))
		s.await("the leaf is told", 5*time.Second, func() bool { return ship.hasAlarm(code) })
		s.hubs[0].write(api.Put, "secret", `{}`)
		_, err := ship.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: "forged", Doc: []byte(`{}`)}}, "")
		if s.Run(time.Minute); ship.has("secret") || s.hubs[0].has("forged") || !ship.hasAlarm(code) || (code == api.AlarmRemoved) != (api.CodeOf(err) == api.CodeRemoved) {
			s.fatalf("%s did not shut the leaf out; its write got %v", code, err)
		}
	}
}

func TestAMemberCannotBeALeaf(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	c := s.hubs[2]
	c.stop(false)
	c.leaf = s.addLeaf("unused", simnet.LAN, 0, s.hubs[0]).leaf
	if err := c.open(); !errors.Is(err, leaf.ErrMember) {
		t.Fatalf("it started with its own folder: %v", err)
	}
	c.wipe()
	c.start()
	s.await("it is refused", 5*time.Second, func() bool { return c.hasAlarm(api.AlarmDuplicateName) })
}

func TestAnOldDiskStopsAnsweringUntilItHasItsWrites(t *testing.T) {
	s, ship := withShip(t, 10*time.Minute)
	old := ship.disk.Clone()
	ship.write(api.Put, "forgotten", fmt.Sprintf(`{"v":%q}`, s.noise(100_000)))
	s.converge()
	ship.stop(false)
	ship.disk, ship.Path = old, thin
	ship.start()
	s.await("it finds out", 5*time.Second, func() bool { return ship.status().State == api.StateJoining })
	s.await("it serves", time.Minute, func() bool { return ship.status().State != api.StateJoining })
	s.awaitKey(ship, "forgotten", 0)
}

func TestALeafThatRestartsAtSeaKnowsTheAgeOfItsView(t *testing.T) {
	s, ship := withShip(t, 0)
	s.Run(10 * time.Minute)
	s.Isolate(ship.Node)
	s.Run(time.Minute)
	for range 2 {
		ship.stop(true)
		ship.start()
		s.Run(30 * time.Second)
	}
	if age := ship.status().Leaf.AgeSeconds; age < 120 || age > 130 {
		s.fatalf("two minutes after it was cut off, it says that its view is %.0f s old", age)
	}
}

func TestAnUpstreamKeepsFewEpochsForSlowLeaves(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	hub := s.hubs[0]
	var epochBytes, most int64
	for i := range 16 {
		for doc := range 300 { // so that no two epochs share a file
			hub.write(api.Put, fmt.Sprint(doc), fmt.Sprintf(`{"v":%q}`, s.noise(10_000)))
		}
		s.compact()
		s.addLeaf(fmt.Sprint("ship", i), simnet.Path{DownlinkBytesPerSec: 4000}, 0).start()
		s.Run(40 * time.Second)
		most = max(most, hub.r.Store().Health().SnapshotBytes)
		epochBytes = cmp.Or(epochBytes, most)
	}
	if most > 7*epochBytes {
		s.fatalf("its snapshots have taken %d bytes, and one takes %d", most, epochBytes)
	}
}

func TestALeafThatCanAffordNothingFollowsARefoundedSwarm(t *testing.T) {
	s, ship := withShip(t, 0)
	for _, hub := range s.hubs {
		hub.stop(false)
	}
	ticket, err := replica.Refound(ctx, s.hubs[0].storeConfig(), catchup.Original, 0)
	s.must(err)
	s.hubs[0].start()
	ship.write(api.Put, "aboard", `{}`)
	ship.follow, ship.leaf.MonthlyBytes = ticket, 1000
	ship.restart()
	s.awaitKey(s.hubs[0], "aboard", time.Minute)
}

func TestALeafSaysOnceThatItsRestoredSwarmLacksItsEpoch(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	hub, ship := s.hubs[0], s.addLeaf("ship", simnet.LEO, 0)
	old := hub.disk.Clone()
	hub.write(api.Put, "lost", `{}`)
	s.compact()
	s.converge()
	hub.disk = old
	hub.restart()
	s.Run(time.Second)
	s.must(hub.r.Front().Vouch(ctx, hub.Name))
	s.await("the leaf has an alarm", 2*time.Minute, func() bool { return ship.hasAlarm(api.AlarmFork) })
	for range 5 {
		s.compact()
		s.Run(5 * time.Second)
	}
	if alarms := ship.status().Alarms; len(alarms) != 1 {
		s.fatalf("its alarms are %q", alarms)
	}
}
