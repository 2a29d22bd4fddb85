package crdt

import (
	"fmt"
	"slices"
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

// A claim in the same millisecond as the one before it has its turn delayed, and every later hold names the last of those.
func TestALockIsNotReadWholeAfterTwoClaimsInOneMillisecond(t *testing.T) {
	const rounds, tick = 30, 1000
	for _, every := range []int{1, 7, 20} {
		for hasty := range 3 {
			t.Run(fmt.Sprintf("write %d of one hold in %d", hasty, every), func(t *testing.T) {
				o, cached := newOutage(t, "", false, 0), new(cachedDoc)
				hold := []step{o.edit("k", Put, `{"ship":1}`, true, day), o.edit("k", Patch, `{}`, true, day), o.edit("k", Delete, ``, true, 0)}
				var sizes []int
				for n := 1; n <= 3*rounds; n++ {
					for i, write := range hold {
						o.checkReads(o.home, "k", cached)
						if !o.checkWrite(o.home, map[string]*cachedDoc{"k": cached}, true, write) {
							t.Fatalf("write %d of hold %d needs the whole document", i, n)
						}
						if i == hasty && n%every == 0 {
							o.now -= 2 * tick // that of the rehearsal, and its own
						}
						if _, err := o.run(o.home, true, write); err != nil {
							t.Fatal(err)
						}
					}
					sizes = append(sizes, len(cached.entries))
				}
				if first, last := slices.Max(sizes[:2*rounds]), slices.Max(sizes[2*rounds:]); last > first {
					t.Errorf("the cache grew from %d entries to %d", first, last)
				}
			})
		}
	}
}
