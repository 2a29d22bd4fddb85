package replica

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/revoked"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// setToken makes a swarm-wide token, or with no description revokes it.
func (d *depot) setToken(hash string, description *string) {
	d.t.Helper()
	must(d.t, d.Front().ChangeSettings(d.t.Context(), front.TokenSettings, func(map[string]string) (map[string]*string, error) {
		return map[string]*string{hash: description}, nil
	}))
}

func (d *depot) tokens() []string {
	d.t.Helper()
	tokens, err := d.Front().Settings(front.TokenSettings)
	must(d.t, err)
	return slices.Sorted(maps.Keys(tokens))
}

func TestADepotThatTakesNoChangesStillDropsARevokedTokenAndNoOther(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ folded, leftBehind bool }{"in the overlay": {}, "in the epoch": {true, false}, "on an older epoch": {true, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, "a", "b", "c")
			a, full := s[0], s[2]
			a.setToken("good", new("x"))
			a.setToken("leaked", new("x"))
			awaitCurrent(s...)
			if c.folded {
				a.compactNow()
				awaitCurrent(s...)
			}
			a.world.CutOff(full)
			a.world.Run(time.Minute)
			if c.leftBehind {
				a.compactNow()
				full.dropHandIns()
				full.setToken("own", new("x")) // which cannot leave it, and must not pass for revoked
			}
			full.disk.SetCapacity(full.disk.Used())
			a.world.Heal()
			a.world.Run(time.Minute)
			want := slices.DeleteFunc(full.tokens(), func(hash string) bool { return hash == "leaked" })
			if len(want) == len(full.tokens()) || !slices.Contains(want, "good") || slices.Contains(want, "own") != c.leftBehind {
				t.Fatalf("before any was revoked it has %v", full.tokens())
			}

			a.setToken("leaked", nil)
			a.world.Run(3 * revoked.Every)
			if full.store.Clock().Includes(a.store.Clock()) || slices.Contains(a.tokens(), "own") {
				t.Fatal("could not stage it: the two have traded changes")
			}
			if got := full.tokens(); !slices.Equal(got, want) {
				t.Errorf("it honours %v, and should %v", got, want)
			}
		})
	}
}

// makeTokens makes so many at once, with hashes of the real length.
func (d *depot) makeTokens(kind string, count int) (hashes []string) {
	d.t.Helper()
	made := map[string]*string{}
	for i := range count {
		hashes = append(hashes, fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, kind, i))))
		made[hashes[i]] = new("x")
	}
	must(d.t, d.Front().ChangeSettings(d.t.Context(), front.TokenSettings, func(map[string]string) (map[string]*string, error) { return made, nil }))
	return hashes
}

// fillDisk leaves the depot in touch, and unable to take changes.
func (d *depot) fillDisk() { d.disk.SetCapacity(d.disk.Used()) }

func TestAskingAboutManyTokensCostsFewBytes(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, full := s[0], s[2]
	hashes := a.makeTokens("old", 1200)
	awaitCurrent(s...)
	a.world.Run(time.Minute)
	full.fillDisk()
	a.setToken("new", new("x"))
	sentInAMinute := func() int64 {
		before := full.node.Sent[host.TopicCopies]
		a.world.Run(time.Minute)
		return full.node.Sent[host.TopicCopies] - before
	}
	if sent := sentInAMinute(); sent == 0 || sent > 4000 {
		t.Errorf("with none revoked it sent %d bytes", sent)
	}

	a.makeTokens("unknown to it", 600)
	for _, hash := range hashes[:30] {
		a.setToken(hash, nil)
	}
	if sent := sentInAMinute(); sent > 10_000 {
		t.Errorf("with 30 revoked it sent %d bytes", sent)
	}
	if got := full.tokens(); !slices.Equal(got, slices.Sorted(slices.Values(hashes[30:]))) {
		t.Errorf("it honours %d tokens, and should %d", len(got), len(hashes[30:]))
	}
}

func TestTokensThatCannotLeaveADepotDoNotHideARevokedOne(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, full := s[0], s[2]
	a.setToken("leaked", new("x")) // which sorts last
	awaitCurrent(s...)
	a.world.CutOff(full)
	a.world.Run(time.Minute)
	a.compactNow()
	full.dropHandIns()
	own := full.makeTokens("own", 3*revoked.MaxNamed)
	full.fillDisk()
	a.setToken("leaked", nil)
	a.world.Heal()
	a.world.Run(time.Minute)
	if got := full.tokens(); !slices.Equal(got, slices.Sorted(slices.Values(own))) || len(a.tokens()) > 0 {
		t.Errorf("it honours %v, and the others %v", got, a.tokens())
	}
}

