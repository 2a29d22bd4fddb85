package leafsim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestUpdatesGoOnAfterStallsOfTheLink(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	for i, path := range []simnet.Path{simnet.LAN, simnet.LEO, simnet.GEO} {
		s.addLeaf(fmt.Sprint("whole", i), path, 0)
		s.addLeaf(fmt.Sprint("partial", i), path, 0).enroll(in, in)
		s.addLeaf(fmt.Sprint("lane", i), path, 0).enroll(in, in).isLane = true
	}
	s.converge()
	for i := range 40 {
		key := fmt.Sprint("in/", i)
		s.hubs[0].write(api.Put, key, fmt.Sprintf(`{"v":%q}`, s.noise(s.rng.IntN(100_000))))
		s.Run(time.Duration(s.rng.IntN(1200)) * time.Millisecond)
		s.Isolate(s.hubs[0].Node)
		s.Run(pick(s, 2*time.Second, 5*time.Second))
		s.Heal()
		for _, d := range s.leaves {
			s.awaitKey(d, key, time.Minute)
		}
		s.Run(pick(s, 0, 15*time.Second))
	}
}

func TestAPartialLeafFetchesALargeUpdateOnce(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	ship := s.addLeaf("ship", simnet.LAN, 0).enroll(in, in)
	s.converge()
	ship.stop(false)
	const photos, photoBytes = 90, 700_000
	for i := range photos {
		s.hubs[i%3].write(api.Put, fmt.Sprint("in/", i), fmt.Sprintf(`{"v":%q}`, s.noise(photoBytes)))
		s.Run(time.Second)
	}
	ship.start()
	s.await("it has them, or has been sent too much", time.Minute, func() bool { return ship.has("in/0") || ship.Received.Total() > photos*photoBytes })
	s.awaitKey(ship, fmt.Sprint("in/", photos-1), 0)
}

func TestAnUpstreamSeesACutOffLeafsViewGrowOld(t *testing.T) {
	s, ship := withShip(t, 0)
	s.Isolate(ship.Node)
	s.hubs[0].write(api.Put, "missed", `{}`)
	s.Run(30 * time.Second)
	if age := *s.hubs[0].r.Leaves()[0].AgeSeconds; age < 30 {
		s.fatalf("it says that the view is %.1f s old", age)
	}
}

// Each spell of the link carries a third of one large write, which is one part of an update or one parcel.
func TestALargeWriteCrossesALeafsLinkThoughItsReceiverRestartsInEachOutage(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"to a leaf", "to a partial leaf", "from a leaf"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const bytesPerSec, photoBytes, spell = 8000, 640_000, 25 * time.Second
			s := found(t, 1)
			ship := s.addLeaf("ship", simnet.LEO, 0)
			if strings.Contains(kind, "partial") {
				ship.enroll(in, in)
			}
			s.converge()
			from, to := s.hubs[0], ship
			if strings.HasPrefix(kind, "from") {
				from, to = to, from
			}
			s.Isolate(ship.Node)
			s.Run(time.Minute)
			ship.Path.UplinkBytesPerSec, ship.Path.DownlinkBytesPerSec = bytesPerSec, bytesPerSec
			from.write(api.Put, "in/photo", fmt.Sprintf(`{"v":%q}`, s.noise(photoBytes)))
			for spells := 1; ; spells++ {
				if s.Heal(); s.RunUntil(func() bool { return to.has("in/photo") }, spell) {
					return
				} else if spells == 5 {
					t.Fatalf("it has not arrived after %d bytes", to.Received.Total())
				}
				s.Isolate(ship.Node)
				to.stop(true)
				s.Run(time.Minute)
				to.start()
			}
		})
	}
}
