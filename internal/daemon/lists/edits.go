package lists

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"

	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// EditsToRetry returns those by which a home writes a quarantine entry afresh.
func (l *Lists) EditsToRetry(ctx context.Context, entry *api.QuarantineEntry) ([]api.Edit, error) {
	patch := api.Edit{Op: api.Patch, Key: entry.Key, Doc: entry.Doc, TTL: entry.TTL}
	if err := l.fitTTL(ctx, &patch); err != nil {
		return nil, err
	}
	switch {
	case entry.Deletes:
		return []api.Edit{{Op: api.Delete, Key: entry.Key}}, nil
	case len(entry.Increments) == 0:
		return []api.Edit{patch}, nil
	}
	return editsFor(&crdt.Kept{Doc: entry.Doc, Counters: entry.Increments}, patch, jsontree.New(nil))
}

// fitTTL leaves a patch its time to live only if it creates the document, or puts off a nearer deadline.
// It makes the patch depend on the document being as it was read.
func (l *Lists) fitTTL(ctx context.Context, patch *api.Edit) error {
	ttl, err := patch.TTL.Millis(patch.Op)
	if ttl <= 0 {
		return err
	}
	doc, _, err := l.GetAtHome(ctx, patch.Key, api.DefaultWait)
	if patch.IfAbsent = api.CodeOf(err) == api.CodeNotFound; patch.IfAbsent {
		return nil
	}
	if patch.IfMatch = api.Matching(doc.Version); doc.Expires == nil || time.Until(*doc.Expires).Milliseconds() >= ttl {
		patch.TTL = ""
	}
	return err
}