func TestAFullDepotHearsOfARevocationFromANeighbourWithNoMajority(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	a, full := s[0], s[1]
	a.setToken("good", new("x"))
	a.setToken("leaked", new("x"))
	awaitCurrent(s...)
	a.world.Run(time.Minute)
	full.fillDisk()
	a.setToken("new", new("x"))
	a.world.Run(2 * time.Minute)
	if a.state == api.StateCurrent {
		t.Fatal("could not stage it: the sound one is current")
	}
	a.setToken("leaked", nil)
	a.world.Run(3 * revoked.Every)
	if got := full.tokens(); !slices.Equal(got, []string{"good"}) {
		t.Errorf("it honours %v", got)
	}
}

func TestAFullHubPassesOnARevocation(t *testing.T) {
	t.Parallel()
	for _, hubHadIt := range []bool{true, false} {
		t.Run(fmt.Sprint("the hub had the token: ", hubHadIt), func(t *testing.T) {
			s := newSwarm(t, "a", "b", "c", "hub", "last")
			a, hub, last := s[0], s[3], s[4]
			a.world.Run(time.Minute)
			if !hubHadIt {
				hub.fillDisk()
			}
			a.setToken("good", new("x"))
			a.setToken("leaked", new("x"))
			a.world.Run(time.Minute)
			hub.fillDisk()
			a.world.Partition(simnet.Machines(s[:3]...), simnet.Machines(last))
			a.setToken("new", new("x"))
			a.world.Run(2 * time.Minute)
			if len(last.tokens()) != 2 || len(hub.tokens()) > 0 != hubHadIt {
				t.Fatalf("could not stage it: the hub has %v, and the depot behind it %v", hub.tokens(), last.tokens())
			}
			a.setToken("leaked", nil)
			a.world.Run(5 * revoked.Every)
			if got := last.tokens(); !slices.Equal(got, []string{"good"}) {
				t.Errorf("it honours %v", got)
			}
		})
	}
}

func TestADepotThatMayBeDamagedPassesOnOnlyTheRevocationsThatItWasTold(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	a.setToken("gone", new("x"))
	a.setToken("told", new("x"))
	held, err := a.Front().HeldTokens(a.tokens())
	must(t, err)
	a.setToken("gone", nil)
	a.Front().NoteRevoked("told")
	for sound, want := range map[bool][]string{true: {"gone", "told"}, false: {"told"}} {
		if got := a.Front().RevokedAmong(held, func() bool { return sound }); !slices.Equal(got, want) {
			t.Errorf("sound %v: it names %v, and should %v", sound, got, want)
		}
	}
}

// A depot gives up the write that made a token, so to the one that has it, it looks revoked. The next epoch brings it back.
func TestATokenThatWasGivenUpAndCameBackIsHonouredAgain(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "ship", "hurt", "a")
	ship, hurt, a, world := s[0], s[1], s[2], s[0].world
	a.setToken("other", new("x"))
	awaitCurrent(s...)
	a.compactNow()
	awaitCurrent(s...)
	world.Isolate(a.node)
	hurt.setToken("lost", new(bulky("QZXJKVWY")))
	(&convoy{all: s, home: a, hurt: hurt, ship: ship}).leaves(ship)
	hurt.sendEdit(api.Put, "sound", `{}`)
	hurt.crashAndSpoil("QZXJKVWY")
	world.Heal()
	hurt.start()
	a.await("the hole is filled", func() bool { return hurt.shows("sound") })
	a.node.Kill()

	ship.start()
	ship.fillDisk()
	world.Run(time.Minute)
	if got := ship.tokens(); !slices.Equal(got, []string{"other"}) {
		t.Fatalf("could not stage it: it honours %v", got)
	}
	ship.disk.SetCapacity(1 << 40)
	world.Run(time.Minute)
	was := hurt.epoch
	world.Isolate(hurt.node)
	a.start()
	a.await("it has the real write", func() bool { return slices.Contains(a.tokens(), "lost") })
	world.Heal()
	a.await("an epoch decides", func() bool { return a.epoch != was })
	world.Run(3 * time.Minute)
	for _, d := range s {
		if got := d.tokens(); !slices.Equal(got, []string{"lost", "other"}) {
			t.Errorf("%s honours %v", d.node.Name, got)
		}
	}
}
