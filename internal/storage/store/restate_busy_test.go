package store_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

var (
	takeTheLock    = api.Edit{Op: api.Put, Key: "f", Doc: []byte(`{"n":0,"ship":1}`), IfAbsent: true, TTL: "1h"}
	renewTheLock   = api.Edit{Op: api.Patch, Key: "f", Doc: []byte(`{}`), IfMatch: "*", TTL: "1h"}
	releaseTheLock = ifPresent(api.Delete, "f", "")
	putTheBill     = plainEdit(api.Put, "f", bill)
)

// repeat makes some edits, one at a time, so many times over.
func (c claimant) repeat(times int, edits ...api.Edit) {
	for _, e := range slices.Repeat(edits, times) {
		c.make(e)
	}
}

func TestTheLookAfterADeleteCostsNoMoreAsAKeysHistoryGrows(t *testing.T) {
	for name, round := range map[string][]api.Edit{
		"a lock":             {takeTheLock, renewTheLock, releaseTheLock},
		"puts and a delete":  {putTheBill, putTheBill, deleteTheBill},
		"puts and a release": {putTheBill, putTheBill, releaseTheLock},
	} {
		here := newClaimants(t, 1)[0]
		here.repeat(2, plainEdit(api.Put, "other", bill)) // so that it looks for puts
		bytesAfter := func(rounds int) uint64 {
			for _, times := range []int{rounds, 1} { // the first look of all is a survey, which passes over the key
				here.repeat(times, round...)
				here.restate()
			}
			here.repeat(1, round...)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			here.restate()
			runtime.ReadMemStats(&after)
			return after.TotalAlloc - before.TotalAlloc
		}
		first, last := bytesAfter(100), bytesAfter(700)
		t.Logf("%s: %d bytes after 100 rounds, and %d after 800", name, first, last)
		if last > 2*first+16<<10 {
			t.Errorf("%s: the look costs more as the history grows", name)
		}
	}
}

// busyShipAndShore is shipAndShore, with a long history of f that the ship has looked through.
func busyShipAndShore(t *testing.T) (ship, shore claimant) {
	ship, shore = shipAndShore(t, false)
	for range 2 {
		ship.repeat(100, deleteTheBill, putTheBill, putTheBill)
		ship.restate()
	}
	shore.take(ship.TakeOwn())
	return ship, shore
}

func TestAPutThatRacesADeleteOfABusyKeyIsCompleted(t *testing.T) {
	for way, hear := range waysToHear {
		t.Run(way, func(t *testing.T) {
			ship, shore := busyShipAndShore(t)
			shore.make(deleteTheBill)
			ship.make(putTheBill)
			hear(ship, shore)
			ship.restate()
			if ship.retryAll(); ship.shows("f") != bill {
				t.Errorf("the retry leaves %s", ship.shows("f"))
			}
		})
	}
}

func TestAPutIsCompletedThoughAnEarlierLookHadFoundItSafe(t *testing.T) {
	ship, shore := busyShipAndShore(t)
	ship.repeat(1, deleteTheBill, putTheBill)
	shore.take(ship.TakeOwn())
	shore.make(deleteTheBill)
	ship.make(putTheBill)
	ship.restate()
	ship.wantQuarantined()
	ship.take(shore.TakeOwn())
	ship.restate()
	ship.wantQuarantined("deleted " + bill)
}

// The ship's own delete has seen its put, but falls with its batch.
func TestAPutIsCompletedThoughALookHadFoundItDeletedSince(t *testing.T) {
	ship, shore := busyShipAndShore(t)
	claim := api.Edit{Op: api.Put, Key: "crane", Doc: []byte(`{}`), IfAbsent: true}
	shore.make(claim)
	shore.make(deleteTheBill)
	ship.make(putTheBill)
	ship.make(claim, deleteTheBill)
	ship.restate()
	ship.take(shore.TakeOwn())
	ship.restate()
	if got := ship.quarantined(); !slices.Contains(got, "deleted "+bill) {
		t.Errorf("the quarantine has %q", got)
	}
}
