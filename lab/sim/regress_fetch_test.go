package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAFetchSoonLeavesSourcesThatDiedDuringAPause(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		b.stop(true, forGood)
		s.mustCompact(a)
		s.world.Run(time.Second)
		// The fetcher sleeps through each source's welcome, which is that source's last word.
		record, welcomed := s.world.Alter, map[*depot]bool{}
		s.world.Alter = func(from, to *simnet.Node, f host.Frame) host.Frame {
			for _, source := range []*depot{a, c} {
				if f.Topic == host.TopicRejoin && from == source.Node && !welcomed[source] {
					if welcomed[source] = true; len(welcomed) == 2 {
						b.Pause()
					}
					s.after(2*time.Millisecond, func() { source.restart(true) })
				}
			}
			return record(from, to, f)
		}
		b.Path.Jitter = 0
		a.Path, c.Path = b.Path, b.Path // so that both welcomes leave at once
		b.start()
		s.world.Run(30 * time.Second)
	})
}

func TestADepotThatFoldsWhatItWasFetchingServesAllOfIt(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		s.world.Run(2 * time.Second)
		s.partitionFor(forGood, b)
		c.mustSend(increment("n"))
		// The first fold fails at a, which fetches instead, from a copy that has rotted.
		s.troubleFor(a.disk, 3*time.Second)
		a.disk.fuseArea, a.disk.fuse, a.disk.mild = "snapshots", 1, true
		old, folds := c.disk.filesIn("snapshots"), a.replica.Stats().Folds
		s.compact(c)
		s.world.RunUntil(func() bool { return len(c.disk.filesIn("snapshots/3-")) > 0 }, time.Minute)
		for _, name := range c.disk.filesIn("snapshots/0") {
			if !slices.Contains(old, name) {
				s.flip(c, name, 8)
			}
		}
		// In the next ballot it is the other way round, and a has the only sound copy.
		s.troubleFor(c.disk, forGood)
		s.world.RunUntil(func() bool {
			c.disk.fuseArea, c.disk.fuse, c.disk.mild = "snapshots", 1, true
			return len(a.disk.filesIn("snapshots/3-")) > 0 && a.replica.Stats().Folds > folds
		}, time.Minute)
		s.world.Run(time.Second)
		c.disk.endTrouble(s.now())
		if s.world.RunUntil(func() bool { return c.disk.epoch == 3 }, time.Second) {
			return
		}
		// It has not passed that on yet, so see that nobody else can fold the cut any more.
		c.mustSend(increment("n"))
		b.feedFrom(c)
		c.restart(true)
		c.restart(true) // the first still has its log in memory
	})
}

func TestAFastTimerLetsALatecomerCatchUp(t *testing.T) {
	script(t, func(s *swarm) {
		s.compactEvery = 3 * time.Second
		a, _, c := s.three()
		s.repeat(100*time.Millisecond, func() { a.mustSend(increment("busy")) })
		c.stop(true, forGood)
		s.world.Run(10 * time.Second)
		c.Path = simnet.GEO
		c.start()
		left := c.disk.epoch
		s.await("c never arrived", func() bool { return c.disk.epoch > left })
		folds := a.replica.Stats().Folds
		s.await("c never caught up", func() bool { return !c.replica.Status(false).Stale })
		if a.replica.Stats().Folds != folds {
			s.failf("the next epoch began as soon as c had fetched the last, and before it had the changes since")
		}
	})
}

func TestASlowRejoinIsNotFollowedByAFullWaitForALostBirth(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		c.stop(true, forGood)
		for i := range 400 {
			a.mustSend(increment(fmt.Sprint(i))) // for c to fetch
		}
		s.mustCompact(a)
		s.world.Run(time.Second)
		// Only what a wrote after its restart outlives it, so that has to wait at every depot.
		s.partitionFor(forGood, a)
		a.mustSend(increment("n"))
		a.restart(false)
		a.mustSend(increment("n"))
		b.feedFrom(a)
		s.destroy(a)

		c.Path.DownlinkBytesPerSec = 100
		c.start()
		s.world.Run(35 * time.Second)
		if c.disk.epoch == b.disk.epoch {
			s.failf("c's fetch was meant to be slow")
		}
		c.Path = s.path
		s.awaitFor(settleWithin-35*time.Second, "promise 5: the swarm did not converge", s.converged)
	})
}

// Seed 195648411 of the outside check. A piece takes longer than an epoch lasts.
func TestAFetchEndsThoughEpochsKeepOvertakingIt(t *testing.T) {
	script(t, func(s *swarm) {
		a, _, c := s.three()
		c.stop(true, forGood)
		const bytesPerSec = 10 << 10
		a.writeNoise(20*bytesPerSec, 1)
		s.mustCompact(a)
		s.repeat(2*time.Second, func() {
			a.mustSend(increment("busy"))
			s.compact(a)
		})
		s.world.Run(10 * time.Second)
		c.Path.DownlinkBytesPerSec = bytesPerSec
		c.start()
		left := c.disk.epoch
		s.awaitFor(3*time.Minute, "c is for ever starting again", func() bool { return c.disk.epoch > left })
		s.await("c stayed behind", func() bool { return c.disk.epoch == a.disk.epoch })
		c.Path = s.path
	})
}

// Seed 585368853 of the outside check.
func TestANewEpochDoesNotWasteAPieceThatIsHalfFetched(t *testing.T) {
	t.Run("thin uplinks", func(t *testing.T) { overtakeAFetch(t, false) })
	t.Run("a thin downlink", func(t *testing.T) { overtakeAFetch(t, true) })
}

func overtakeAFetch(t *testing.T, atDownlink bool) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		c.stop(true, forGood)
		const bytesPerSec, seconds = 10 << 10, 40
		a.writeNoise(seconds*bytesPerSec, 1)
		s.mustCompact(a)
		s.world.Run(time.Second)
		if atDownlink {
			c.Path.DownlinkBytesPerSec = bytesPerSec
		} else {
			a.Path.UplinkBytesPerSec, b.Path.UplinkBytesPerSec = bytesPerSec, bytesPerSec
		}
		c.start()
		allowed := seconds * time.Second * 5 / 4 // to start again would take a third more
		if atDownlink {
			const headerBytes = 32 // of a block, which may itself have only 100
			allowed += seconds * time.Second * headerBytes / time.Duration(c.run.blockBytes)
		}
		left, began := c.disk.epoch, s.now()
		s.world.Run(seconds / 3 * time.Second)
		if s.mustCompact(a); c.disk.epoch > left {
			s.failf("the fetch was not overtaken")
		}
		s.awaitFor(began+allowed-s.now(), "c started again", func() bool { return c.disk.epoch > left })
		a.Path, b.Path, c.Path = s.path, s.path, s.path
	})
}
