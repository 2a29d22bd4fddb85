package view

import (
	"context"
	"iter"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// An upload's name is its file's key, FileSeparator, and a number. Its description is the document under FilePrefix and that name.
const FilePrefix, FileSeparator = crdt.SystemPrefix + "file/", "\x00"

// FileKey takes an upload's name. Of a segment's it gives the prefix.
func FileKey(name string) string {
	key, _, _ := strings.Cut(strings.TrimPrefix(name, SegmentMark), FileSeparator)
	return key
}

// Description is an upload's document, which is written once.
type Description struct {
	Name string
	Doc  []byte
	Born clock.Dot // the change that wrote it
}

// Descriptions visits, in order, those whose names are in [from, end).
func (v *View) Descriptions(ctx context.Context, from, end string) iter.Seq2[Description, error] {
	return v.describedUnder(ctx, FilePrefix, from, end)
}

// SystemDocs is [View.Descriptions] for all the swarm's own documents under another prefix.
func (v *View) SystemDocs(ctx context.Context, prefix string) iter.Seq2[Description, error] {
	return v.describedUnder(ctx, prefix, "", "\xff")
}

func (v *View) describedUnder(ctx context.Context, prefix, from, end string) iter.Seq2[Description, error] {
	return func(yield func(Description, error) bool) {
		var joined []crdt.Entry
		for r, err := range v.walkLiving(ctx, prefix+from, prefix+end, toExamine) {
			if err == nil && !r.state.Exists() {
				continue
			} else if err == nil && r.hasFar() {
				if err = r.loadFar(); err == nil {
					r.state.Resolve(r.entries(), v).AtWith(v.Now, v.Grace)
				}
			}
			if err != nil {
				yield(Description{}, err)
				return
			}
			d := Description{Name: strings.Clone(r.key[len(prefix):]), Doc: r.state.JSON()}
			for _, e := range r.joinInto(&joined) {
				if e.Kind == crdt.Value {
					d.Born = e.Dot()
				}
			}
			if !yield(d, nil) {
				return
			}
		}
	}
}
