package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/replica/front"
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
			a.world.Run(3 * checkTokensEvery)
			if full.store.Clock().Includes(a.store.Clock()) || slices.Contains(a.tokens(), "own") {
				t.Fatal("could not stage it: the two have traded changes")
			}
			if got := full.tokens(); !slices.Equal(got, want) {
				t.Errorf("it honours %v, and should %v", got, want)
			}
		})
	}
}
