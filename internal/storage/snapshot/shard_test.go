package snapshot

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// only is the changes that a shard needs of a step.
func (s step) only(from, to string) func() (Changes, error) {
	own := step{changes: maps.Clone(s.changes)}
	maps.DeleteFunc(own.changes, func(key string, _ []crdt.Entry) bool { return key < from || !before(key, to) })
	deletes := func(key string) (bool, error) {
		return slices.ContainsFunc(s.changes[key], func(e crdt.Entry) bool { return e.Kind == crdt.End }), nil
	}
	return func() (Changes, error) { return Changes{Docs: own.docs(), Deletes: deletes}, nil }
}

// foldInShards cuts a step at some keys. The first of some copies of its parent joins the shards, and the others take
// turns to fold them. Each then builds the epoch, from its own ranges and the others'. It also returns how many rounds of questions that took.
func (s step) foldInShards(t *testing.T, parents []*Snapshot, plan epoch.Plan, cuts []string, garble func(Question, []byte)) (children []*Snapshot, rounds int) {
	edges := slices.Concat([]string{""}, slices.Compact(slices.Sorted(slices.Values(cuts))), []string{""})
	shards := make([]*Shard, len(edges)-1)
	for i := range shards {
		shards[i] = parents[1+i%(len(parents)-1)].NewShard(plan, edges[i], edges[i+1])
		defer shards[i].Close()
	}
	join := parents[0].NewJoin(plan, len(shards))
	defer join.Close()
	questions, m, err := join.Step(t.Context())
	for ; len(questions) > 0; questions, m, err = join.Step(t.Context()) {
		if rounds++; rounds > len(shards)+10 {
			t.Fatalf("%d shards are not joined after %d rounds", len(shards), rounds)
		}
		for _, q := range questions {
			answer := must(shards[q.Shard].Answer(t.Context(), q.Body, s.only(edges[q.Shard], edges[q.Shard+1]), nil))
			if garble != nil {
				garble(q, answer)
			}
			join.Take(q, answer)
		}
	}
	check(t, err)

	var builders []*Builder
	for _, parent := range parents {
		builders = append(builders, must(parent.shelf.Build(t.Context(), m, parent)))
		defer builders[len(builders)-1].Close()
	}
	for _, b := range builders {
		for _, rng := range b.Missing() {
			source := builders[slices.IndexFunc(builders, func(other *Builder) bool { return other.Has(rng) })]
			check(t, b.Apply(t.Context(), rng, b.Since(rng), must(source.Difference(t.Context(), rng, b.Since(rng)))))
		}
		children = append(children, must(b.Finish(t.Context())))
	}
	return children, rounds
}

// threeCopies puts a snapshot on three other disks.
func threeCopies(t *testing.T, seed uint64, snap *Snapshot) []*Snapshot {
	copies := make([]*Snapshot, 3)
	for i := range copies {
		_, copies[i] = diskWith(t, seed, snap)
	}
	return copies
}

// One disk folds each epoch whole, and three others in shards, on what they have themselves built before.
func TestAFoldGivesOneHashHoweverItIsCut(t *testing.T) {
	const keys = 80
	rounds := map[int]int{}
	for seed := range uint64(60) {
		w := newWorld(seed, keys)
		format := OldestFormat + epoch.Format(seed%2)
		first := w.next(2 * keys)
		whole := must(memShelf(memfs.New(seed)).Import(t.Context(), epoch.Hash{7}, first.docs(), epoch.Plan{Cut: first.cut, Format: format}))
		sharded := threeCopies(t, seed, whole)
		for range 8 {
			w.nameNewFields(w.IntN(4) * w.IntN(int(2+seed%3*10)))
			s := w.next(w.IntN(keys))
			plan := epoch.Plan{Cut: s.cut, Format: NewestFormat}
			whole = must(whole.shelf.Fold(t.Context(), whole, s.docs(), nil, plan))

			var cuts []string
			for range w.IntN(1 + w.IntN(keys)) {
				cuts = append(cuts, fmt.Sprintf("key/%03d", w.IntN(keys+2))+strings.Repeat("!", w.IntN(2)))
			}
			children, took := s.foldInShards(t, sharded, plan, cuts, nil)
			rounds[min(took, 4)]++
			for i, child := range children {
				if child.ID() != whole.ID() {
					t.Fatalf("seed %d: the fold is %s whole, and %s when it is cut at %q", seed, whole.ID(), child.ID(), cuts)
				}
				sharded[i].Close()
				check(t, child.shelf.Keep(only(child.ID())))
				s.expect(t, child)
			}
			sharded = append(children[1:], children[0])
		}
	}
	if t.Log("folds by their rounds:", rounds); rounds[2] == 0 || rounds[3] == 0 {
		t.Errorf("the folds took %v rounds, so some path was not tried", rounds)
	}
}

// nameNewFields gives some documents members whose names were never seen before. Enough of them fill the list of paths.
func (w *world) nameNewFields(docs int) {
	for range docs {
		var members []string
		for range 1 + w.IntN(60) {
			members = append(members, fmt.Sprintf(`"n%d":1`, w.IntN(3000)))
		}
		w.edit(1, false, fmt.Sprintf("key/%03d", w.IntN(w.keys)), crdt.Patch, "{"+strings.Join(members, ",")+"}", false)
	}
}

