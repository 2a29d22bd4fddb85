package store_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// In each round a document is deleted, after a claim on it has lost or has had a field of its own.
func TestDeletesAmongClaimsStaySmall(t *testing.T) {
	for name, round := range map[string]func(i int, first, second claimant){
		"lost claims on its key": func(i int, first, second claimant) {
			first.make(putIfFree("k", `{}`))
			second.make(putIfFree("k", `{}`))
			second.take(first.TakeOwn())
			second.make(plainEdit(api.Delete, "k", ""))
		},
		"lost claims on its fields": func(i int, first, second claimant) {
			first.make(plainEdit(api.Put, "k", `{}`))
			second.take(first.TakeOwn())
			first.make(ifPresent(api.Patch, "k", fieldOf("f", i)))
			second.make(ifPresent(api.Patch, "k", fieldOf("f", i)))
			second.take(first.TakeOwn())
			second.make(plainEdit(api.Delete, "k", ""))
		},
		"claims on new fields": func(i int, first, second claimant) {
			second.make(putIfFree("k", `{}`))
			second.make(ifPresent(api.Patch, "k", fieldOf(fmt.Sprint(i), i)))
			second.make(ifPresent(api.Delete, "k", ""))
		},
	} {
		cachedBytes := func(rounds int) int {
			all := newClaimants(t, 2)
			for i := range rounds {
				first, second := all[i%2], all[1-i%2]
				round(i, first, second)
				first.take(second.TakeOwn())
			}
			v, err := all[0].View()
			noError(t, err)
			defer v.Close()
			cached, abridgement, err := v.Recent.Entries(v, "k")
			noError(t, err)
			abridgement.Annex.Close()
			return crdt.Footprint(cached)
		}
		if few, many := cachedBytes(50), cachedBytes(400); many > 2*few {
			t.Errorf("with deletes among %s, a read starts from %d bytes after 50 rounds, and %d after 400", name, few, many)
		}
	}
}
