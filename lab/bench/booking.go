package bench

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// In the contend workload each step reads one bay and then makes one conditional
// write in it: it books free berths, or renews or releases the depot's oldest
// booking. A booking of several berths is one batch. Nobody but its holder
// touches a booking, so its whole life can be judged: see judgeBookings.

const tracedBays = 400

func (s *site) isTracedBay(bay int) bool { return bay%max(1, s.work.Bays()/tracedBays) == 0 }

// A Booking is one claim to some berths of a bay. Its times are Unix milliseconds.
type Booking struct {
	ID     int64 `json:"id"` // never 0
	Bay    int   `json:"bay"`
	Berths []int `json:"berths"`
	// AckedMs is 0 if the claim was never answered.
	AckedMs int64 `json:"acked"`
	// ReleaseSentMs is set from when a release is sent, unless that is refused.
	ReleaseSentMs int64 `json:"release_sent,omitempty"`
	Released      bool  `json:"released,omitempty"`
	// Torn says that its depot saw only a part of it, and released that. This has
	// been reported already, and its later life is not judged.
	Torn bool `json:"torn,omitempty"`
}

// berthDoc is what a booking writes in each of its berths.
type berthDoc struct {
	Booking int64 `json:"booking"`
	Berths  []int `json:"berths"`
}

// A BayView is one page that showed a whole bay.
type BayView struct {
	Bay     int                          `json:"bay"`
	Epoch   uint64                       `json:"epoch"`
	EndedMs int64                        `json:"ended"`
	Holders [workload.BerthsPerBay]int64 `json:"holders"` // a booking's ID, or 0
	Final   uint16                       `json:"final"`   // a bit for each berth
}

// A bayPage is a BayView with the documents that it was made from.
type bayPage struct {
	BayView
	docs [workload.BerthsPerBay]api.Doc
}

// readBay reads a bay. If it comes in one page, it also checks that each booking shows whole.
func (d *depot) readBay(bay int) (view bayPage, err error) {
	view.Bay = bay
	var berthsOf [workload.BerthsPerBay][]int
	pages := 0
	err = d.scan(d.ctx, d.bayPrefix(bay), func(page api.Page, _ readStart) {
		pages++
		view.Epoch = page.Epoch.Number
		for _, doc := range page.Docs {
			var body berthDoc
			berth, ok := berthOf(doc.Key)
			if !ok || json.Unmarshal(doc.Doc, &body) != nil || !slices.Contains(body.Berths, berth) {
				d.broke(NothingInvented, "%s is %.80s, which no booking wrote", doc.Key, doc.Doc)
				continue
			}
			view.Holders[berth] = body.Booking
			view.docs[berth] = doc
			berthsOf[berth] = body.Berths
			if doc.Final && !d.work.Homed() { // a grant is final before any epoch holds it
				view.Final |= 1 << berth
			}
		}
	})
	view.EndedMs = time.Now().UnixMilli()
	if err != nil || pages > 1 {
		return view, err
	}
	for berth, berths := range berthsOf {
		if !view.shows(view.Holders[berth], berths) {
			d.broke(ClaimBatchesWhole, "in %s, booking %d shows on berth %d, but not on all of %v: %v",
				workload.BayPrefix(bay), view.Holders[berth], berth, berths, view.Holders)
			break
		}
	}
	if d.isTracedBay(bay) {
		d.note(func(r *Record) { r.BayViews = append(r.BayViews, view.BayView) })
	}
	return view, nil
}

func berthOf(key string) (berth int, ok bool) {
	berth, err := strconv.Atoi(key[strings.LastIndex(key, "/")+1:])
	return berth, err == nil && berth >= 0 && berth < workload.BerthsPerBay
}

func (v *BayView) shows(booking int64, berths []int) bool {
	return !slices.ContainsFunc(berths, func(berth int) bool { return v.Holders[berth] != booking })
}

func (d *depot) nextBookingStep(due time.Time) func() {
	index := d.take()
	return func() {
		// The write is due once the read that it depends on has been answered.
		d.bookingStep(index, d.work.Wish(d.index, index), due, func(edits []api.Edit) error { return d.liveWrite(time.Now(), Write, edits...) })
	}
}

