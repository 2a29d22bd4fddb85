package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func (d *depot) hasAlarm(phrase string) bool {
	return slices.ContainsFunc(d.Status(false).Alarms, func(alarm string) bool { return strings.Contains(alarm, phrase) })
}

func TestUnsharedWritesAreCountedAcrossRestarts(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	c := s[2]
	c.world.Isolate(c.node)
	for restart := range uint64(3) {
		for i := range 100 {
			c.increment(fmt.Sprint("k", i))
		}
		c.node.Crash()
		c.disk.Crash()
		c.start()
		// Each start makes a few changes of its own, to say who it is.
		if got, want := c.Stats().Unshared, 100*(restart+1); got < want || got > want+10 {
			t.Fatalf("it counts %d unshared changes, of %d writes", got, want)
		}
	}
	c.world.Heal()
	c.await("they are shared", func() bool { return c.Stats().Unshared == 0 })
	for writer, seq := range c.store.Clock() {
		if s[0].store.Clock()[writer] < seq && s[1].store.Clock()[writer] < seq {
			t.Errorf("the count fell to zero while no other depot had all of %s", writer)
		}
	}
}

func (d *depot) refusesWrites() bool {
	_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Put, Key: "late", Doc: []byte(`{}`)}}, "")
	transaction := &store.Transaction{}
	d.Front().Transact([]*store.Transaction{transaction})
	return api.CodeOf(err) == api.CodeRemoved && api.CodeOf(transaction.Err) == api.CodeRemoved
}

func TestARemovedDepotRefusesWritesAndItsFolderCanBringInTheEarlierOnes(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d")
	a, gone := s[0], s[3]
	a.world.Isolate(gone.node)
	must(t, a.remove("d"))
	for range 2 {
		a.increment("k")
		a.compactNow()
	}
	for range 20 {
		gone.increment("k") // it does not know yet
	}
	a.world.Heal()
	gone.await("it is told", func() bool { return gone.hasAlarm("enroll a new name") })
	if !gone.refusesWrites() {
		t.Fatal("it takes writes, knowing that they reach nobody")
	}
	a.world.Run(time.Second)
	a.world.Isolate(gone.node)
	gone.node.Crash()
	gone.start()
	if doc, view := gone.get("k"); !gone.refusesWrites() || doc != `{"n":20}` || !view.Stale {
		t.Fatalf("after a restart it takes writes, or shows %s in %+v", doc, view)
	}

	gone.node.Crash()
	heir := &depot{t: t, world: a.world, node: a.world.AddNode("d2", "d2:7300"), disk: gone.disk}
	heir.start()
	heir.increment("k")
	awaitCurrent(a, s[1], s[2], heir)
	if doc, _ := a.get("k"); doc != `{"n":23}` {
		t.Errorf("the swarm shows %s, want every increment once", doc)
	}
}

// It comes back with a renewed credential, and its writes then spread.
func TestADepotWithARevokedCertificateGoesOnTakingWrites(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	c.node.Crash()
	c.node.Serial = "ab"
	must(t, a.Front().Revoke(t.Context(), "c", "ab"))
	a.world.Run(10 * time.Second)
	c.start()
	c.await("it is turned away", func() bool { return c.hasAlarm("revoked") })
	a.world.Run(time.Second)
	c.increment("k")
}

func TestTheAlarmAboutARevokedCertificateEndsWithItsRenewal(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d")
	a, c, laggard := s[0], s[2], s[3]
	c.node.Crash()
	c.node.Serial = "ab"
	split(laggard)
	must(t, a.Front().Revoke(t.Context(), "c", "ab"))
	a.world.Run(10 * time.Second)
	c.start()
	c.await("it is turned away", func() bool { return c.hasAlarm("revoked") })
	a.world.Heal()
	split(c, laggard)
	if c.await("it meets one that has not heard", func() bool { return len(c.mesh.Neighbours()) > 0 }); !c.hasAlarm("revoked") {
		t.Error("the alarm has ended, though the certificate is the same")
	}
	c.node.Serial = "cd"
	a.world.Heal()
	if awaitCurrent(s...); c.hasAlarm("revoked") {
		t.Error("the alarm outlasts the renewal")
	}
}

func TestOnlyTheNodeWithAWrongClockRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	for _, skew := range []time.Duration{5 * time.Minute, -10 * 365 * 24 * time.Hour, 10 * time.Second, 0} {
		s[2].skew = skew
		s[2].world.Run(15 * time.Second)
		for _, d := range s {
			if want := d.skew.Abs() > time.Minute; d.hasAlarm("clock") != want {
				t.Errorf("with c off by %v, %s has the alarms %q", skew, d.node.Name, d.Status(false).Alarms)
			}
		}
	}
}

func TestANodeSaysSinceWhenItsChangesHaveBeenUnshared(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	c := s[2]
	c.writeBacklogAlone()
	c.world.Run(time.Minute)
	c.busyFor = time.Hour // so its run never leaves
	c.world.Heal()
	c.await("it is current", func() bool { return c.state == api.StateCurrent })
	if u := c.Status(false).Unshared; u.Changes < 10_000 || u.Seconds < 60 {
		t.Errorf("a node that is current with a backlog of a minute ago says %+v", u)
	}
}

func TestTheLastCopyOfAnotherDepotsChangesCountsAsOnlyHere(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b, c := s[0], s[1], s[2]
	a.world.Isolate(a.node)
	c.increment("heirloom")
	b.await("it has the change", func() bool { return b.store.Seq(c.sync.self) == c.store.Seq(c.sync.self) })
	b.await("it counts the change's own depot as a copy", func() bool { return b.Status(false).Unshared.Relayed == 0 })
	a.world.Isolate(c.node) // for good, as far as b can tell
	b.await("it has no link left", func() bool { return len(b.links) == 0 })
	if u := b.Status(false).Unshared; u.Relayed == 0 || u.Seconds == 0 {
		t.Errorf("it says %+v", u)
	}
	a.world.Heal()
	b.await("nothing is only there", func() bool { return b.Status(false).Unshared.Seconds == 0 })
}

func TestADepotThatFollowsATicketWhichLeadsNowhereSaysSo(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	for _, d := range s {
		d.follow = Ticket{First: 9, Nonce: 1}
		d.restartOn(d.disk)
	}
	if s[0].world.Run(time.Minute); !s[0].hasAlarm("follow the ticket 9-") {
		t.Errorf("it has %+v", s[0].Status(false))
	}
	s[0].node.Crash()
	ticket, err := Refound(t.Context(), s[0].storeConfig(), catchup.Original, 0)
	must(t, err)
	for _, d := range s {
		d.follow = ticket
		d.restartOn(d.disk)
	}
	if s[0].world.Run(time.Minute); s[0].hasAlarm("ticket") || s[1].hasAlarm("ticket") {
		t.Errorf("with the right ticket they have %q and %q", s[0].Status(false).Alarms, s[1].Status(false).Alarms)
	}
}

func TestTheOnlyDepotIsToldToDropItsPeersAndNotToRefound(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "gone")
	a := s[0]
	a.seed = s[1]
	a.start()
	a.world.Run(time.Second)
	a.restartOn(a.disk)
	_ = a.tryToCompact()
	if a.world.Run(time.Minute); a.hasAlarm("refound") || a.hasAlarm("Bring back") || !a.hasAlarm("take every peer out of its settings") {
		t.Errorf("it has %q", a.Status(false).Alarms)
	}
	a.seed = nil
	a.restartOn(a.disk)
	awaitCurrent(a)
	must(t, a.tryToCompact())
}

func TestEveryDepotListsTheRevokedSerialNumbers(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	for _, revoked := range [][2]string{{"b", "cd"}, {"never-started", "ab"}, {"a", "cd"}} {
		must(t, s[0].Front().Revoke(t.Context(), revoked[0], revoked[1]))
	}
	s[0].world.Run(10 * time.Second)
	if got := s[1].Status(false).Revoked; !slices.Equal(got, []string{"ab", "cd"}) {
		t.Errorf("it lists %q", got)
	}
}
