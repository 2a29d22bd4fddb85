package store_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestAWriteToABusyTotalStaysSmall(t *testing.T) {
	for name, last := range map[string]api.Edit{
		"a set":   plainEdit(api.Patch, "a", `{"n":0}`),
		"a claim": ifPresent(api.Increment, "a", `{"n":1}`),
	} {
		bytes := func(rounds int) int {
			here := newClaimants(t, 1)[0]
			for i := range rounds {
				here.make(putIfFree(fmt.Sprint("booking/", i), `{}`), plainEdit(api.Increment, "a", `{"n":1}`))
			}
			here.TakeOwn()
			here.make(last)
			return len(here.TakeOwn()[0].Rows)
		}
		if few, many := bytes(200), bytes(800); many > 2*few {
			t.Errorf("%s takes %d bytes after 200 rounds, and %d after 800", name, few, many)
		}
	}
}
