package history

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// LossID is the loss that an operator clears to give up the segments which no site has.
const LossID = "history"

// lostKey is the document that remembers those. Each member is a time up to which records are missing, and their site unless that may be any.
const lostKey = crdt.SystemPrefix + "records-lost"

// GiveUp deletes the descriptions of some segments, which a keeper has found on no disk. Their sites are then complete only from after them.
func (b Book) GiveUp(ctx context.Context, names []string) error {
	var gone []string
	lost := map[string]bool{}
	if _, err := b.Front.Read(func(v *view.View) error {
		all, err := segmentsIn(ctx, v)
		for _, s := range all {
			if slices.Contains(names, s.Name) {
				if gone = append(gone, s.descriptions()...); !s.isSpare {
					lost[fmt.Sprint(s.newest, " ", s.site())] = true
				}
			}
		}
		return err
	}); err != nil {
		return err
	} else if gone == nil {
		return api.Errorf(api.CodeNotFound, "this node knows of no segment of history that is lost; ask a keeper that has the alarm files_lost")
	}
	patch, _ := json.Marshal(lost) // strings always encode
	if _, err := b.Store.WriteSystem(lostKey, patch); err != nil {
		return front.Problem(err)
	}
	return b.undescribe(ctx, gone, "")
}

// lostIn returns what has been given up.
func lostIn(v *view.View) (holes []hole, _ error) {
	doc, err := v.Stored(lostKey)
	for member := range gjson.ParseBytes(doc.Doc).ForEach {
		var h hole
		_, _ = fmt.Sscan(member.Str, &h.Newest, &h.Site) // it may have no site
		holes = append(holes, h)
	}
	return holes, err
}

// undescribe deletes some descriptions. Unless successor is empty, the same write says that the segment of that name is no longer spare.
func (b Book) undescribe(ctx context.Context, gone []string, successor string) error {
	var note []byte
	if successor != "" {
		note = []byte("{}")
	}
	_, err := b.Front.Commit(func() (store.Receipt, error) {
		return b.Store.Describe(ctx, store.Errand{}, 0, gone, successor+succeeds, note)
	})
	return err
}
