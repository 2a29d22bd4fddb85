package store_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// The node restarts once an epoch has its put, and so does not know that it has made one.
func TestBugAPutIsCompletedThoughItsNodeRestartsTwice(t *testing.T) {
	ship, shore := shipAndShore(t, true)
	shore.make(deleteTheBill)
	ship.make(plainEdit(api.Put, "f", bill))
	noError(t, ship.compact())
	ship.crash()
	ship.restate()
	late := shore.TakeOwn()
	shore.rejoin(ship)
	shore.take(late)
	noError(t, shore.compact())
	ship.rejoin(shore)
	ship.crash()
	ship.restate()
	if ship.retryAll(); ship.shows("f") != bill {
		t.Errorf("the retry leaves %s", ship.shows("f"))
	}
}
