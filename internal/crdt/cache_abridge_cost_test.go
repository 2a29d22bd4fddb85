package crdt

import (
	"fmt"
	"testing"
)

func TestACachedDocumentWithDeadlinesDoesNotGrowWithUse(t *testing.T) {
	for name, round := range map[string]func(o outage, n int){
		"a hold that is released": func(o outage, n int) {
			o.writeFor(o.home, Put, fmt.Sprintf(`{"ship":%d}`, n), true, day)
			o.writeFor(o.home, Delete, ``, true, 0)
		},
		"a slot that is held and confirmed": func(o outage, n int) {
			o.writeFor(o.home, Patch, fmt.Sprintf(`{"n":%d}`, n), true, day)
			o.writeFor(o.home, Patch, fmt.Sprintf(`{"n":%d}`, n), false, 0)
			o.writeFor(o.home, Patch, `{}`, true, never)
		},
		"a job that is renewed, and reports between": func(o outage, n int) {
			o.writeFor(o.home, Patch, fmt.Sprintf(`{"round":%d}`, n), true, day)
			o.writeFor(o.home, Patch, fmt.Sprintf(`{"done":%d}`, n), true, 0)
		},
		"a counter that is put back": func(o outage, n int) {
			o.writeFor(o.home, Increment, `{"n":-1}`, true, 0)
			o.writeFor(o.home, Put, fmt.Sprintf(`{"n":%d}`, 5000-n), true, day)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const rounds = 40
			o, cached := newOutage(t, "", false, 0), &cachedDoc{compacts: true}
			var sizes []int
			for n := range 2 * rounds {
				round(o, n)
				o.checkReads(o.home, "k", cached)
				sizes = append(sizes, len(cached.entries))
			}
			if first, last := sizes[rounds-1], sizes[2*rounds-1]; last > first {
				o.traceCache(o.home, "k", cached)
				t.Errorf("the cache had %d entries after %d rounds, and %d after as many more", first, rounds, last)
			}
		})
	}
}
