package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

func TestThoseInTouchFoldAndTheOneAwayFetches(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b, c := s[0], s[1], s[2]
	joinFetches := c.Stats().Rejoin.Fetches
	c.world.Isolate(c.node)
	c.await("it is offline", func() bool { return c.state == api.StateOffline })
	if !c.increment("k").Stale {
		t.Error("a write while cut off is not marked stale")
	}
	for range 2 {
		a.increment("k")
		a.compactNow()
		awaitCurrent(a, b)
	}
	if stats := c.Stats(); stats.Unsent != 1 {
		t.Errorf("%d changes are unsent, want 1", stats.Unsent)
	}

	c.world.Heal()
	c.await("its answers are fresh", func() bool {
		doc, view := c.get("k")
		if want := map[uint64]string{2: `{"n":1}`, 4: `{"n":3}`}[view.Epoch.Number]; doc != want || view.Epoch.Number == 2 && !view.Stale {
			t.Fatalf("read %s from %+v, want %s", doc, view, want)
		}
		return !view.Stale
	})
	awaitCurrent(s...)
	if doc, _ := b.get("k"); doc != `{"n":3}` {
		t.Errorf("b shows %s, want all three increments", doc)
	}
	if stayed, away := b.Stats().Rejoin.Fetches-joinFetches, c.Stats().Rejoin.Fetches-joinFetches; stayed != 0 || away != 1 {
		t.Errorf("b fetched %d epochs and c %d, want none and one", stayed, away)
	}
}

func TestAPeersChangeReachesTheDiskOfANodeThatOnlyListens(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	a, b := s[0], s[1]
	b.world.Run(time.Minute) // past the checkpoint that follows a swap
	a.increment("k")
	awaitCurrent(s...)
	b.world.Run(2 * syncEvery)

	a.node.Crash()
	b.node.Crash()
	b.disk.Crash()
	b.start()
	if doc, view := b.get("k"); doc != `{"n":1}` || !view.Stale {
		t.Errorf("after a power cut it shows %s from %+v", doc, view)
	}
}

func TestAFrameOnTheWrongLinkClosesIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	a := s[0]
	link := a.mesh.Neighbours()[0].Link
	for i, topic := range []host.Topic{host.TopicRejoin, 99} {
		a.Receive(link, host.Frame{Topic: topic})
		a.await("the link is closed", func() bool { _, up := a.links[link]; return !up })
		if got := a.Stats().BadFrames; got != uint64(i+1) {
			t.Fatalf("%d bad frames after topic %d", got, topic)
		}
		a.await("it has another", func() bool { return len(a.mesh.Neighbours()) > 0 })
		link = a.mesh.Neighbours()[0].Link
	}
}

func TestARequestOfAnUnexpectedHomecomingIsNoBadFrame(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a", "b")[0]
	link := a.mesh.Neighbours()[0].Link
	peer := a.links[link]
	peer.Class = host.Bulk
	a.links[link] = peer
	a.Receive(link, host.Frame{Topic: host.TopicHomecoming, Body: []byte{1}})
	if got := a.stats.BadFrames; got != 0 {
		t.Errorf("%d bad frames", got)
	}
	a.await("the link is closed", func() bool { _, up := a.links[link]; return !up })
}

func TestEachRemovalCountsThoseBeforeIt(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a", "b", "c", "d", "e")[0]
	remove := func(name string, force bool, want api.Code) {
		t.Helper()
		var err error
		if force {
			err = a.Front().RemoveMember(t.Context(), name, true)
		} else {
			err = a.remove(name)
		}
		if api.CodeOf(err) != want || (err == nil) != (want == "") {
			t.Fatalf("removing %s gave %v, want %q", name, err, want)
		}
	}
	remove("e", false, "")
	remove("d", false, "")
	remove("d", false, "")
	remove("c", false, api.CodeConflict)
	remove("nobody", true, api.CodeNotFound)

	a.world.Run(10 * time.Second)
	a.compactNow()
	if voters := a.members.VoterNames(); !slices.Equal(voters, []string{"a", "b", "c"}) {
		t.Fatalf("the voters are %v", voters)
	}
	remove("c", false, "")
	remove("b", false, api.CodeConflict)
	remove("b", true, "")
}

