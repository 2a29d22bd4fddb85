package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const heldSlot, bookedSlot = `{"boxes":5,"ship":"Ada","tag":"x"}`, `{"boxes":5,"paid":true,"ship":"Ada"}`

var invoice = []api.Edit{{Op: api.Put, Key: "invoice", Doc: []byte(`{}`), IfAbsent: true}}

// rebootPastASlot has the last of three depots reboot while it is cut off, and find a deadline passed. If its clock is not fast, an epoch has taken the slot.
func rebootPastASlot(t *testing.T, isFast bool) []*depot {
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	a.editSlot(api.Edit{Op: api.Put, Doc: []byte(`{"ship":"Ada","tag":"x"}`), TTL: "10m"})
	a.editSlot(api.Edit{Op: api.Increment, Doc: []byte(`{"boxes":5}`)})
	a.world.Run(time.Minute)
	a.world.Isolate(c.node)
	if c.node.Crash(); isFast {
		c.skew = time.Hour
	} else {
		a.world.Run(12 * time.Minute)
	}
	a.compactNow()
	c.start()
	c.world.Run(10 * time.Second)
	slotShows(heldSlot, c)
	return s
}

func (d *depot) editSlot(e api.Edit, beside ...api.Edit) {
	d.t.Helper()
	e.Key = "slot"
	_, err := d.Front().Write(d.t.Context(), append(beside, e), "")
	must(d.t, err)
}

func slotShows(want string, depots ...*depot) {
	for _, d := range depots {
		d.t.Helper()
		if doc, _ := d.get("slot"); doc != want {
			d.t.Fatalf("%s shows %s, want %s", d.node.Name, doc, want)
		}
	}
}

// endOutage returns what is then quarantined.
func endOutage(s []*depot) []api.QuarantineEntry {
	a := s[0]
	a.world.Heal()
	a.world.Run(time.Minute)
	a.compactNow()
	awaitCurrent(s...)
	page, err := a.Front().Quarantine(a.t.Context(), api.Query{Limit: 10})
	must(a.t, err)
	return page.Entries
}

func TestAWriteFindsTheDocumentThatAGraceShows(t *testing.T) {
	t.Parallel()
	s := rebootPastASlot(t, true)
	s[2].editSlot(api.Edit{Op: api.Increment, Doc: []byte(`{"boxes":1}`)})
	s[2].editSlot(api.Edit{Op: api.Patch, Doc: []byte(`{"tag":null}`), TTL: "1h"})
	const want = `{"boxes":6,"ship":"Ada"}`
	slotShows(want, s[2])
	endOutage(s)
	slotShows(want, s...)
}

func TestAPlainPutUnderAGraceStandsWhetherOrNotTheClockIsRight(t *testing.T) {
	t.Parallel()
	for name, beside := range map[string][]api.Edit{"right": nil, "fast": nil, "fast, beside a claim": invoice} {
		t.Run(name, func(t *testing.T) {
			s := rebootPastASlot(t, name != "right")
			s[2].editSlot(api.Edit{Op: api.Put, Doc: []byte(bookedSlot)}, beside...)
			for range 2 {
				if listed := endOutage(s); len(listed) > 0 {
					t.Fatalf("quarantined: %+v", listed)
				}
				slotShows(bookedSlot, s...)
				s[0].world.Run(10 * time.Minute)
			}
		})
	}
}

func TestAPutThatProvesLateAfterAGraceIsListedWhole(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"conditional", "after a renewal", "beside a claim"} {
		t.Run(kind, func(t *testing.T) {
			s := rebootPastASlot(t, false)
			put := api.Edit{Op: api.Put, Doc: []byte(bookedSlot)}
			var beside []api.Edit
			switch kind {
			case "conditional":
				doc, _, err := s[2].Front().Get(t.Context(), "slot")
				must(t, err)
				put.IfMatch = api.Condition(doc.Version)
			case "after a renewal":
				s[2].editSlot(api.Edit{Op: api.Patch, Doc: []byte(`{}`), TTL: "1h"})
			default:
				beside = invoice
			}
			s[2].editSlot(put, beside...)
			for _, e := range endOutage(s) {
				_, err := s[0].Front().Retry(t.Context(), e.ID, "")
				must(t, err)
			}
			slotShows(bookedSlot, s[0])
		})
	}
}

func TestABatchUnderAGraceStandsIfItsDocumentWasRenewedMeanwhile(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	a.editSlot(api.Edit{Op: api.Put, Doc: []byte(heldSlot), TTL: "10m"})
	a.world.Run(time.Minute)
	a.world.Isolate(c.node)
	c.node.Crash()
	a.editSlot(api.Edit{Op: api.Patch, Doc: []byte(`{}`), TTL: "1h"})
	a.world.Run(12 * time.Minute)
	a.compactNow()
	c.start()
	c.world.Run(10 * time.Second)
	c.editSlot(api.Edit{Op: api.Put, Doc: []byte(bookedSlot)}, invoice...)
	if listed := endOutage(s); len(listed) > 0 {
		t.Fatalf("quarantined: %+v", listed)
	}
	slotShows(bookedSlot, s...)
}
