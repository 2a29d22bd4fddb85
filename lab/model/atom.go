package model

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// SetUnit is how a history makes its counters traceable. Every number that it
// sets must be a multiple of SetUnit. Every increment must be a power of two
// below SetUnit, and no two increments of one field may be the same.
//
// For example, 3*SetUnit + 5 can only be the set 3*SetUnit with the increments
// 1 and 4. An increment that counts twice turns into a different one, and is noticed.
const SetUnit = 1 << 40

// path names a field as a JSON pointer does, but ends in a slash: "/route/from/".
type path string

// overlaps reports whether the paths are the same, or one lies within the other.
func (p path) overlaps(q path) bool {
	return strings.HasPrefix(string(p), string(q)) || strings.HasPrefix(string(q), string(p))
}

// atom is the smallest traceable part of a document: one scalar or array at one
// path, or one increment of a counter.
type atom struct {
	path      path
	text      string // JSON
	increment bool
}

func (a atom) String() string {
	if a.increment {
		return string(a.path) + "+" + a.text
	}
	return string(a.path) + "=" + a.text
}

type object = map[string]any

// decode returns nil for the empty text, which stands for no document.
func decode(text string) (value any) {
	if text == "" {
		return nil
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		panic("model: not JSON: " + text)
	}
	return value
}

func encode(value any) string {
	text, _ := json.Marshal(value) // it was decoded from JSON
	return string(text)
}

func canonical(text string) string { return encode(decode(text)) }

// leaves flattens a value to the JSON text at each path. An empty object is a leaf.
func leaves(at path, value any) map[path]string {
	members, isObject := value.(object)
	if !isObject || len(members) == 0 {
		return map[path]string{at: encode(value)}
	}
	out := map[path]string{}
	for name, member := range members {
		maps.Copy(out, leaves(at+path(name)+"/", member))
	}
	return out
}

// fields flattens a document, or the body of an edit.
func fields(doc string) map[path]string {
	if doc == "" || doc == "{}" || doc == "null" {
		return nil
	}
	return leaves("/", decode(doc))
}

// atomsOf takes fields apart, in order of path. A null or an empty object has no atom.
func atomsOf(fields map[path]string) (atoms []atom) {
	for _, at := range slices.Sorted(maps.Keys(fields)) {
		text := fields[at]
		n, err := strconv.ParseInt(text, 10, 64)
		if err != nil || n <= 0 {
			if text != "null" && text != "{}" {
				atoms = append(atoms, atom{path: at, text: text})
			}
			continue
		}
		if n >= SetUnit {
			atoms = append(atoms, atom{path: at, text: strconv.FormatInt(n-n%SetUnit, 10)})
		}
		for bit := int64(1); bit < SetUnit; bit *= 2 {
			if n&bit != 0 {
				atoms = append(atoms, atom{path: at, text: strconv.FormatInt(bit, 10), increment: true})
			}
		}
	}
	return atoms
}

// apply returns what an edit makes of a document, if it races nothing.
func apply(doc string, e Edit) string {
	switch e.Op {
	case Put:
		return e.Doc
	case Delete:
		return ""
	case Patch, Increment:
		return encode(merge(decode(doc), decode(e.Doc), e.Op))
	}
	return doc
}

// merge is a JSON merge patch (RFC 7396). For an increment it adds the numbers.
func merge(old, patch any, op Op) any {
	members, isObject := patch.(object)
	if !isObject {
		if op == Increment {
			return integer(old) + integer(patch)
		}
		return patch
	}
	out := object{}
	if oldMembers, ok := old.(object); ok {
		out = oldMembers
	}
	for name, member := range members {
		if member == nil {
			delete(out, name)
		} else {
			out[name] = merge(out[name], member, op)
		}
	}
	return out
}

// integer returns 0 for anything but an integer.
func integer(value any) int64 {
	number, _ := value.(json.Number)
	n, _ := number.Int64()
	return n
}
