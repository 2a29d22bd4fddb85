package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// claimAtRandom writes to pairs of keys. One batch in so many strays to another pair.
func (d *depot) claimAtRandom(random *rand.Rand, writes, strayEvery int) {
	for range writes {
		var edits []api.Edit
		pair := random.IntN(6)
		for _, k := range random.Perm(2)[:1+random.IntN(2)] {
			if random.IntN(strayEvery) == 0 {
				pair = random.IntN(6)
			}
			edit := api.Edit{Op: [...]api.Op{api.Put, api.Put, api.Patch, api.Delete}[random.IntN(4)], Key: fmt.Sprintf("%c%d", 'a'+pair, k)}
			if edit.Op != api.Delete {
				edit.Doc = fmt.Appendf(nil, `{"f%d":%d}`, random.IntN(2), random.IntN(100))
			}
			if edit.Op != api.Delete && random.IntN(10) == 0 {
				edit.TTL = api.TTL(fmt.Sprint(1+random.IntN(9), "h"))
			}
			if conditional := random.IntN(4) > 0; conditional && edit.Op == api.Put {
				edit.IfAbsent = true
			} else if conditional {
				edit.IfMatch = ifPresent(edit.Op, edit.Key, "").IfMatch
			}
			edits = append(edits, edit)
		}
		_, _ = d.Write(edits, "") // a condition may fail
	}
}

// The returners have built on one another's claims. The cut leaves one of them out at first, so many wait, and the next epoch decides those.
func TestShardsThatJudgeOnlyTheirOwnGroupsFoldTheSameEpoch(t *testing.T) {
	for seed := range uint64(60) {
		random, depots := rand.New(rand.NewPCG(seed, 0)), depotsApart(t, seed, 9)
		returners, stayers, strayEvery := depots[:4], depots[4:], []int{8, 30, 1000}[seed/3%3]
		byRuns, writer, folders, shards := stayers[0], stayers[1], stayers[2:], bundle.Shards{"c", "e"}
		for _, bundled := range [][]*depot{returners[1:], returners} {
			parent, m := byRuns.Epoch()
			writer.claimAtRandom(random, 8, strayEvery/4)
			writer.sendRuns(append([]*depot{byRuns}, folders...)...)
			for range 12 {
				d := returners[random.IntN(len(returners))]
				d.claimAtRandom(random, 6, strayEvery)
				for _, other := range returners[random.IntN(2):] {
					d.sendRuns(other)
				}
			}
			for _, d := range bundled {
				for i, slice := range d.seal(m.Cut[d.Writer()], shards).Slices {
					noError(t, folders[i].Slices().Keep(slice))
				}
				d.sendRuns(byRuns)
			}
			plan := epoch.Plan{Cut: byRuns.Clock(), Voters: m.Voters}
			want, err := byRuns.Fold(t.Context(), parent, plan)
			noError(t, err)
			if got := writer.join(t, plan, shards, folders); got != want {
				t.Fatalf("seed %d: the shards give %s, and runs give %s", seed, got, want)
			}
			for _, d := range bundled {
				d.sendRuns(stayers[1:]...)
			}
			for _, d := range stayers {
				noError(t, d.compact())
			}
		}
	}
}

func TestABacklogOfBookingsIsHandedInOnceHoweverManyShardsThereAre(t *testing.T) {
	runs := runsOf(newFleet(t, 1, 20, 600, 0, 1000).book(20_000))
	var offers []bundle.Offer
	for _, run := range runs {
		offers = append(offers, bundle.Weigh([]crdt.Span{run}))
	}
	_, m := newDepot(t, 1).Epoch()
	size := func(shards bundle.Shards) (bytes int) {
		b, err := bundle.Seal(t.Context(), runs[:1], shards, bundle.DefaultCommonNotices)
		noError(t, err)
		for slice := range slices.Values(b.Slices) {
			bytes += len(slice)
		}
		return bytes
	}
	shards := bundle.Divide(offers, m, 16)
	const most, slack = 30_146, 128
	if whole, divided := size(nil), size(shards); shards.Count() != 16 || divided > min(most, 2*whole+slack) {
		t.Errorf("a bundle of %d bytes takes %d in %d shards", whole, divided, shards.Count())
	}
}
