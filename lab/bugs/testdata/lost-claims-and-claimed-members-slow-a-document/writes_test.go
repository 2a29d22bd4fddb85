package store_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// In each round two depots claim a field at once, and meet. The loser then sets it without a condition.
func TestSetsAmongLostClaimsStaySmall(t *testing.T) {
	cachedBytes := func(rounds int) int {
		all := newClaimants(t, 2)
		for i := range rounds {
			first, second := all[i%2], all[1-i%2]
			first.make(ifPresent(api.Patch, "a", fieldOf("f", i)))
			second.make(ifPresent(api.Patch, "a", fieldOf("f", i)))
			second.take(first.TakeOwn())
			second.make(plainEdit(api.Patch, "a", `{"f":"free"}`))
			first.take(second.TakeOwn())
		}
		v, err := all[0].View()
		noError(t, err)
		defer v.Close()
		cached, abridgement, err := v.Recent.Entries(v, "a")
		noError(t, err)
		abridgement.Annex.Close()
		return crdt.Footprint(cached)
	}
	if few, many := cachedBytes(50), cachedBytes(200); many > 2*few {
		t.Errorf("with sets among lost claims, a read starts from %d bytes after 50 rounds, and %d after 200", few, many)
	}
}
