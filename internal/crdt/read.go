package crdt

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// JSON is the document, with members in name order. Far values must be loaded.
func (s *State) JSON() []byte { return render(s.leaves) }

// Exceeds reports whether [State.JSON] is longer than limit.
func (s *State) Exceeds(limit int) bool {
	const escaped = 6 // the most bytes that one byte of a name can become
	return roughSize(s.leaves)*escaped > limit && len(s.JSON()) > limit
}

func roughSize(leaves []leaf) int {
	size := 2
	for i := range leaves {
		size += len(leaves[i].path) + len(leaves[i].text) + 4
	}
	return size
}

func render(leaves []leaf) []byte {
	b := append(make([]byte, 0, roughSize(leaves)), '{')
	var open []Path
	for i := range leaves {
		l := &leaves[i]
		if l.beaten {
			continue
		}
		for len(open) > 0 && !l.path.within(open[len(open)-1]) {
			b, open = append(b, '}'), open[:len(open)-1]
		}
		if b[len(b)-1] != '{' {
			b = append(b, ',')
		}
		b = append(appendQuoted(b, l.path.name()), ':')
		if l.form == formObject {
			b, open = append(b, '{'), append(open, l.path)
		} else {
			b = append(b, l.text...)
		}
	}
	for range len(open) + 1 {
		b = append(b, '}')
	}
	return b
}

func appendQuoted(b []byte, s string) []byte {
	b = append(b, '"')
	for i := range len(s) {
		switch c := s[i]; {
		case c == '"' || c == '\\':
			b = append(b, '\\', c)
		case c < ' ':
			b = fmt.Appendf(b, `\u%04x`, c)
		default:
			b = append(b, c)
		}
	}
	return append(b, '"')
}

// shown is the leaf that the document has at p, or nil.
func (s *State) shown(p Path) *leaf {
	i := sort.Search(len(s.leaves), func(i int) bool { return s.leaves[i].path >= p })
	for ; i < len(s.leaves) && s.leaves[i].path == p; i++ {
		if !s.leaves[i].beaten {
			return &s.leaves[i]
		}
	}
	return nil
}

// Conflict is a value that a concurrent one has beaten.
type Conflict struct {
	Path   Path
	Value  string // JSON
	Writer clock.WriterID
	Time   int64
}

// HasConflicts reports whether [State.Conflicts] would list any.
func (s *State) HasConflicts() bool {
	for i := range s.leaves {
		if s.leaves[i].beaten {
			return true
		}
	}
	return false
}

// Conflicts lists the beaten values in path order. Far values must be loaded.
func (s *State) Conflicts() []Conflict {
	var out []Conflict
	for i := range s.leaves {
		if l := &s.leaves[i]; l.beaten {
			out = append(out, Conflict{l.path, l.text, l.from.Writer, l.from.Time})
		}
	}
	return out
}

// Version identifies the writes that make up the document. It is the same on
// every replica that shows them, and no fold changes it. It is zero if there is
// no document.
func (s *State) Version() uint64 {
	if !s.Exists() {
		return 0
	}
	var sum uint64
	b := make([]byte, 0, 128)
	for _, l := range s.roots {
		sum += xxh3.Hash(l.id.Append(b))
	}
	for _, i := range s.cells {
		if e := &s.entries[i]; e.Kind != Tally {
			sum += xxh3.Hash(append(e.Dot().Append(b), e.Path...))
		}
	}
	// A fold pools tallies, so a counter is known by its increments instead.
	for i := range s.leaves {
		if l := &s.leaves[i]; l.added.count > 0 {
			sum += xxh3.Hash(l.added.append(wire.AppendString(b, string(l.path))))
		}
	}
	return max(sum, 1)
}

// Reason is why a life does not stand.
type Reason uint8

const (
	// Deleted lives were deleted or replaced.
	Deleted Reason = iota
	// LostClaim lives lost to a rival.
	LostClaim
	// Orphaned lives build on a change that has not arrived, and may never.
	Orphaned
)

// String is the reason as clients know it.
func (r Reason) String() string { return [...]string{"deleted", "lost-claim", "orphaned"}[r] }

var reasons = [...]Reason{deleted: Deleted, lost: LostClaim, orphaned: Orphaned}

// Held is a quarantine entry: one writer's values in a life that does not stand.
type Held struct {
	Life clock.Dot
	// Writer is zero for increments that were pooled before the delete arrived.
	Writer clock.WriterID
	Reason Reason
	// Seq and Time are those of the latest value.
	Seq  clock.Seq
	Time int64

	cells  []int
	leaves []leaf
}

// JSON is the values held back. Far values must be loaded.
func (h *Held) JSON() []byte { return render(h.leaves) }

// Quarantine lists the document's quarantine entries, by life and then writer.
func (s *State) Quarantine() []Held {
	var out []Held
	for i := range s.lives {
		l := &s.lives[i]
		if l.fate == standing {
			continue
		}
		first := len(out)
		holder := func(e *Entry) *Held {
			at, ok := slices.BinarySearchFunc(out[first:], e.Writer, func(h Held, w clock.WriterID) int { return cmp.Compare(h.Writer, w) })
			if !ok {
				out = slices.Insert(out, first+at, Held{Life: l.id, Writer: e.Writer, Reason: reasons[l.fate]})
			}
			h := &out[first+at]
			h.Seq, h.Time = max(h.Seq, e.Seq), max(h.Time, e.Time)
			return h
		}
		if s.birthIsHeld(l) {
			holder(l.born)
		}
		for _, c := range s.appendCells(nil, l) {
			h := holder(&s.entries[c])
			h.cells = append(h.cells, c)
		}
	}
	for i := range out {
		out[i].leaves = s.layout(nil, out[i].cells, true)
	}
	return out
}

// birthIsHeld reports whether a losing or orphaned creation is quarantined for
// its own sake: one with no fields is still a write that someone made.
func (s *State) birthIsHeld(l *life) bool {
	if l.fate == orphaned && l.early {
		_, settled := s.lastLinks[chain{l.id, l.id.Writer}]
		return !settled
	}
	return l.fate == lost && l.born != nil && !l.isPatch() && !l.spent
}
