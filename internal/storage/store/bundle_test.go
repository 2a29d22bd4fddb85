package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// depotsApart makes depots on one epoch, each with a writer of its own.
func depotsApart(t *testing.T, seed uint64, n int) (depots []*depot) {
	for i := range n {
		d := newDepot(t, seed, func(c *store.Config) {
			c.Overlay.PieceBytes, c.Wall = 1+int(seed%2)<<20, func() time.Time { return time.UnixMilli(1) }
			c.CommonNotices = []int{1, 1, 1000}[(int(seed)+i)%3]
		})
		d.cfg.Writer = clock.WriterID(1000 * (i + 1))
		var now atomic.Int64
		d.cfg.Wall = func() time.Time { return time.UnixMilli(now.Add(1)) }
		d.crash()
		depots = append(depots, d)
	}
	return depots
}

// writeAtRandom makes edits and batches of every kind, of which many have conditions.
func (d *depot) writeAtRandom(random *rand.Rand, writes int) {
	for range writes {
		var edits []api.Edit
		for _, k := range random.Perm(12)[:1+random.IntN(4)/3] {
			edit := api.Edit{Op: [...]api.Op{api.Put, api.Patch, api.Increment, api.Delete}[random.IntN(4)], Key: string(rune('a' + k))}
			if edit.Op != api.Delete {
				edit.Doc = fmt.Appendf(nil, `{"f%d":%d}`, random.IntN(3), 1+random.IntN(100))
			}
			edit.IfAbsent = edit.Op == api.Put && random.IntN(2) == 0
			edits = append(edits, edit)
		}
		_, _ = d.Write(edits, "") // a condition may fail
		if random.IntN(15) == 0 {
			noError(d.t, d.Checkpoint(d.t.Context()))
		}
	}
}

// sendRuns gives other depots all of this writer's changes.
func (d *depot) sendRuns(to ...*depot) {
	for w := d.Writer(); to[0].Seq(w) < d.Seq(w); {
		runs, err := d.Runs(d.t.Context(), []clock.Dot{{Writer: w, Seq: to[0].Seq(w)}})
		noError(d.t, err)
		for _, other := range to {
			noError(d.t, other.Apply(runs))
		}
	}
}

func (d *depot) seal(after clock.Seq, shards bundle.Shards, read ...crdt.Span) bundle.Bundle {
	b, err := d.Seal(d.t.Context(), []clock.Dot{{Writer: d.Writer(), Seq: after}}, shards, read...)
	noError(d.t, err)
	return b
}

// join has the shards folded, each by the depot of its number, and returns the epoch that they make.
func (d *depot) join(t testing.TB, plan epoch.Plan, shards bundle.Shards, folders []*depot) epoch.ID {
	parent, _ := d.Epoch()
	open := make([]*store.Shard, shards.Count())
	for i := range open {
		var err error
		open[i], err = folders[i].OpenShard(parent, plan, shards.Keys(i))
		noError(t, err)
		defer open[i].Close()
	}
	j, err := d.StartJoin(parent, plan, shards)
	noError(t, err)
	defer j.Close()
	for {
		questions, m, err := j.Step(t.Context())
		if noError(t, err); m != nil {
			return m.ID()
		}
		for _, q := range questions {
			answer, err := open[q.Shard].Answer(t.Context(), q.Body, nil)
			noError(t, err)
			j.Take(q, answer)
		}
	}
}

