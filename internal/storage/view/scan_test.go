package view

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func jobs(from, to int) (keys []string) {
	for i := from; i < to; i++ {
		keys = append(keys, fmt.Sprintf("job/%06d", i))
	}
	return keys
}

// scanAll follows a scan to its end.
func scanAll(t *testing.T, v *View, q api.Query) (keys []string, pages int) {
	for {
		page, err := v.Scan(t.Context(), q)
		check(t, err)
		pages++
		for _, doc := range page.Docs {
			keys = append(keys, doc.Key)
		}
		if page.Next == nil {
			return keys, pages
		}
		q.After = *page.Next
	}
}

func visits(t *testing.T, v *View) (n int) {
	for _, err := range v.walkLiving(t.Context(), "", crdt.SystemPrefix, toShow) {
		check(t, err)
		n++
	}
	return n
}

func TestDeadKeysArePassedOnceAndAPageAtATime(t *testing.T) {
	const dead = maxPassedKeys + 1000
	l := newLayers(t)
	l.race(1, crdt.Put, false, `{}`, jobs(0, 2000)...)
	l.fold()
	l.race(1, crdt.Put, false, `{}`, jobs(2000, dead+1)...)
	l.race(1, crdt.Delete, false, "", jobs(0, dead)...)
	for _, state := range []string{"deleted in the overlay", "folded, but still in the memtable"} {
		keys, pages := scanAll(t, l.view(), api.Query{Limit: 10})
		if !slices.Equal(keys, jobs(dead, dead+1)) || pages != 2 {
			t.Fatalf("%s: %d pages listed %q", state, pages, keys)
		}
		if n := visits(t, l.view()); n > 2*jumpKeys {
			t.Fatalf("%s: the next scan looked at %d keys", state, n)
		}
		l.fold()
	}
}

func TestAQueueStaysCheap(t *testing.T) {
	l := newLayers(t)
	for i := range 1000 {
		l.race(1, crdt.Put, false, `{}`, jobs(i, i+1)...)
		if n := visits(t, l.view()); n > 2*jumpKeys {
			t.Fatalf("finding job %d looked at %d keys", i, n)
		}
		l.race(1, crdt.Delete, false, "", jobs(i, i+1)...)
		if i%100 == 99 {
			l.changes.Freeze(uint64(i))
			_, err := l.changes.Flush(t.Context())
			check(t, err)
		}
	}
}

// Old views are scanned too. What they note must not hide later writes, and
// what newer ones note must not hide anything from them.
func TestDeadRangesNeverHideADocument(t *testing.T) {
	type moment struct {
		view *View
		keys []string
	}
	const keys = 200
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := newLayers(t)
		living := map[string]bool{}
		var moments []moment
		for step := range 150 {
			from := random.IntN(keys)
			switch random.IntN(10) {
			case 0, 1, 2:
				for _, key := range jobs(from, from+1+random.IntN(2)*random.IntN(80)) {
					l.race(1, crdt.Put, false, fmt.Sprintf(`{"n":%d}`, step), key)
					living[key] = true
				}
			case 3, 4, 5, 6:
				for _, key := range jobs(from, from+random.IntN(80)) {
					if living[key] {
						l.race(1, crdt.Delete, false, "", key)
						delete(living, key)
					}
				}
			case 7:
				if random.IntN(4) == 0 {
					l.fold()
				} else {
					l.changes.Freeze(uint64(step))
				}
			}
			moments = append(moments, moment{l.view(), slices.Sorted(maps.Keys(living))})
			m := moments[max(0, len(moments)-1-random.IntN(4))]
			if got, _ := scanAll(t, m.view, api.Query{Limit: 1 + random.IntN(100)}); !slices.Equal(got, m.keys) {
				t.Fatalf("seed %d, step %d: a scan listed\n%q, want\n%q", seed, step, got, m.keys)
			}
		}
	}
}

func TestAScanAddsIncrementsToALongNumber(t *testing.T) {
	l := newLayers(t)
	l.race(1, crdt.Put, false, `{"tons":120.`+strings.Repeat("0", 300)+`}`, "stock")
	l.fold()
	l.race(1, crdt.Increment, false, `{"tons":-5}`, "stock")
	var digests []crdt.Digest
	for range 3 {
		page, err := l.view().Scan(t.Context(), api.Query{Limit: 1})
		check(t, err)
		if got := page.Docs[0]; string(got.Doc) != `{"tons":115}` || len(got.Conflicts) > 0 {
			t.Fatalf("a scan gives %s, with %d conflicts", got.Doc, len(got.Conflicts))
		}
		digest, err := l.view().Digest(t.Context())
		check(t, err)
		digests = append(digests, digest)
		l.fold()
	}
	if len(slices.Compact(digests)) != 1 {
		t.Errorf("a fold changed the digest: %v", digests)
	}
}
