package crdt

import (
	"fmt"
	"testing"
)

func TestAClaimFallsWithTheClaimsThatWroteItsVersion(t *testing.T) {
	const claimed = `
		1 put {"note":1}
		heal
		1 claim-patch {"owner":1}
		2 claim-patch {"owner":2}`
	playStories(t, map[string]string{
		"a value": "only format10" + claimed + `
			2 claim-patch {"result":2}
			1 claim-patch {"result":1}
			heal => lost-claim 2 {"owner":2}; lost-claim 2 {"result":2}; {"note":1,"owner":1,"result":1}`,
		"one that an epoch has found to lose": "only format10" + claimed + `
			2 claim-patch {"result":2}
			1 trails 2
			1 compact
			heal => lost-claim 2 {"owner":2}; lost-claim 2 {"result":2}; {"note":1,"owner":1}`,
		"one that has been discarded since": "only format10" + claimed + `
			2 claim-patch {"result":2}
			1 trails 2
			1 compact
			1 discard
			1 compact
			1 compact
			heal => lost-claim 2 {"result":2}; {"note":1,"owner":1}`,
		"the first of two that have been discarded": "only format10" + claimed + `
			3 hears 2
			3 claim-patch {"paid":2}
			2 claim-patch {"result":2}
			1 hears 2
			1 discard
			1 discard
			1 compact
			1 compact
			heal => lost-claim 3 {"paid":2}; {"note":1,"owner":1}`,
		"the start of a chain that has been discarded": "only format10" + claimed + `
			3 hears 2
			3 claim-patch {"paid":2}
			2 claim-patch {"owner":22}
			1 hears 2
			1 compact
			1 discard
			1 compact
			heal => lost-claim 3 {"paid":2}; {"note":1,"owner":1}`,
		"a removal beside a later one": `
			only format10
			1 put {"a":1,"b":1}
			heal
			1 claim-patch {"a":null}
			2 claim-patch {"a":null}
			3 claim-patch {"b":null}
			2 hears 3
			2 claim-patch {"paid":2}
			heal => lost-claim 2 {"a":null}; lost-claim 2 {"paid":2}; {}`,
		"a removal": `
			only format10
			1 put {"note":1}
			heal
			1 claim-patch {"note":2}
			2 claim-patch {"note":null}
			2 claim-patch {"result":2}
			heal => lost-claim 2 {"note":null}; lost-claim 2 {"result":2}; {"note":2}`,
	})
}

func TestAClaimOnAnyVersionReliesOnlyOnTheDocument(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.mustClaim(o.home, Patch, `{"owner":1}`)
	o.mustClaim(o.away, Patch, `{"owner":3}`)
	o.batch(o.away, o.patchIfItExists("k", `{"note":3}`))
	o.ends(`lost-claim 3 {"owner":3}; {"note":3,"owner":1}`)
}

func TestAVersionNeverReturnsAfterAClaim(t *testing.T) {
	o := newOutage(t, `{"bay":4}`, false, 0)
	seen := map[uint64]bool{o.home.state().Version(): true}
	for n := range 12 {
		o.writeFor(o.home, Patch, []string{`{"by":1}`, `{"by":null}`}[n%2], n%4 != 3, 0)
		version := o.home.state().Version()
		if seen[version] {
			t.Fatalf("write %d brought an old version back", n)
		}
		seen[version] = true
		for _, idle := range []step{o.edit("k", Patch, `{}`, true, 0), o.edit("k", Patch, `{"none":null}`, true, 0), o.edit("k", Put, string(o.home.state().JSON()), true, 0)} {
			if o.batch(o.home, idle); o.home.state().Version() != version {
				t.Fatalf("after write %d, a condition that wrote nothing moved the version", n)
			}
		}
		if n%3 == 0 {
			o.compact(o.home)
		}
	}
}

func TestClaimsOnAWideDocumentsVersionStaySmall(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.mustClaim(o.home, Patch, `{"seat0":1}`)
	for n := range 200 {
		o.batch(o.away, o.edit("k", Patch, fmt.Sprintf(`{"seat%d":3}`, n), true, 0), o.edit("k", Increment, `{"sold":1}`, false, 0))
	}
	for _, e := range o.away.overlay.records() {
		if rec, _ := recordOf(&e); len(rec.after) > 2*fewAuthors {
			t.Fatalf("claim %s names %d others", rec.id, len(rec.after))
		}
	}
	if got := o.heal().JSON(); string(got) != `{"seat0":1}` {
		t.Errorf("the first claim has lost, and the document is %s", got)
	}
}

func (s *swarm) patchIfItExists(key, body string) step {
	edit, err := ParseEdit(Patch, []byte(body))
	if err != nil {
		s.t.Fatal(err)
	}
	edit.Claim, edit.AnyVersion = true, true
	return step{key, func(c *Change, state *State, by Author) ([]Entry, error) { return c.Edit(key, state, edit, by) }}
}

func TestNoVersionReturnsOnceAGuardedBatchIsUndone(t *testing.T) {
	for _, guard := range []string{`{}`, `{"other":null}`} {
		for _, folds := range []bool{false, true} {
			o := newOutage(t, `{"bay":4}`, false, 0)
			first := o.home.state().Version()
			o.batch(o.home, o.edit("k", Patch, guard, true, 0), o.edit("k", Patch, `{"holder":1}`, false, 0))
			if folds {
				o.compact(o.home)
			}
			if o.must(o.home, Patch, `{"holder":null}`); o.home.state().Version() == first {
				t.Errorf("the version came back after the guard %s (with an epoch: %t)", guard, folds)
			}
		}
	}
}

