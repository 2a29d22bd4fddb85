package replica

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestAnEpochSaysWhetherItHasDeadlinesToSearchFor(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	put := func(key string, ttl api.TTL) {
		_, err := a.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{}`), TTL: ttl}}, "")
		must(t, err)
	}
	expect := func(want ...string) {
		t.Helper()
		a.compactNow()
		v, err := a.store.RawView()
		must(t, err)
		defer v.Close()
		var found []string
		must(t, v.Deadlines(t.Context(), func(key string, _ int64) { found = append(found, key) }))
		if !slices.Equal(found, want) || v.Snapshot.Manifest().Expiring != (len(want) > 0) {
			t.Errorf("found %q, not %q; the manifest says %v", found, want, v.Snapshot.Manifest().Expiring)
		}
	}
	put("lasting", "")
	expect()
	put("lease", "24h")
	expect("lease")
	put("other", "")
	expect("lease")
}
