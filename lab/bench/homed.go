package bench

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// The homed workload is contend, with each bay in the zone of some depot. No booking is ever
// ousted, and one whose home is out of touch must wait.

// zoneOf starts the keys of a bay, ahead of its [workload.BayPrefix].
func (s *site) zoneOf(bay int) string {
	if !s.work.Homed() {
		return ""
	}
	return api.ZonePrefix(nameOf(s.work.HomeOf(bay)))
}

func (s *site) bayPrefix(bay int) string { return s.zoneOf(bay) + workload.BayPrefix(bay) }

func (d *depot) openZone() error {
	if !d.work.Homed() {
		return nil
	}
	return d.await(func() error {
		_, err := d.api.OpenHome(d.ctx, nameOf(d.index))
		return err
	})
}

// turnedDown reports whether a write has been refused as it may be, with nothing written.
func turnedDown(err error) bool {
	code := api.CodeOf(err)
	return code == api.CodePreconditionFailed || code == api.CodeHomeUnreachable
}

// judgeGrants wants no two bookings to have held one berth at once, each between its grant and the sending of its release.
func (j *judge) judgeGrants() {
	byBay := map[int][]*Booking{}
	for _, record := range j.records {
		for _, b := range record.Bookings {
			if b.AckedMs != 0 {
				byBay[b.Bay] = append(byBay[b.Bay], b)
			}
		}
	}
	for bay, bookings := range byBay {
		slices.SortFunc(bookings, func(a, b *Booking) int { return cmp.Compare(a.AckedMs, b.AckedMs) })
		var last [workload.BerthsPerBay]*Booking
		for _, b := range bookings {
			for _, berth := range b.Berths {
				if l := last[berth]; l != nil && b.AckedMs+clockSlackMs < cmp.Or(l.ReleaseSentMs, math.MaxInt64) {
					j.Broken.add(OneClaimStands, "the home of %s granted it to booking %d while %d held it", workload.BerthKey(bay, berth), b.ID, l.ID)
				}
				last[berth] = b
			}
		}
	}
	if j.LostClaims > 0 {
		j.Broken.add(FinalIsFinal, "%d grants are quarantined", j.LostClaims)
	}
}
