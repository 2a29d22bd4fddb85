package crdt

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// ruling is all that a replay says of a transaction.
type ruling struct {
	verdict                                        Verdict
	delayed, shortened, overturned, whole, resumed bool
}

func rulingOn(v Verdicts, id clock.Dot) ruling {
	return ruling{v.Verdict(id), v.Delayed(id), v.Shortened(id), slices.Contains(v.Overturned(), id), v.isWhole(id), v.resumed(id)}
}

// compareWithTheLongWay judges all that a replica holds afresh, with every life listed.
func (s *swarm) compareWithTheLongWay(r *replica, others ...Verdicts) {
	longWay := NewReplay(r.epoch.cut).In(r.epoch.Format(), r.epoch.cuts).TheLongWay()
	defer longWay.Close()
	records := append(r.epoch.docs.records(), r.overlay.records()...)
	r.epoch.advance(longWay, records, r.overlay, r.clock)
	verdicts := longWay.Verdicts()
	for _, e := range records {
		for i, other := range others {
			if got, want := rulingOn(other, e.txn()), rulingOn(verdicts, e.txn()); got != want {
				s.t.Fatalf("replay %d of depot %d gives %s %+v, and the long way %+v", i, r.writer, e.txn(), got, want)
			}
		}
	}
}

// mood is how a history's depots behave. Most numbers are how seldom they do something.
type mood struct {
	ttls                          []int64 // a step takes a second, so short ones end in takeovers
	plain, late, settles, foreign int
	edits                         int // the more, the longer a document lasts
	widest                        int // batch
}

func (s *swarm) anyMood() mood {
	pick := func(among ...int) int { return among[s.rng.IntN(len(among))] }
	ttls := [][]int64{{0}, {1e9}, {4000, 9000}, {20_000}, {0, 5000, 1e9}, {15_000, 60_000, 1e9}, {0, 30_000, 1e9}}[s.rng.IntN(7)]
	return mood{ttls, pick(3, 12, 1000), pick(1, 2, 2, 5, 30), pick(6, 40), pick(1, 1, 4, 1000), pick(4, 6, 10), pick(1, 2, 3, 3)}
}

// bookAtRandom claims some keys, or renews or releases them. Now and then an edit has no condition.
func (s *swarm) bookAtRandom(r *replica, m mood) {
	var steps []step
	claims := false
	for _, k := range s.rng.Perm(len(s.keys))[:1+s.rng.IntN(m.widest)] {
		op, ttl, claim := Put, m.ttls[s.rng.IntN(len(m.ttls))], s.rng.IntN(m.plain) > 0
		if found := r.stateOf(s.keys[k]).At(s.now + 1000 + r.skew); found.Exists() {
			if found.roots[0].id.Writer != r.writer && s.rng.IntN(m.foreign) > 0 {
				continue
			}
			op = []Op{Delete, Delete, Put, Patch, Patch, Patch, Patch, Patch, Patch, Patch}[s.rng.IntN(m.edits)]
		}
		if op == Delete || op == Patch && s.rng.IntN(4) == 0 {
			ttl = 0
		}
		claims, steps = claims || claim, append(steps, s.edit(s.keys[k], op, fmt.Sprintf(`{"f%d":%d}`, s.rng.IntN(3), s.rng.IntN(1000)), claim, ttl))
	}
	if len(steps) == 0 {
		return
	}
	if _, err := s.run(r, claims, steps...); err != nil {
		s.t.Fatal(err)
	}
}

// Depots book, renew, release and take over, and mostly hear of one another in time. Their replays fork
// at each step, go to disk and are saved, as a node's do. The first depot only listens, and gets each writer's changes late and apart.
func TestEveryWayOfJudgingGivesTheVerdictsOfTheLongWay(t *testing.T) {
	seen := map[string]int{}
	seeds(t, 600, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 5)
		s.newest.format = []epoch.Format{epoch.Format8, epoch.Format9, epoch.Format10, epoch.Format11}[seed%4]
		s.keys = []string{"k", "l", "m", "n", "o", "p"}[:3+s.rng.IntN(4)]
		m, listener, pool := s.anyMood(), s.replicas[0], spill.NewPool(memfs.New(seed), "scratch", 16<<10)
		for i := range 60 {
			r := s.replicas[1+s.rng.IntN(4)]
			s.actAtRandom(r, m)
			for _, other := range s.replicas[1:] {
				if s.rng.IntN(m.late) > 0 || s.rng.IntN(5) == 0 {
					s.sync(r, other)
				}
			}
			if i%25 == 24 && seed/4%2 == 0 {
				s.foldFrom(s.anyone())
			}
			s.send(s.anyone(), listener, s.anyone().writer, s.rng.IntN(2) == 0)
			for _, r := range []*replica{r, listener} {
				s.forkOrRestart(r, pool)
				s.compareWithTheLongWay(r, r.verdicts)
			}
		}
		s.heal()
		s.compareWithTheLongWay(listener, listener.verdicts)
		listener.noteWhatItSaw(seen)
	})
	for _, sort := range []string{"stands", "falls", "shortened", "takeover", "listed", "unlisted"} {
		if seen[sort] == 0 && !t.Failed() && *firstSeed == 0 {
			t.Errorf("no history ended with one of the sort %q: %v", sort, seen)
		}
	}
}

