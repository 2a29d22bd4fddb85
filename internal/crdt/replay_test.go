package crdt

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// loseAChain has one depot hold the key, while another claims and releases it many times.
// The first then hears of all that.
func loseAChain(t *testing.T, turns int) (s *swarm, winner *replica) {
	s = newSwarm(t, 1, 2)
	winner, loser := s.replicas[0], s.replicas[1]
	winner.skew = -1_000_000
	s.mustClaim(winner, Put, `{"by":"winner"}`)
	for i := range turns {
		// A claim on two keys extends no earlier transaction.
		body := fmt.Sprintf(`{"turn":%d}`, i)
		if _, err := s.run(loser, true, s.edit("k", Put, body, true, 0), s.edit("other", Put, body, true, 0)); err != nil {
			t.Fatal(err)
		}
	}
	s.feed(winner)
	return s, winner
}

func TestWhatBuildsOnALoserIsInNoLineup(t *testing.T) {
	_, r := loseAChain(t, 50)
	if held := r.state().Quarantine(); len(held) != 50 {
		t.Fatalf("%d claims are in quarantine; want 50", len(held))
	}
	for _, key := range []string{"k", "other"} {
		d, seated := r.replay.docket, 0
		for next := d.NextContender(d.FindKey(key), beforeAllTurns); next != nil; next = d.NextContender(d.FindKey(key), next.Turn()) {
			seated++
		}
		if seated == 0 || seated > 2 {
			t.Errorf("a new holder of %q would have %d transactions judged again; want at most the first of each depot", key, seated)
		}
	}
}

func TestAReadNamesTheStartOfTheQuarantine(t *testing.T) {
	s, r := loseAChain(t, 30)
	third := newSwarm(t, 2, 3).replicas[2] // its entries sort among the loser's
	third.adopt(r.epoch)
	s.replicas = append(s.replicas, third)
	for range 10 {
		if _, err := s.run(third, true, s.edit("k", Put, `{}`, true, 0), s.edit("more", Put, `{}`, true, 0)); err != nil {
			t.Fatal(err)
		}
	}
	s.feed(r)
	var all []heldID
	for _, h := range r.state().Quarantine() {
		all = append(all, heldID{h.Incarnation, h.Writer})
	}
	if len(all) != 40 {
		t.Fatalf("%d claims are in quarantine; want 40", len(all))
	}
	for limit := range len(all) + 2 {
		var got []heldID
		more := r.state().FirstQuarantined(limit, func(h *Held) { got = append(got, heldID{h.Incarnation, h.Writer}) })
		if want := all[:min(limit, len(all))]; !slices.Equal(got, want) || more != len(all)-len(want) {
			t.Fatalf("the first %d are %v and %d more; all are %v", limit, got, more, all)
		}
	}
}

func TestRenewalsTakeNoMoreOfAReplaysMemory(t *testing.T) {
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	s.must(r, Put, `{}`)
	size := func() int { return r.replay.docket.Bytes() }
	s.mustClaim(r, Patch, `{"n":0}`)
	first := size()
	for i := range 500 {
		s.mustClaim(r, Patch, fmt.Sprintf(`{"n":%d}`, i))
	}
	if r.replay.Len() != 1 || size() > first {
		t.Errorf("500 renewals left %d transactions, in %d bytes where the claim took %d", r.replay.Len(), size(), first)
	}
}

// Depots that are cut off make long lineups on a few keys, which then reach a replica piece by piece.
func TestLongLineupsAreJudgedAsIfAllAtOnce(t *testing.T) {
	seedsInBothFormats(t, 30, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 5)
		s.keys = []string{"k", "l", "m"}
		for i := range 300 {
			r := s.replicas[1+s.rng.IntN(4)]
			var steps []step
			for _, k := range s.rng.Perm(3)[:1+s.rng.IntN(2)] {
				op, body := Put, fmt.Sprintf(`{"f%d":%d}`, s.rng.IntN(3), i)
				if r.stateOf(s.keys[k]).Exists() {
					op = []Op{Delete, Delete, Delete, Patch}[s.rng.IntN(4)]
				}
				steps = append(steps, s.edit(s.keys[k], op, body, true, 0))
			}
			if _, err := s.run(r, true, steps...); err != nil {
				t.Fatal(err)
			}
			if s.rng.IntN(20) == 0 {
				s.sync(s.replicas[1+s.rng.IntN(4)], r)
			}
		}
		judge := s.replicas[0]
		for range 60 {
			from := s.replicas[1+s.rng.IntN(4)]
			for range s.rng.IntN(12) {
				for seq := judge.clock[from.writer] + 1; seq <= from.clock[from.writer]; seq++ {
					if next := (clock.Dot{Writer: from.writer, Seq: seq}); s.changes[next] != nil {
						judge.receive(next, s.changes[next])
						break
					}
				}
			}
			s.audit(judge)
		}
	})
}

func TestAClaimFallsWithWhatItBuiltOnHoweverManyCameBetween(t *testing.T) {
	s := newSwarm(t, 1, 4)
	s.newest.format = epoch.Format10 // later, a claim on a free key builds on no release: see TestOneBriefRivalFellsOneHold
	judge, early, late, between := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	early.skew, late.skew, between.skew = 0, 1_000_000, 2_000_000
	both := func(r *replica, op Op, other string) {
		if _, err := s.run(r, true, s.edit("k", op, `{}`, true, 0), s.edit(other, op, `{}`, true, 0)); err != nil {
			t.Fatal(err)
		}
	}
	both(late, Put, "l")
	both(late, Delete, "l")
	for i := range 5 {
		both(between, Put, fmt.Sprint(i))
		both(between, Delete, fmt.Sprint(i))
	}
	late.skew = 3_000_000
	s.mustClaim(late, Put, `{"by":"late"}`)
	s.sync(late, judge)
	s.sync(between, judge)
	if !judge.state().Exists() {
		t.Fatal("the last claim does not stand")
	}
	if _, err := s.run(early, true, s.edit("l", Put, `{}`, true, 0)); err != nil {
		t.Fatal(err)
	}
	s.sync(early, judge)
	if judge.state().Exists() {
		t.Error("the last claim stands, though the release that it followed has fallen")
	}
}

// A claim on an empty key may pass any release, so only what it builds on can make it fall.
func TestAClaimFallsWithWhatAnEpochFoundToFall(t *testing.T) {
	lost := clock.Dot{Writer: 1, Seq: 1}
	replay := NewReplay(clock.Vector{1: 1})
	replay.bases.keep(baselineName{key: "k"}, weighedBaseline{&baseline{fallen: []fall{{txn: lost}}}, 1})
	rec := record{
		id: clock.Dot{Writer: 2, Seq: 1}, last: 1, after: []dependency{{lost, lost.Seq, mustStand}},
		parts: []part{{key: "k", paths: []Path{""}, flags: foundEmpty}},
	}
	_, err := replay.Add([]Entry{rec.entry()}, clock.Vector{1: 1, 2: 1}, func(string) ([]Entry, error) { return nil, nil })
	if got := replay.Verdicts().Verdict(rec.id); err != nil || got != Falls {
		t.Errorf("its verdict is %d (%v)", got, err)
	}
}
