package store_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// The values lie in two tables and the memtable.
func TestAStoreFindsAnEpochsValuesInItsTailThoughTheyAreOverwrittenSince(t *testing.T) {
	depots := depotsApart(t, 2, 2)
	folder, stayer := depots[0], depots[1]
	stayer.cfg.Wall = folder.cfg.Wall
	stayer.crash()
	patch := func(d *depot, round, keys int) {
		for i := range keys {
			doc := fmt.Appendf(nil, `{"a":%d,"b":"%d"}`, 7919*i+round, d.Writer())
			_, err := d.Write([]api.Edit{{Op: api.Patch, Key: fmt.Sprint("k", i), Doc: doc}}, "")
			noError(t, err)
		}
		d.sendRuns(map[*depot]*depot{folder: stayer, stayer: folder}[d])
	}
	patch(folder, 0, 100)
	patch(stayer, 1, 1)
	noError(t, errors.Join(folder.compact(), stayer.compact()))
	for round := range 3 {
		noError(t, stayer.Checkpoint(t.Context()))
		patch(depots[round%2], 2+round, 100-30*round)
	}
	_, err := folder.Write([]api.Edit{{Op: api.Patch, Key: "k0", Doc: []byte(`{"a":-1}`)}}, "")
	noError(t, err)
	late, err := folder.RawView()
	noError(t, err)
	defer late.Close()
	noError(t, folder.compact())
	source, base := folder.Snapshot(), stayer.Snapshot()
	defer source.Close()
	defer base.Close()
	m := source.Manifest()
	if tail, _ := stayer.Tail(m); tail != nil {
		t.Fatal("it has a tail, though it lacks the last change")
	}
	spans, err := late.Overlay.Runs(t.Context(), stayer.Clock().Dots())
	noError(t, errors.Join(err, stayer.Apply(spans)))
	_, err = stayer.Write([]api.Edit{{Op: api.Patch, Key: "k50", Doc: []byte(`{"a":-2}`)}}, "")
	noError(t, err)

	tail, release := stayer.Tail(m)
	defer release()
	b, err := stayer.Shelf().Build(t.Context(), m, base)
	noError(t, err)
	defer b.Close()
	fullBytes, leanBytes := 0, 0
	for _, rng := range b.Missing() {
		full, err := source.Difference(t.Context(), rng, b.Since(rng))
		lean := snapshot.WithoutTail(m, string(full))
		noError(t, errors.Join(err, b.ApplyWith(t.Context(), rng, b.Since(rng), []byte(lean), tail)))
		fullBytes, leanBytes = fullBytes+len(full), leanBytes+len(lean)
	}
	if 2*leanBytes >= fullBytes {
		t.Errorf("it needed %d bytes of %d", leanBytes, fullBytes)
	}
}
