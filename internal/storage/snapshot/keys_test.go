package snapshot

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestKeysAndPlacesAgreeWithACursorInAnyOrder(t *testing.T) {
	_, snaps := history(t, 1, 300, 2)
	snap := snaps[len(snaps)-1]
	var all []string
	for c := snap.Cursor(); c.Next(); {
		all = append(all, strings.Clone(c.Key()))
	}
	r := rand.New(rand.NewPCG(1, 1))
	for _, room := range []int{0, 200, 1 << 20} {
		snap.ForgetKeys()
		keys := snap.Keys(t.Context())
		keys.table.room = room
		for place := range 5000 {
			if place >= len(all) {
				place = r.IntN(len(all))
			}
			if r.IntN(2) == 0 {
				if key, found := keys.At(place); !found || string(key) != all[place] {
					t.Fatalf("at %d is %q, not %q", place, key, all[place])
				}
				continue
			}
			key := []string{all[place], all[place] + "\x00", all[place][:1], "\xff\xff"}[r.IntN(4)]
			want, exists := slices.BinarySearch(all, key)
			if got, found := keys.Find(key); found != exists || found && got != want {
				t.Fatalf("%q is at %d, %v; not %d, %v", key, got, found, want, exists)
			}
		}
		if _, found := keys.At(len(all)); found || keys.Err() != nil {
			t.Errorf("a key beyond the last: %v, %v", found, keys.Err())
		}
	}
}
