package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// The same return is played at a depot with few undecided claims, which must pass.
func TestBugRunsDoNotWaitForASlowVote(t *testing.T) {
	for _, hasMany := range []bool{false, true} {
		s := overSatellites(t, 5)
		a, away := s[0], s[4]
		away.writeBacklogAlone()
		a.world.Run(time.Minute)
		a.claimCrane(api.Edit{Op: api.Put, Doc: []byte(`{}`), IfAbsent: true})
		awaitCurrent(s[:4]...)
		for _, d := range s[1:] {
			d.foldTakes = 90 * time.Second
		}
		a.Compact(func(epoch.ID, error) {})
		a.await("it has folded", func() bool { return a.compact.Imminent() && !a.epochs.folding })
		if hasMany {
			a.cfg.MaxUndecided = 1
		}
		a.world.Heal()
		if !a.world.RunUntil(func() bool { return a.store.Seq(away.sync.self) >= 10_000 }, time.Minute) {
			t.Fatalf("with many undecided claims: %t, it lacks the backlog after a minute, at stage %s", hasMany, a.stage())
		}
	}
}
