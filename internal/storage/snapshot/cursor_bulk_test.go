package snapshot

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func TestAFinderPassesOverNoDocumentOfItsWriter(t *testing.T) {
	passed := 0
	for seed := range uint64(20) {
		_, snaps := history(t, seed, 80, 6)
		snap := snaps[len(snaps)-1]
		for _, w := range snap.manifest.Writers {
			var found []string
			c := snap.BulkCursor(t.Context())
			for find := c.Finder([]clock.WriterID{w}); find(); c.Next() {
				found = append(found, strings.Clone(c.Key()))
			}
			passed += int(snap.manifest.Docs) - len(found)
			all := snap.Cursor()
			for more := all.Seek(""); more; more = all.Next() {
				if slices.ContainsFunc(all.Entries(), func(e crdt.Entry) bool { return e.Writer == w }) && !slices.Contains(found, all.Key()) {
					t.Fatalf("seed %d: it passed over %s, which %s wrote", seed, all.Key(), w)
				}
			}
		}
	}
	if passed == 0 {
		t.Error("it passed over nothing")
	}
}
