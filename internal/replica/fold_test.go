package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// slowFoldCost plays one compaction on seven depots, whose folds take 5 s but for one.
// Another depot writes ten times a second. It returns the longest that a write took to show
// on the slow depot, the time to the commit, and the bytes that the slow depot fetched.
func slowFoldCost(t *testing.T, slowFold, otherJobs time.Duration) (lag, commit time.Duration, fetched int64) {
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
	a, slow := s[0], s[6]
	for i := range 2000 {
		a.increment(fmt.Sprint("k", i))
	}
	awaitCurrent(s...)
	for _, d := range s {
		d.foldTakes = 5 * time.Second
	}
	slow.foldTakes = slowFold
	slow.busyFor = otherJobs
	began, fetchedBefore := a.world.Now(), slow.Stats().Rejoin.FetchedBytes
	a.Compact(func(_ epoch.ID, err error) {
		must(t, err)
		commit = a.world.Now().Sub(began)
	})
	writer := a.cfg.Store.Writer
	first := a.store.Clock()[writer]
	var writtenAt []time.Time
	for a.world.Now().Sub(began) < slowFold+30*time.Second {
		a.increment("live")
		writtenAt = append(writtenAt, a.world.Now())
		a.world.Run(100 * time.Millisecond)
		if shown := int(slow.store.Clock()[writer] - first); shown < len(writtenAt) {
			lag = max(lag, a.world.Now().Sub(writtenAt[shown]))
		}
	}
	awaitCurrent(s...)
	return lag, commit, slow.Stats().Rejoin.FetchedBytes - fetchedBefore
}

func TestANodeWithASlowFoldFetchesTheEpochInstead(t *testing.T) {
	t.Parallel()
	lag, commit, fetched := slowFoldCost(t, 2*time.Minute, time.Second)
	if lag > 5*time.Second || commit > 10*time.Second || fetched == 0 {
		t.Errorf("writes took up to %v to show, the commit took %v, and it fetched %d bytes", lag, commit, fetched)
	}
}

func TestTheCommitWaitsForAFoldThatIsALittleSlow(t *testing.T) {
	t.Parallel()
	if lag, _, fetched := slowFoldCost(t, 7*time.Second, time.Second); lag > time.Second || fetched != 0 {
		t.Errorf("writes took up to %v to show, and it fetched %d bytes", lag, fetched)
	}
}

func TestAFoldOfManyTransactionsDoesNotGiveWayToClients(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	for _, key := range []string{"k", "l"} {
		_, err := a.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{}`), IfAbsent: true}}, "")
		must(t, err)
	}
	a.cfg.MaxUndecided, a.busyFor = 2, time.Hour
	a.compactNow()
}

func TestADepotThatOnceFailedToStoreAProposalIsNotStuckForEver(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b, c := s[0], s[1], s[2]
	for i := range 2000 {
		a.increment(fmt.Sprint("k", i))
	}
	awaitCurrent(s...)
	b.foldTakes = time.Second
	a.Compact(func(epoch.ID, error) {})
	b.await("it folds", func() bool { return b.foldBegun })
	c.node.Crash()
	b.disk.FailFrom(1)
	b.await("it cannot store the proposal", func() bool { return b.rejoin.Progress().Failure != nil })
	if !b.hasAlarm("cannot store the epoch") {
		t.Error("b has no alarm while its disk fails")
	}
	a.node.Crash()
	b.world.Run(time.Second)
	b.disk.Heal()
	b.world.Run(time.Minute)
	if b.stuck() {
		t.Error("b tells its neighbours that it cannot store their changes")
	}
	if b.hasAlarm("cannot store the epoch") {
		t.Error("b's alarm outlasts the fault")
	}
}

// The others' folds take long enough for the slow one to be judged.
func TestASlowFoldIsOvertakenBeforeTheCommit(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
	a, slow := s[0], s[2:]
	for i := range 200 {
		a.increment(fmt.Sprint("k", i))
	}
	awaitCurrent(s...)
	a.foldTakes, s[1].foldTakes = 10*time.Second, 10*time.Second
	for _, d := range slow {
		d.foldTakes = 3 * time.Minute
	}
	parent := a.epoch
	a.Compact(func(_ epoch.ID, err error) { must(t, err) })
	a.world.Await("all have swapped", 20*time.Second, s, func(d *depot) bool { return d.epoch != parent })
	a.world.Run(4 * time.Minute)
	for _, d := range slow {
		if stats := d.Stats(); !d.epochs.race.lost || stats.FailedFolds > 0 || d.epochs.folding {
			t.Errorf("%s: its fold lost: %v; it still folds: %v; %d folds failed", d.node.Name, d.epochs.race.lost, d.epochs.folding, stats.FailedFolds)
		}
	}
}

// slowEverywhere has every fold take two minutes, and waits until that is shared out.
func slowEverywhere(c *comeback) (parent epoch.ID, answer *epoch.ID) {
	for _, d := range c.stayers {
		d.foldTakes = 2 * time.Minute
	}
	owner, answer := c.stayers[0], new(epoch.ID)
	owner.Compact(func(id epoch.ID, _ error) { *answer = id })
	c.world.Await("a shard is folded", 10*time.Second, c.stayers[:1], func(*depot) bool { return c.total().Shards > 0 })
	return owner.epoch, answer
}

func TestAFoldThatIsSlowEverywhereIsSharedOut(t *testing.T) {
	for _, who := range []string{"nobody", "owner", "folder"} {
		t.Run(who+" dies", func(t *testing.T) {
			c := newComeback(t, 9, 0, nil).part(false)
			parent, _ := slowEverywhere(c)
			left, within := c.all, 5*time.Second
			if victim := map[string]*depot{"owner": c.all[0], "folder": c.all[4]}[who]; victim != nil {
				victim.node.Crash()
				left, within = c.without(victim), 3*time.Minute
			}
			c.world.Await("the epoch is committed", within, left, func(d *depot) bool { return d.epoch.Number > parent.Number })
			c.converge(left, len(c.all))
		})
	}
}

func TestAFewSlowFoldsAreNotSharedOut(t *testing.T) {
	c := newComeback(t, 9, 0, nil).part(false)
	for i, d := range c.all {
		if i < 2 {
			d.foldTakes = 2 * time.Minute
		}
	}
	if c.all[0].compactNow(); c.total().Shards > 0 || c.all[2].Stats().Rejoin.Fetches > 1 {
		t.Errorf("%+v", c.total())
	}
}

func TestAHomecomingTakesThePlaceOfAFoldThatIsSharedOut(t *testing.T) {
	c := newComeback(t, 9, 3, nil).part(false)
	for _, d := range c.stayers {
		d.busyFor = 6 * time.Second // which holds its candidate up
	}
	parent, answer := slowEverywhere(c)
	c.endBusySpell()
	c.healUntil(homecomingSteps["handed in"])
	c.converge(c.all, len(c.all))
	if c.wantBundled(); c.stayers[0].epoch != *answer || answer.Number != parent.Number+1 {
		t.Errorf("the swarm went from epoch %s to %s, and the operator was told of %s", parent, c.stayers[0].epoch, answer)
	}
}
