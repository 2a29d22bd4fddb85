package replica

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/compact"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func (d *depot) setStatus(key, status string) {
	d.t.Helper()
	_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Patch, Key: key, Doc: fmt.Appendf(nil, `{"s":%q}`, status)}}, "")
	must(d.t, err)
	d.world.Run(time.Second)
}

func (d *depot) spellListed() (listed []string) {
	for _, v := range d.listed() {
		listed = append(listed, v.Key+"="+v.Value.Value)
	}
	return listed
}

// rivals has a stayer and a returner beat, and overwrite, each other's values.
func rivals(t *testing.T) (c *comeback, stayer, returner *depot) {
	return rivalsWith(t, nil)
}

func rivalsWith(t *testing.T, prepare func(i int, d *depot)) (c *comeback, stayer, returner *depot) {
	c = newComeback(t, 7, 3, prepare)
	stayer, returner = c.stayers[1], c.returners[0]
	for _, key := range []string{"away", "overwritten", "parent", "rewritten", "tail"} {
		stayer.setStatus(key, "seen")
	}
	c.part(false)
	returner.setStatus("away", "beaten")
	stayer.setStatus("away", "wins")
	stayer.setStatus("parent", "beaten")
	stayer.setStatus("rewritten", "beaten")
	stayer.compactNow()
	stayer.setStatus("tail", "beaten")
	for _, key := range []string{"overwritten", "parent", "rewritten", "tail"} {
		returner.setStatus(key, "wins")
	}
	return c, stayer, returner
}

// awaitNoSpools returns how many values custodians have listed for others.
func (c *comeback) awaitNoSpools() (stoodIn uint64) {
	c.all[0].await("the spools go", func() bool {
		return !slices.ContainsFunc(c.all, func(d *depot) bool { return d.lapsed.Stats().Waiting > 0 })
	})
	for _, d := range c.all {
		stoodIn += d.lapsed.Stats().StoodIn
	}
	return stoodIn
}

func TestAHomecomingDropsTheBeatenValuesOfBothSidesAndTheirDepotsListThem(t *testing.T) {
	c, stayer, returner := rivals(t)
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	stayer.setStatus("rewritten", "after the cut")
	c.converge(c.all, len(c.all))
	c.wantBundled()
	for d, want := range map[*depot][]string{stayer: {`parent="beaten"`, `tail="beaten"`}, returner: {`away="beaten"`}} {
		if listed := d.spellListed(); !slices.Equal(listed, want) {
			t.Errorf("%s lists %q, and not %q", d.node.Name, listed, want)
		}
	}
	if b := stayer.manifest.OwnBacklogs()[stayer.store.Writer()]; len(b) != 1 || b[0].Dropped.Count != 3 {
		t.Errorf("of the stayer's values the fold dropped %+v, and not three", b)
	}
	if stoodIn := c.awaitNoSpools(); stoodIn > 0 {
		t.Errorf("custodians had to list %d values", stoodIn)
	}
}

// Three depots fold a shard, so a fourth must be sent what it drops.
func TestNoHashIsProposedUntilFourDisksHaveWhatWasDropped(t *testing.T) {
	c, _, _ := rivals(t)
	c.healUntil(func(s homecoming.Stats) bool { return s.Calls > 0 })
	leader := c.leader()
	leader.await("the hash is proposed", func() bool { return leader.compact.Status().Phase == compact.Accepting })
	disks := map[string]int{}
	for _, d := range c.all {
		for _, name := range d.disk.Files() {
			if strings.HasPrefix(name, lapsed.Dir) && strings.HasSuffix(name, ".whole") {
				disks[name]++
			}
		}
	}
	if counts := slices.Sorted(maps.Values(disks)); len(counts) == 0 || counts[0] < 4 {
		t.Errorf("the spools are on so many disks: %v", disks)
	}
}

// Its list is refused until it has spoken.
func TestADepotsWordOnDroppedValuesDoesNotWaitForItsSurvey(t *testing.T) {
	c, _, returner := rivals(t)
	number := c.stayers[0].epoch.Number + 1
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	returner.await("it swaps", func() bool { return returner.epoch.Number >= number })
	c.world.Run(surveyAfter / 2)
	if word := returner.store.WordOf(returner.node.Name, number); word != store.AllListed || !returner.tidying.surveyDue {
		t.Errorf("its word is %d, and its survey is still due: %v", word, returner.tidying.surveyDue)
	}
}

