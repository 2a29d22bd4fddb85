package lists

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// restoring returns the edits that write a value afresh.
//
// If a plain value has beaten the object that it was in, to write it makes that object anew, and
// so removes the members that are still conflicts there. Those come back with it.
func (l *Lists) restoring(ctx context.Context, v segment.Value, inBulk bool) ([]api.Edit, error) {
	doc, _, err := l.Front.Get(ctx, v.Key)
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return nil, err
	}
	if err != nil && inBulk {
		return nil, api.Errorf(api.CodeConflict, "its document has been deleted or has expired, and would come back with no deadline; to have that, retry this entry by its id")
	}
	patch := map[string]any{}
	for _, member := range append(beatenSiblings(doc, v.Field), v) {
		if member.Value == "null" {
			return nil, api.Errorf(api.CodeConflict, "a patch cannot write the null at %s: put the whole document, and discard this entry", member.Field)
		}
		setField(patch, names(member.Field), json.RawMessage(member.Value))
	}
	return []api.Edit{{Op: api.Patch, Key: v.Key, Doc: marshal(patch)}}, nil
}

// beatenSiblings returns, oldest first, the conflicts within the beaten object that a field is in, if there is one.
func beatenSiblings(doc api.Doc, field string) (siblings []segment.Value) {
	shown, rest := jsontree.New(doc.Doc), field
	for rest != "" && shown.IsObject() {
		shown, rest = shown.Step(rest)
	}
	if rest == "" || !shown.Exists() {
		return nil
	}
	object := strings.TrimSuffix(field, rest) + "/"
	for _, member := range slices.Sorted(maps.Keys(doc.Conflicts)) {
		for _, c := range doc.Conflicts[member] {
			if strings.HasPrefix(member, object) {
				siblings = append(siblings, segment.Value{Field: member, Value: string(c.Value), Time: c.Time.UnixMilli()})
			}
		}
	}
	slices.SortStableFunc(siblings, func(a, b segment.Value) int { return cmp.Compare(a.Time, b.Time) })
	return siblings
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
