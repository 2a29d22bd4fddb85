package crdt

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// verdictsWithARival judges all that a replica holds afresh, together with an earlier rival for a berth.
func (s *swarm) verdictsWithARival(r *replica, berth string) Verdicts {
	elsewhere := newSwarm(s.t, 1, len(s.replicas)+1)
	rival := elsewhere.replicas[len(s.replicas)]
	elsewhere.now = 0
	elsewhere.batch(rival, elsewhere.edit(berth, Put, `{}`, true, 0))
	changes, known := maps.Clone(r.overlay), r.clock.Clone()
	changes.join(rival.overlay)
	known.Merge(rival.clock)
	return r.epoch.replay(changes, known).Verdicts()
}

// berthOf returns the one that a transaction books, if any.
func (s *swarm) berthOf(txn clock.Dot) string {
	for s.changes[txn] == nil {
		txn.Seq++
	}
	for key := range s.changes[txn] {
		if strings.HasPrefix(key, "berth/") {
			return key
		}
	}
	return ""
}

// Depots book a few berths, so that bookings fall and stand again, and each booking adds to a total.
func TestAClaimOnATotalFallsWithEveryBookingThatItSaw(t *testing.T) {
	annexEagerly(t)
	seeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 3)
		s.keys = []string{"k"}
		caches := map[*replica]map[string]*cachedDoc{}
		for _, r := range s.replicas {
			caches[r], r.skew = map[string]*cachedDoc{"k": {}}, int64(s.rng.IntN(3))*7000
		}
		r := s.replicas[0]
		s.must(r, Put, `{}`)
		s.heal()
		for round := range 150 {
			if s.rng.IntN(5) == 0 {
				r = s.anyone()
			}
			s.checkReads(r, "k", caches[r]["k"])
			add := s.edit("k", Increment, fmt.Sprintf(`{"n%d":1}`, s.rng.IntN(5)/4), false, 0)
			switch dice, berth := s.rng.IntN(100), fmt.Sprint("berth/", round/12, "/", s.rng.IntN(12)); {
			case dice < 60 && !r.stateOf(berth).Exists():
				_, _ = s.run(r, true, s.edit(berth, Put, `{}`, true, 0), s.edit(fmt.Sprint("crane/", s.rng.IntN(60)), Put, `{}`, true, 0), add)
			case dice < 60:
			case dice < 76 && (r == s.replicas[0] || seed%2 == 0):
				claim := s.edit("k", Increment, `{"n0":1,"n1":1}`, true, 0)
				if dice < 62 {
					claim = s.edit("k", Put, string(r.state().JSON()), true, 0)
				}
				s.checkWrite(r, caches[r], true, claim)
				s.checkRests(r, claim)
			case dice < 86:
				s.sync(s.anyone(), r)
			case dice < 98:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case dice < 99 && r.epoch == s.newest:
				s.compact(r)
			default:
				s.catchUp(r)
			}
		}
	})
}

// checkRests makes a claim on all of a document's counters. It then has each booking that the claim saw lose in turn, and the claim must lose too.
func (s *swarm) checkRests(r *replica, claim step) {
	before := r.state()
	by, err := s.run(r, true, claim)
	if err != nil {
		s.t.Fatal(err)
	}
	var seen []clock.Dot
	for i, e := range before.entries {
		if e.Kind == Shard && e.Guarded && before.isLive(i) && s.berthOf(e.txn()) != "" {
			seen = append(seen, e.txn())
		}
	}
	txn := s.changes[by.Dot].records()[0].txn()
	for _, booking := range seen {
		if after := s.verdictsWithARival(r, s.berthOf(booking)); after.Verdict(booking) != Falls || after.Verdict(txn) != Falls {
			s.t.Fatalf("with a rival for its berth, booking %s has verdict %d, and claim %s, which saw it, has %d", booking, after.Verdict(booking), txn, after.Verdict(txn))
		}
	}
}

func TestAClaimOnATotalNamesOnlyTheBookingsSinceTheLast(t *testing.T) {
	s := newSwarm(t, 1, 2)
	rival, here := s.replicas[0], s.replicas[1]
	s.must(here, Put, `{}`)
	s.heal()
	s.batch(rival, s.edit("berth/2", Put, `{}`, true, 0))
	for i := range 40 {
		s.batch(here, s.edit(fmt.Sprint("berth/", i), Put, `{}`, true, 0), s.edit("k", Increment, `{"n":1}`, false, 0))
		if i%4 < 3 {
			continue
		}
		by, _ := s.write(here, Increment, `{"n":100}`, true)
		if rec, _ := recordOf(&s.changes[by.Dot].records()[0]); len(rec.after) > 5 {
			t.Fatalf("after %d bookings, a claim names %d transactions", i+1, len(rec.after))
		}
	}
	s.wantAt(here, "k", `{"n":1040}`)
	s.sync(rival, here)
	if got := string(here.state().JSON()); got != `{"n":39}` || !slices.ContainsFunc(here.state().Quarantine(), func(h Held) bool { return h.Reason == LostClaim }) {
		t.Errorf("once a booking that every claim saw has lost, the total is %s", got)
	}
}

func TestAClaimOnATotalRestsOnABookingThatHasStoodAgainSinceTheLast(t *testing.T) {
	s := newSwarm(t, 1, 3)
	first, second, here := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(here, Put, `{}`)
	s.heal()
	take := func(key string) step { return s.edit(key, Put, `{}`, true, 0) }
	s.batch(first, take("crane"))
	s.batch(second, take("crane"), take("berth/2"))
	for i := range 8 {
		s.batch(here, take(fmt.Sprint("berth/", i)), s.edit("k", Increment, `{"n":1}`, false, 0))
	}
	claim, cached := s.edit("k", Increment, `{"n":100}`, true, 0), map[string]*cachedDoc{"k": {}}
	s.sync(second, here)
	s.checkRests(here, claim)
	s.sync(first, here)
	s.checkReads(here, "k", cached["k"])
	s.checkWrite(here, cached, true, claim)
	s.checkRests(here, claim)
	s.wantAt(here, "k", `{"n":208}`)
}

func TestACounterBeyond64BitsTakesAnIncrementWhoseResultFits(t *testing.T) {
	for _, c := range []struct{ each, tooLittle, enough, want string }{
		{"4611686018427387904", "-5", "-6", "9223372036854775807"},
		{"-4611686018427387914", "14", "15", "-9223372036854775808"},
	} {
		for _, folded := range []bool{false, true} {
			s := newSwarm(t, 1, 2)
			a := s.replicas[0]
			s.must(a, Put, `{"n":5}`)
			s.heal()
			for _, r := range s.replicas {
				if _, err := s.write(r, Increment, `{"n":`+c.each+`}`, false); err != nil {
					t.Fatal(err)
				}
				s.closeTotals(r)
			}
			if s.sync(s.replicas[1], a); folded {
				s.compact(a)
			}
			if _, err := s.write(a, Increment, `{"n":`+c.tooLittle+`}`, false); !errors.Is(err, ErrOverflow) {
				t.Errorf("adding %s gave %v", c.tooLittle, err)
			}
			if _, err := s.write(a, Increment, `{"n":`+c.enough+`}`, false); err != nil {
				t.Fatalf("adding %s gave %v", c.enough, err)
			}
			s.heal()
			s.wantAt(s.replicas[1], "k", `{"n":`+c.want+`}`)
		}
	}
}