// tallying plays rounds in which a batch adds to a tally, and returns how many of those batches the last round's claims name.
func tallying(o outage, rounds int, round func(o outage, n int)) (named int) {
	for n := range rounds {
		o.batch(o.away, o.edit(fmt.Sprint("berth/", n), Put, `{}`, true, 0), o.edit("k", Increment, `{"lifts":1}`, false, 0))
		since := o.away.clock[o.away.writer]
		round(o, n)
		named = 0
		for _, e := range o.away.overlay.records() {
			if rec, _ := recordOf(&e); rec.last > since {
				named += len(rec.after)
				for _, p := range rec.parts {
					for _, s := range p.sections {
						named += int(s.last.Seq - s.after)
					}
				}
			}
		}
	}
	return named
}

func TestClaimsOnAVersionNameABatchOfItsTallyOnlyOnce(t *testing.T) {
	guard := func(o outage, body string, n int) {
		o.batch(o.away, o.edit("k", Patch, body, true, 0), o.edit("report", Patch, fmt.Sprintf(`{"n":%d}`, n), false, 0))
	}
	for name, round := range map[string]func(o outage, n int){
		"a guard":                        func(o outage, n int) { guard(o, `{}`, n) },
		"the removal of an absent field": func(o outage, n int) { guard(o, `{"none":null}`, n) },
		"a guard after one edition": func(o outage, n int) {
			if guard(o, `{}`, n); n == 2*fewAuthors {
				o.mustClaim(o.away, Patch, `{"crane":8}`)
			}
		},
		"a guard and a renewal": func(o outage, n int) {
			guard(o, `{}`, n)
			o.writeFor(o.away, Patch, `{}`, true, day)
		},
		"a claim and a plain removal": func(o outage, n int) {
			o.mustClaim(o.away, Patch, fmt.Sprintf(`{"ship":%d}`, n))
			o.must(o.away, Patch, `{"ship":null}`)
		},
		"two that take turns": func(o outage, n int) {
			o.mustClaim(o.away, Patch, fmt.Sprintf(`{"ship%d":%d}`, n%2, n))
			o.must(o.away, Patch, fmt.Sprintf(`{"ship%d":null}`, n%2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			const rounds = 40
			early, late := tallying(newOutage(t, `{"crane":7}`, false, 0), rounds, round), tallying(newOutage(t, `{"crane":7}`, false, 0), 2*rounds, round)
			if early == 0 || late > early {
				t.Errorf("a round names %d transactions after %d rounds, and %d after twice as many", early, rounds, late)
			}
		})
	}
}

// Bookings fall and stand again, and each adds to a total. Claims on its document's version leave their witnesses in every way.
func TestAClaimOnAVersionFallsWithEveryBookingThatItSaw(t *testing.T) {
	annexEagerly(t)
	seeds(t, 12, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 3)
		s.keys = []string{"k"}
		caches := map[*replica]map[string]*cachedDoc{}
		for _, r := range s.replicas {
			caches[r] = map[string]*cachedDoc{"k": {}}
		}
		r := s.replicas[0]
		s.must(r, Put, `{}`)
		s.heal()
		for round := range 150 {
			if s.rng.IntN(5) == 0 {
				r = s.anyone()
			}
			s.checkReads(r, "k", caches[r]["k"])
			switch dice, berth := s.rng.IntN(100), fmt.Sprint("berth/", round/12, "/", s.rng.IntN(12)); {
			case dice < 55 && !r.stateOf(berth).Exists():
				_, _ = s.run(r, true, s.edit(berth, Put, `{}`, true, 0), s.edit("k", Increment, fmt.Sprintf(`{"n%d":1}`, s.rng.IntN(2)), false, 0))
			case dice < 55:
			case dice < 75 && (r == s.replicas[0] || seed%2 == 0):
				claim := s.edit("k", Patch, []string{`{}`, `{"ship":1}`, `{"ship":null}`}[s.rng.IntN(3)], true, 0)
				if dice == 55 {
					claim = s.edit("k", Put, string(r.state().JSON()), true, 0)
				}
				s.checkWrite(r, caches[r], true, claim)
				s.checkRests(r, claim)
			case dice < 80:
				s.must(r, Patch, `{"ship":null}`)
			case dice < 88:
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

func TestAGuardsWitnessSaysNothingOfACounterThatDidNotShow(t *testing.T) {
	s := newSwarm(t, 1, 3)
	first, rival, here := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(here, Put, `{}`)
	s.heal()
	book := func(r *replica, berth string, more step) { s.batch(r, s.edit(berth, Put, `{}`, true, 0), more) }
	book(first, "crane", s.edit("log", Put, `{}`, false, 0))
	for _, berth := range []string{"berth/a", "berth/b"} {
		book(rival, berth, s.edit("crane", Patch, `{"by":2}`, true, 0))
		book(here, berth, s.edit("k", Increment, `{"lone":1}`, false, 0))
	}
	for n := range 2 * fewAuthors {
		book(here, fmt.Sprint("berth/", n+1), s.edit("k", Increment, `{"n":1}`, false, 0))
	}
	s.sync(rival, here)
	s.wantAt(here, "k", `lost-claim 3 {"lone":1}; lost-claim 3 {"lone":1}; {"n":16}`)
	guard := s.edit("k", Patch, `{}`, true, 0)
	s.batch(here, guard, s.edit("report", Put, `{}`, false, 0))
	s.sync(first, here)
	s.wantAt(here, "k", `{"lone":2,"n":16}`)
	s.checkRests(here, guard)
}
