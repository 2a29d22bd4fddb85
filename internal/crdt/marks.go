package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Marks are a small version vector, kept as a sorted list: see [Entry.Marks].

func findMark(marks []clock.Dot, w clock.WriterID) (i int, found bool) {
	return slices.BinarySearchFunc(marks, w, func(m clock.Dot, w clock.WriterID) int { return cmp.Compare(m.Writer, w) })
}

func covers(marks []clock.Dot, d clock.Dot) bool {
	i, found := findMark(marks, d.Writer)
	return found && d.Seq <= marks[i].Seq
}

// raise makes marks, which must not be shared yet, cover d. What a fold wrote
// cannot be named.
func raise(marks []clock.Dot, d clock.Dot) []clock.Dot {
	i, found := findMark(marks, d.Writer)
	if found {
		marks[i].Seq = max(marks[i].Seq, d.Seq)
	} else if d.Writer != 0 {
		marks = slices.Insert(marks, i, d)
	}
	return marks
}

func joinMarks(a, b []clock.Dot) []clock.Dot {
	if len(a) == 0 {
		return b
	}
	if len(b) == 0 {
		return a
	}
	out := slices.Clone(a)
	for _, m := range b {
		out = raise(out, m)
	}
	return out
}

// allKnown reports whether every one of the changes has arrived.
func allKnown(dots []clock.Dot, known Known) bool {
	return !slices.ContainsFunc(dots, func(d clock.Dot) bool { return !known.Covers(d) })
}
