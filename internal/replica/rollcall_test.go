package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
)

// neverCompacts asks for an epoch at every moment of a while.
func (d *depot) neverCompacts(while time.Duration) {
	d.t.Helper()
	const step = 100 * time.Millisecond
	on := d.epoch
	for range while / step {
		d.Compact(func(epoch.ID, error) {})
		if d.world.Run(step); d.epoch != on {
			d.t.Fatalf("%s has made %s, a second successor of %s", d.node.Name, d.epoch, on)
		}
	}
}

// The founder's copy knows of b and c. Only c knows of d and e, which have the epoch that the copy has forgotten.
func TestAFounderOnAnOldCopyWaitsForThoseWhomALaterLaggardKnows(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"as a neighbour", "through the first"} {
		t.Run(way, func(t *testing.T) {
			s := newlyFounded(t, "a", "b", "c", "d", "e")
			founder, first, second, others := s[0], s[1], s[2], s[3:]
			for _, d := range s[:3] {
				d.start()
			}
			awaitCurrent(s[:3]...)
			founder.world.Run(15 * time.Second)
			old := founder.disk.Clone()
			first.node.Crash()
			others[0].start()
			others[1].start()
			awaitCurrent(founder, second, others[0], others[1])
			founder.world.Run(15 * time.Second)
			split(second)
			founder.compactNow()
			awaitCurrent(founder, others[0], others[1])

			for _, d := range []*depot{founder, others[0], others[1]} {
				d.node.Crash()
			}
			second.writeBulk()
			founder.thinLink() // so it hears of c long before it has its roster
			split(founder, first)
			founder.restartOn(old)
			first.restartOn(first.disk)
			founder.neverCompacts(20 * time.Second)
			founder.world.Heal()
			if way == "through the first" {
				second.cutFrom(founder)
			}
			founder.neverCompacts(time.Minute)
			if !founder.hasAlarm(`["d" "e"]`) {
				t.Errorf("it has %+v", founder.Status(false))
			}
		})
	}
}

func TestASoleVoterOnAnOldCopyWaitsForDepotsThatHaveNoVote(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "office", "laggard", "ship")
	office, laggard, ship := s[0], s[1], s[2]
	for _, d := range s {
		d.noVote = d != office
		d.start()
	}
	awaitCurrent(s...)
	office.compactNow()
	awaitCurrent(s...)
	old := office.disk.Clone()
	split(laggard)
	office.increment("first")
	office.compactNow()
	awaitCurrent(office, ship)

	split(ship)
	office.restartOn(old)
	office.neverCompacts(time.Minute)
	if !office.hasAlarm(`["ship"]`) {
		t.Errorf("it has %+v", office.Status(false))
	}
	office.world.Heal()
	awaitCurrent(s...)
	must(t, office.tryToCompact())
}

func TestARefoundedVoterDoesNotWaitForTheDead(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b", "c", "ship")
	s[3].noVote = true
	for _, d := range s {
		d.start()
	}
	awaitCurrent(s...)
	s[0].compactNow()
	awaitCurrent(s...)
	for _, d := range s {
		d.node.Crash()
	}
	s[0].disk.Crash()
	ticket, err := Refound(t.Context(), s[0].storeConfig(), catchup.Original, 0)
	must(t, err)
	for _, d := range s[:2] {
		d.follow = ticket
		d.restartOn(d.disk)
	}
	awaitCurrent(s[:2]...)
	must(t, s[0].tryToCompact())
}
