package view

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

func TestContestedListsLaterChangesAndWhatTheFoldQuarantined(t *testing.T) {
	l, body := newLayers(t), `{"f":"x"}`
	l.race(2, crdt.Put, true, body, "claimed long ago")
	l.fold()
	l.race(1, crdt.Put, false, body, "changed", "plain")
	l.race(2, crdt.Put, false, body, "conflicting")
	l.race(2, crdt.Put, true, body, "claimed")
	l.fold()
	l.race(1, crdt.Patch, false, `{"f":"y"}`, "changed", "new", crdt.SystemPrefix+"x")
	keys, err := l.view().Contested(t.Context())
	if check(t, err); !slices.Equal(keys, []string{"changed", "claimed", "new"}) {
		t.Errorf("got %q", keys)
	}
}
