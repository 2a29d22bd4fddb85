package selector

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// Path names a field by the steps that lead to it. Within an array, a step is a position.
type Path []string

// ParsePath reads a name such as "berth.quay". A backslash makes the next
// character part of the step, even if it is a dot or a leading dollar sign.
func ParsePath(name string) (Path, error) {
	var path Path
	var step strings.Builder
	for i := 0; i <= len(name); i++ {
		switch {
		case i == len(name) || name[i] == '.':
			if step.Len() == 0 {
				return nil, fmt.Errorf("the field name %q has an empty part", name)
			}
			path = append(path, step.String())
			step.Reset()
		case name[i] == '\\' && i+1 < len(name):
			i++
			step.WriteByte(name[i])
		default:
			step.WriteByte(name[i])
		}
	}
	return path, nil
}

// ParsePaths is [ParsePath] for each name.
func ParsePaths(names []string) ([]Path, error) {
	var paths []Path
	for _, name := range names {
		path, err := ParsePath(name)
		if err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// Equal reports whether two paths name one field.
func (p Path) Equal(other Path) bool { return slices.Equal(p, other) }

func (p Path) id() string { return fmt.Sprintf("%q", []string(p)) }

func (p Path) find(v gjson.Result) gjson.Result {
	for _, step := range p {
		if v = child(v, step); !v.Exists() {
			break
		}
	}
	return v
}

func child(v gjson.Result, step string) gjson.Result {
	switch {
	case v.IsObject():
		for name, member := range v.ForEach {
			if name.Str == step {
				return member
			}
		}
	case v.IsArray():
		elements := v.Array()
		if i, err := strconv.Atoi(step); err == nil && 0 <= i && i < len(elements) {
			return elements[i]
		}
	}
	return gjson.Result{}
}

// Projection is the fields that a client wants of each document. The nil one is all of them.
type Projection struct {
	whole   bool
	members map[string]*Projection
}

// ParseProjection reads names as [ParsePath] does. With none, it returns nil.
func ParseProjection(names []string) (*Projection, error) {
	paths, err := ParsePaths(names)
	if len(paths) == 0 {
		return nil, err
	}
	root := new(Projection)
	for _, path := range paths {
		at := root
		for _, step := range path[:min(len(path), maxDepth+1)] { // any more would find nothing, too
			if at.members == nil {
				at.members = map[string]*Projection{}
			}
			if at.members[step] == nil {
				at.members[step] = new(Projection)
			}
			at = at.members[step]
		}
		at.whole = true
	}
	return root, nil
}

// Of returns a document with only those fields. An array is one value, so a path that leads into one selects all of it.
func (p *Projection) Of(doc []byte) []byte {
	if p == nil {
		return doc
	}
	return []byte(p.of(gjson.ParseBytes(doc)))
}

func (p *Projection) of(object gjson.Result) string {
	var members []string
	for name, member := range object.ForEach {
		switch within := p.members[name.Str]; {
		case within == nil:
		case within.whole || member.IsArray():
			members = append(members, name.Raw+":"+member.Raw)
		case member.IsObject():
			if part := within.of(member); part != "{}" {
				members = append(members, name.Raw+":"+part)
			}
		}
	}
	return "{" + strings.Join(members, ",") + "}"
}
