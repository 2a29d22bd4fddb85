package snapshot

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Documents mostly have the same fields, and spelling their paths out would
// double what every fold and rebuild has to hash, compress and copy. So the
// manifest lists paths, and records name them by position.
//
// A path may be somebody's name, so it must not outlive its fields. The manifest counts each one's uses, and
// a fold empties the position of any that has none left. A later fold may give that to another path.
// In format 8 nothing is counted, and the list only grows.
//
// Invariant: a path keeps its position for as long as anything uses it, and a record uses just the paths that
// were listed by the end of the fold that wrote it. So a record means the same in every later epoch, and
// a builder that encodes it with a later list arrives at the same bytes.
const (
	maxPaths     = 1024
	maxPathBytes = 64
	// listedFields is how many of a document's fields may use the list, so that
	// one large object, keyed by names of its own, cannot fill it.
	listedFields = 64
)

// PathUse goes with one of [Manifest.Paths].
type PathUse struct {
	Count uint64 // of the cells, and the entries in records, that name it by its position
	Since uint64 // the epoch that listed it, or 0 if that was in format 8
}

// pathList finds paths in a manifest's list.
type pathList struct {
	paths     []crdt.Path
	since     []uint64
	positions map[crdt.Path]int // counting from 1
	system    *pathList         // see [pathList.of]; nil in format 8

	// The rest is for a fold.
	growingIn uint64      // its epoch's number, or 0 if the list is fixed
	searched  int         // no position before this one is empty
	added     []crdt.Path // in order
	missed    bool        // some path that could be listed was looked for, and was not there
}

// newPathList is for records that are written in some format.
func newPathList(m *Manifest, growingIn uint64, format epoch.Format) *pathList {
	l := &pathList{paths: slices.Clone(m.Paths), since: make([]uint64, len(m.Paths)), positions: make(map[crdt.Path]int, len(m.Paths)), growingIn: growingIn}
	for i, path := range m.Paths {
		if path != "" {
			l.positions[path] = i + 1
		}
	}
	for i, use := range m.PathUses {
		l.since[i] = use.Since
	}
	if format != epoch.Format8 {
		old := slices.Clone(m.Paths)
		for i := range old {
			if l.since[i] > 0 {
				old[i] = ""
			}
		}
		l.system = newPathList(&Manifest{Paths: old}, 0, epoch.Format8)
	}
	return l
}

// of returns the list for a document. The swarm's own have only the paths that format 8 listed. Their members are named
// after depots and segments, which would leave clients' paths no room, and have the last shard of every fold depend on the others.
func (l *pathList) of(key string) *pathList {
	if l.system != nil && strings.HasPrefix(key, crdt.SystemPrefix) {
		return l.system
	}
	return l
}

// isNext reports whether, for a record with this stamp, path is listed right after the position previous.
func (l *pathList) isNext(path crdt.Path, previous int, stamp uint64) bool {
	return previous < len(l.paths) && l.paths[previous] == path && path != "" && l.since[previous] <= stamp
}

// find counts from 1, and is 0 for a path that is not listed.
func (l *pathList) find(path crdt.Path) int {
	n := l.positions[path]
	l.missed = l.missed || n == 0 && path != "" && len(path) <= maxPathBytes
	return n
}

// position is find for a record with this stamp, which must spell the path out if it is 0. A fold lists the path if it can.
func (l *pathList) position(path crdt.Path, stamp uint64) int {
	n := l.find(path)
	if n == 0 && l.growingIn != 0 && len(path) <= maxPathBytes {
		return l.add(path)
	}
	if n == 0 || l.since[n-1] > stamp {
		return 0
	}
	return n
}

// add gives a path the first empty position, if there is one.
func (l *pathList) add(path crdt.Path) int {
	for l.searched < len(l.paths) && l.paths[l.searched] != "" {
		l.searched++
	}
	if l.searched == maxPaths {
		return 0
	}
	if l.searched == len(l.paths) {
		l.paths, l.since = append(l.paths, ""), append(l.since, 0)
	}
	path = crdt.Path(strings.Clone(string(path)))
	l.paths[l.searched], l.since[l.searched] = path, l.growingIn
	l.positions[path], l.added = l.searched+1, append(l.added, path)
	return l.searched + 1
}

// addAll lists those of some paths that are not listed yet.
func (l *pathList) addAll(paths []crdt.Path) {
	for _, path := range paths {
		if l.positions[path] == 0 {
			l.add(path)
		}
	}
}

// inUse returns the list without the paths that nothing uses.
func (l *pathList) inUse(counts *pathCounts) (paths []crdt.Path, uses []PathUse) {
	for i, path := range l.paths {
		if count := counts.of[i+1]; count > 0 {
			paths = append(append(paths, make([]crdt.Path, i-len(paths))...), path)
			uses = append(append(uses, make([]PathUse, i-len(uses))...), PathUse{uint64(count), l.since[i]})
		}
	}
	return paths, uses
}

// pathCounts is [PathUse.Count] for each position, or a change to that. A nil one counts nothing.
type pathCounts struct {
	of    [1 << labelPathBits]int64
	slots slots
}

// addRecord counts a record's body, with a sign of 1 or -1.
func (c *pathCounts) addRecord(body string, sign int64) {
	if c == nil {
		return
	}
	c.slots.read(body)
	for i := range c.slots {
		c.of[c.slots[i].listed] += sign
	}
}

// addCells counts one document's cells.
func (c *pathCounts) addCells(cells string, sign int64) {
	for one, rest := splitCell(cells); one != "" && c != nil; one, rest = splitCell(rest) {
		c.of[one.path()] += sign
	}
}

// addAll counts all that a scanner has left.
func (c *pathCounts) addAll(s *scanner) error {
	for ; s.peek(); s.pass() {
		cells := s.currentCells()
		if s.err != nil {
			break
		}
		c.addRecord(s.rec.body, 1)
		c.addCells(cells, 1)
	}
	return s.err
}
