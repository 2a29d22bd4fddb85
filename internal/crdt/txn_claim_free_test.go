package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// lock has a depot make one conditional edit of "k", and returns its transaction.
func (s *swarm) lock(r *replica, op Op, ttl int64) clock.Dot {
	s.t.Helper()
	by, err := s.run(r, true, s.edit("k", op, fmt.Sprintf(`{"at":%d}`, s.now), true, ttl))
	if err != nil {
		s.t.Fatal(err)
	}
	return by.Dot
}

func (s *swarm) meet(a, b *replica) {
	s.sync(a, b)
	s.sync(b, a)
}

// A rival holds the lock for a moment, out of touch, while the first of many holds is taken.
func TestOneBriefRivalFellsOneHold(t *testing.T) {
	const holds = 50
	for name, c := range map[string]struct {
		ttl            int64
		renews, lapses bool
		format         epoch.Format
		fallen         int
	}{
		"plain holds":                  {fallen: 1},
		"holds with a ttl":             {ttl: 60_000, fallen: 1},
		"one hold is renewed":          {ttl: 60_000, renews: true, fallen: 1},
		"one hold is taken over":       {ttl: 60_000, renews: true, lapses: true, fallen: 2},
		"before the swarm is upgraded": {format: epoch.Format10, fallen: holds},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 3)
			s.newest.format = c.format
			a, b, rival := s.replicas[0], s.replicas[1], s.replicas[2]
			s.lock(rival, Put, c.ttl)
			var claims []clock.Dot
			for i := range holds {
				if claims = append(claims, s.lock(a, Put, c.ttl)); i == 0 {
					s.lock(rival, Patch, c.ttl) // so that its release has a turn of its own
					s.lock(rival, Delete, 0)
				}
				if s.meet(a, b); i == 0 && c.renews {
					s.lock(a, Patch, c.ttl)
				}
				if s.meet(a, b); i == 0 && c.lapses {
					s.now += 2 * c.ttl
				} else {
					s.lock(b, Delete, 0)
				}
				s.meet(a, b)
			}
			s.heal()
			s.audit(a)
			fallen := 0
			for _, claim := range claims {
				fallen += int(trait(a.Verdict(claim) == Falls))
			}
			if fallen != c.fallen {
				t.Errorf("%d of %d holds fell, want %d", fallen, holds, c.fallen)
			}
		})
	}
}

// The release is part of a batch that loses on another key. So the old document is back.
func TestAClaimFallsIfTheDocumentBeforeItComesBack(t *testing.T) {
	for name, c := range map[string]struct {
		plain, final, renewed bool
		skew                  int64
	}{
		"a claim made it":         {},
		"no claim made it":        {plain: true},
		"it is final":             {final: true},
		"it was renewed":          {renewed: true},
		"a slow clock":            {renewed: true, skew: -1_000_000},
		"final, and a slow clock": {final: true, renewed: true, skew: -1_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 4)
			holder, releaser, next, rival := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
			_, _ = s.write(holder, Put, `{"by":"holder"}`, !c.plain)
			if c.renewed {
				s.mustClaim(holder, Patch, `{"by":"holder"}`)
			}
			if c.final {
				s.compact(holder)
				s.heal()
			}
			s.sync(holder, releaser)
			_, _ = s.run(rival, true, s.edit("l", Put, `{}`, true, 0))
			_, _ = s.run(releaser, true, s.edit("k", Delete, `{}`, true, 0), s.edit("l", Put, `{}`, true, 0))
			s.sync(releaser, next)
			next.skew = c.skew
			claim := s.lock(next, Put, 0)
			if shown := string(s.heal().JSON()); shown != `{"by":"holder"}` || next.Verdict(claim) != Falls {
				t.Errorf("the key shows %s, and the later claim has the verdict %d", shown, next.Verdict(claim))
			}
		})
	}
}

// Two documents that claims made must never both stand. A read would hide that, by showing only the later.
func TestNoLockIsGrantedTwice(t *testing.T) {
	outlasted := 0
	seeds(t, 100, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.keys = []string{"k", "l"}
		ttls := [][]int64{{0}, {30_000}, {0, 2000, 30_000}}[seed%3]
		for range 80 {
			r := s.anyone()
			switch roll := s.rng.IntN(40); {
			case roll < 6:
				s.sync(s.anyone(), r)
			case roll < 14:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case roll < 16:
				r.adopt(s.newest)
			case roll < 17 && r.epoch == s.newest:
				s.compact(r)
			case roll < 18 && seed%4 == 0:
				r.skew = -int64(s.rng.IntN(20_000))
			default:
				s.useLocks(r, ttls[s.rng.IntN(len(ttls))])
			}
			s.audit(r)
			s.expectOneGrant(r)
		}
		s.heal()
		s.expectOneGrant(s.replicas[0])
		outlasted += s.replicas[0].countOutlastingClaims()
	})
	if outlasted == 0 {
		t.Error("no claim outlasted the release before it")
	}
}

// useLocks takes, renews or releases one lock or both.
func (s *swarm) useLocks(r *replica, ttl int64) {
	var steps []step
	for _, i := range s.rng.Perm(2)[:1+s.rng.IntN(3)/2] {
		op := Put
		if r.stateOf(s.keys[i]).At(s.now + 1000 + r.skew).Exists() {
			op = []Op{Delete, Delete, Delete, Put, Patch}[s.rng.IntN(5)]
		}
		steps = append(steps, s.edit(s.keys[i], op, fmt.Sprintf(`{"at":%d}`, s.now), true, ttl*int64(trait(op != Delete))))
	}
	if _, err := s.run(r, true, steps...); err != nil {
		s.t.Fatal(err)
	}
}

func (s *swarm) expectOneGrant(r *replica) {
	for _, key := range s.keys {
		state := r.stateOf(key)
		for i := range state.incarnations {
			if l := &state.incarnations[i]; l.fate == lost && !l.fell && !state.isMarkedLost(l) {
				s.t.Fatalf("%s has the claim %s on %s beside another: %s", clock.Dot{Writer: r.writer}, l.id, key, describe(state))
			}
		}
	}
}

// countOutlastingClaims counts those that stand, though a release that they followed has fallen.
func (r *replica) countOutlastingClaims() (n int) {
	for _, e := range r.overlay.records() {
		rec, _ := recordOf(&e)
		for _, d := range rec.after {
			followed := rec.parts[0].is(foundEmpty) && len(rec.parts[0].follows) > 0 && rec.parts[0].follows[0] == d.Dot
			n += int(trait(followed && r.Verdict(rec.id) == Stands && r.Verdict(d.txn()) == Falls))
		}
	}
	return n
}

// Each hold contends, though the one before it has lost.
func TestTwoSidesHoldsOfALockAreJudgedAFewTimesEach(t *testing.T) {
	const holds = 200
	s := newSwarm(t, 1, 2)
	judge, away := s.replicas[0], s.replicas[1]
	for i := range holds {
		for _, op := range []Op{Put, Patch, Delete} {
			ttl := 60_000 * int64(trait(op != Delete))
			s.lock(s.replicas[i%2], op, ttl)
			s.lock(s.replicas[1-i%2], op, ttl)
		}
	}
	before := judge.replay.Plays()
	judge.receive(clock.Dot{Writer: away.writer, Seq: away.clock[away.writer]}, away.overlay)
	if plays := judge.replay.Plays() - before; plays > 10*holds {
		t.Errorf("a backlog of %d holds took %d verdicts", holds, plays)
	}
}
