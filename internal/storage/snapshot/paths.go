package snapshot

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Documents mostly have the same fields, and spelling their paths out would
// double what every fold and rebuild has to hash, compress and copy. So the
// manifest lists paths, and records name them by position.
//
// Invariant: a fold lists a path the first time that it could use it, or never,
// and the list only grows. So a record means the same in every later epoch, and
// a builder that encodes it with a later list arrives at the same bytes.
const (
	maxPaths     = 1024
	maxPathBytes = 64
	// listedFields is how many of a document's fields may use the list, so that
	// one large object, keyed by names of its own, cannot fill it.
	listedFields = 64
)

// pathList finds paths in a manifest's list.
type pathList struct {
	paths     []crdt.Path
	positions map[crdt.Path]int // counting from 1
	growing   bool              // in a fold
}

func newPathList(paths []crdt.Path, growing bool) *pathList {
	l := &pathList{paths[:len(paths):len(paths)], make(map[crdt.Path]int, len(paths)), growing}
	for i, path := range paths {
		l.positions[path] = i + 1
	}
	return l
}

// isNext reports whether path is listed right after the position previous.
func (l *pathList) isNext(path crdt.Path, previous int) bool {
	return previous < len(l.paths) && l.paths[previous] == path
}

// position counts from 1, and is 0 for a path that must be spelt out.
func (l *pathList) position(path crdt.Path) int {
	n := l.positions[path]
	if n == 0 && l.growing && len(l.paths) < maxPaths && len(path) <= maxPathBytes {
		path = crdt.Path(strings.Clone(string(path)))
		l.paths = append(l.paths, path)
		n = len(l.paths)
		l.positions[path] = n
	}
	return n
}
