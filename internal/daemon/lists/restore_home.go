package lists

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/tidewater-freight/tideline/api"

	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A home makes only plain writes, which do not say what they are copies of. So in a zone a retry is a write on
// condition that the document is as it was read, and one that changes nothing if it is made again.

// restoreAtHome has the key's home write a value, and then takes that off its list.
func (l *Lists) restoreAtHome(ctx context.Context, r store.KeptRetry, listed []aside.Listed) (receipt api.Receipt, err error) {
	doc, _, err := l.GetAtHome(ctx, r.Key, api.DefaultWait)
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return receipt, err
	}
	set := api.Edit{Op: api.Patch, Key: r.Key, IfMatch: api.Matching(doc.Version)}
	if err != nil {
		set = api.Edit{Op: api.Put, Key: r.Key, IfAbsent: true, TTL: api.TTLOf(r.Value.TTL)}
	}
	if r.InBulk && (!set.IfAbsent || !r.Value.Lapsed) {
		return receipt, ErrHomedInBulk
	}
	for pointer, leaf := range jsontree.New(r.Value.Doc).Leaves() {
		if leaf.Raw == "null" && set.Op == api.Patch {
			return receipt, api.Errorf(api.CodeConflict, "a patch cannot write the null at %s: put the whole document, and discard this entry", pointer)
		}
	}
	edits, err := editsFor(&r.Value, set, jsontree.New(doc.Doc))
	if err != nil {
		return receipt, err
	}
	receipt, err = l.WriteAtHome(ctx, edits, r.IdempotencyKey)
	if api.CodeOf(err) == api.CodePreconditionFailed {
		err = ErrWrittenMeanwhile
	} else if err == nil && r.IdempotencyKey != "" {
		version, _ := strconv.ParseUint(receipt.Version, 16, 64)
		_, err = l.Front.NoteErrand(ctx, r.Errand, version)
	}
	if err == nil {
		_ = l.Aside.Settle(listed) // if it fails, the value merely stays listed too
	}
	return receipt, err
}

// ErrWrittenMeanwhile refuses a retry in a zone whose condition has failed.
var ErrWrittenMeanwhile = api.Errorf(api.CodeConflict, "its document was written meanwhile; look at it, and retry this entry again if you still mean to")

// ErrHomedInBulk refuses a retry by filter in a zone.
var ErrHomedInBulk = api.Errorf(api.CodeConflict, "its key is in a zone, where it might undo a grant; retry this entry by its id")

// editsFor gives an edit a value's fields, and adds another for its increments.
func editsFor(k *crdt.Kept, set api.Edit, shown *jsontree.Tree) ([]api.Edit, error) {
	values, increments, counters := map[string]any{}, map[string]any{}, slices.Sorted(slices.Values(k.Counters))
	for pointer, leaf := range jsontree.New(k.Doc).Leaves() {
		switch _, isCounter := slices.BinarySearch(counters, pointer); {
		case isCounter && shown.At(pointer).Exists():
			return nil, api.Errorf(api.CodeConflict, "its document has %s again, and in a zone nothing says whether that counts these increments: add them if it does not, and discard this entry", pointer)
		case isCounter:
			setField(increments, names(pointer), json.RawMessage(leaf.Raw))
		default:
			setField(values, names(pointer), json.RawMessage(leaf.Raw))
		}
	}
	if set.Doc = marshal(values); len(increments) == 0 {
		return []api.Edit{set}, nil
	}
	return []api.Edit{set, {Op: api.Increment, Key: set.Key, Doc: marshal(increments)}}, nil
}

// setField puts a value into nested objects, in place of whatever is in its way.
func setField(object map[string]any, names []string, value any) {
	for _, name := range names[:len(names)-1] {
		inner, isObject := object[name].(map[string]any)
		if !isObject {
			inner = map[string]any{}
			object[name] = inner
		}
		object = inner
	}
	object[names[len(names)-1]] = value
}
