package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/causal"
)

// flood has the depot write a kilobyte that does not pack, ten times a second.
func (d *depot) flood(length time.Duration, check func()) {
	for range 10 * length / time.Second {
		noise := make([]byte, 512)
		for i := range noise {
			noise[i] = byte(d.s.rng.Uint32())
		}
		d.mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: fmt.Sprintf("%sbulk/%x", plain, noise[:4]), Doc: fmt.Appendf(nil, `{"n":"%x"}`, noise)}}})
		d.s.world.Run(time.Second / 10)
		check()
	}
}

// editOutOfReach has b edit a document whose birth only a and b hold, and c pass that
// on. From then on b's writes wait in d's gate, as long as b can be heard only through c.
func (s *swarm) editOutOfReach() (a, b, c, d *depot) {
	s.gateBytes = 64 << 10
	s.found(7)
	s.form()
	s.await("the swarm did not converge", s.converged)
	a, b, c, d = s.depots[0], s.depots[1], s.depots[2], s.depots[3]
	s.world.Run(time.Second)
	s.partitionFor(forGood, a)
	s.partitionFor(forGood, b)
	a.mustSend(increment("n"))
	b.feedFrom(a)
	b.mustSend(increment("n"))
	return a, b, c, d
}

func TestAFloodBehindAWaitingEditDoesNotPushItThrough(t *testing.T) {
	script(t, func(s *swarm) {
		_, b, c, d := s.editOutOfReach()
		edit := clock.Dot{Writer: b.writer, Seq: b.replica.Store().Clock()[b.writer]}
		b.flood(causal.Patience*3/4, func() { // twice the bound
			if c.feedFrom(b); d.replica.Store().Clock().Covers(edit) {
				s.failf("the edit shows without its document's birth")
			}
		})
	})
}

func TestACrowdedGateStillGivesUpOnWhatIsLost(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c, _ := s.editOutOfReach()
		b.flood(causal.Patience/4, func() { c.feedFrom(b) })
		for range 2000 { // so many that the others know themselves to be far behind
			b.mustSend(increment("m"))
		}
		c.feedFrom(b)
		s.destroy(a)
		s.destroy(b)
		s.awaitFor(settleWithin, "promise 5: the swarm did not converge", s.converged)
	})
}

// Few of the usual histories crowd a gate, or make one give up.
func TestHistoriesWithLittleRoomInTheGate(t *testing.T) {
	for seed := range max(*histories, usualHistories) / 4 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			if r := play(seed, nil, func(s *swarm) { s.gateBytes = pick(s, 1, 500, 5000); s.history() }); r.Err != nil {
				t.Fatal(r.Err)
			}
		})
	}
}
