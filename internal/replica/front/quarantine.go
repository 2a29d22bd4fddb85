package front

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Quarantine returns a page of the quarantine entries that q selects.
func (f *Front) Quarantine(ctx context.Context, q api.Query) (page api.QuarantinePage, err error) {
	after, ok := view.ParseQuarantineID(q.After)
	if !ok && q.After != "" {
		return page, api.Errorf(api.CodeBadRequest, "after must be the id of a quarantine entry")
	}
	examine := q.Limit
	if q.Reason != "" || q.Node != "" {
		examine = api.MaxPageLimit // a filter may pass over most of them
	}
	about, err := f.readIn(ctx, f.surveys, func(v *view.View) (err error) {
		page, err = v.Quarantine(ctx, q.Prefix, after, examine)
		return err
	})
	page.View = about
	page.Entries = slices.DeleteFunc(slices.Clone(page.Entries), func(e api.QuarantineEntry) bool { return !selects(q, e) })
	if len(page.Entries) > q.Limit {
		page.Entries = page.Entries[:q.Limit]
		page.Next = &page.Entries[q.Limit-1].ID
	}
	return page, err
}

// Entry returns one quarantine entry.
func (f *Front) Entry(ctx context.Context, id string) (api.QuarantineEntry, error) {
	wanted, _ := view.ParseQuarantineID(id)
	for q := (api.Query{Prefix: wanted.Key, Limit: api.MaxListedQuarantine}); ; {
		page, err := f.Quarantine(ctx, q)
		if err != nil {
			return api.QuarantineEntry{}, err
		}
		if i := slices.IndexFunc(page.Entries, func(e api.QuarantineEntry) bool { return e.ID == id }); i >= 0 {
			return page.Entries[i], nil
		}
		if page.Next == nil || page.Entries[len(page.Entries)-1].Key != wanted.Key {
			return api.QuarantineEntry{}, api.Errorf(api.CodeNotFound, "this node has no such quarantine entry")
		}
		q.After = *page.Next
	}
}

func selects(q api.Query, e api.QuarantineEntry) bool {
	reasonFits := q.Reason == "" || q.Reason == e.Reason
	nodeFits := q.Node == "" || q.Node == e.Node
	return reasonFits && nodeFits
}
