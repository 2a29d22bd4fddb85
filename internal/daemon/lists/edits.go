package lists

import (
	"github.com/tidewater-freight/tideline/api"

	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// EditsToRetry returns those by which a home writes a quarantine entry afresh.
func EditsToRetry(entry *api.QuarantineEntry) ([]api.Edit, error) {
	patch := api.Edit{Op: api.Patch, Key: entry.Key, Doc: entry.Doc, TTL: entry.TTL}
	switch {
	case entry.Deletes:
		return []api.Edit{{Op: api.Delete, Key: entry.Key}}, nil
	case len(entry.Increments) == 0:
		return []api.Edit{patch}, nil
	}
	return editsFor(&crdt.Kept{Doc: entry.Doc, Counters: entry.Increments}, patch, jsontree.New(nil))
}
