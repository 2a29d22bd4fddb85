package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// A ship and a third depot add to a counter on both sides of the ship's put. The shore has seen some of that when it deletes
// the document. Epochs sum the totals at any point, and the retry must give the total of them all.
func TestACompletedPutsCounterAddsUpWhereverEpochsFall(t *testing.T) {
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 0))
		depots := newClaimants(t, 3)
		ship, shore, third := depots[0], depots[1], depots[2]
		total, bit := 1<<20, 1
		addSome := func(among ...claimant) {
			for _, d := range among {
				if dice.IntN(2) == 0 {
					d.make(plainEdit(api.Increment, "f", fmt.Sprintf(`{"n":%d}`, bit)))
					total, bit = total+bit, 2*bit
				}
				if dice.IntN(2) == 0 {
					noError(t, d.CloseTotals())
				}
			}
		}
		mayCompact := func(hearers ...claimant) {
			if dice.IntN(2) == 0 {
				noError(t, shore.compact())
				for _, d := range hearers {
					d.rejoin(shore)
				}
			}
		}
		shore.make(plainEdit(api.Put, "f", fmt.Sprintf(`{"n":%d}`, total)))
		for range 2 {
			shore.sendRuns(ship.depot)
			shore.sendRuns(third.depot)
			addSome(depots...)
			shareAll(depots)
			mayCompact(ship, third)
		}

		addSome(ship, third)
		if dice.IntN(2) == 0 {
			third.sendRuns(ship.depot)
		}
		ship.make(plainEdit(api.Put, "f", ship.shows("f")))
		addSome(ship, third)
		shore.make(deleteTheBill)
		for _, d := range []claimant{ship, third} {
			if mayCompact(); dice.IntN(2) == 0 {
				d.sendRuns(shore.depot)
			}
		}
		mayCompact()
		if epochOf(ship.depot) != epochOf(shore.depot) {
			ship.rejoin(shore)
			third.rejoin(shore)
		}
		shore.sendRuns(ship.depot)
		ship.restate()
		shareAll(depots)
		if shore.retryAll(); shore.shows("f") != fmt.Sprintf(`{"n":%d}`, total) {
			t.Errorf("seed %d: the retry leaves %s; want %d", seed, shore.shows("f"), total)
		}
	}
}

func shareAll(depots []claimant) {
	for _, from := range depots {
		for _, to := range depots {
			from.sendRuns(to.depot)
		}
	}
}
