package sim

import (
	"math"
	"slices"
	"testing"
	"time"
)

// A member says that it lacks a damaged depot's write, and then gets that write after all: it was
// still on its way, on a stalled link. The damaged depot must not give it up on the strength of the old answer.
func TestAWriteOnAStalledLinkCannotArriveAfterItIsGivenUp(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.settled()
		only := func(d *depot) []*depot { return []*depot{d} }
		apart := func(x, y *depot) (mend func()) {
			out, in := s.cutFor(forGood, only(x), only(y)), s.cutFor(forGood, only(y), only(x))
			return func() { out(); in() }
		}
		mendAB := apart(a, b)
		s.world.Run(40 * time.Second) // their link times out, so a's writes go to c alone

		a.writeNotes(1) // so that c subscribes to them
		s.world.Run(time.Second)

		// The link to c stalls, with a's writes in its buffers. Then a's disk loses the first two.
		mendAC := s.cutFor(forGood, only(a), only(c))
		writes := a.writeNotes(2)
		s.world.Run(200 * time.Millisecond)
		if err := a.replica.Store().Checkpoint(t.Context()); err != nil {
			s.failf("checkpoint: %v", err)
		}
		writes = append(writes, a.writeNotes(1)...)
		for _, name := range slices.Concat(a.disk.filesIn("ledger"), a.disk.filesIn("overlay/0")) {
			if !inLog(name) {
				_ = a.disk.Zero(name, 0, math.MaxInt32) // it has just been listed
				s.wound(a, name, wholeFile, zeroed)
			}
		}
		_ = a.replica.Store().Repairs.Verify(t.Context()) // as its scrub would
		s.world.RunUntil(func() bool { return len(a.replica.Store().Repairs.Losses()) > 0 }, time.Second)
		mendAB()

		// a's report reaches b, and from there c. Both answer that they lack the write, and a has yet to hear that.
		s.world.RunUntil(func() bool { return len(b.replica.Status(false).Losses) == 1 }, 10*time.Second)
		mendBA := s.cutFor(forGood, s.others(a), only(a))
		answered := func() bool {
			losses := b.replica.Status(false).Losses
			return len(losses) == 1 && losses[0].Stranded > 0 && len(losses[0].WaitingFor) == 0
		}
		if !s.world.RunUntil(answered, 5*time.Second) {
			s.failf("the members did not answer")
		}

		// The stalled link moves again, and may bring c the write. A new answer would be slow to leave.
		mendC := s.cutFor(forGood, only(c), s.others(c))
		mendAC()
		holds := func(d *depot) bool { return d.replica.Store().Clock().Covers(writes[1].last()) }
		s.world.RunUntil(func() bool { return holds(c) }, time.Second)
		mendBA()
		s.world.Run(3 * time.Second)
		mendC()

		s.await("the swarm did not converge", s.converged)
		var digests []string
		for _, d := range s.depots {
			digest, err := d.replica.Front().Digest(t.Context())
			if err != nil {
				s.failf("digest at %s: %v", d.Name, err)
			}
			digests = append(digests, digest.Digest)
		}
		if len(slices.Compact(slices.Clone(digests))) > 1 {
			s.failf("promise 5: the depots have equal clocks and are current, but their digests are %v", digests)
		}
	})
}
