package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAWrongClockDoesNotDecideWhenDocumentsExpire(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		s := newSwarm(t, "a", "b", "c")
		a, c := s[0], s[2]
		a.world.Run(5 * time.Second)
		hold := func(d *depot, key string) {
			_, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{}`), TTL: "20s"}}, "")
			must(t, err)
		}
		// No tick comes between a clock being set and the write that follows.
		hold(a, "right")
		c.skew = skew
		hold(c, "wrong")
		a.world.Run(5 * time.Second)
		c.skew = 0
		hold(c, "mended")
		c.skew = skew

		for _, want := range []bool{true, false} {
			a.world.Run(5 * time.Second)
			for _, d := range s {
				for _, key := range []string{"right", "wrong", "mended"} {
					if _, _, err := d.Front().Get(t.Context(), key); (err == nil) != want {
						t.Errorf("with c off by %v, should %s show %q? %v. It answered: %v", skew, d.node.Name, key, want, err)
					}
				}
			}
			a.world.Run(20 * time.Second)
		}
	}
}

func TestAClockThatIsSomeSecondsWrongShortensNoHold(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{28 * time.Second, -28 * time.Second, 7 * time.Second, -7 * time.Second} {
		s := newSwarm(t, "a", "b", "c")
		a, c := s[0], s[2]
		c.skew = skew
		a.world.Run(10 * time.Second)
		claim := func(d *depot) error {
			_, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: "crane", Doc: []byte(`{}`), IfAbsent: true, TTL: "20s"}}, "")
			return err
		}
		holder, rival := a, c
		if skew < 0 {
			holder, rival = c, a
		}
		must(t, claim(holder))
		a.world.Run(18 * time.Second)
		if err := claim(rival); api.CodeOf(err) != api.CodePreconditionFailed {
			t.Errorf("with a clock off by %v, a claim on a live hold is answered: %v", skew, err)
		}
		for _, gone := range []*depot{s[1], a} {
			gone.node.Crash()
			c.world.Run(time.Minute)
			c.checkTime("with fewer neighbours", time.Second)
		}
	}
}

func TestOneNeighbourThatIsSomeSecondsWrongIsNotFollowed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	s[2].skew = 28 * time.Second
	s[0].world.Run(10 * time.Second)
	s[0].checkTime("with two neighbours", time.Second)
	s[1].node.Crash()
	s[0].world.Run(time.Minute)
	s[0].checkTime("with one", time.Second)
}

func TestTwoClocksThatAreSomeSecondsSlowDoNotMoveTwoRightOnes(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	s[3].skew, s[4].skew = -20*time.Second, -20*time.Second
	s[0].world.Run(10 * time.Second)
	s[3].checkTime("among three right ones", time.Second)
	s[2].node.Crash()
	s[0].world.Run(time.Minute)
	s[0].checkTime("with one right neighbour of three", time.Second)
}

func (d *depot) sureOfTime() bool { return d.clock.Read().Trust == walltime.Sure }

// staysUp keeps the depot's machine from rebooting, from its next start on.
func (d *depot) staysUp() {
	booted := d.node.Now()
	d.clocks.Uptime = func() (uint64, time.Duration) { return 1, d.node.Now().Sub(booted) }
}

func TestARestartRemembersThatTheClockIsSomeSecondsWrong(t *testing.T) {
	t.Parallel()
	c := newSwarm(t, "a", "b", "c")[2]
	c.staysUp()
	c.skew = 20 * time.Second
	c.restartOn(c.disk)
	c.world.Run(time.Minute)
	c.world.Isolate(c.node)
	c.restartOn(c.disk)
	c.checkTime("restarted alone", time.Second)
}

// checkTime requires that the depot goes by the true time, less at most so much.
func (d *depot) checkTime(when string, behind time.Duration) {
	d.t.Helper()
	if off := d.TimeOfDay().Sub(d.node.Now()); off > time.Second || off < -behind {
		d.t.Errorf("%s, with its clock off by %v, it goes by a time that is off by %v", when, d.skew, off)
	}
}

func TestADepotThatIsCutOffRemembersTheTime(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		c := newSwarm(t, "a", "b", "c")[2]
		c.skew = skew
		c.world.Run(10 * time.Second)
		c.world.Isolate(c.node)
		c.world.Run(10 * time.Minute)
		c.checkTime("cut off", time.Second)
		c.skew = 0
		c.checkTime("cut off", time.Second)
		c.skew = -24 * time.Hour
		c.checkTime("cut off", time.Second)
	}
}

// A machine's steady clock stands still while it sleeps, and its wall clock does not.
func TestADepotThatIsCutOffBelievesThatItHasSlept(t *testing.T) {
	t.Parallel()
	c := newSwarm(t, "a", "b", "c")[2]
	c.world.Run(10 * time.Second)
	c.world.Isolate(c.node)
	c.world.Run(time.Minute)
	c.skew = time.Hour
	if got, want := c.TimeOfDay(), c.node.Now().Add(time.Hour); !got.Equal(want) {
		t.Errorf("it goes by %v, not %v", got, want)
	}
}

func TestADepotThatStartsAloneKnowsThatItsEpochIsPast(t *testing.T) {
	t.Parallel()
	c := newSwarm(t, "a", "b", "c")[2]
	c.world.Run(time.Minute)
	c.world.Isolate(c.node)
	c.node.Crash()
	c.skew = -50 * 365 * 24 * time.Hour
	c.start()
	c.world.Run(time.Hour)
	c.checkTime("restarted alone", 2*time.Minute)
}

// checkDoubt requires that the depot has an alarm for its clock, and says whether it must be unsure of the time. It refuses nothing.
func (d *depot) checkDoubt(when string, alarmed, unsure bool) {
	d.t.Helper()
	if alarm := d.clock.Alarm(d.mesh.Neighbours()); alarm.Code == api.AlarmClockWrong != alarmed {
		d.t.Errorf("%s, its alarm is %q", when, alarm)
	}
	for _, ttl := range []api.TTL{"", api.Persist, "2h"} {
		_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Patch, Key: when, Doc: []byte(`{}`), TTL: ttl}}, "")
		if err != nil {
			d.t.Errorf("%s, a write with the ttl %q is answered: %v", when, ttl, err)
		}
	}
	v, err := d.store.View()
	must(d.t, err)
	defer v.Close()
	entries, err := v.Entries(when)
	must(d.t, err)
	if slices.ContainsFunc(entries, func(e crdt.Entry) bool { return e.IsUnsure() }) != unsure {
		d.t.Errorf("%s, should its deadline be unsure? %v", when, unsure)
	}
}

func TestADepotThatStartsBeforeItsEpochSetsUnsureDeadlines(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		b := newSwarm(t, names...)[1]
		b.world.Isolate(b.node)
		b.node.Crash()
		b.skew = -20 * 365 * 24 * time.Hour
		b.start()
		b.checkDoubt("before its first tick", true, true)
		b.world.Run(time.Minute)
		b.checkDoubt("a minute later", true, true)
		b.skew = 0
		b.checkDoubt("once its clock is mended", false, true)
		b.world.Heal()
		b.world.Run(time.Minute)
		b.checkDoubt("once it is in touch", false, false)
	}
}

func TestDepotsThatStartedTogetherDoNotBearOutEachOthersClocks(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	d, e := s[3], s[4]
	split(d, e)
	for _, slow := range s[3:] {
		slow.node.Crash()
		slow.start()
	}
	d.await("they are in touch", func() bool { return len(d.mesh.Neighbours()) == 1 })
	d.world.Run(time.Minute)
	d.checkDoubt("with one other", false, true)
}

// The two make a majority with the third, and outvote its clock. They must not be sure until they have met the rest.
func TestSlowDepotsAreNotBorneOutByADepotThatContradictsThem(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	c, d, e := s[2], s[3], s[4]
	d.world.Run(time.Minute)
	split(d, e)
	for _, slow := range s[3:] {
		slow.node.Crash()
	}
	d.world.Run(10 * time.Minute)
	for _, slow := range s[3:] {
		slow.skew = -10 * time.Minute
		slow.start()
	}
	split(c, d, e)
	d.await("it has met both", func() bool { return d.mesh.InMajority() && len(d.mesh.Neighbours()) == 2 })
	d.world.Run(time.Minute)
	if d.sureOfTime() {
		t.Errorf("it is sure of a time that is off by %v", d.TimeOfDay().Sub(d.node.Now()))
	}
	d.world.Heal()
	d.await("it is sure", d.sureOfTime)
	d.checkTime("once it is sure", time.Second)
}

// The last depot hears of the majority only through the other, which is as slow.
func TestASlowDepotIsNotBorneOutByOneThatIsContradicted(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	d, e := s[3], s[4]
	d.world.Run(time.Minute)
	split(d, e)
	for _, slow := range s[3:] {
		slow.node.Crash()
	}
	d.world.Run(10 * time.Minute)
	d.world.Heal()
	d.world.Partition([]*simnet.Node{e.node}, []*simnet.Node{s[0].node, s[1].node, s[2].node})
	d.world.Partition([]*simnet.Node{d.node}, []*simnet.Node{s[0].node, s[1].node})
	for _, slow := range s[3:] {
		slow.skew = -10 * time.Minute
		slow.start()
	}
	e.await("it hears of a majority", e.mesh.InMajority)
	e.world.Run(time.Minute)
	for _, slow := range s[3:] {
		if off := slow.TimeOfDay().Sub(slow.node.Now()); slow.sureOfTime() && off.Abs() > time.Second {
			t.Errorf("%s is sure of a time that is off by %v", slow.node.Name, off)
		}
	}
}

func TestADepotThatIsCutOffTellsALeapFromASleep(t *testing.T) {
	t.Parallel()
	c := newSwarm(t, "a", "b", "c")[2]
	var slept time.Duration
	c.clocks.Slept = func() time.Duration { return slept }
	c.restartOn(c.disk)
	c.world.Run(10 * time.Second)
	c.world.Isolate(c.node)
	c.world.Run(time.Minute)
	c.checkDoubt("with a right clock", false, false)
	c.skew = -time.Hour
	c.checkDoubt("after a leap back", true, false)
	c.skew = time.Hour
	c.checkDoubt("after a leap ahead", true, true)
	c.checkTime("after a leap ahead", time.Second)
	slept = time.Hour
	c.checkDoubt("after a sleep", false, false)
}

func TestADepotWithOneHubGoesByItOnlyIfOthersAgree(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for wrong := range 2 {
			s := newSwarm(t, "hub", "b", "c", "d")
			for _, d := range s[1:] {
				d.node.Crash()
			}
			s[wrong].skew = skew
			for _, d := range s[1:] {
				d.node.DialOnly = true
				d.start()
			}
			awaitCurrent(s...)
			s[0].world.Run(15 * time.Second)
			for _, d := range s {
				d.checkTime("in a star", time.Second)
			}
		}
	}
}

func TestWatchersHearOfExpiryWhileANodeWaitsToSwap(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	c.cfg.Hub = watch.NewHub()
	c.foldTakes, c.busyFor = time.Minute, 3*time.Second
	a.compactNow()
	c.await("it is about to swap", c.expectsSwap)
	_, err := c.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "100ms"}}, "")
	must(t, err)
	watcher, _, err := c.cfg.Hub.Subscribe("", "")
	must(t, err)
	c.await("the watcher hears", func() bool {
		event, _ := watcher.Poll()
		return slices.Contains(event.Keys, "hold") || event.Type == api.EventReset
	})
	if c.calm() {
		t.Error("it heard nothing until the node had caught up")
	}
}

func TestWatchersHearOfADocumentThatAnEpochExpires(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(c *depot){
		"its clock is slow":                     func(c *depot) { c.skew = -20 * time.Second },
		"it is too little slow to be corrected": func(c *depot) { c.skew = -900 * time.Millisecond },
		"its search is late": func(c *depot) {
			c.deadlineSearch.notBefore = c.host.Now().Add(time.Hour)
			c.cfg.Hub.Reset()
		},
	} {
		s := newSwarm(t, "a", "b", "c")
		a, c := s[0], s[2]
		c.cfg.Hub = watch.NewHub()
		watcher, _, err := c.cfg.Hub.Subscribe("", "")
		must(t, err)
		heard := func() (news bool) {
			for event, ok := watcher.Poll(); ok; event, ok = watcher.Poll() {
				news = news || slices.Contains(event.Keys, "hold") || event.Type == api.EventReset
			}
			return news
		}
		_, err = a.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "10s"}}, "")
		must(t, err)
		c.world.Run(2 * time.Second)
		hinder(c)
		c.world.Run(2 * time.Second)
		heard()
		c.world.Run(10 * time.Second)
		a.compactNow()
		awaitCurrent(s...)
		c.deadlineSearch.notBefore = time.Time{}
		if c.world.Run(time.Minute); !heard() {
			t.Errorf("%s, and the watcher never hears", name)
		}
	}
}

func TestADepotThatKnowsTheTimeRebutsAClaimFromAFastClock(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	claim := func(d *depot, edit api.Edit) {
		t.Helper()
		edit.Op, edit.Key = api.Put, "crane"
		_, err := d.Front().Write(t.Context(), []api.Edit{edit}, "")
		must(t, err)
	}
	claim(a, api.Edit{Doc: []byte(`{"by":"Ada"}`), IfAbsent: true, TTL: "10m"})
	a.compactNow()
	c.await("it has the hold", func() bool { return c.epoch == a.epoch })
	c.world.Isolate(c.node)
	c.node.Crash()
	c.skew = 100 * 24 * time.Hour
	must(t, errors.Join(c.disk.Remove(walltime.File), c.disk.Remove(walltime.File+".2"))) // or it would refuse the claim itself
	c.start()
	claim(c, api.Edit{Doc: []byte(`{"by":"Bea"}`), IfAbsent: true})

	c.world.Heal()
	before := a.epoch
	for _, d := range s {
		d.await("the hold is back, and the claim is listed", func() bool {
			doc, _, err := d.Front().Get(t.Context(), "crane")
			return err == nil && string(doc.Doc) == `{"by":"Ada"}` && len(doc.Quarantined) == 1
		})
	}
	if a.epoch != before {
		t.Error("that took an epoch")
	}
}

// Three depots lose their power together, and their clocks stand still meanwhile. They then bear each other out.
func TestDepotsThatAgreeOnASlowTimeRebutNoHonestClaim(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		checked bool // the claimant's clock
		inTouch int  // how many of the three get a link to the rest
	}{"a checked clock": {true, 1}, "a neighbour that knows better": {false, 3}} {
		t.Run(name, func(t *testing.T) {
			s := newSwarmOf(t, 7)
			hub, claimant, slow, world := s[0], s[1], s[4:], s[0].world
			rest, apart := world.Nodes()[:4], world.Nodes()[4:]
			claim := func(edit api.Edit) {
				edit.Op, edit.Key, edit.IfAbsent = api.Put, "crane", true
				_, err := claimant.Front().Write(t.Context(), []api.Edit{edit}, "")
				must(t, err)
			}
			for _, d := range slow {
				d.node.Crash()
			}
			claim(api.Edit{Doc: []byte(`{"by":"Ada"}`), TTL: "2m"})
			world.Run(3 * time.Minute)
			if !c.checked {
				world.Isolate(claimant.node)
				claimant.node.Crash()
				claimant.start()
			}
			claim(api.Edit{Doc: []byte(`{"by":"Bea"}`)})

			world.Heal()
			world.Partition(apart, rest)
			for _, d := range slow {
				d.skew, d.seed = -3*time.Minute, slow[0]
				d.start()
			}
			world.Run(20 * time.Second)
			world.Heal()
			world.Partition(apart[c.inTouch:], rest)
			world.Partition(apart, rest[1:])
			for _, d := range slow {
				d.await("the claim has come", func() bool { return d.store.Clock().Includes(claimant.store.Clock()) })
			}
			world.Run(20 * time.Second)
			if doc, _, err := hub.Front().Get(t.Context(), "crane"); err != nil || string(doc.Doc) != `{"by":"Bea"}` {
				t.Errorf("the key has %s, and lists %v: %v", doc.Doc, doc.Quarantined, err)
			}
		})
	}
}

// The two are as many as most of the voters, but are none of them.
func TestSlowDepotsThatHaveNoVoteDoNotBearEachOtherOut(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b", "c", "d", "e")
	d, e := s[3], s[4]
	d.noVote, e.noVote = true, true
	for _, each := range s {
		each.start()
	}
	awaitCurrent(s...)
	s[0].compactNow()
	awaitCurrent(s...)
	split(d, e)
	for _, slow := range s[3:] {
		slow.node.Crash()
	}
	d.world.Run(10 * time.Minute)
	d.world.Heal()
	d.world.Partition([]*simnet.Node{e.node}, []*simnet.Node{s[0].node, s[1].node, s[2].node})
	d.world.Partition([]*simnet.Node{d.node}, []*simnet.Node{s[0].node, s[1].node})
	for _, slow := range s[3:] {
		slow.skew = -10 * time.Minute
		slow.start()
	}
	e.await("it hears of a majority", e.mesh.InMajority)
	e.world.Run(time.Minute)
	for _, slow := range s[3:] {
		if off := slow.TimeOfDay().Sub(slow.node.Now()); slow.sureOfTime() && off.Abs() > time.Second {
			t.Errorf("%s is sure of a time that is off by %v", slow.node.Name, off)
		}
	}
	d.world.Heal()
	for _, slow := range s[3:] {
		slow.await("it is sure", slow.sureOfTime)
		slow.checkTime("once it is sure", time.Second)
	}
}

func TestADepotThatSlowOnesOutvoteIsNotSureOfTheirTime(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	c, d, e := s[2], s[3], s[4]
	c.await("it is sure", c.sureOfTime)
	split(c, d, e)
	for _, slow := range s[3:] {
		slow.node.Crash()
	}
	c.world.Run(10 * time.Minute)
	for _, slow := range s[3:] {
		slow.skew = -10 * time.Minute
		slow.start()
	}
	c.await("it is outvoted", func() bool { return c.node.Now().Sub(c.TimeOfDay()) > time.Minute })
	for range 60 {
		if c.world.Run(time.Second); c.sureOfTime() && c.node.Now().Sub(c.TimeOfDay()) > time.Minute {
			t.Fatalf("it is sure of a time that is off by %v", c.TimeOfDay().Sub(c.node.Now()))
		}
	}
	c.world.Heal()
	c.await("it is sure", c.sureOfTime)
	c.checkTime("once it is sure", time.Second)
}

// Each has two neighbours whose clocks are no further on than its own, or hears of the majority through one that has.
func TestSlowDepotsThatMeetNoRightClockDoNotBelieveEachOther(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		behind []time.Duration // in minutes
		linked bool            // the first has a link to a depot that is in the majority
	}{
		"cut off":           {behind: []time.Duration{10, 10, 20}},
		"behind one bridge": {behind: []time.Duration{10, 10, 10, 10}, linked: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarmOf(t, 9)
			right, world := len(s)-len(test.behind), s[0].world
			slow, rest, apart := s[right:], world.Nodes()[:right], world.Nodes()[right:]
			for _, d := range slow {
				d.node.Crash()
			}
			world.Run(20 * time.Minute)
			if world.Partition(apart[1:], rest); test.linked {
				world.Partition(apart[:1], rest[1:])
			} else {
				world.Partition(apart[:1], rest)
			}
			for i, d := range slow {
				d.skew, d.seed = -test.behind[i]*time.Minute, slow[0]
				d.start()
			}
			slow[0].await("they have met", func() bool { return len(slow[0].mesh.Neighbours()) >= 2 && slow[1].mesh.InMajority() == test.linked })
			for range 90 {
				world.Run(time.Second)
				for _, d := range slow {
					if off := d.node.Now().Sub(d.TimeOfDay()); d.sureOfTime() && off > time.Minute {
						t.Fatalf("%s is sure of a time that is slow by %v", d.node.Name, off)
					}
				}
			}
			world.Heal()
			for _, d := range slow {
				d.await("it is sure of the right time", func() bool { return d.sureOfTime() && d.node.Now().Sub(d.TimeOfDay()).Abs() < time.Second })
			}
		})
	}
}

// No depot has most of the voters for neighbours, and none is sure already. One stays away.
func TestALargeSwarmIsSureOfTheTimeSoonAfterAllOfItRestarts(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 36)
	for _, d := range s {
		d.node.Crash()
	}
	for _, d := range s[1:] {
		d.start()
	}
	s[1].world.Run(time.Minute)
	for _, d := range s[1:] {
		if !d.sureOfTime() {
			t.Errorf("%s is unsure, with %d neighbours", d.node.Name, len(d.mesh.Neighbours()))
		}
	}
}
