package store_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestBugAPutIsCompletedThoughItsNodeRestartsAfterTheSwap(t *testing.T) {
	ship, shore := shipAndShore(t, true)
	shore.make(deleteTheBill)
	ship.make(plainEdit(api.Put, "f", bill))
	waysToHear["in an epoch"](ship, shore)
	ship.crash()
	ship.restate()
	if ship.retryAll(); ship.shows("f") != bill {
		t.Errorf("the retry leaves %s", ship.shows("f"))
	}
}
