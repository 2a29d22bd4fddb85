package aside

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Inspect checks that a stopped node has each segment that it has itself made a part of its own lists.
// Any other may be one that it has yet to fetch.
func Inspect(ctx context.Context, disk vfs.FS) error {
	name, docs, err := store.InspectDocs(ctx, disk, listPrefix, view.IntroductionPrefix)
	if err != nil {
		return err
	}
	folder, err := segment.Open(vfs.ReadOnly(disk), name)
	if err != nil {
		return err
	}
	isOwn := func(e *crdt.Entry) bool {
		key, own := view.Introduction(e.Writer, name)
		return docs[key] != nil && string(docs[key].JSON()) == string(own)
	}
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		if view.IsIntroduction(key) || listAt(key).Owner != name {
			continue
		}
		r, failure := parseRecord(listAt(key), docs[key].JSON(), 0)
		if failure != nil {
			return failure
		}
		for _, e := range r.segments {
			namedIt := func(by *crdt.Entry) bool {
				return by.Path == crdt.Path("").Member(segmentField+e.id.String()) && isOwn(by)
			}
			if e.isOwed() && folder.Get(e.id) == nil && slices.ContainsFunc(docs[key].Authors(), namedIt) {
				err = errors.Join(err, fmt.Errorf("%s/%s is missing, so the list of %s values is %w", segment.Dir, e.id, r.Reason, vfs.ErrDamaged))
			}
		}
	}
	return err
}
