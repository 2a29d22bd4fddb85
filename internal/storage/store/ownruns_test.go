package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// Its tables are spoilt, to show that it reads none of them.
func TestADepotOfARegionSealsItsBundleWithoutReadingTheOthersChanges(t *testing.T) {
	for seed := range uint64(30) {
		random, depots := rand.New(rand.NewPCG(seed, 0)), depotsApart(t, seed, 4)
		d, fellow, byRuns, folder := depots[0], depots[1], depots[2], depots[3]
		for range 4 {
			fellow.writeAtRandom(random, 60)
			fellow.sendRuns(d, byRuns, folder)
			d.writeAtRandom(random, 15)
		}
		noError(t, d.CloseTotals())
		noError(t, d.Checkpoint(t.Context()))
		d.sendRuns(byRuns)
		for _, file := range d.disk.Files() {
			if strings.HasSuffix(file, ".table") {
				d.rot(file, 10)
			}
		}
		noError(t, folder.Slices().Keep(d.seal(0, nil).Slices...))

		parent, m := byRuns.Epoch()
		plan := epoch.Plan{Cut: byRuns.Clock(), Voters: m.Voters}
		want, err := byRuns.Fold(t.Context(), parent, plan)
		noError(t, err)
		if got, err := folder.Fold(t.Context(), parent, plan); got != want {
			t.Fatalf("seed %d: the bundle gives %s (%v), and runs give %s", seed, got, err, want)
		}
	}
}

func TestFoldersAnswerAlikeThoughOneHasASliceThatWasNotDrafted(t *testing.T) {
	random, depots := rand.New(rand.NewPCG(1, 0)), depotsApart(t, 1, 4)
	owner, proxy, folders := depots[0], depots[1], depots[2:]
	shards := bundle.Shards{"g"}
	owner.mustMove(1)
	own := owner.seal(0, shards)
	owner.sendRuns(proxy)
	for range 2 * bundle.DefaultCommonNotices { // so that its bundle is divided
		_, err := proxy.Write([]api.Edit{{Op: api.Put, Key: fmt.Sprint("a", random.Int()), Doc: []byte("{}"), IfAbsent: true}}, "")
		noError(t, err)
	}
	both, err := proxy.Seal(t.Context(), []clock.Dot{{Writer: owner.Writer()}, {Writer: proxy.Writer()}}, shards)
	noError(t, errors.Join(err, folders[0].Slices().Keep(both.Slices[0])))

	parent, m := owner.Epoch()
	var answers [2][]byte
	for i, d := range folders {
		noError(t, d.Slices().Keep(own.Slices[0]))
		shard, err := d.OpenShard(parent, epoch.Plan{Cut: owner.Clock(), Voters: m.Voters}, shards.Keys(0), own.ID)
		noError(t, err)
		defer shard.Close()
		answers[i], err = shard.Answer(t.Context(), nil, nil)
		noError(t, err)
	}
	if !bytes.Equal(answers[0], answers[1]) {
		t.Errorf("they answer %q", answers)
	}
}
