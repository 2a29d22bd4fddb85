package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The usual histories are too short, and their writes too small, for a link to fall a minute behind. In these one depot's
// link is too thin for the load, one way or the other. That depot must own up to it, and no other may suffer.
const (
	thinFor = 100 * time.Second
	// maxFreshLag is how old a change of the majority's may be that a fresh depot lacks: 15 s, and the time for word of it to come.
	maxFreshLag = 30 * time.Second
	// maxStaleSpell is enough for a healthy depot to swap.
	maxStaleSpell = 10 * time.Second
	thinTimer     = 20 * time.Second
)

func TestHistoriesWithAThinUplink(t *testing.T) {
	t.Parallel()
	playThin(t, (*swarm).thinUplink, simnet.LAN, simnet.LEO)
}

func TestHistoriesWithAThinDownlink(t *testing.T) {
	t.Parallel()
	playThin(t, (*swarm).thinDownlink, simnet.LAN, simnet.LEO)
}

func playThin(t *testing.T, tell func(s *swarm, weak *depot, bytesPerSec int64), paths ...simnet.Path) {
	const usual = 8
	for i := range max(*histories/40, usual) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			history := func(s *swarm) {
				s.hubs, s.compactEvery = pick(s, 0, 0, 1, 2), pick(s, 0, thinTimer)
				s.roomy, s.path = true, pick(s, paths...)
				s.found(3 + s.rng.IntN(4))
				s.form()
				s.await("the swarm did not converge", s.converged)
				tell(s, s.depots[len(s.depots)-1], pick[int64](s, 8000, 16_000))
				s.drain()
				s.settle()
			}
			if err := play(seed, nil, history).Err; err != nil {
				if *story {
					play(seed, os.Stdout, history)
				}
				t.Fatal(err)
			}
		})
	}
}

func (s *swarm) thinUplink(weak *depot, bytesPerSec int64) {
	weak.Path.UplinkBytesPerSec = bytesPerSec
	epochs := len(s.model.epochs)
	s.overload(weak, weak, bytesPerSec)
	if made := len(s.model.epochs) - epochs; s.compactEvery > 0 && made < 2 {
		s.failf("a timer of %v made %d epochs in %v", thinTimer, made, thinFor)
	}
	isNamed := false
	for _, d := range s.depots {
		for _, alarm := range d.replica.Status(false).Alarms {
			namesIt := strings.Contains(alarm, "to leave "+weak.Name+",") || d == weak && strings.Contains(alarm, "Check its uplink")
			if isNamed = isNamed || namesIt; !namesIt && d != weak {
				s.failf("the thin uplink is %s's, and %s has the alarm: %s", weak.Name, d.Name, alarm)
			}
		}
	}
	// One whose link is so full that it cannot keep up with the epochs is as good as cut off.
	if !isNamed && !weak.replica.Status(false).Stale {
		s.failf("no alarm names %s:%s", weak.Name, s.describe())
	}
}

func (s *swarm) thinDownlink(weak *depot, bytesPerSec int64) {
	weak.Path.DownlinkBytesPerSec = bytesPerSec
	s.overload(s.depots[0], weak, bytesPerSec)
}

// overload has a depot write more than the thin link can carry, steadily or all at once, and watches what each says of itself.
func (s *swarm) overload(writer, weak *depot, bytesPerSec int64) {
	const step = 500 * time.Millisecond
	type moment struct {
		at   time.Duration
		held clock.Vector
	}
	var past []moment
	freshAt := map[*depot]time.Duration{}
	began, inABurst := s.now(), s.oneIn(3)
	for s.now() < began+thinFor {
		switch {
		case !inABurst:
			writer.putNoise(bytesPerSec)
		case s.now() == began:
			for range thinFor / time.Second {
				writer.putNoise(bytesPerSec * 3 / 2)
			}
		}
		pick(s, s.others(weak)...).mustSend(increment("n"))
		s.world.Run(step)
		past = append(past, moment{s.now(), s.heldByAMajority(s.model.newest()).clock})
		for _, d := range s.depots {
			d.observe()
			status := d.replica.Status(false)
			if status.Stale {
				if d != weak && s.now()-max(freshAt[d], began) > maxStaleSpell {
					s.failf("the thin link is %s's, and %s has been stale since %v:%s", weak.Name, d.Name, freshAt[d], s.describe())
				}
				continue
			}
			freshAt[d] = s.now()
			i := slices.IndexFunc(past, func(m moment) bool { return !d.clock.Includes(m.held) })
			if i >= 0 && s.now()-past[i].at > maxFreshLag {
				s.failf("promise 3: %s is fresh, with a lag of %.1f s, and lacks what a majority held at %v", d.Name, status.LagSeconds, past[i].at)
			}
		}
	}
}

// drain widens the link. How soon the backlog then crosses is no part of these histories: see journal/bugs/thin-link-slows-a-geostationary-swarm.md.
func (s *swarm) drain() {
	for _, d := range s.depots {
		d.Path = s.path
	}
	s.awaitFor(5*time.Minute, "the backlog did not cross", func() bool {
		return s.areLevel(s.depots, s.depots[0].disk.epoch)
	})
}

// putNoise writes a document that compresses to about so many bytes.
func (d *depot) putNoise(bytes int64) {
	noise := make([]byte, bytes)
	for i := range noise {
		noise[i] = byte(d.s.rng.Uint32())
	}
	d.s.workload.serial++
	key := fmt.Sprint(plain, "noise", d.s.workload.serial)
	d.mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: key, Doc: fmt.Appendf(nil, `{"a":"%x"}`, noise)}}})
}
