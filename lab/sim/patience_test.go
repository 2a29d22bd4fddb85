package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/causal"
)

func TestALoneDepotDoesNotTireOfWaitingForABirth(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(5)
		s.form()
		s.await("the swarm did not converge", s.converged)
		a, b, c, d := s.depots[0], s.depots[1], s.depots[2], s.depots[3]
		s.partitionFor(forGood, a)
		s.partitionFor(forGood, b)
		s.partitionFor(forGood, c, d)
		a.mustSend(increment("n"))
		b.feedFrom(a)
		b.mustSend(increment("n"))
		c.feedFrom(b)
		s.world.Run(2 * time.Second)
		s.partitionFor(forGood, d)
		s.world.Run(3*causal.Patience + time.Second)
		if d.replica.Stats().Relay.SpansIn == 0 || d.replica.Store().Clock().Includes(c.replica.Store().Clock()) {
			s.failf("the edit shows without its document's birth")
		}
	})
}

func TestTheWaitForALostChangeLeavesTimeForASlowRejoin(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.three()
		s.world.Run(time.Second)
		s.partitionFor(forGood, a)
		a.mustSend(increment("n"))
		a.restart(false)
		a.mustSend(increment("n"))
		// A rejoin may take this long before it brings what its neighbours must wait on.
		const rejoin = 35 * time.Second
		b.feedFrom(a)
		s.destroy(a)
		s.awaitFor(settleWithin-rejoin, "promise 5: the swarm did not converge", s.converged)
	})
}

func TestADepotDoesNotTireOfWaitingForABirthThatIsOnItsWay(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(4)
		s.form()
		s.await("the swarm did not converge", s.converged)
		a, b, c, d := s.depots[0], s.depots[1], s.depots[2], s.depots[3]
		s.world.Run(time.Second)
		s.partitionFor(forGood, b)
		// The birth is behind a backlog that takes a's uplink twice the gate's patience.
		const bytesPerSec = 20 << 10
		a.Path.UplinkBytesPerSec = bytesPerSec
		a.writeNoise(bytesPerSec, int(2*causal.Patience/time.Second))
		a.mustSend(increment("n"))
		birth := clock.Dot{Writer: a.writer, Seq: a.replica.Store().Clock()[a.writer]}
		b.feedFrom(a)
		b.mustSend(increment("n"))
		c.feedFrom(b)
		began := s.now()
		s.awaitFor(10*causal.Patience, "the birth never came", func() bool {
			held := d.replica.Store().Clock()
			if !held.Covers(birth) && held[b.writer] == b.replica.Store().Clock()[b.writer] {
				s.failf("the edit shows without its document's birth")
			}
			return held.Covers(birth)
		})
		if s.now()-began < causal.Patience {
			s.failf("the birth was not slow")
		}
	})
}

// Seed 588078622 of the outside check. The link lasts long enough for an edit,
// but not for the birth, which is behind a backlog of another writer's.
func TestNoDepotGivesUpOnABirthThatIsOnlyOutOfReach(t *testing.T) {
	for name, editor := range map[string]func(a, b *depot) *depot{
		"the same depot's, before a restart": func(a, _ *depot) *depot { a.restart(false); return a },
		"another depot's":                    func(a, b *depot) *depot { b.feedFrom(a); return b },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *swarm) {
				s.found(7)
				s.form()
				s.await("the swarm did not converge", s.converged)
				a, b, stayers := s.depots[0], s.depots[1], s.depots[2:]
				s.world.Run(time.Second)
				mendA, mendB := s.partitionFor(forGood, a), s.partitionFor(forGood, b)
				const bytesPerSec = 20 << 10
				a.writeNoise(bytesPerSec, 20)
				a.mustSend(increment("n"))
				birth := clock.Dot{Writer: a.writer, Seq: a.replica.Store().Clock()[a.writer]}
				e := editor(a, b)
				e.mustSend(increment("n"))
				edit := clock.Dot{Writer: e.writer, Seq: e.replica.Store().Clock()[e.writer]}

				e.Path.UplinkBytesPerSec = bytesPerSec
				mendA()
				mendB()
				mendOther := s.partitionFor(forGood, map[*depot]*depot{a: b, b: a}[e])
				s.await("the edit never left", func() bool {
					return slices.ContainsFunc(stayers, func(d *depot) bool { return d.replica.Stats().Withheld > 0 })
				})
				mendEditor := s.partitionFor(forGood, e)
				for range 4 * causal.Patience / time.Second {
					s.world.Run(time.Second)
					for _, d := range stayers {
						if held := d.replica.Store().Clock(); held.Covers(birth) || held.Covers(edit) {
							s.failf("%s has the birth (%t), or shows the edit without it", d.Name, held.Covers(birth))
						}
					}
				}
				// What lies dormant holds nobody back, not even a depot that comes by it afresh.
				stayers[0].restart(false)
				s.awaitFor(2*causal.Patience, "a depot is stale for want of the birth", func() bool {
					return !slices.ContainsFunc(stayers, func(d *depot) bool { return d.replica.Status(false).Stale })
				})
				e.Path = s.path
				mendEditor()
				mendOther()
			})
		})
	}
}

// writeNoise puts documents that do not compress.
func (d *depot) writeNoise(bytes, docs int) {
	for range docs {
		noise := make([]byte, bytes)
		for i := range noise {
			noise[i] = byte(d.s.rng.Uint32())
		}
		d.mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: fmt.Sprintf("%sbulk/%x", plain, noise[:4]), Doc: fmt.Appendf(nil, `{"n":"%x"}`, noise)}}})
	}
}
