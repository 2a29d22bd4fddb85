package node_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// In whichever order a key's put and retries are taken, the put shows, and the counter counts once.
func TestRetriesOfLapsedValuesThatRaceWritesAndEachOther(t *testing.T) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	a.awaitSureOf(0)
	var want []string
	for i := range 40 {
		a.edit(api.Edit{Op: api.Increment, Key: fmt.Sprint("count/", i), Doc: []byte(`{"n":7}`), TTL: "1h"})
		a.book(fmt.Sprint("put/", i), "1h")
		want = append(want, fmt.Sprint("count/", i, ` {"n":7}`), fmt.Sprint("put/", i, ` {"ship":"Bea"}`))
	}
	stayOff(2*time.Hour, s)
	slices.Sort(want)
	b.awaitLapsed("a", "", want...)
	var all sync.WaitGroup
	for _, e := range a.awaitLapsed("a", "", want...) {
		at := []*depot{a, a, b}
		if strings.HasPrefix(e.Key, "put/") {
			at = at[:1]
			all.Go(func() { a.write(api.Put, e.Key, `{"ship":"Cleo"}`) })
		}
		for _, d := range at {
			all.Go(func() { _, _ = d.RetryInBulk(t.Context(), e.ID, "") })
		}
	}
	all.Wait()
	for range 2 {
		converge(s...)
		for i := range 40 {
			b.has(fmt.Sprint("count/", i), `{"n":7}`)
			if b.has(fmt.Sprint("put/", i), `{"ship":"Cleo"}`).Expires != nil {
				t.Error("a document that was put for good has a deadline")
			}
		}
		compact(s...)
	}
}
