package crdt

import (
	"fmt"
	"testing"
)

// duelWrite sets or removes one of two fields. Its condition may be on that field, on another key, or both, so that verdicts change places.
func (s *swarm) duelWrite(mood uint64, round int) (claims bool, steps []step) {
	op, value := Patch, []string{fmt.Sprint(round), fmt.Sprint(round), "null", fmt.Sprintf(`{"x":%d}`, round)}[s.rng.IntN(3+int(mood%2))]
	body := fmt.Sprintf(`{%q:%s}`, []string{"f", "f", "f", "g"}[s.rng.IntN(4)], value)
	switch dice := s.rng.IntN(20); {
	case dice == 0:
		op = Put
	case dice < 3 && mood%5 == 0:
		op, body = Increment, `{"f":1}`
	}
	other := s.edit("l", Patch, []string{`{"a":1}`, `{"a":1,"b":1}`, `{"b":1}`, `{"b":1,"c":1}`, `{"c":1}`}[s.rng.IntN(5)], true, 0)
	switch dice := s.rng.IntN(10); {
	case dice < 2:
		return false, []step{s.edit("k", op, body, false, 0)}
	case dice < 3:
		return true, []step{other}
	case dice < 4+int(mood%3)*2:
		return true, []step{other, s.edit("k", op, body, s.rng.IntN(3) == 0, 0)}
	}
	return true, []step{s.edit("k", op, body, true, 0)}
}

// playDuels has depots compete for a field, and meet often. Before each step it calls look with the depot that makes it.
func (s *swarm) playDuels(mood uint64, look func(r *replica, claims bool, steps []step)) {
	s.keys = []string{"k", "l"}
	for _, r := range s.replicas {
		r.skew = int64(s.rng.IntN(3)) * 1500
	}
	s.plainly(s.replicas[0], "k", Put, `{}`)
	s.plainly(s.replicas[0], "l", Put, `{}`)
	if mood%4 != 0 {
		s.compact(s.replicas[0])
	}
	s.heal()
	for round := range 200 {
		switch r, dice := s.anyone(), s.rng.IntN(200); {
		case dice < 100:
			claims, steps := s.duelWrite(mood, round)
			look(r, claims, steps)
			_, _ = s.run(r, claims, steps...) // an increment may be refused
		case dice < 150:
			s.sync(s.anyone(), r)
		case dice < 190:
			s.send(s.anyone(), r, s.anyone().writer, dice%2 == 0)
		case dice < 190+int(mood%7)/2 && r.epoch == s.newest:
			s.compact(r)
		default:
			r.adopt(s.newest)
		}
	}
}

func TestACacheBearsRemovalsAmongLostClaims(t *testing.T) {
	annexEagerly(t)
	seeds(t, 20, func(t *testing.T, seed uint64) {
		s, caches := newSwarm(t, seed, 3), map[*replica]map[string]*cachedDoc{}
		for _, r := range s.replicas {
			caches[r] = map[string]*cachedDoc{"k": {}, "l": {}}
		}
		s.playDuels(seed, func(r *replica, claims bool, steps []step) {
			s.checkReads(r, "k", caches[r]["k"])
			s.checkReads(r, "l", caches[r]["l"])
			s.checkWrite(r, caches[r], claims, steps...)
		})
	})
}

// A Removal's floor passes over what an earlier one spared, but only for as long as that has lost.
func TestASparedValueThatComesToStandCanBeRemoved(t *testing.T) {
	const listed = `lost-claim 2 {"note":"never"}; lost-claim 2 {"note":"second"}; `
	for _, folded := range []bool{false, true} {
		s := newSwarm(t, 1, 3)
		a, b, c := s.replicas[0], s.replicas[1], s.replicas[2]
		s.must(a, Put, `{}`)
		s.plainly(a, "l", Put, `{}`)
		s.heal()
		claim := func(fields string) step { return s.patchIfItExists("l", fields) }
		note := func(text string) step { return s.edit("k", Patch, fmt.Sprintf(`{"note":%q}`, text), false, 0) }
		s.batch(a, claim(`{"x":1}`))
		s.batch(c, claim(`{"lost":1}`))
		s.batch(c, claim(`{"x":2,"y":2}`)) // it will fall to a's
		s.batch(b, claim(`{"lost":2}`), note("never"))
		s.batch(b, claim(`{"y":3}`), note("first"))
		s.sync(c, b)
		s.batch(b, claim(`{"y":4}`), note("second"))
		s.sync(b, c)
		s.must(c, Patch, `{"note":null}`)
		if s.heal(); folded {
			s.compact(c)
		}
		s.wantAt(c, "k", listed+`{"note":"first"}`)
		s.must(c, Patch, `{"note":null}`)
		s.wantAt(c, "k", listed+`{}`)
	}
}

// A chain of claims writes over its own Removal. A depot that joins the two must fold the same as one that gets only the second, after an epoch.
func TestAChainThatAnEpochCutsFoldsTheSameEverywhere(t *testing.T) {
	s := newSwarm(t, 1, 2)
	a, b := s.replicas[0], s.replicas[1]
	s.must(a, Put, `{"f":1}`)
	s.heal()
	s.mustClaim(b, Patch, `{"f":null}`)
	s.must(a, Patch, `{"f":null}`)
	s.heal()
	s.mustClaim(a, Patch, `{"f":2}`)
	s.compact(a)
	s.mustClaim(b, Patch, `{"f":3}`)
	s.mustClaim(b, Patch, `{"f":null}`)
	s.heal()
	s.compact(b) // which folds it both ways
}

// A claim may name a lost value, since it falls before that can stand. A plain write after it may not.
func TestAPlainWriteSparesALostValueThatItsWritersClaimHadNamed(t *testing.T) {
	inBothFormats(t, func(t *testing.T) {
		const listed = `lost-claim 2 {"f":"third"}; lost-claim 2 {"f":0}; lost-claim 3 {"f":"second"}; `
		for body, want := range map[string]string{
			`{"f":"plain"}`: `conflict /f="first"; ` + listed + `{"f":"plain"}`,
			`{"f":null}`:    listed + `{"f":"first"}`,
		} {
			s := newSwarm(t, 1, 3)
			a, b, c := s.replicas[0], s.replicas[1], s.replicas[2]
			s.must(a, Put, `{}`)
			s.plainly(a, "l", Put, `{}`)
			s.heal()
			s.batch(a, s.patchIfItExists("l", `{"x":1}`))
			s.batch(b, s.patchIfItExists("l", `{"x":2}`), s.patchIfItExists("k", `{"f":0}`))
			s.mustClaim(c, Patch, `{"f":"first"}`)
			s.sync(b, c)
			s.mustClaim(c, Patch, `{"f":"second"}`)
			s.sync(c, b)
			s.mustClaim(b, Patch, `{"f":"third"}`)
			s.must(b, Patch, body)
			s.heal()
			s.wantAt(c, "k", want)
			s.compact(c)
			s.wantAt(c, "k", want)
		}
	})
}