func TestShardsKeepTheSameEpitaphsAsAWholeFold(t *testing.T) {
	const docs = 6000 // more than there is room for
	by := clock.Dot{Writer: 1, Seq: 1}
	first := step{changes: map[string][]crdt.Entry{}, cut: clock.Vector{1: 1}}
	for i := range docs {
		first.changes[fmt.Sprintf("lease/%04d", i)] = must(crdt.ImportExpiring([]byte(`{"by":1}`), 1000, by, 1000))
	}
	parent := must(first.fold(t, must(OpenShelf(memfs.New(1), "snapshots", Options{})), nil))
	plan := epoch.Plan{Cut: first.cut, Time: 10 * 60_000}
	whole := must(parent.shelf.Fold(t.Context(), parent, step{}.docs(), nil, plan))
	if kept := whole.Manifest().Docs; kept == 0 || kept == docs {
		t.Fatalf("the fold kept %d epitaphs of %d", kept, docs)
	}
	for _, cuts := range [][]string{{"lease/3000"}, {"lease/1000", "lease/4096"}, {"lease/4095", "lease/4097", "lease/5000"}} {
		if sharded, _ := (step{}).foldInShards(t, threeCopies(t, 1, parent), plan, cuts, nil); sharded[0].ID() != whole.ID() {
			t.Errorf("the fold is %s whole, and %s when it is cut at %q", whole.ID(), sharded[0].ID(), cuts)
		}
	}
}

func TestAJoinAsksAgainForAnAnswerThatFailsItsHash(t *testing.T) {
	steps, snaps := history(t, 1, 20, 2)
	garbled := map[asked]bool{}
	once := func(q Question, answer []byte) {
		if key := (asked{q.Shard, string(q.Body)}); !q.Compare && !garbled[key] {
			garbled[key] = true
			answer[len(answer)/2] ^= 1
		}
	}
	children, _ := steps[1].foldInShards(t, threeCopies(t, 1, snaps[0]), snaps[1].manifest.Plan(), []string{"key/005", "key/012"}, once)
	if children[0].ID() != snaps[1].ID() || len(garbled) < 2 {
		t.Errorf("with %d answers garbled, the join gave %s; want %s", len(garbled), children[0].ID(), snaps[1].ID())
	}
}

func TestShardsThatDoNotFitAreRefused(t *testing.T) {
	steps, snaps := history(t, 1, 20, 2)
	plan := epoch.Plan{Cut: steps[1].cut}
	report := func(from, to string, plan epoch.Plan, changes func() (Changes, error)) ([]byte, error) {
		s := snaps[0].NewShard(plan, from, to)
		defer s.Close()
		return s.Answer(t.Context(), nil, changes, nil)
	}
	first := must(report("", "key/010", plan, steps[1].only("", "key/010")))
	for name, second := range map[string][]byte{
		"the same keys": first,
		"another plan":  must(report("key/010", "", epoch.Plan{Cut: plan.Cut, Time: 1}, steps[1].only("key/010", ""))),
	} {
		join := snaps[0].NewJoin(plan, 2)
		defer join.Close()
		join.Take(Question{Shard: 0}, first)
		join.Take(Question{Shard: 1}, second)
		if _, _, err := join.Step(t.Context()); !errors.Is(err, errMisfit) {
			t.Errorf("joining a shard with %s gave %v", name, err)
		}
	}
	if _, err := report("x", "", plan, steps[1].only("", "")); err == nil {
		t.Error("a shard took changes to other keys")
	}
}

func FuzzReportsAndQuestions(f *testing.F) {
	f.Add((&report{tally: tally{counts: new(pathCounts)}, ranges: []Range{{Last: "a", Docs: 1}}}).append(nil))
	f.Add(question{kind: askRange, carry: &carry{paths: []crdt.Path{"a"}}, after: "k"}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := readReport(string(b)); err == nil {
			must(readReport(string(s.append(nil))))
		}
		if q, err := readQuestion(b); err == nil && q.carry != nil && !must(readQuestion(q.encode())).carry.equal(*q.carry) {
			t.Error("a question's carry changed on its way")
		}
	})
}

func TestTheSwarmsOwnDocumentsListNoPathsAndSoAreNotFoldedAgain(t *testing.T) {
	create := func(seq clock.Seq, docs map[string]string) step {
		s := step{changes: map[string][]crdt.Entry{}, cut: clock.Vector{1: seq}}
		for key, doc := range docs {
			s.changes[key] = must(crdt.Import([]byte(doc), clock.Dot{Writer: 1, Seq: seq}, 1000))
		}
		return s
	}
	parent := must(create(1, map[string]string{"b": `{"old":1}`}).fold(t, memShelf(memfs.New(1)), nil))
	next, folds := create(2, map[string]string{"a": `{"new":1}`, crdt.SystemPrefix + "list": `{"depot-1":1}`}), 0
	children, _ := next.foldInShards(t, threeCopies(t, 1, parent), epoch.Plan{Cut: next.cut}, []string{"c"}, func(q Question, _ []byte) {
		if q.Compare {
			folds++
		}
	})
	if paths := children[0].manifest.Paths; folds != 2 || len(paths) != 2 {
		t.Errorf("two shards took %d folds, and listed %q", folds, paths)
	}
}