func TestADepotsWordOnDroppedValuesDoesNotWaitForAStormToEnd(t *testing.T) {
	c := newComeback(t, 11, 5, nil)
	stayer, returner := c.stayers[1], c.returners[0]
	stayer.setStatus("away", "seen")
	c.part(false)
	returner.setStatus("away", "beaten")
	stayer.setStatus("away", "wins")
	number := stayer.epoch.Number + 1
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	returner.await("it swaps", func() bool { return returner.epoch.Number >= number })
	c.world.Run(surveyAfter / 2)
	if word := stayer.store.WordOf(returner.node.Name, number); word != store.AllListed || !returner.relay.InStorm() {
		t.Errorf("its word is %d, and the storm goes on: %v", word, returner.relay.InStorm())
	}
}

func TestCustodiansListAtOnceWhatADepotCannotFind(t *testing.T) {
	c, stayer, returner := rivals(t)
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	c.world.Isolate(returner.node)
	c.converge(c.without(returner), len(c.all))
	_, err := stayer.Front().Write(t.Context(), []api.Edit{{Op: api.Delete, Key: "away"}, {Op: api.Delete, Key: "tail"}}, "")
	must(t, err)
	stayer.compactNow()
	c.world.Heal()
	c.converge(c.all, len(c.all))
	c.awaitNoSpools()
	returner.await("it has its list", func() bool { return slices.Equal(returner.spellListed(), []string{`away="beaten"`}) })
}

func TestAValueIsNotListedAsSupersededBeforeTheEpochThatBeatIt(t *testing.T) {
	t.Parallel()
	d := newSwarm(t, "a", "b", "c")[0]
	d.setStatus("k", "early")
	change := clock.Dot{Writer: d.store.Writer(), Seq: d.store.Seq(d.store.Writer())}
	must(t, d.listSuperseded([]store.Superseded{{Key: "k", Value: `"early"`, Change: change, Waits: true, Epoch: d.epoch.Number + 1}}))
	if listed := d.spellListed(); len(listed) > 0 {
		t.Errorf("before the swap it lists %q", listed)
	}
	if d.compactNow(); len(d.spellListed()) != 1 {
		t.Errorf("after the swap it lists %q", d.spellListed())
	}
}

func TestADepotThatIsKilledAsItSwapsNeedsNoCustodian(t *testing.T) {
	c, _, returner := rivals(t)
	away := returner.epoch
	c.world.Heal()
	for steps := 0; returner.epoch == away && steps < 20_000; steps++ {
		c.world.Run(5 * time.Millisecond)
	}
	returner.node.Crash()
	returner.start()
	c.converge(c.all, len(c.all))
	if stoodIn := c.awaitNoSpools(); stoodIn > 0 || len(returner.listed()) != 1 {
		t.Errorf("it lists %q, and custodians had to list %d values", returner.spellListed(), stoodIn)
	}
}

func TestARestoredDepotUnlistsOverwrittenValuesThoughItsOldDiskHasSpoken(t *testing.T) {
	c := newComeback(t, 7, 3, nil)
	stayer, other, returner := c.stayers[1], c.stayers[2], c.returners[0]
	stayer.setStatus("known", "seen")
	stayer.setStatus("unknown", "seen")
	c.part(false)
	stayer.setStatus("overwritten", "first")
	stayer.setStatus("known", "beaten")
	stayer.compactNow()
	old := stayer.restored()
	other.setStatus("overwritten", "second")
	stayer.setStatus("unknown", "beaten")
	returner.setStatus("known", "wins")
	returner.setStatus("unknown", "wins")
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	c.converge(c.all, len(c.all))
	c.awaitNoSpools()

	stayer.restartOnCopy(old)
	c.converge(c.all, len(c.all))
	stayer.await("it has dealt with its surplus", func() bool { surplus, _ := stayer.store.Surplus(); return surplus == nil })
	if listed := stayer.spellListed(); !slices.Equal(listed, []string{`known="beaten"`, `unknown="beaten"`}) {
		t.Errorf("it lists %q", listed)
	}
}

