package store_test

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func TestAFoldOfABacklogDropsOnlyTheLostClaimsThatWereReleased(t *testing.T) {
	depots := depotsApart(t, 1, 2)
	stayer, returner := depots[0], depots[1]
	write := func(d *depot, edits ...api.Edit) {
		_, err := d.Write(edits, "")
		noError(t, err)
	}
	write(stayer, putIfFree("k1", `{}`), putIfFree("lone", `{}`))
	noError(t, stayer.compact())
	write(returner, putIfFree("k1", `{"ship":1}`), putIfFree("k2", `{"ship":1}`), putIfFree("held", `{"ship":1}`))
	write(returner, ifPresent(api.Patch, "k1", `{"ship":2}`), ifPresent(api.Patch, "k2", `{"until":9}`))
	write(returner, ifPresent(api.Delete, "k1", ""), ifPresent(api.Delete, "k2", ""))
	for _, key := range []string{"lone", "won"} {
		write(returner, putIfFree(key, `{"ship":3}`))
		write(returner, ifPresent(api.Delete, key, ""))
	}
	returner.sendRuns(stayer)

	parent, m := stayer.Epoch()
	var kept keptLapses
	id, err := stayer.FoldKeeping(t.Context(), parent, epoch.Plan{Cut: stayer.Clock(), Voters: m.Voters, Dropping: []clock.Dot{{Writer: returner.Writer()}}}, &kept)
	noError(t, err)
	if want := (keptLapses{`oslo k1 {"ship":2}`, `oslo k2 {"ship":1,"until":9}`, `oslo lone {}`}); !slices.Equal(kept, want) {
		t.Errorf("the fold handed out %q; want %q", kept, want)
	}
	snap, err := stayer.Shelf().Open(id)
	noError(t, err)
	defer snap.Close()
	for key, want := range map[string]int{"k1": 0, "k2": 0, "lone": 0, "won": 0, "held": 1} {
		entries, err := snap.Get(key)
		if got := len(crdt.Resolve(entries, snap.Outlook()).Quarantine()); err != nil || got != want {
			t.Errorf("the epoch lists %d writes to %s (%v); want %d", got, key, err, want)
		}
	}
}
