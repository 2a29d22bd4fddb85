package crdt

import (
	"iter"
	"strings"
)

// Path names a field. Each member name follows a zero byte, with bytes 0 and 1
// escaped, so that in byte order an object is directly followed by its members.
// The empty path is the document itself.
type Path string

var (
	escapeName      = strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02")
	unescapeName    = strings.NewReplacer("\x01\x01", "\x00", "\x01\x02", "\x01")
	unescapePointer = strings.NewReplacer("~0", "~", "~1", "/", "/", "\x00", "\x00", "\x01\x01", "\x01", "\x01\x02")
	escapePointer   = strings.NewReplacer("~", "~0", "/", "~1", "\x00", "/", "\x01\x01", "\x00", "\x01\x02", "\x01")
)

// noField is a member that no document has, since no name is escaped in this way.
const noField Path = "\x00\x01\x03"

// Member is the path of one of p's members.
func (p Path) Member(name string) Path { return p + "\x00" + Path(escapeName.Replace(name)) }

// Pointer is the path as an RFC 6901 JSON pointer.
func (p Path) Pointer() string { return escapePointer.Replace(string(p)) }

// PathAt is the inverse of [Path.Pointer].
func PathAt(pointer string) Path { return Path(unescapePointer.Replace(pointer)) }

// within reports whether p is q, or lies beneath it.
func (p Path) within(q Path) bool {
	return strings.HasPrefix(string(p), string(q)) && (len(p) == len(q) || p[len(q)] == 0)
}

// toward is the member of p that leads to q, which must lie beneath p.
func (p Path) toward(q Path) Path {
	if i := strings.IndexByte(string(q[len(p)+1:]), 0); i >= 0 {
		return q[:len(p)+1+i]
	}
	return q
}

// parents yields the objects that p lies in, but for the document itself.
func (p Path) parents() iter.Seq[Path] {
	return func(yield func(Path) bool) {
		for i := 1; i < len(p); i++ {
			if p[i] == 0 && !yield(p[:i]) {
				return
			}
		}
	}
}

// name is the last member name in p.
func (p Path) name() string {
	name := string(p[strings.LastIndexByte(string(p), 0)+1:])
	if strings.IndexByte(name, 1) < 0 {
		return name // the replacer would copy it
	}
	return unescapeName.Replace(name)
}

// everyField is what a conditional put of an existing document claims: all of its fields, present or
// not. Unlike a claim on the empty path, that neither creates the document nor ends it. No field has this path.
const everyField Path = "\x00\x01"

// isField reports whether p lies beneath the document.
func (p Path) isField() bool { return p != "" && p[0] == 0 }

// claimedByAny reports whether a claim on one of the paths includes p.
func (p Path) claimedByAny(paths map[Path]bool) bool {
	return p.withinAny(paths) || p.isField() && paths[everyField]
}

// withinAny reports whether p is one of the paths, or lies beneath one.
func (p Path) withinAny(paths map[Path]bool) bool {
	for len(paths) > 0 && !paths[p] {
		parent := strings.LastIndexByte(string(p), 0)
		if parent < 0 {
			return false
		}
		p = p[:parent]
	}
	return len(paths) > 0
}
