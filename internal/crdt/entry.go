package crdt

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Kind says what an entry does.
type Kind uint8

// The first four kinds speak of a whole life and have an empty path.
const (
	// Birth starts a life. Its marks replace nothing: see [birth].
	Birth Kind = iota
	// End ends a life. Its marks replace values in every field of that life.
	End
	// Lost records that a life lost a claim, so that it can never stand again.
	// A discard's has marks, which act like those of an End.
	Lost
	// Retry records that quarantined values of this life were written afresh.
	Retry

	// Value holds a JSON scalar or array.
	Value
	// Object says that the path is an object, even if it has no members.
	Object
	// Absent is a claim's removal. It shows nothing, yet has rivals like a value.
	Absent
	// Removal holds nothing; only its marks matter.
	Removal

	// Tally is one writer's running total for a counter during one era.
	Tally
	// Take lists the tallies that a set, removal, delete or discard saw.
	Take

	// Kinds is the number of kinds.
	Kinds
)

// class groups the kinds that share a slot, and so replace one another.
func (k Kind) class() Kind {
	if Value <= k && k <= Removal {
		return Value
	}
	return k
}

// Entry is one writer's latest word in one slot of a document. The slot is
// (Life, Path, the class of Kind, Writer, Tag).
type Entry struct {
	Life   clock.Dot // the change that created the document
	Path   Path
	Writer clock.WriterID // zero if a fold wrote it
	// Tag gives a writer several slots in one field. It is the era of a tally,
	// the Seq of a guarded entry, and otherwise zero.
	Tag  uint64
	Seq  clock.Seq
	Time int64 // Unix milliseconds; it passes all that the writer saw in the field
	// Value is JSON text for a Value. Birth, Retry, Tally and Take keep their
	// details here, so that storage need not know about them.
	Value string
	// Marks names what the entry replaces: for each writer, everything in this
	// life and path up to that change. Invariant: sorted, one for each writer.
	// Slices are shared between entries, and never changed.
	Marks []clock.Dot
	// Far, if not zero, says that a long Value was left on disk, and is the
	// snapshot's handle for it. It is no part of an entry's encoding.
	Far  uint32
	Kind Kind
	// Guarded entries count only if the claim, retry or discard that wrote them
	// stands. Each has a slot of its own, so it can be voided alone.
	Guarded bool
}

// Dot is the change that last wrote the entry.
func (e *Entry) Dot() clock.Dot { return clock.Dot{Writer: e.Writer, Seq: e.Seq} }

// CompareField orders entries by life and path alone.
func CompareField(a, b *Entry) int {
	if a.Life != b.Life {
		return a.Life.Compare(b.Life)
	}
	if a.Path == b.Path { // the usual case in a large document, and far quicker to find out
		return 0
	}
	return strings.Compare(string(a.Path), string(b.Path))
}

// CompareSlot is the order of a document's entries, everywhere.
func CompareSlot(a, b *Entry) int {
	if c := CompareField(a, b); c != 0 {
		return c
	}
	return cmp.Or(cmp.Compare(a.Kind.class(), b.Kind.class()), cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Tag, b.Tag))
}

// AppendSlot adds bytes that two entries share just if they are in one slot.
func AppendSlot(b []byte, e *Entry) []byte {
	b = clock.Dot{Writer: e.Writer, Seq: clock.Seq(e.Tag)}.Append(e.Life.Append(b))
	return append(append(b, byte(e.Kind.class())), e.Path...)
}

// Doc is a key with its entries. Invariant: in slot order, one for each slot.
type Doc struct {
	Key     string
	Entries []Entry
}

// join keeps the later of two entries in one slot, and all that either replaced.
// Within one change, a value outranks the removal that made room for it.
func join(a, b *Entry) Entry {
	if a.Seq > b.Seq || a.Seq == b.Seq && b.Kind == Removal {
		a, b = b, a
	}
	e := *b
	if !supersedes(b, a) {
		e.Marks = joinMarks(a.Marks, b.Marks)
	}
	return e
}

// supersedes reports whether e names an earlier entry of its own slot, and so
// has repeated those of its marks that still matter. See [editor.shedMarks].
func supersedes(e, earlier *Entry) bool {
	return len(earlier.Marks) > 0 && e.Kind.class() == Value && covers(e.Marks, earlier.Dot())
}

func joinMarks(a, b []clock.Dot) []clock.Dot {
	if len(a) == 0 {
		return b
	}
	if len(b) == 0 {
		return a
	}
	out := make([]clock.Dot, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		switch x, y := a[0], b[0]; {
		case x.Writer < y.Writer:
			out, a = append(out, x), a[1:]
		case x.Writer > y.Writer:
			out, b = append(out, y), b[1:]
		default:
			out, a, b = append(out, clock.Dot{Writer: x.Writer, Seq: max(x.Seq, y.Seq)}), a[1:], b[1:]
		}
	}
	return append(append(out, a...), b...)
}

// Join appends to dst the merge of two lists in slot order. It is commutative,
// associative and idempotent, and is all that applying a change ever needs.
//
// But never join a writer's changes across a gap. If one in the gap shed marks,
// they come back, and replicas may then fold differently.
func Join(dst, a, b []Entry) []Entry {
	dst = slices.Grow(dst, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		switch c := CompareSlot(&a[0], &b[0]); {
		case c < 0:
			dst, a = append(dst, a[0]), a[1:]
		case c > 0:
			dst, b = append(dst, b[0]), b[1:]
		default:
			dst, a, b = append(dst, join(&a[0], &b[0])), a[1:], b[1:]
		}
	}
	return append(append(dst, a...), b...)
}

// Squash puts entries into slot order, in place, joining those that share a slot.
func Squash(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(CompareSlot(&a, &b), cmp.Compare(a.Seq, b.Seq)) }) // no gaps: see Join
	out := entries[:0]
	for i := range entries {
		if n := len(out) - 1; n >= 0 && CompareSlot(&out[n], &entries[i]) == 0 {
			out[n] = join(&out[n], &entries[i])
		} else {
			out = append(out, entries[i])
		}
	}
	return out
}
