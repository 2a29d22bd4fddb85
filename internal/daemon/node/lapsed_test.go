package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// awaitLapsed waits until a depot lists just these of an owner's lapsed values, each as its key and its document.
func (d *depot) awaitLapsed(owner, prefix string, want ...string) []api.QuarantineEntry {
	d.t.Helper()
	var page api.QuarantinePage
	nodetest.Eventually(d.t, fmt.Sprintf("%s's lapsed values are %.200q", owner, want), func() bool {
		var err error
		page, err = d.Quarantine(d.t.Context(), api.Query{Reason: api.ReasonLapsed, Node: owner, Prefix: prefix, Limit: 100})
		var got []string
		for _, e := range page.Entries {
			got = append(got, e.Key+" "+string(e.Doc))
		}
		slices.Sort(got)
		return err == nil && slices.Equal(got, want)
	})
	return page.Entries
}

// stayOff restarts the depots as if they had been off for so long, and makes an epoch.
func stayOff(long time.Duration, s []*depot) {
	converge(s...)
	stopAll(s)
	for _, d := range s {
		d.startAhead(long)
	}
	for _, d := range s {
		d.awaitSureOf(long)
	}
	compact(s...)
}

func (d *depot) edit(edits ...api.Edit) {
	d.t.Helper()
	_, err := d.Write(d.t.Context(), edits, "")
	must(d.t, err)
}

func TestLapsedValuesAreListedApartAndAreRetriedOrDiscardedAtAnyDepot(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	a.awaitSureOf(0)
	a.edit(api.Edit{Op: api.Put, Key: "hold/1", Doc: []byte(`{"ship":"Ada","none":null,"tons":10}`), TTL: "1h"})
	a.edit(api.Edit{Op: api.Increment, Key: "hold/1", Doc: []byte(`{"tons":5,"visits":2}`)})
	a.book("pass/1", "1h")
	converge(s...)
	b.write(api.Patch, "hold/1", `{"berth":4}`)
	stayOff(2*time.Hour, s)

	ofA := c.awaitLapsed("a", "hold/", `hold/1 {"none":null,"ship":"Ada","tons":15,"visits":2}`)[0]
	ofB := b.awaitLapsed("", "", `hold/1 {"berth":4}`)[0]
	if ofA.Reason != api.ReasonLapsed || ofA.Node != "a" || ofA.TTL != "1h0m0s" || !ofA.Final || ofA.Expired.Sub(ofA.Time).Round(time.Minute) != time.Hour {
		t.Errorf("it is listed as %+v", ofA)
	}
	page, err := a.Quarantine(t.Context(), api.Query{Limit: 10})
	if must(t, err); len(page.Entries) > 0 || len(a.has("hold/1", "").Quarantined) > 0 {
		t.Errorf("the quarantine has %+v, or a read names it", page.Entries)
	}

	for _, entry := range []api.QuarantineEntry{ofA, ofA, ofB} { // the second is a repeat
		_, err := c.Retry(t.Context(), entry.ID, "retry of "+entry.Node)
		must(t, err)
	}
	doc := c.has("hold/1", `{"berth":4,"none":null,"ship":"Ada","tons":15,"visits":2}`)
	if left := time.Until(*doc.Expires) - 2*time.Hour; left.Round(10*time.Minute) != time.Hour {
		t.Errorf("it has %v to live", left)
	}
	_, err = b.Discard(t.Context(), b.awaitLapsed("a", "pass/", `pass/1 {"ship":"Bea"}`)[0].ID, "")
	must(t, err)
	for _, d := range s {
		d.awaitLapsed("a", "")
		d.awaitLapsed("b", "")
	}
}

func TestARetryInBulkOfALapsedValueReplacesNothing(t *testing.T) {
	s := newSwarm(t, 2)
	d := s[0]
	d.awaitSureOf(0)
	d.book("again", "1h")
	d.book("once", "1h")
	d.edit(api.Edit{Op: api.Increment, Key: "rate", Doc: []byte(`{"n":7}`), TTL: "1h"})
	stayOff(2*time.Hour, s)
	d.write(api.Put, "again", `{"ship":"Cleo"}`)
	d.write(api.Increment, "rate", `{"n":1}`)
	entries := d.awaitLapsed("a", "", `again {"ship":"Bea"}`, `once {"ship":"Bea"}`, `rate {"n":7}`)
	for _, e := range entries {
		if _, err := d.RetryInBulk(t.Context(), e.ID, ""); (api.CodeOf(err) == api.CodeConflict) == (e.Key == "once") {
			t.Errorf("a retry of %s gives %v", e.Key, err)
		}
	}
	d.has("again", `{"ship":"Cleo"}`)
	d.has("once", `{"ship":"Bea"}`)
	for _, e := range d.awaitLapsed("a", "", `again {"ship":"Bea"}`, `rate {"n":7}`) {
		_, err := d.Retry(t.Context(), e.ID, "")
		must(t, err)
	}
	if d.has("again", `{"ship":"Bea"}`).Expires != nil || d.has("rate", `{"n":8}`).Expires != nil {
		t.Error("a document that was written for good has been given a deadline")
	}
}

