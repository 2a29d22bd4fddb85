package lists

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// A lapsed value is all that one writer had in a document when a deadline took it, as a JSON object.

// listWait bounds how long a request waits for the lapsed values of the node's epoch. They usually take milliseconds.
const listWait = 5 * time.Second

// awaitLapsed lets a list or a backup that follows a compaction have what this node's fold has dropped.
func (l *Lists) awaitLapsed(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	if view, err := l.Front.Look(nil); err == nil {
		until(ctx, func() bool { return l.Lapsed.Listed(view.Epoch.Number) })
	}
}

func describeLapsed(entry *api.QuarantineEntry, v *segment.Value) {
	details := lapsed.DetailsOf(v)
	entry.TTL, entry.Expired, entry.Final = api.TTLOf(details.TTL.Milliseconds()), details.Deadline, details.Final
}

// field is a member of a lapsed value that has no members of its own.
type field struct {
	pointer, text string
	isCounter     bool // it is increments alone
}

func fieldsOf(v *segment.Value) (fields []field) {
	counters := lapsed.DetailsOf(v).Counters
	slices.Sort(counters)
	for pointer, leaf := range jsontree.New([]byte(v.Value)).Leaves() {
		_, isCounter := slices.BinarySearch(counters, pointer)
		fields = append(fields, field{pointer, leaf.Raw, isCounter})
	}
	return fields
}

// reviving returns the edits that write a lapsed value afresh: a patch, and its increments. If there is no
// document they create one, with the time to live again. They leave the deadline of one that exists as it is.
//
// In bulk they replace nothing, since the key may have been used again, and what shows is then the newer.
func (l *Lists) reviving(ctx context.Context, v segment.Value, inBulk bool) ([]api.Edit, error) {
	details := lapsed.DetailsOf(&v)
	if !details.Final && len(details.Counters) > 0 {
		return nil, api.Errorf(api.CodeConflict, "its document may yet come back, and its increments would then count twice; retry it once it is final")
	}
	doc, _, err := l.Latest(ctx, v.Key)
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return nil, err
	}
	set, exists := api.Edit{Op: api.Patch, Key: v.Key}, err == nil
	if !exists {
		set.TTL = api.TTLOf(details.TTL.Milliseconds())
	}
	values, increments, shown := map[string]any{}, map[string]any{}, jsontree.New(doc.Doc)
	for _, f := range fieldsOf(&v) {
		switch {
		case inBulk && f.wouldChange(shown):
			return nil, api.Errorf(api.CodeConflict, "its document has another value at %s by now; to write over that, retry this entry by its id", f.pointer)
		case f.isCounter:
			setField(increments, names(f.pointer), json.RawMessage(f.text))
			continue
		case f.text == "null" && exists:
			return nil, api.Errorf(api.CodeConflict, "a patch cannot write the null at %s: put the whole document, and discard this entry", f.pointer)
		case f.text == "null":
			set.Op = api.Put
		}
		setField(values, names(f.pointer), json.RawMessage(f.text))
	}
	set.Doc = marshal(values)
	if len(increments) == 0 {
		return []api.Edit{set}, nil
	}
	return []api.Edit{set, {Op: api.Increment, Key: v.Key, Doc: marshal(increments)}}, nil
}

// wouldChange reports whether to write the field would replace or add to something that a document shows.
func (f field) wouldChange(shown *jsontree.Tree) bool {
	rest := f.pointer
	for rest != "" && shown.IsObject() {
		shown, rest = shown.Step(rest)
	}
	switch {
	case !shown.Exists():
		return false
	case rest != "" || f.isCounter:
		return true
	}
	return !jsonvalue.Same(shown.Raw, f.text) && !(shown.IsObject() && strings.HasPrefix(f.text, "{"))
}
