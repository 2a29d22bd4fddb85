package leafsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// A lane here is a machine of its own. What joins it to the rest of its leaf is in package urgent, and is tested on real processes.

// TestLaneHistories plays those of [TestPartialHistories], in which every leaf links as the lane of some urgent prefixes.
func TestLaneHistories(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+(*histories+1)/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, lanes)
		})
	}
}

// asLane has the share asked for in the hello, under a certificate for every key.
func (d *depot) asLane(o *leaf.Options) {
	o.Lane, o.Pace, d.Keys = d.share.Encode(), leaf.LeastPace, share.Share{}.Encode()
}

func TestAChangeReachesALaneWithoutWaitingForItToAsk(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	hub, lane := s.hubs[0], s.addLeaf("ship", simnet.Path{Delay: 600 * time.Millisecond}, 0).enroll([]string{"hold/"}, []string{"hold/"})
	lane.isLane = true
	s.converge()
	const writes, every, within = 600, 100 * time.Millisecond, time.Second
	var keys []string
	for i := range writes {
		keys = append(keys, fmt.Sprint("hold/", i))
		hub.write(api.Put, keys[len(keys)-1], `{}`)
		s.Run(every)
		if keys = slices.DeleteFunc(keys, lane.has); len(keys) >= int(within/every) || lane.status().Stale {
			s.fatalf("the lane lacks %q, and its view is %.1f s old", keys, lane.status().Leaf.AgeSeconds)
		}
	}
}

func (s *swarm) isPartial(n *simnet.Node) bool {
	return slices.ContainsFunc(s.leaves, func(d *depot) bool { return d.Node == n && d.share.IsPartial() })
}
