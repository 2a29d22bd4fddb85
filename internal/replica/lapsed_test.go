package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
)

// hasLapsed reports whether the depot's own disk has a value in an owner's list.
func (d *depot) hasLapsed(owner, key, doc string) bool {
	page, err := d.aside.Read(listOf(owner), aside.Query{Prefix: key})
	return err == nil && slices.ContainsFunc(page.Values, func(v aside.Listed) bool {
		return v.Key == key && v.Value.Value == doc && lapsed.DetailsOf(&v.Value).Final
	})
}

// awaitLapsed waits until so many disks have it, and none has a spool left.
func awaitLapsed(swarm []*depot, disks int, owner, key, doc string) {
	swarm[0].t.Helper()
	swarm[0].await(key+" is listed as lapsed", func() bool {
		holders := slices.DeleteFunc(slices.Clone(swarm), func(d *depot) bool { return !d.hasLapsed(owner, key, doc) })
		return len(holders) >= disks && !slices.ContainsFunc(swarm, func(d *depot) bool { return d.lapsed.Stats().Waiting > 0 })
	})
}

func (d *depot) putFor(key, doc string, ttl api.TTL, ifAbsent bool) error {
	_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Put, Key: key, Doc: []byte(doc), TTL: ttl, IfAbsent: ifAbsent}}, "")
	return err
}

func TestAValueThatLapsesWhileItsDepotIsAwayIsOnFourDisks(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e", "f")
	away, rest := s[5], s[:5]
	away.world.Run(10 * time.Second)
	must(t, away.putFor("hold", `{"ship":"Ada"}`, "10s", true))
	awaitCurrent(s...)
	away.world.Isolate(away.node)
	away.world.Run(time.Minute)
	s[0].compactNow()
	awaitLapsed(rest, 4, "f", "hold", `{"ship":"Ada"}`)
	away.world.Heal()
	awaitLapsed(s[5:], 1, "f", "hold", `{"ship":"Ada"}`)
}

// The others take so long to fold that they fetch the epoch.
func TestWhatLapsesOutlastsTheOnlyDepotThatFoldedIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	only, rest := s[1], slices.Delete(slices.Clone(s), 1, 2)
	only.world.Run(10 * time.Second)
	must(t, only.putFor("hold", `{"ship":"Ada"}`, "10s", true))
	only.world.Run(time.Minute)
	for _, d := range rest {
		d.foldTakes = time.Hour
	}
	parent := only.epoch
	only.Compact(func(_ epoch.ID, err error) { must(t, err) })
	only.world.Await("the epoch is committed", 20*time.Minute, []*depot{only}, func(*depot) bool {
		return slices.ContainsFunc(s, func(d *depot) bool { return d.newest() != parent })
	})
	spools := slices.DeleteFunc(slices.Clone(s), func(d *depot) bool {
		return !slices.ContainsFunc(d.disk.Files(), func(name string) bool {
			return strings.HasPrefix(name, lapsed.Dir) && strings.HasSuffix(name, ".whole")
		})
	})
	if len(spools) < 4 {
		t.Fatalf("the epoch is committed when %d disks have what lapses in it", len(spools))
	}
	only.node.Crash()
	only.world.Run(3 * time.Minute)
	awaitLapsed(rest, 4, "b", "hold", `{"ship":"Ada"}`)
}

func TestASmallClockErrorLosesNoPass(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	c.skew = -90 * time.Millisecond // too little to be corrected
	a.world.Run(10 * time.Second)
	must(t, c.putFor("pass", `{"for":"Ada"}`, "100ms", false))
	a.world.Run(50 * time.Millisecond)
	a.compactNow()
	awaitLapsed(s, 3, "c", "pass", `{"for":"Ada"}`)
}

// Two of five depots are an hour fast, and two right ones lose their links. Another client tries for a hold that has half an hour to live.
func TestTwoFastClocksOfFiveLoseNoHold(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, c := s[0], s[2]
	s[3].skew, s[4].skew = time.Hour, time.Hour
	a.world.Run(10 * time.Second)
	must(t, a.putFor("hold", `{"ship":"Ada"}`, "30m", true))
	a.compactNow()
	awaitCurrent(s...)
	a.world.Isolate(a.node, s[1].node)
	a.world.Run(time.Minute)
	granted := c.putFor("hold", `{"ship":"Bea"}`, "30m", true) == nil
	c.compactNow()
	a.world.Heal()
	awaitCurrent(s...)
	doc, _, err := a.Front().Get(t.Context(), "hold")
	if must(t, err); string(doc.Doc) != `{"ship":"Ada"}` {
		t.Logf("the second claim was granted (%t), and stands", granted)
		awaitLapsed(s, 4, "a", "hold", `{"ship":"Ada"}`)
	}
}