func TestOnlyDescendantsAreFollowed(t *testing.T) {
	t.Parallel()
	ours := &snapshot.Manifest{Number: 5, Genesis: epoch.Hash{1}, Cut: clock.Vector{7: 10}}
	us, other, ticket := ours.ID().Hash, epoch.Hash{2}, Ticket{First: 6, Nonce: 9}
	next := func(number uint64, genesis epoch.Hash, seq clock.Seq, ancestors ...epoch.Hash) *snapshot.Manifest {
		return &snapshot.Manifest{Number: number, Genesis: genesis, Cut: clock.Vector{7: seq}, Ancestors: ancestors}
	}
	for _, c := range []struct {
		name   string
		next   *snapshot.Manifest
		follow Ticket
		want   error
	}{
		{"a grandchild", next(7, ours.Genesis, 10, other, us), Ticket{}, nil},
		{"one that has forgotten our number", next(900, ours.Genesis, 11, other), Ticket{}, nil},
		{"a rival's child", next(6, ours.Genesis, 11, other), Ticket{}, errForeign},
		{"one that lacks a folded change", next(900, ours.Genesis, 9, other), Ticket{}, errForeign},
		{"a refounding, with no ticket", next(6, ticket.genesis(), 10, us), Ticket{}, errForeign},
		{"a refounding, with its ticket", next(6, ticket.genesis(), 10, us), ticket, nil},
		{"another refounding", next(6, other, 10, us), ticket, errForeign},
		{"a refounding that lacks a folded change", next(6, ticket.genesis(), 9, other), ticket, errForeign},
	} {
		if err := vet(ours, c.next, c.follow); err != c.want {
			t.Errorf("%s: %v, want %v", c.name, err, c.want)
		}
	}
}

func TestATicketHasOneSpelling(t *testing.T) {
	t.Parallel()
	want := Ticket{First: 8, Nonce: 0xab}
	var got Ticket
	if err := got.UnmarshalText([]byte("8-00000000000000ab")); err != nil || got != want {
		t.Errorf("read %v, %v", got, err)
	}
	for _, misheard := range []string{"", "8", "8-ab", "0-00000000000000ab", fmt.Sprint(want, "0")} {
		if new(Ticket).UnmarshalText([]byte(misheard)) == nil {
			t.Errorf("%q was accepted", misheard)
		}
	}
}

func TestALargeOverlayHurriesOneCompaction(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	for i := range 1000 {
		a.increment(fmt.Sprint("k", i))
	}
	a.node.Crash()
	a.compactEvery = time.Hour
	a.start() // which flushes those to a table
	a.cfg.DownlinkBytesPerSec = a.store.Health().Overlay.DiskBytes / int64(2*largeOverlay/time.Second)
	before := a.epoch.Number
	a.world.Run(10 * time.Minute)
	if made := a.epoch.Number - before; made != 1 {
		t.Errorf("it made %d epochs, want one", made)
	}
}

func TestAScrubGivesWayToARejoinAndIsStillDue(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b, c := s[0], s[1], s[2]
	c.world.Isolate(c.node)
	c.await("it is offline", func() bool { return c.state == api.StateOffline })
	for range 2 {
		a.increment("k")
		a.compactNow()
		awaitCurrent(a, b)
	}
	scrub := &c.chores.scrub
	c.await("it rests", func() bool { return !scrub.running })
	lastEnded := scrub.ended
	c.busyFor = 30 * time.Second
	c.await("it scrubs", func() bool { return scrub.running })
	c.busyFor = 0
	c.world.Heal()
	c.await("the scrub returns", func() bool { return !scrub.running })
	if scrub.ended != lastEnded {
		t.Error("the scrub went on beside the rejoin")
	}
	c.await("it scrubs to the end", func() bool { return scrub.ended != lastEnded })
}
