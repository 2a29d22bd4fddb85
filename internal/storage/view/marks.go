package view

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// FinalMarks lists the changes that an epoch has given up for good.
func FinalMarks(snap *snapshot.Snapshot) (all crdt.Marks, err error) {
	c := snap.Cursor()
	for more := c.Seek(crdt.GivenUpPrefix); more && c.Key() < crdt.GivenUpEnd; more = c.Seek(c.Key() + "\x00") {
		all = all.With(c.Key())
	}
	return all, c.Err()
}

// OpenMarks lists the changes beyond the cut that this node holds as given up. Another node may hold the real ones.
func OpenMarks(ctx context.Context, changes *overlay.View) (all crdt.Marks, err error) {
	for doc, err := range changes.Keys(ctx, crdt.GivenUpPrefix, crdt.GivenUpEnd) {
		if err != nil {
			return all, err
		}
		if len(doc.Entries) > 0 {
			all = all.With(doc.Key)
		}
	}
	return all, nil
}
