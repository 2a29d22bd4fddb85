package docket

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestPublishedVerdictsNeverChange(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var ids []clock.Dot
	for range 200 {
		ids = append(ids, clock.Dot{Writer: clock.WriterID(1 + dice.IntN(9)), Seq: clock.Seq(dice.IntN(8)*pageChanges + dice.IntN(8))})
	}
	var table Table
	now, published := map[clock.Dot]Verdict{}, map[*Verdicts]map[clock.Dot]Verdict{}
	for range 1000 {
		id, verdict := ids[dice.IntN(len(ids))], Verdict(dice.IntN(4))
		table.Set(id, verdict)
		if now[id] = verdict; dice.IntN(3) == 0 {
			published[new(table.Publish())] = maps.Clone(now)
		}
	}
	for verdicts, want := range published {
		for _, id := range ids {
			if got := verdicts.Of(id); got != want[id] {
				t.Fatalf("%s has verdict %d, but had %d when it was published", id, got, want[id])
			}
		}
	}
}
