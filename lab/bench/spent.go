package bench

import (
	"errors"
	"net/url"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

func (d *depot) auditSpent() error {
	return errors.Join(d.auditBookingsListedAs(api.ReasonSpent), d.auditBookingsListedAs(api.ReasonReleased))
}

// auditBookingsListedAs requires that each in one of the depot's lists is its own, was released, and is listed on all of its berths.
func (d *depot) auditBookingsListedAs(reason string) error {
	listed := map[int64][]int{}
	for bay := range d.work.Bays() {
		if !d.work.Contended() || !d.isTracedBay(bay) {
			continue
		}
		err := d.quarantine(url.Values{"reason": {reason}, "prefix": {workload.BayPrefix(bay)}}, func(entry api.QuarantineEntry) {
			berth, _ := berthOf(entry.Key)
			if id := gjson.GetBytes(entry.Doc, "booking").Int(); id != 0 {
				listed[id] = append(listed[id], berth)
			}
		})
		if api.CodeOf(err) == api.CodeBadRequest {
			return nil // this build has no such list
		} else if err != nil {
			return err
		}
	}
	d.note(func(r *Record) {
		for _, b := range r.Bookings {
			if b.Torn || b.ReleaseSentMs != 0 && slices.Equal(listed[b.ID], slices.Sorted(slices.Values(b.Berths))) {
				delete(listed, b.ID)
			}
		}
	})
	for id, berths := range listed {
		d.broke(NothingLost, "booking %d is listed as %s on berths %v, but this depot released no such booking", id, reason, berths)
	}
	return nil
}
