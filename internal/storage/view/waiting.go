package view

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Deadlines visits every time, in Unix milliseconds, at which a document may expire.
// Some of them have been put off by later writes.
func (v *View) Deadlines(ctx context.Context, visit func(key string, at int64)) error {
	visitAll := func(key string, entries []crdt.Entry) {
		for i := range entries {
			if at := entries[i].Deadline(); at != 0 {
				visit(key, at)
			}
		}
	}
	for doc, err := range v.Overlay.Expiring(ctx) {
		if err != nil {
			return err
		}
		visitAll(doc.Key, doc.Entries)
	}
	if !v.Snapshot.Manifest().Expiring {
		return nil
	}
	c := v.Snapshot.Cursor() // a document that expires is unsettled
	for more := c.NextUnsettled(""); more && ctx.Err() == nil; more = c.NextUnsettled(c.Key() + "\x00") {
		visitAll(c.Key(), c.Entries())
	}
	return cmp.Or(c.Err(), ctx.Err())
}

// Waits reports whether the view holds a change to a key, by some writer, that it
// cannot show yet because what that change builds on has not arrived.
func (v *View) Waits(w clock.WriterID, key string) (bool, error) {
	entries, err := v.Overlay.Get(key)
	return v.anyWaits(w, entries), err
}

// WaitsUnder is [View.Waits] for all the keys under a prefix. It reads all of their changes.
func (v *View) WaitsUnder(ctx context.Context, w clock.WriterID, prefix string) (bool, error) {
	for doc, err := range v.Overlay.Docs(ctx, prefix) {
		if err != nil || doc.Key >= crdt.SystemPrefix || !strings.HasPrefix(doc.Key, prefix) {
			return false, err
		}
		if v.anyWaits(w, doc.Entries) {
			return true, nil
		}
	}
	return false, nil
}

func (v *View) anyWaits(w clock.WriterID, entries []crdt.Entry) bool {
	return slices.ContainsFunc(entries, func(e crdt.Entry) bool { return e.Writer == w && e.Waits(v) })
}
