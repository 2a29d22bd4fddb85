package revert

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
)

type object = map[string]json.RawMessage

// editTo makes a document the target, on condition that it is still as it was read. An empty ttl leaves its deadline.
func editTo(live *api.Doc, target json.RawMessage, ttl api.TTL, now time.Time) *api.Edit {
	patch, needsPut := difference(live.Doc, target)
	if len(patch) == 0 && ttl == "" {
		return nil
	}
	edit := &api.Edit{Op: api.Patch, Key: live.Key, Doc: encode(patch), TTL: ttl, IfMatch: api.Matching(live.Version)}
	if needsPut {
		if edit.Op, edit.Doc = api.Put, target; ttl == "" && live.Expires != nil {
			edit.TTL = ttlUntil(*live.Expires, now)
		}
	}
	return edit
}

// difference is the patch between two objects. It will not do if it sets a null, which it would take for a removal.
func difference(from, to json.RawMessage) (patch object, setsNull bool) {
	old := members(from)
	patch = members(to)
	for _, name := range namesIn(old, patch) {
		switch was, is := old[name], patch[name]; {
		case is == nil:
			patch[name] = json.RawMessage("null")
		case isSame(was, is):
			delete(patch, name)
		case isObject(was) && isObject(is):
			inner, hasNull := difference(was, is)
			patch[name], setsNull = encode(inner), setsNull || hasNull
		default:
			setsNull = setsNull || hasNullMember(is)
		}
	}
	return patch, setsNull
}

func namesIn(a, b object) []string {
	names := maps.Clone(a)
	maps.Copy(names, b)
	return slices.Sorted(maps.Keys(names))
}

func ttlUntil(deadline, now time.Time) api.TTL {
	return api.TTLOf(max(deadline.Sub(now).Milliseconds(), 1))
}

var unescapePointer = strings.NewReplacer("~1", "/", "~0", "~")

// with gives a field a value, or with nil removes it.
func with(doc json.RawMessage, field string, value json.RawMessage) json.RawMessage {
	if field == "" {
		return value
	}
	if value == nil && !isObject(doc) {
		return doc
	}
	first, _, _ := strings.Cut(field[1:], "/")
	all, name := members(doc), unescapePointer.Replace(first)
	if all[name] = with(all[name], field[1+len(first):], value); all[name] == nil {
		delete(all, name)
	}
	return encode(all)
}

// valueAt is nil for a field that is absent.
func valueAt(doc *jsontree.Tree, field string) json.RawMessage {
	if at := doc.At(field); at.Exists() {
		return json.RawMessage(at.Raw)
	}
	return nil
}

// isWithin reports whether a field is another, or lies in it.
func isWithin(field, outer string) bool { return field == outer || strings.HasPrefix(field, outer+"/") }

func overlap(a, b string) bool { return isWithin(a, b) || isWithin(b, a) }

func isSame(a, b json.RawMessage) bool {
	return a == nil && b == nil || a != nil && b != nil && jsonvalue.Same(string(a), string(b))
}

func isObject(value json.RawMessage) bool { return bytes.HasPrefix(value, []byte("{")) }

// members is empty for anything but an object.
func members(value json.RawMessage) object {
	all := object{}
	if isObject(value) {
		_ = json.Unmarshal(value, &all) // a node wrote it
	}
	return all
}

func hasNullMember(value json.RawMessage) bool {
	return string(value) == "null" || slices.ContainsFunc(slices.Collect(maps.Values(members(value))), hasNullMember)
}

// encode keeps each value's spelling.
func encode(v any) json.RawMessage {
	var b bytes.Buffer
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // it is only given JSON and times
	return bytes.TrimSpace(b.Bytes())
}
