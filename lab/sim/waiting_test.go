package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// longWait is long enough for any timer that might make a depot give up on a missing change.
const longWait = 20 * time.Second

// mustHide requires that the depot holds an edit of the counter n, but shows no such document.
func (d *depot) mustHide(edit clock.Dot) {
	d.observe()
	d.read(counter + "n")
	if doc := d.outlook().doc(counter + "n"); !d.clock.Covers(edit) || doc.Doc != nil {
		d.s.failf("%s should hold %s and show nothing of it, but holds %v and shows %s", d.Name, edit, d.clock, doc.Doc)
	}
}

func (d *depot) lastChange() clock.Dot {
	return clock.Dot{Writer: d.writer, Seq: d.replica.Store().Seq(d.writer)}
}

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
		s.world.Run(3*longWait + time.Second)
		d.mustHide(b.lastChange())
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
		// The birth is behind a backlog that takes a's uplink twice the long wait.
		const bytesPerSec = 20 << 10
		a.Path.UplinkBytesPerSec = bytesPerSec
		a.writeNoise(bytesPerSec, int(2*longWait/time.Second))
		a.mustSend(increment("n"))
		birth := clock.Dot{Writer: a.writer, Seq: a.replica.Store().Clock()[a.writer]}
		b.feedFrom(a)
		b.mustSend(increment("n"))
		c.feedFrom(b)
		began := s.now()
		s.awaitFor(10*longWait, "the birth never came", func() bool {
			held := d.replica.Store().Clock()
			if !held.Covers(birth) && held[b.writer] == b.replica.Store().Clock()[b.writer] {
				d.mustHide(b.lastChange())
			}
			return held.Covers(birth)
		})
		if s.now()-began < longWait {
			s.failf("the birth was not slow")
		}
	})
}

// Seed 588078622 of the outside check. The link lasts long enough for an edit,
// but not for the birth, which is behind a backlog of another writer's.
func TestNoDepotGivesUpOnABirthThatIsOnlyOutOfReach(t *testing.T) {
	t.Parallel()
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
					return slices.ContainsFunc(stayers, func(d *depot) bool { return d.replica.Store().Clock().Covers(edit) })
				})
				mendEditor := s.partitionFor(forGood, e)
				for range 4 * longWait / time.Second {
					s.world.Run(time.Second)
					for _, d := range stayers {
						held := d.replica.Store().Clock()
						if held.Covers(birth) {
							s.failf("%s has the birth, which was meant to be out of reach", d.Name)
						}
						if held.Covers(edit) {
							d.mustHide(edit)
						}
					}
				}
				// What lies dormant holds nobody back, not even a depot that comes by it afresh.
				stayers[0].restart(false)
				s.awaitFor(2*longWait, "a depot is stale for want of the birth", func() bool {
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

// editOutOfReach has b edit a document whose birth only a and b hold.
// Both are cut off, so the others hear of b's writes only if c is fed them.
func (s *swarm) editOutOfReach() (a, b, c, d *depot) {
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

func TestAWaitingEditHoldsBackNoneOfTheFloodBehindIt(t *testing.T) {
	script(t, func(s *swarm) {
		_, b, c, d := s.editOutOfReach()
		edit := b.lastChange()
		b.flood(longWait*3/4, func() {
			c.feedFrom(b)
			if d.replica.Store().Clock().Covers(edit) {
				d.mustHide(edit)
			}
		})
		s.awaitFor(5*time.Second, "the flood was held back", func() bool { return d.replica.Store().Clock().Covers(b.lastChange()) })
		d.mustHide(edit)
		d.scan() // the model requires every other document to show
	})
}

func TestAFloodBehindALostChangeDoesNotDelayConvergence(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c, _ := s.editOutOfReach()
		b.flood(longWait/4, func() { c.feedFrom(b) })
		for range 2000 { // so many that the others know themselves to be far behind
			b.mustSend(increment("m"))
		}
		c.feedFrom(b)
		s.destroy(a)
		s.destroy(b)
		s.awaitFor(settleWithin, "promise 5: the swarm did not converge", s.converged)
	})
}