func (s *swarm) actAtRandom(r *replica, m mood) {
	key := s.keys[s.rng.IntN(len(s.keys))]
	if s.rng.IntN(40) == 0 {
		r.skew = int64(s.rng.IntN(9)-4) * 3000
	}
	if held := r.stateOf(key).At(s.now + 1000 + r.skew).Quarantine(); len(held) > 0 && s.rng.IntN(m.settles) == 0 {
		s.settle(r, key, &held[s.rng.IntN(len(held))], s.rng.IntN(3) > 0)
	} else {
		s.bookAtRandom(r, m)
	}
}

// foldFrom makes an epoch of what one replica holds, and has all adopt it.
func (s *swarm) foldFrom(r *replica) {
	s.newest = s.fold(r.overlay, r.clock)
	for _, r := range s.replicas {
		r.adopt(s.newest)
	}
}

func (s *swarm) forkOrRestart(r *replica, pool *spill.Pool) {
	old := r.replay
	defer old.Close()
	way := s.rng.IntN(12)
	if way > 2 || way > 0 && old.pool != pool {
		r.replay = old.Fork()
		return
	}
	if r.replay = NewReplayIn(pool, r.epoch.cut).In(r.epoch.Format(), r.epoch.cuts); way > 0 {
		saved, err := old.Save(nil)
		if err != nil || !r.replay.Resume(saved, wire.NewReader(saved.Note)) {
			s.t.Fatal("it cannot be saved and resumed:", err)
		}
		saved.Close()
		r.verdicts = r.replay.Verdicts()
		return
	}
	records := append(r.epoch.docs.records(), r.overlay.records()...)
	if s.rng.IntN(2) > 0 {
		_, records = r.replay.TakeAll(records), nil
		_ = r.replay.Hear(ChangesByKey(func(key string) ([]Entry, error) { return r.overlay[key], nil })(slices.Values(slices.Sorted(maps.Keys(r.overlay)))))
	}
	r.epoch.advance(r.replay, records, r.overlay, r.clock)
	r.verdicts = r.replay.Verdicts()
}

func (r *replica) noteWhatItSaw(seen map[string]int) {
	count := func(sort string, is bool) {
		if is {
			seen[sort]++
		}
	}
	for _, e := range r.overlay.records() {
		rec, _ := recordOf(&e)
		count("stands", r.Verdict(rec.id) == Stands)
		count("falls", r.Verdict(rec.id) == Falls)
		count("shortened", r.Shortened(rec.id))
		count("takeover", rec.earliestTime() != 0)
	}
	d := r.replay.docket
	for _, key := range slices.Sorted(maps.Keys(r.overlay)) {
		for life := range d.Lives(d.FindKey(key)) {
			count("listed", d.Life(life).IsListed)
			count("unlisted", !d.Life(life).IsListed)
		}
	}
}

// Holds with deadlines are renewed, released, deleted and taken over, in batches. Nothing races one until the end.
func TestOnlyALifeInWhichSomethingRacedIsListed(t *testing.T) {
	s := newSwarm(t, 1, 3)
	s.keys = []string{"k", "l"}
	a, b, away := s.replicas[0], s.replicas[1], s.replicas[2]
	both := func(r *replica, op Op, claim bool, ttl int64) {
		if _, err := s.run(r, claim, s.edit("k", op, `{"n":1}`, claim, ttl), s.edit("l", op, `{"n":1}`, claim, ttl)); err != nil {
			t.Fatal(err)
		}
		s.sync(a, b)
		s.sync(b, a)
	}
	listed := func() (count int) {
		d := a.replay.docket
		for life := range d.Lives(d.FindKey("k")) {
			if d.Life(life).IsListed {
				count++
			}
		}
		return count
	}
	for range 20 {
		both(a, Put, true, 10_000)
		both(a, Patch, true, 10_000)
		both(b, Patch, true, 10_000)
		both(a, Delete, true, 0)
		both(b, Put, true, 10_000)
		both(a, Delete, false, 0)
		both(a, Put, true, 10_000)
		both(a, Patch, true, 10_000)
		s.now += 60_000
	}
	both(b, Put, true, 60_000)
	if listed() != 0 {
		t.Errorf("with no race, %d lives are listed", listed())
	}
	s.sync(a, away)
	both(b, Patch, true, 60_000)
	s.must(away, Delete, "")
	if s.sync(away, a); listed() != 1 {
		t.Errorf("after one race, %d lives are listed", listed())
	}
	s.audit(a)
}