// The returners are an epoch behind, and that epoch has some of their changes.
func TestBundlesFoldToTheSameEpochAsRuns(t *testing.T) {
	for seed := range uint64(60) {
		random, depots := rand.New(rand.NewPCG(seed, 0)), depotsApart(t, seed, 9)
		returners, stayers := depots[:3], depots[3:]
		byRuns, writer, folders := stayers[0], stayers[1], stayers[2:]
		returners[0].writeAtRandom(random, 10)
		returners[0].sendRuns(depots[1:]...)
		for _, d := range stayers {
			noError(t, d.compact())
		}
		parent, m := byRuns.Epoch()
		writer.writeAtRandom(random, 20)
		writer.sendRuns(append([]*depot{byRuns}, folders...)...)

		var offers []bundle.Offer
		read := map[*depot][]crdt.Span{} // which is of use only to a bundle that starts where it does
		for _, d := range returners {
			d.writeAtRandom(random, 40)
			offer, runs, err := d.Weigh(t.Context(), []clock.Dot{{Writer: d.Writer()}})
			noError(t, err)
			offers, read[d] = append(offers, offer), runs
			d.writeAtRandom(random, 5)
		}
		shards := bundle.Divide(offers, m, 1+int(seed%4))
		if shards.Count() != 1+int(seed%4) {
			t.Fatalf("seed %d: the keys were divided at %q", seed, shards)
		}
		for _, d := range returners {
			for i, slice := range d.seal(m.Cut[d.Writer()]*clock.Seq(random.IntN(2)), shards, read[d]...).Slices {
				noError(t, folders[i].Slices().Keep(slice))
			}
			d.sendRuns(byRuns)
		}
		plan := epoch.Plan{Cut: byRuns.Clock(), Voters: m.Voters}
		want, err := byRuns.Fold(t.Context(), parent, plan)
		noError(t, err)

		// One folder has a returner's changes joined with later ones, and so could not fold the cut from its overlay.
		returners[1].writeAtRandom(random, 10)
		returners[1].sendRuns(folders[0])
		noError(t, folders[0].Sync())
		folders[0].crash()
		if got := writer.join(t, plan, shards, folders); got != want {
			t.Fatalf("seed %d: shards cut at %q give %s, and runs give %s", seed, shards, got, want)
		}
		if got, err := folders[0].Fold(t.Context(), parent, plan); (got == want) != (len(shards) == 0) || (err == nil) != (len(shards) == 0) {
			t.Fatalf("seed %d: with the slices of one shard of %d, a whole fold gives %s (%v), and runs give %s", seed, shards.Count(), got, err, want)
		}
	}
}

func TestASliceIsKeptUntilTheNextEpochUnlessItIsDamaged(t *testing.T) {
	depots := depotsApart(t, 1, 2)
	returner, d := depots[0], depots[1]
	returner.mustMove(1)
	b := returner.seal(0, nil)
	parent, m := d.Epoch()
	plan := epoch.Plan{Cut: returner.Clock(), Voters: m.Voters}
	if cut := b.Slices[0][1:]; d.Slices().Keep(b.Slices[0], cut) == nil || d.Slices().Has(bundle.Keys{}, b.ID) {
		t.Fatal("a malformed slice was not refused, with those beside it")
	}
	noError(t, d.Slices().Keep(b.Slices...))
	d.rot("slices/", 200)
	for _, want := range []error{vfs.ErrDamaged, overlay.ErrBehind} {
		if _, err := d.Fold(t.Context(), parent, plan); !errors.Is(err, want) || d.Slices().Has(bundle.Keys{}, b.ID) {
			t.Fatalf("folding a damaged slice gave %v; want %v", err, want)
		}
	}
	noError(t, d.Slices().Keep(b.Slices...))
	d.crash()
	noError(t, d.Slices().Tidy())
	if !d.Slices().Has(bundle.Keys{}, b.ID) {
		t.Fatal("a slice did not outlast a crash")
	}
	noError(t, errors.Join(d.compact(), d.Slices().Tidy()))
	if file := d.lastFile("slices/"); slices.Contains(d.disk.Files(), file) {
		t.Errorf("%s outlasts its epoch", file)
	}
}

func TestAShardIsNotFoldedAgainBecauseTheKeyBeforeItWasDeleted(t *testing.T) {
	depots := depotsApart(t, 2, 2)
	returner, folder := depots[0], depots[1]
	_, err := returner.Write([]api.Edit{{Op: api.Delete, Key: "a"}}, "")
	shards := bundle.Shards{"a\x00"}
	b := returner.seal(0, shards)
	noError(t, errors.Join(err, folder.Slices().Keep(b.Slices...)))
	parent, m := folder.Epoch()
	plan := epoch.Plan{Cut: folder.Clock(), Voters: m.Voters}
	plan.Cut.Merge(b.Upto)
	join, err := folder.StartJoin(parent, plan, shards)
	noError(t, err)
	defer join.Close()
	for i := range shards.Count() {
		shard, err := folder.OpenShard(parent, plan, shards.Keys(i))
		noError(t, err)
		defer shard.Close()
		report, err := shard.Answer(t.Context(), nil, nil)
		noError(t, err)
		join.Take(store.Question{Shard: i}, report)
	}
	questions, _, err := join.Step(t.Context())
	if noError(t, err); slices.ContainsFunc(questions, func(q store.Question) bool { return q.Compare }) {
		t.Errorf("the join asks for another report: %v", questions)
	}
}
