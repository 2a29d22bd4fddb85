package crdt

import (
	"fmt"
	"testing"
)

func TestAClaimAfterAReleaseHasItsOwnTime(t *testing.T) {
	playStories(t, map[string]string{
		"a key": `
			only format10
			2 claim-put {"by":0}
			2 claim-delete
			heal
			1 compact
			1 claim-put {"by":1}
			2 claim-put {"by":2}
			heal => lost-claim 2 {"by":2}; {"by":1}`,
		"a field": `
			only format10
			1 put {}
			heal
			2 claim-patch {"by":0}
			2 claim-patch {"by":null}
			heal
			1 claim-patch {"by":1}
			2 claim-patch {"by":2}
			heal => lost-claim 2 {"by":2}; {"by":1}`,
		"a field that a put sets to null": `
			only format10
			1 put {"by":null}
			heal
			2 claim-put {"by":0}
			2 claim-put {"by":null}
			heal
			1 claim-put {"by":1}
			2 claim-put {"by":2}
			heal => lost-claim 2 {"by":2}; {"by":1}`,
	})
}

func TestAClaimOnAKeyThatItsDepotFreedInTimeStands(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.away, Put, `{"note":1}`, false, minute)
	o.heal()
	o.writeFor(o.away, Delete, ``, true, 0)
	o.writeFor(o.away, Put, `{"ship":"Ada"}`, true, 0)
	o.expireAtHome()
	o.ends(`{"ship":"Ada"}`)
}

// Three depots book keys of their own, and each booking renews one counter. Many fall in one millisecond, and the clocks differ a little.
func TestEqualRenewalsFellNoBatch(t *testing.T) {
	for seed := range uint64(20) {
		s := newSwarm(t, seed, 3)
		for _, r := range s.replicas {
			r.skew = s.rng.Int64N(1 + int64(seed%2)*900)
		}
		count := s.edit("k", Increment, `{"n":1}`, false, day)
		_, _ = s.run(s.replicas[0], false, count)
		s.heal()
		for n := range 60 {
			s.now += s.rng.Int64N(4)/3 - 1000
			s.batch(s.anyone(), s.edit(fmt.Sprint("hold/", n), Put, `{}`, true, 0), count)
			if s.rng.IntN(4) == 0 {
				s.sync(s.anyone(), s.anyone())
			}
		}
		if got := describe(s.heal()); got != `{"n":61}` {
			t.Fatalf("seed %d: %s", seed, got)
		}
		if got := describe(s.replicas[0].state().At(s.now + 2*day)); got != "" {
			t.Fatalf("seed %d: the deadline lists %s", seed, got)
		}
	}
}

func TestALockThatChangesHandsStaysSmallInACache(t *testing.T) {
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	var abridgement Abridgement
	var sizes []int
	for range 200 {
		s.mustClaim(r, Put, `{"n":1}`)
		s.mustClaim(r, Delete, ``)
		if kept, now := r.state().Abridge(abridgement, r.verdicts); kept != nil {
			r.overlay["k"], abridgement = kept, now
		}
		sizes = append(sizes, len(r.entries("k")))
	}
	if sizes[199] > sizes[19] {
		t.Errorf("it has %d entries after 20 turns, and %d after 200", sizes[19], sizes[199])
	}
}
