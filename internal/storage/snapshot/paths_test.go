package snapshot

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// A builder encodes records with a longer list than the folds that wrote them
// had. These documents are too wide for the list, have a path too long for it,
// and bring in each other's paths until it is full.
func TestPathsBeyondTheList(t *testing.T) {
	w, shelf := newWorld(1, 0), memShelf(memfs.New(1))
	var base, snap *Snapshot
	var s step
	for epoch := range 4 {
		for doc := range 10 {
			members := []string{fmt.Sprintf(`"%s":1`, strings.Repeat("a", maxPathBytes))}
			for range listedFields + 20 {
				members = append(members, fmt.Sprintf(`"f%d":1`, len(members)*20+w.IntN(20)))
			}
			w.edit(1, false, fmt.Sprint(doc, "/", epoch), crdt.Put, "{"+strings.Join(members, ",")+"}", false)
		}
		s = w.endEpoch()
		if snap = must(s.fold(t, shelf, snap)); epoch == 0 {
			_, base = diskWith(t, 2, snap)
		}
	}
	if before, after := len(base.manifest.Paths), len(snap.manifest.Paths); before >= maxPaths || after != maxPaths {
		t.Fatalf("the list went from %d paths to %d", before, after)
	}
	s.expect(t, must(fetch(t, base.shelf, snap, base)))
}
