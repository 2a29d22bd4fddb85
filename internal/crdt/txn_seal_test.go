package crdt

import (
	"fmt"
	"testing"
)

// The claimant is cut off together with many depots. Their batches become final an epoch after that of one which stayed at home.
func TestALateClaimDoesNotTearABatchWhoseSealHasBeenDropped(t *testing.T) {
	for name, test := range map[string]struct {
		others int
		// sawIt says that the claimant has heard of the old batch, and hasItsEpoch that it has the epoch that sealed it.
		sawIt, hasItsEpoch, stands bool
	}{
		"the seal is kept":           {others: maxSeals - 1},
		"the seal is dropped":        {others: maxSeals},
		"it had seen a kept one":     {others: maxSeals - 1, sawIt: true, stands: true},
		"its epoch had the old seal": {others: maxSeals, hasItsEpoch: true, stands: true},
	} {
		for op, ttl := range map[Op]int64{Delete: 0, Patch: day} {
			t.Run(fmt.Sprint(name, " ", ttl), func(t *testing.T) {
				s := newSwarm(t, 1, test.others+2)
				claimant, home, others := s.replicas[0], s.replicas[1], s.replicas[2:]
				s.must(claimant, Put, `{}`)
				for i, r := range s.replicas[1:] {
					s.send(claimant, r, claimant.writer, true)
					s.batch(r, s.edit("k", Patch, fmt.Sprintf(`{"f%d":1}`, i), false, 0), s.edit(fmt.Sprint("crane", i), Put, `{}`, true, 0))
					if r != home || test.sawIt {
						s.send(r, claimant, r.writer, true)
					}
				}
				if s.compact(home); test.hasItsEpoch {
					claimant.adopt(s.newest)
				}
				claim, _ := s.run(claimant, true, s.edit("k", op, `{}`, true, ttl))
				for _, r := range others {
					r.adopt(s.newest)
					s.send(r, home, r.writer, true)
				}
				s.compact(home)
				claimant.adopt(s.newest)
				if stands := claimant.Verdict(claim.Dot) == Stands; stands != test.stands {
					t.Fatalf("the claim stands: %t. The document is %s", stands, describe(claimant.state()))
				}
				if test.stands {
					return
				}
				if again, _ := s.run(claimant, true, s.edit("k", op, `{}`, true, ttl)); claimant.Verdict(again.Dot) != Stands {
					t.Error("the claim falls again, though it was made on the newest epoch")
				}
			})
		}
	}
}
