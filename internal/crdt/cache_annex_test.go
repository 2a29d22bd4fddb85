package crdt

import (
	"fmt"
	"testing"
)

// memberEdit adds, removes and counts members, whose names mostly are new.
func (s *swarm) memberEdit(r *replica, mood uint64, round int, renews bool) (claim bool, edit step) {
	name := func() string {
		if s.rng.IntN(6) == 0 {
			return fmt.Sprint("m", s.rng.IntN(round+1))
		}
		return fmt.Sprint("m", round-s.rng.IntN(3))
	}
	op, body, claim := s.randomEdit(true)
	switch dice := s.rng.IntN(100); {
	case dice < 8:
	case mood%4 == 0 && dice < 45:
		op, body = Put, fmt.Sprintf(`{"a":{%q:%d}}`, name(), round)
	case mood%4 == 1 && dice < 45:
		op, body = Increment, fmt.Sprintf(`{"a":{%q:1}}`, name())
	case mood%4 == 2 && dice < 30:
		op, body = Increment, `{"n":1}`
	case mood%4 == 2 && dice < 35:
		op, body = Patch, `{"n":0}`
	case mood%8 == 3 && dice < 40:
		op = Delete
	case dice < 55:
		op, body = Patch, fmt.Sprintf(`{"a":{%q:{"x":%d}}}`, name(), round)
	default:
		op, body = Patch, fmt.Sprintf(`{"a":{"m%d":1,"m%d":null,"m%d":null}}`, round, round-1, round-2-s.rng.IntN(2))
	}
	claim = claim || s.rng.IntN(10) < []int{10, 9, 5}[mood%3]
	var ttl int64
	if mood%5 == 0 && op != Delete && s.rng.IntN(12) == 0 {
		ttl = []int64{20_000, 200_000, 900_000, -1}[s.rng.IntN(4)]
	}
	if renews && op != Delete && s.rng.IntN(2) == 0 {
		ttl = []int64{60_000, 200_000, 200_000, 200_000, 200_000, 900_000}[s.rng.IntN(6)]
	}
	if op == Delete && claim && !r.state().At(s.now).Exists() {
		op, body = Put, `{}`
	}
	return claim, s.edit("k", op, body, claim, ttl)
}

// annexEagerly has all but two lost claims go to the annex.
func annexEagerly(t *testing.T) {
	keptLost = 2
	t.Cleanup(func() { keptLost = NamedQuarantine })
}

func TestADocumentWithAnAnnexReadsAndWritesAsTheWholeOneDoes(t *testing.T) {
	annexEagerly(t)
	withFields, withLost := 0, 0
	seeds(t, 20, func(t *testing.T, seed uint64) {
		fields, lost := playMembers(t, seed)
		withFields, withLost = withFields+fields, withLost+lost
	})
	if !t.Failed() && min(withFields, withLost) < 150 {
		t.Errorf("%d writes were made beside annexed fields, and %d beside annexed claims", withFields, withLost)
	}
}

// playMembers counts the writes that were made beside annexed fields, and beside annexed claims.
func playMembers(t *testing.T, seed uint64) (withFields, withLost int) {
	return playMembersWithDeadlines(t, seed, false)
}

func TestDeadlinesBesideAnAnnexAreThoseOfTheWholeDocument(t *testing.T) {
	annexEagerly(t)
	seeds(t, 12, func(t *testing.T, seed uint64) { playMembersWithDeadlines(t, seed, true) })
}