func (d *depot) bookingStep(index int64, wish workload.Wish, due time.Time, write func([]api.Edit) error) {
	oldest := d.takeOldestBooking()
	if oldest != nil {
		wish.Bay = oldest.Bay
	}
	view, err := d.readBay(wish.Bay)
	d.waited(due, Scan)
	if err != nil {
		d.refused(due, err)
		d.hold(oldest)
		return
	}
	d.takeBackOusted(&view.BayView)
	switch {
	case oldest == nil:
		d.claim(&Booking{ID: 1 + index*int64(d.Spec.Depots) + int64(d.index), Bay: wish.Bay}, wish.Berths, &view, write)
	case view.shows(oldest.ID, oldest.Berths):
		d.renewOrRelease(oldest, wish.Renew, &view, write)
	case d.work.Homed() && d.work.HomeOf(oldest.Bay) != d.index:
		d.hold(oldest) // it was answered with 202, and has yet to show here
	case slices.Contains(view.Holders[:], oldest.ID):
		d.releaseRemains(oldest, &view, write)
		d.setOusted(oldest)
	case oldest.Torn:
		d.setOusted(oldest) // what showed of it has been released
	default:
		// A rival has ousted it, so there is nothing to release. It must be in quarantine.
		defer d.setOusted(oldest)
		for _, berth := range oldest.Berths {
			if holder := view.Holders[berth]; holder != 0 && holder != oldest.ID && len(view.docs[berth].Quarantined) == 0 {
				d.broke(ReadYourWrites, "%s shows booking %d, and no quarantine entry for this depot's booking %d", view.docs[berth].Key, holder, oldest.ID)
			}
		}
	}
}

// takeOldestBooking returns nil while the depot may book more.
func (d *depot) takeOldestBooking() *Booking {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.held) < d.work.BookingsHeld() {
		return nil
	}
	oldest := d.held[0]
	d.held = d.held[1:]
	return oldest
}

func (d *depot) hold(b *Booking) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if b != nil {
		d.held = append(d.held, b)
	}
}

// setOusted remembers a booking that does not show. It may yet stand, if its rival falls.
func (d *depot) setOusted(b *Booking) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ousted[b.ID] = b
}

// takeBackOusted holds again the bookings that stand after all. If nobody
// released them, the bays would slowly fill, and the contest would end.
func (d *depot) takeBackOusted(view *BayView) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, holder := range view.Holders {
		if b := d.ousted[holder]; b != nil {
			delete(d.ousted, holder)
			d.held = append(d.held, b)
		}
	}
}

// releaseRemains frees what shows of a booking that is not whole, for the same reason.
func (d *depot) releaseRemains(b *Booking, view *bayPage, write func([]api.Edit) error) {
	var edits []api.Edit
	for berth, doc := range view.docs {
		if view.Holders[berth] == b.ID {
			edits = append(edits, api.Edit{Op: api.Delete, Key: doc.Key, IfMatch: api.Matching(doc.Version)})
		}
	}
	d.note(func(*Record) { b.Torn = true })
	_ = write(edits) // if it fails, the booking is taken back and tried again
}

// holdTTL outlasts any outage, as an application's should. So no hold expires in a run, but each has a deadline to be judged by.
const holdTTL api.TTL = "24h"

// claim books those of the wanted berths that look free.
func (d *depot) claim(b *Booking, wanted []int, view *bayPage, write func([]api.Edit) error) {
	b.Berths = slices.DeleteFunc(wanted, func(berth int) bool { return view.Holders[berth] != 0 })
	if len(b.Berths) == 0 {
		return
	}
	body, _ := json.Marshal(berthDoc{b.ID, b.Berths}) // cannot fail
	var edits []api.Edit
	for _, berth := range b.Berths {
		edits = append(edits, api.Edit{Op: api.Put, Key: d.zoneOf(b.Bay) + workload.BerthKey(b.Bay, berth), Doc: body, IfAbsent: true, TTL: holdTTL})
	}
	err := write(edits)
	if turnedDown(err) {
		return
	}
	d.note(func(r *Record) {
		r.Acknowledged++
		if d.isTracedBay(b.Bay) {
			r.Bookings = append(r.Bookings, b)
		}
	})
	if err == nil {
		d.note(func(*Record) { b.AckedMs = time.Now().UnixMilli() })
		d.hold(b)
	}
}

