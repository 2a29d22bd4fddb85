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

func (p Path) id() string { return fmt.Sprintf("%q", []string(p)) }

func (p Path) find(v gjson.Result) gjson.Result {
	for _, step := range p {
		v = child(v, step)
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

// Project returns a document with only the given fields, or all of it if there are
// none. An array is one value, so a path that leads into one selects all of it.
func Project(doc []byte, fields []Path) []byte {
	if len(fields) == 0 {
		return doc
	}
	return project(gjson.ParseBytes(doc), fields)
}

func project(object gjson.Result, fields []Path) []byte {
	var members []string
	for name, member := range object.ForEach {
		var within []Path
		for _, field := range fields {
			if field[0] == name.Str {
				within = append(within, field[1:])
			}
		}
		whole := slices.ContainsFunc(within, func(p Path) bool { return len(p) == 0 })
		switch {
		case len(within) == 0:
		case whole || member.IsArray():
			members = append(members, name.Raw+":"+member.Raw)
		case member.IsObject():
			if part := string(project(member, within)); part != "{}" {
				members = append(members, name.Raw+":"+part)
			}
		}
	}
	return []byte("{" + strings.Join(members, ",") + "}")
}
