package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/steps"
)

// A job is put under one key again and again, and each is claimed and then deleted.
func TestAClaimOnAPlainCreationDoesNotLookAtEveryEarlierClaim(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/", 150, func(size int) {
		for _, path := range []Path{"", Path("").Member("owner")} {
			var backlog []Entry
			var dead []clock.Dot
			for i := range clock.Seq(size) {
				created, id := clock.Dot{Writer: 1, Seq: 3*i + 1}, clock.Dot{Writer: 1, Seq: 3*i + 2}
				claim := part{key: "job", paths: []Path{path}, incarnations: []clock.Dot{created}, incarnation: created, dead: dead}
				backlog, dead = append(backlog, (&record{id: id, last: id.Seq, time: int64(i), parts: []part{claim}}).entry()), []clock.Dot{created}
			}
			replay := NewReplay(clock.Vector{})
			if _, err := replay.Add(backlog, clock.Vector{1: clock.Seq(3 * size)}, nothingFolded); err != nil {
				t.Fatal(err)
			}
			if got := replay.Verdicts().Verdict(backlog[size-1].txn()); got != Stands {
				t.Fatalf("the last claim has verdict %d", got)
			}
		}
	})
}

func TestAClaimFallsToALateReleaseHoweverManyCameBetween(t *testing.T) {
	s := newSwarm(t, 1, 4)
	judge, releaser, between, late := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.must(late, Put, `{}`)
	s.sync(late, releaser)
	s.mustClaim(releaser, Delete, "")
	for range 5 { // the other key keeps them from being one chain
		s.batch(between, s.edit("k", Put, `{}`, true, 0), s.edit("l", Put, `{}`, true, 0))
		s.batch(between, s.edit("k", Delete, "", true, 0), s.edit("l", Delete, "", true, 0))
	}
	s.sync(between, late)
	claim, _ := s.write(late, Patch, `{"f":1}`, true)
	s.sync(late, judge)
	if got := judge.Verdict(claim.Dot); got != Stands {
		t.Fatalf("before the release the claim has verdict %d", got)
	}
	s.sync(releaser, judge)
	if got := judge.Verdict(claim.Dot); got != Falls {
		t.Errorf("after the release the claim has verdict %d", got)
	}
}

func TestAKeyThatComesAndGoesIsJudgedAsIfAllAtOnce(t *testing.T) {
	seeds(t, 10, func(t *testing.T, seed uint64) { playComingAndGoing(t, seed, (*swarm).audit) })
}

// playComingAndGoing has depots create one key, claim its fields and delete it, over and over. It shows a replica to check at each step.
func playComingAndGoing(t *testing.T, seed uint64, check func(*swarm, *replica)) {
	s := newSwarm(t, seed, 3+int(seed%2))
	s.keys = []string{"k", "l"}
	r, meets := s.replicas[0], []int{10, 25, 50}[seed%3]
	for round := range 150 {
		if s.rng.IntN(5) == 0 {
			r = s.anyone()
		}
		if seed%5 == 0 && s.rng.IntN(20) == 0 {
			r.skew = int64(s.rng.IntN(9)-4) * 6000
		}
		switch dice := s.rng.IntN(100); {
		case dice >= meets:
			s.comeOrGo(r, seed, round)
		case dice == 0 && r.epoch == s.newest && seed%4 != 0:
			s.compact(r)
		case dice < 3:
			s.catchUp(r)
		case dice%2 == 0:
			s.sync(s.anyone(), r)
		default:
			s.send(s.anyone(), r, s.anyone().writer, false)
		}
		check(s, r)
	}
	s.heal()
	for _, r := range s.replicas {
		check(s, r)
	}
}

func (s *swarm) comeOrGo(r *replica, mood uint64, round int) {
	op, body, claim := Put, fmt.Sprintf(`{"made":%d}`, round), s.rng.IntN(10) < []int{1, 5, 9}[mood/3%3]
	if dice := s.rng.IntN(10); r.state().At(s.now + 1000 + r.skew).Exists() {
		switch {
		case dice < 4:
			op, body, claim = Delete, "", s.rng.IntN(10) < []int{1, 5, 9}[mood/9%3]
		case dice < 8:
			op, body, claim = Patch, fmt.Sprintf(`{"f%d":%d}`, round, round), true
		default:
			op, body = Patch, fmt.Sprintf(`{"f%d":%d}`, s.rng.IntN(round+1), round)
		}
	}
	var ttl int64
	if mood%7 == 0 && op != Delete && s.rng.IntN(6) == 0 {
		ttl = []int64{3000, 40_000}[s.rng.IntN(2)]
	}
	edits := []step{s.edit("k", op, body, claim, ttl)}
	if s.rng.IntN(8) == 0 {
		also := s.rng.IntN(2) == 0
		claim, edits = claim || also, append(edits, s.edit("l", Put, fmt.Sprintf(`{"n":%d}`, round), also, 0))
	}
	if _, err := s.run(r, claim, edits...); err != nil {
		s.t.Fatal(err)
	}
}