func (d *depot) renewOrRelease(b *Booking, renew bool, view *bayPage, write func([]api.Edit) error) {
	edit := api.Edit{Op: api.Delete}
	if renew {
		edit = api.Edit{Op: api.Patch, Doc: fmt.Appendf(nil, `{"renewed":%d}`, view.EndedMs), TTL: holdTTL}
	} else {
		d.note(func(*Record) { b.ReleaseSentMs = time.Now().UnixMilli() })
	}
	var edits []api.Edit
	for _, berth := range b.Berths {
		edit.Key = view.docs[berth].Key
		edit.IfMatch = api.Condition(view.docs[berth].Version)
		edits = append(edits, edit)
	}
	err := write(edits)
	if turnedDown(err) {
		d.note(func(*Record) { b.ReleaseSentMs = 0 })
		d.hold(b)
		return
	}
	d.note(func(r *Record) { r.Acknowledged++ })
	if renew {
		d.hold(b)
	} else {
		d.note(func(*Record) { b.Released = err == nil })
	}
}

// A Berth names one booking's claim to one key.
type Berth struct {
	Booking int64 `json:"booking"`
	Berth   int   `json:"berth"`
}

// judgeBookings holds each traced booking to the contract's rules for claims:
//
//   - One that was never released shows on all its berths, or is in quarantine for all.
//   - One that was released shows on none.
//   - Once a read has called it final, it shows in every view of that epoch or a
//     later one until it is released, and is never quarantined.
func (j *judge) judgeBookings() {
	end := j.auditor.Audit
	if end.Bays == nil {
		return // neither auditor finished
	}
	quarantined := map[Berth]bool{}
	for _, berth := range end.LostClaims {
		quarantined[berth] = true
	}
	views := map[int][]BayView{}
	finalIn := map[Berth]uint64{} // the first epoch in which a read called it final
	for _, record := range j.records {
		for _, view := range record.BayViews {
			views[view.Bay] = append(views[view.Bay], view)
			for berth, holder := range view.Holders {
				claim := Berth{holder, berth}
				if view.Final>>berth&1 == 1 && (finalIn[claim] == 0 || view.Epoch < finalIn[claim]) {
					finalIn[claim] = view.Epoch
				}
			}
		}
	}
	for depot, record := range j.records {
		for _, b := range record.Bookings {
			if b.Torn || record.isUnspread() {
				continue
			}
			j.TracedBookings++
			for _, berth := range b.Berths {
				claim := Berth{b.ID, berth}
				name := fmt.Sprintf("depot %d's booking %d of %s", depot, b.ID, workload.BerthKey(b.Bay, berth))
				j.judgeOutcome(name, b, end.Bays[b.Bay].Holders[berth] == b.ID, quarantined[claim])
				if epoch := finalIn[claim]; epoch != 0 {
					j.judgeFinal(name, b, berth, epoch, views[b.Bay], quarantined[claim])
				}
			}
		}
	}
	if j.Scenario.Spec.Name == "homed" {
		j.judgeGrants()
	}
}

func (j *judge) judgeOutcome(name string, b *Booking, shows, quarantined bool) {
	if quarantined {
		j.LostClaims++
	}
	switch {
	case shows && quarantined:
		j.Broken.add(OneClaimStands, "%s both shows and is quarantined", name)
	case shows && b.Released:
		j.Broken.add(NothingLost, "%s shows, though its release was acknowledged", name)
	case !shows && !quarantined && b.AckedMs != 0 && b.ReleaseSentMs == 0:
		j.Broken.add(NothingLost, "%s was acknowledged at %s and never released, and neither shows nor is quarantined",
			name, time.UnixMilli(b.AckedMs).Format("15:04:05.000"))
	}
}

func (j *judge) judgeFinal(name string, b *Booking, berth int, epoch uint64, views []BayView, quarantined bool) {
	j.FinalClaims++
	if quarantined {
		j.Broken.add(FinalIsFinal, "%s was final in epoch %d, and is quarantined", name, epoch)
		return
	}
	for _, view := range views {
		held := b.ReleaseSentMs == 0 || view.EndedMs+clockSlackMs < b.ReleaseSentMs
		if held && view.Epoch >= epoch && view.Holders[berth] != b.ID {
			j.Broken.add(FinalIsFinal, "%s was final in epoch %d, but a view of epoch %d at %s shows booking %d",
				name, epoch, view.Epoch, time.UnixMilli(view.EndedMs).Format("15:04:05.000"), view.Holders[berth])
			return
		}
	}
}
