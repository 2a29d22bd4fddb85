package sim

import (
	"os"
	"testing"
	"time"

	"tideline/api"
	"tideline/internal/host/hosttest"
)

// Each test here tells the story of a bug that a history found. A seed would not
// do: it names another history as soon as any code draws one more number.

// script plays a story on a quiet LAN, with a few seeds for the sizes and the
// timing, and then settles the swarm. All the usual checks apply throughout.
func script(t *testing.T, tell func(s *swarm)) {
	t.Parallel()
	for seed := range uint64(4) {
		whole := func(s *swarm) {
			s.path, s.compactEvery = hosttest.LAN, 0
			tell(s)
			s.settle()
		}
		if err := play(seed, nil, whole).Err; err != nil {
			if *story {
				play(seed, os.Stdout, whole)
			}
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// three returns a formed swarm's voters.
func (s *swarm) three() (a, b, c *depot) {
	s.found(3)
	s.form()
	s.await("the swarm did not converge", s.converged)
	return s.depots[0], s.depots[1], s.depots[2]
}

func increment(key string) *request {
	return &request{edits: []api.Edit{{Op: api.Increment, Key: counter + key, Doc: []byte(`{"n":1}`)}}}
}

func (d *depot) mustSend(r *request) {
	if r.disk = d.disk; !d.send(r) {
		d.s.failf("%s did not take %v", d.Name, r)
	}
}

const forGood = time.Hour

func TestAListenerKeepsADestroyedDepotsWritesThroughAPowerCut(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.three()
		s.world.Run(5 * time.Second)
		s.partitionFor(forGood, a, b)
		a.mustSend(increment("heirloom"))
		s.world.Run(2*durableWithin + time.Second)
		s.destroy(a)
		b.stop(true, 0)
	})
}

func TestAFastTimerWaitsForASlowJoiner(t *testing.T) {
	script(t, func(s *swarm) {
		s.path, s.compactEvery = hosttest.GEO, 2*time.Second
		s.three()
	})
}
