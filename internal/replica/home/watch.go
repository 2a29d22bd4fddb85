package home

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// Watchers, indexes and feeds hear of a grant by its copy. But the first record of a term may change every document of its zone, and touches no copy.

// maxNamedKeys is the most that they are then told of one by one. For a larger zone they read everything afresh.
const maxNamedKeys = 100_000

func (h *Homes) noteRecordsIn(span crdt.Span) {
	h.touch()
	var e crdt.Entry
	for r := wire.NewReader(span.Rows); r.Len() > 0; {
		if key := crdt.ReadRow(r, &e); strings.HasPrefix(key, zone.RecordPrefix) && zone.BeginsTerm(e.Path.Pointer()) {
			h.tellWatchers(zone.NameOf(key))
		}
	}
}

// Rejudged is [store.Config.Rejudged]. A record may have waited for earlier grants.
func (h *Homes) Rejudged(keys []string, err error) {
	if err != nil {
		h.touch()
	}
	for _, key := range keys {
		if strings.HasPrefix(key, zone.RecordPrefix) {
			h.touch()
			h.tellWatchers(zone.NameOf(key))
		}
	}
}

func (h *Homes) tellWatchers(name string) {
	if h.Hub == nil || !h.Hub.Watched() {
		return
	}
	if keys, err := h.Store.KeysOfZone(name, maxNamedKeys); err != nil {
		h.Hub.Reset()
	} else {
		h.Hub.Publish(slices.Values(slices.Sorted(maps.Keys(keys))))
	}
}
