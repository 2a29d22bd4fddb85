package sim

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

// slowClocks makes the next draft keep its parent's time. Only such a draft can be accepted before any other voter has reviewed it.
func (s *swarm) slowClocks() (mend func()) {
	for _, d := range s.depots {
		d.skew, s.wrongClockIn = -25*time.Second, math.MaxUint64
	}
	return func() {
		for _, d := range s.depots {
			d.mendClock()
		}
	}
}

// acceptUnheard has a fold its own unshared writes and accept the result, with nobody else hearing of the cut.
func (s *swarm) acceptUnheard(a, b, c *depot) (writes []*storedWrite, packs []string, mend func()) {
	before := a.disk.filesIn("snapshots")
	defer s.slowClocks()()
	s.compact(a)
	s.world.RunUntil(func() bool { return a.replica.Status(false).Compaction.Promised > 0 }, time.Minute)
	a.Pause()
	s.world.Run(time.Second) // the others' promises are on their way
	mendC := s.cutFor(forGood, []*depot{a, b}, []*depot{c})
	a.Resume()
	writes = a.writeNotes(3)
	mendB := s.acceptOnAWordThatIsForgotten(a, b)
	for _, name := range a.disk.filesIn("snapshots") {
		if strings.HasSuffix(name, ".pack") && !slices.Contains(before, name) {
			packs = append(packs, name)
		}
	}
	return writes, packs, func() { mendB(); mendC() }
}

// acceptOnAWordThatIsForgotten lets b report a's last writes, without which a would not draft them.
// It hears no more, and is then put back to before they came.
func (s *swarm) acceptOnAWordThatIsForgotten(a, b *depot) (mend func()) {
	written, old := a.replica.Store().Clock(), s.diskOf(b.disk.Clone())
	hasThem := func() bool { return b.replica.Store().Clock().Includes(written) }
	if !s.world.RunUntil(hasThem, time.Minute) {
		s.failf("b never got the writes")
	}
	mend = s.cutFor(forGood, []*depot{a}, []*depot{b})
	s.await("a accepted no candidate", func() bool { return a.replica.Status(false).Compaction.Accepted > 0 })
	b.stop(true, forGood)
	old.writers, b.disk = b.disk.writers, old // or it would pass for a stranger, and spare a from damage
	s.lowerWhatIsOwed()
	if b.start(); hasThem() {
		s.failf("b has kept the writes")
	}
	return mend
}

// Only the candidate is damaged. Every write is sound, and every depot is up and connected.
func TestACandidateThatNobodyCanSupplyIsGivenUp(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.settled()
		_, packs, mend := s.acceptUnheard(a, b, c)
		a.writeNotes(1) // so that the cut falls inside a table after the restart
		a.stop(true, forGood)
		for _, name := range packs {
			s.damageFile(a, name, vanished)
		}
		a.start()
		a.restart(false)
		b.restart(false)
		c.restart(false)
		mend()
		s.await("the swarm did not converge", s.converged)
		var err error
		for range 5 {
			if err = s.compactAndWait(b); err == nil {
				return
			}
			s.world.Run(time.Minute)
		}
		s.failf("five compactions failed, though all three voters are in touch: %v%s", err, s.describe())
	})
}

// The same disk has also lost one of the writes that the candidate held.
func TestStrandedWritesShowOnceADeadCandidateIsGivenUp(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.settled()
		writes, packs, mend := s.acceptUnheard(a, b, c)
		a.stop(true, forGood)
		s.erase(a, writes[1], true)
		for _, name := range packs {
			s.damageFile(a, name, vanished)
		}
		a.start()
		b.restart(false)
		c.restart(false)
		mend()
		for range 5 {
			s.compact(b)
			s.world.Run(2 * time.Minute)
		}
		if _, _, err := a.replica.Front().Get(context.Background(), writes[2].request.edits[0].Key); err != nil {
			s.failf("promise 5: ten minutes after the links healed, a still answers a read of its own sound write with: %v%s", err, s.describe())
		}
	})
}
