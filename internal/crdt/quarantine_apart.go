package crdt

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A quarantine entry is laid out like a document, with one value in each field. One writer's
// values replace each other, but increments replace nothing. So a writer may have both a string and
// increments in one field, and a sum may lie above another. Such increments get an entry of their own.

// depth is how many names a path has.
func (p Path) depth() int { return strings.Count(string(p), "\x00") }

type writersField struct {
	writer clock.WriterID
	path   Path
}

// clashes tells which increments cannot share an entry with their writer's other cells.
type clashes struct {
	values   map[writersField]bool
	uncounts map[writersField]bool // objects, and values that cannot be added to
}

func clashesAmong(cells []cell, base baseReader) (c clashes) {
	if len(cells) < 2 || !slices.ContainsFunc(cells, func(c cell) bool { return c.Kind == Shard }) {
		return c
	}
	c = clashes{map[writersField]bool{}, map[writersField]bool{}}
	for _, e := range cells {
		at := writersField{e.Writer, e.Path}
		if e.Kind == Value {
			c.values[at] = true
		}
		if _, isInteger := base(e.Value); e.Kind == Object || e.Kind == Value && !isInteger {
			c.uncounts[at] = true
		}
		for above := range e.Path.parents() {
			c.uncounts[writersField{e.Writer, above}] = true
		}
	}
	return c
}

// apart is the [Held.Apart] of the entry that lists a cell. Fields of one depth never clash.
func (c clashes) apart(e *Entry) int {
	if e.Kind != Shard {
		return 0
	}
	clash := c.uncounts[writersField{e.Writer, e.Path}]
	for above := range e.Path.parents() {
		clash = clash || c.values[writersField{e.Writer, above}]
	}
	if !clash {
		return 0
	}
	return e.Path.depth()
}

// WasApart reports whether the entry is what one that was set apart has become, now that the rest has gone.
func (h *Held) WasApart(apart int) bool {
	isOther := func(c cell) bool { return c.Kind != Shard || c.Path.depth() != apart }
	return h.Apart == 0 && len(h.cells) > 0 && !slices.ContainsFunc(h.cells, isOther)
}