func TestABackupHasTheValuesThatHaveJustLapsed(t *testing.T) {
	d := newSwarm(t, 1)[0]
	long := strings.Repeat("long ", 2000)
	d.edit(api.Edit{Op: api.Put, Key: "note", Doc: []byte(`{"text":"` + long + `"}`), TTL: "1ms"})
	time.Sleep(2 * time.Millisecond)
	_, err := d.Compact(t.Context())
	must(t, err)
	saved := d.backup()
	d.stop()
	d.cfg.DataDir = t.TempDir()
	if listed := d.restore(saved).start().awaitServing().awaitLapsed("a", "", `note {"text":"`+long+`"}`); !listed[0].Final {
		t.Error("no epoch has taken it")
	}
}

func TestAValueIsListedFromItsDeadlineOnAndStaysSettledWhenAnEpochTakesIt(t *testing.T) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	a.awaitSureOf(0)
	var want []string
	book := func(from int) {
		for i := from; i < 20; i += 2 {
			a.book(fmt.Sprintf("pass/%02d", i), "1ms")
			want = append(want, fmt.Sprintf(`pass/%02d {"ship":"Bea"}`, i))
		}
		slices.Sort(want)
		a.awaitLapsed("a", "pass/", want...)
	}
	book(0)
	compact(s...)
	book(1)
	a.edit(api.Edit{Op: api.Increment, Key: "rate", Doc: []byte(`{"n":7}`), TTL: "1ms"})
	rate := b.awaitLapsed("a", "rate", `rate {"n":7}`)[0]
	if _, err := b.Retry(t.Context(), rate.ID, ""); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("a retry of increments that may come back gives %v", err)
	}

	q, seen := api.Query{Reason: api.ReasonLapsed, Node: "a", Prefix: "pass/", Limit: 3}, 0
	for more := true; more; {
		page, err := b.Quarantine(t.Context(), q)
		must(t, err)
		for _, e := range page.Entries {
			if e.Key != fmt.Sprintf("pass/%02d", seen) || e.Final != (seen%2 == 0) {
				t.Fatalf("entry %d is %+v", seen, e)
			}
			if seen++; seen > 1 {
				_, err := b.Discard(t.Context(), e.ID, "")
				must(t, err)
			}
		}
		if more = page.Next != nil; more {
			q.After = *page.Next
		}
	}
	converge(s...)
	compact(s...)
	a.awaitLapsed("a", "pass/", want[0])
	_, err := a.Retry(t.Context(), rate.ID, "")
	must(t, err)
}

// In these a wrong clock ends a booking early, and nothing can tell. It must not be lost.

func TestASlowMajorityLosesNoBooking(t *testing.T) {
	isKept := func(owner string, s []*depot) {
		for _, d := range s {
			d.awaitSureOf(time.Hour)
		}
		nodetest.Eventually(s[0].t, "the booking shows, or is listed", func() bool {
			compact(s...)
			_, _, absent := s[0].Get(t.Context(), "booking")
			lapsed, _ := s[0].Quarantine(t.Context(), api.Query{Reason: api.ReasonLapsed, Node: owner, Prefix: "booking", Limit: 1})
			return absent == nil || len(lapsed.Entries) == 1 && string(lapsed.Entries[0].Doc) == `{"ship":"Bea"}`
		})
	}
	t.Run("all the clocks are slow, and are then set", func(t *testing.T) {
		s := newSwarm(t, 3)
		var sets []func(time.Duration)
		for _, d := range s {
			sets = append(sets, d.startAhead(0))
			d.awaitSureOf(0)
		}
		s[0].book("booking", "30m")
		for _, set := range sets {
			set(time.Hour)
		}
		isKept("a", s)
	})
	t.Run("the right depot is away from a slow epoch until after a right one", func(t *testing.T) {
		s := newOutvoted(t, false)
		compact(s...)
		s[2].stop()
		for _, d := range s[:2] {
			d.startAhead(time.Hour)
		}
		vouch(s[:2]...)
		s[2].start()
		isKept("c", s)
	})
}

// No epoch of a lone depot follows such a leap, so the booking is listed without one.
func TestALoneDepotsClockThatIsSetWhileItsMachineIsOffLosesNoBooking(t *testing.T) {
	d := newSwarm(t, 1)[0]
	d.book("booking", "2h")
	d.startAhead(3 * time.Hour)
	must(t, d.Vouch(t.Context(), "a")) // wrongly, for its clock
	compact(d)
	_, err := d.Retry(t.Context(), d.awaitLapsed("a", "", `booking {"ship":"Bea"}`)[0].ID, "")
	must(t, err)
	d.has("booking", `{"ship":"Bea"}`)
}

// Every clock is right. One depot restarts cut off and takes a booking, and then all their machines are off for three hours.
func TestARightClockThatIsDoubtedHasNothingQuarantined(t *testing.T) {
	s := newSwarm(t, 3)
	stopAll(s)
	s[2].startAhead(0)
	s[2].book("booking", "2h")
	for _, d := range slices.Backward(s) {
		d.startAhead(3 * time.Hour)
	}
	s[2].awaitSureOf(3 * time.Hour)
	time.Sleep(2 * time.Second) // which only gives a needless contest its chance
	awaitListedBooking(s...)
}