// If it renews, half of the edits set a deadline.
func playMembersWithDeadlines(t *testing.T, seed uint64, renews bool) (withFields, withLost int) {
	s := newSwarm(t, seed, 3)
	s.keys = []string{"k", "l"}
	caches, compacted := map[*replica]map[string]*cachedDoc{}, map[*replica]*cachedDoc{}
	for _, r := range s.replicas {
		caches[r], compacted[r] = map[string]*cachedDoc{"k": {}, "l": {}}, &cachedDoc{compacts: true}
		r.skew = int64(s.rng.IntN(3)) * 2500
	}
	r := s.replicas[0]
	s.must(r, Put, `{}`)
	s.heal()
	for round := range 120 {
		if s.rng.IntN(12) == 0 {
			r = s.anyone()
		}
		if seed%7 == 0 && s.rng.IntN(25) == 0 {
			r.skew = int64(s.rng.IntN(9)-4) * 12_000
		}
		s.checkReads(r, "k", caches[r]["k"], compacted[r])
		s.checkReads(r, "l", caches[r]["l"])
		switch dice, held := s.rng.IntN(100), r.state().At(s.now+1000+r.skew).Quarantine(); {
		case dice < 82:
			claims, first := s.memberEdit(r, seed, round, renews)
			steps := []step{first}
			if dice < 12 {
				claims, steps = claims || dice < 8, append(steps, s.edit("l", Patch, `{"f":1}`, dice < 8, 0))
			} else if dice < 18 {
				also, second := s.memberEdit(r, seed, round, renews)
				claims, steps = claims || also, append(steps, second)
			}
			if a := caches[r]["k"].Annex; s.checkWrite(r, caches[r], claims, steps...) && a != nil {
				withFields, withLost = withFields+min(len(a.shares), 1), withLost+min(len(a.lost.samples), 1)
			}
			_, _ = s.run(r, claims, steps...) // an increment may be refused
		case dice < 83 && len(held) > 0:
			s.settle(r, "k", &held[s.rng.IntN(len(held))], round%2 == 0)
		case dice < 91:
			s.sync(s.anyone(), r)
		case dice < 96:
			s.send(s.anyone(), r, s.anyone().writer, false)
		case dice < 98 && r.epoch == s.newest:
			s.compact(r)
		default:
			s.catchUp(r)
		}
	}
	return withFields, withLost
}

func TestAnAnnexBearsTheAbridgedDocumentsHistories(t *testing.T) {
	annexEagerly(t)
	seeds(t, 8, func(t *testing.T, seed uint64) { playBursts(t, seed, seed%2 == 0) })
}

// The value that a deadline must name may be in the annex, if its writer's later ones have gone for good or are due already.
func TestADeadlineNamesAValueInTheAnnex(t *testing.T) {
	for how, play := range map[string]func(s *swarm, here, other *replica){
		"its writer's last": func(s *swarm, here, other *replica) {
			s.mustClaim(other, Patch, `{"a":1}`)
			s.mustClaim(other, Patch, `{"b":1}`)
			s.sync(other, here)
			s.must(here, Patch, `{"b":null}`)
		},
		"one that raced an earlier deadline": func(s *swarm, here, other *replica) {
			s.mustClaim(other, Patch, `{"a":1}`)
			_, _ = s.run(here, false, s.edit("k", Patch, `{}`, false, 500_000))
			s.heal()
			s.mustClaim(other, Patch, `{"b":1}`)
			s.mustClaim(other, Patch, `{"c":1}`)
			s.sync(other, here)
			s.mustClaim(here, Patch, `{"b":null}`)
		},
	} {
		t.Run(how, func(t *testing.T) {
			s := newSwarm(t, 1, 2)
			other, here, cached := s.replicas[0], s.replicas[1], &cachedDoc{}
			s.must(here, Put, `{}`)
			s.heal()
			play(s, here, other)
			s.mustClaim(here, Patch, `{"a":null}`)
			s.mustClaim(here, Patch, `{"y":1}`)
			s.mustClaim(here, Patch, `{"y":null,"z":1}`)
			s.checkReads(here, "k", cached)
			if !s.checkWrite(here, map[string]*cachedDoc{"k": cached}, false, s.edit("k", Patch, `{}`, false, 600_000)) || cached.Annex == nil {
				t.Error("the deadline was not set beside an annex")
			}
		})
	}
}