// The first restore lists too much, and its disk goes before it has settled that.
func TestADepotThatIsRestoredTwiceUnlistsOverwrittenValues(t *testing.T) {
	for name, story := range map[string]struct{ isCopied, isLater bool }{
		"before the surplus is copied": {},
		"after the surplus is copied":  {isCopied: true},
		"from after the homecoming":    {isCopied: true, isLater: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The copying and the settling of a surplus each go by a timer, and either may come first.
			for wait := time.Duration(0); !restoreTwice(t, story.isCopied, story.isLater, wait); wait += 700 * time.Millisecond {
				if wait > 5*time.Second {
					t.Fatal("it has no surplus to leave")
				}
			}
		})
	}
}

// restoreTwice reports false if the surplus was settled before the second restore could come.
func restoreTwice(t *testing.T, isCopied, isLater bool, wait time.Duration) (isStaged bool) {
	c := anotherComeback(t, 7, 3, nil)
	stayer, other, returner := c.stayers[1], c.stayers[2], c.returners[0]
	stayer.setStatus("raced", "seen")
	c.part(false)
	stayer.setStatus("overwritten", "first")
	stayer.compactNow()
	first, second := stayer.restored(), stayer.restored()
	other.setStatus("overwritten", "second")
	stayer.setStatus("raced", "beaten")
	returner.setStatus("raced", "wins")
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	c.converge(c.all, len(c.all))
	if c.awaitNoSpools(); isLater {
		second = stayer.restored()
	}

	hasSurplus := func() bool { surplus, _ := stayer.store.Surplus(); return surplus != nil }
	isKept := func() bool { return stayer.state == api.StateCurrent && stayer.aside.Kept(stayer.aside.Superseded()) }
	c.world.Run(wait)
	stayer.restartOnCopy(first)
	for steps := 0; steps < 6000 && (!hasSurplus() || isCopied && !isKept()); steps++ {
		c.world.Run(10 * time.Millisecond)
	}
	if !isCopied {
		c.world.Run(200 * time.Millisecond)
	}
	if !hasSurplus() {
		return false
	}
	stayer.restartOnCopy(second)
	c.converge(c.all, len(c.all))
	c.world.Run(30 * time.Second)
	if listed := stayer.spellListed(); !slices.Equal(listed, []string{`raced="beaten"`}) || hasSurplus() {
		t.Errorf("it lists %q, and still has a surplus: %t", listed, hasSurplus())
	}
	return true
}

// A depot that is slow to get the epoch has meanwhile joined the cut's changes with later ones. Its search then misses
// the tail's dropped values that have since been overwritten, so custodians list them all. They need not, if it has looked at the draft.
func TestADepotThatHasWrittenMuchSinceTheCutListsJustWhatAQuickOneWould(t *testing.T) {
	t.Parallel()
	t.Run("it looks late", func(t *testing.T) { writeMuchSinceTheCut(t, false, 3) })
	t.Run("it has looked at the draft", func(t *testing.T) { writeMuchSinceTheCut(t, true, 0) })
}

func writeMuchSinceTheCut(t *testing.T, hasLooked bool, wantStoodIn uint64) {
	c, stayer, returner := rivalsWith(t, func(i int, d *depot) {
		if i == 1 {
			d.overlay.MemtableChanges = 200
		}
	})
	stayer.setStatus("rewritten", "beaten in the tail")
	returner.setStatus("rewritten", "wins again")
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	c.world.Isolate(stayer.node)
	stayer.setStatus("rewritten", "after the cut")
	if !hasLooked {
		stayer.store.ExpectDrops(t.Context(), epoch.Plan{}) // so that it forgets what it has found
	}
	for i := range 2000 {
		stayer.increment(fmt.Sprint("busy", i))
		c.world.Run(5 * time.Millisecond)
	}
	c.world.Heal()
	c.converge(c.all, len(c.all))
	if stoodIn := c.awaitNoSpools(); stoodIn != wantStoodIn {
		t.Errorf("custodians listed %d of the stayer's values, and not %d", stoodIn, wantStoodIn)
	}
	stayer.await("it has dealt with its surplus", func() bool { surplus, _ := stayer.store.Surplus(); return surplus == nil })
	if listed := stayer.spellListed(); !slices.Equal(listed, []string{`parent="beaten"`, `tail="beaten"`}) {
		t.Errorf("it lists %q", listed)
	}
}
