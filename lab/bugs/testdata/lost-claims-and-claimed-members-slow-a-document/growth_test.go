package store_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestEveryBusyDocumentStaysSmallInTheCache(t *testing.T) {
	for name, round := range map[string]func(int) api.Edit{
		"claimed members": func(i int) api.Edit {
			return ifPresent(api.Patch, "a", fmt.Sprintf(`{"queue":{"%d":1,"%d":null}}`, i, i-1))
		},
		"lost claims": func(i int) api.Edit { return ifPresent(api.Increment, "a", `{"n":1}`) },
	} {
		entries := func(rounds int) int {
			all := newClaimants(t, 2)
			here, rival := all[0], all[1]
			rival.make(ifPresent(api.Increment, "a", `{"n":1}`))
			for i := range rounds {
				here.make(round(i))
			}
			here.take(rival.TakeOwn())
			v, err := here.View()
			noError(t, err)
			defer v.Close()
			cached, _, err := v.Recent.Entries(v, "a")
			noError(t, err)
			return len(cached)
		}
		if few, many := entries(200), entries(800); many > 2*few+100 {
			t.Errorf("with %s, a write starts from %d entries after 200 rounds, and %d after 800", name, few, many)
		}
	}
}
