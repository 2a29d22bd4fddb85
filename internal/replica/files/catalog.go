package files

import (
	"context"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/keep"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Touched calls touch with the name of each upload that a span describes or erases.
func Touched(span crdt.Span, touch func(name string)) {
	if !span.MayName(view.FilePrefix) {
		return
	}
	for rows := wire.NewReader(span.Rows); rows.Len() > 0; {
		key, _ := crdt.SkipRow(rows)
		if name, isFile := strings.CutPrefix(key, view.FilePrefix); isFile {
			touch(strings.Clone(name))
		}
	}
}

// Catalog is a [keep.Catalog].
func (b *Book) Catalog() (keep.Listing, error) {
	// A write that the disk has refused may yet take effect, until the log has recovered. So that is looked at first.
	snapshot, overlay := b.Store.Repairs.Damage()
	l := listing{Book: b, isSettled: b.Store.Failure() == nil && !snapshot && !overlay, isTold: b.HasDescriptions()}
	var err error
	l.View, err = b.Store.View()
	return l, err
}

type listing struct {
	*Book
	*view.View
	isSettled, isTold bool
}

// Find implements [keep.Listing].
func (l listing) Find(ctx context.Context, names []string, visit func(blob.Blob)) (err error) {
	found := func(u Upload) error {
		visit(u.Blob)
		return nil
	}
	if names == nil {
		return Each(ctx, l.View, "", found)
	}
	for i := 0; i < len(names) && err == nil; i++ {
		err = each(ctx, l.View, names[i], names[i]+"\x00", found)
	}
	return err
}

// HasErased implements [keep.Listing]. A partial leaf cannot tell for a key that has left its share.
func (l listing) HasErased(name string, born clock.Dot) (erased, isKnown bool) {
	isKnown = l.isTold && l.Withheld.Check(view.FilePrefix+name) == nil
	if born == (clock.Dot{}) {
		return isKnown && l.isSettled, isKnown && l.isSettled
	}
	isKnown = isKnown && l.Store.CheckRead(view.FileKey(name), false) == nil
	return isKnown && l.Covers(born), isKnown
}
