package crdt

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Kind says what an entry does.
//
// The numbers are stored and sent in four bits, so they cannot change, and all sixteen
// are taken. Their order matters too. Code tells the three groups below apart by
// comparing kinds: bookkeeping, then a field's values, then a counter's parts.
type Kind uint8

// The order of the kinds is part of the format, and the code relies on it. Those before Claim
// have an empty path, but for a [Spelling], and those from Shard on make up a counter. A kind is stored in four bits.
const (
	// Create starts an incarnation.
	Create Kind = iota
	// End is a document's tombstone. It ends an incarnation, and its causal context replaces
	// the values that its writer saw in every field.
	End
	// Lost records that a plain creation or a transaction lost to a claim, so that
	// it stays lost after the winner has gone.
	Lost
	// Settle records that an operator retried or discarded a quarantine entry.
	Settle
	// Touch is all that is left of a put that changed no value. It gives a
	// concurrent delete something to quarantine. A write to a document that has
	// a deadline leaves one too, which holds that deadline.
	Touch
	// Expiry holds the time at which the document expires.
	Expiry
	// Record says what a transaction writes and what it takes for granted. It lies under [TxnPrefix]. Elsewhere it is a [Seal].
	Record
	// Close ends all of its writer's running totals. It lies under [TxnPrefix]. With a path it is a [Spelling].
	Close
	// Claim says that a transaction holds a field, or with an empty path the key.
	Claim

	// Value holds a JSON scalar or array.
	Value
	// Object says that the path is an object, even if it has no members.
	Object
	// Removal is a field's tombstone. Its causal context says what it takes, but see merge_sparing.go.
	Removal

	// Shard is a part of a counter: one writer's running total of increments.
	Shard
	// Reset lists the totals that a set or removal of a counter saw.
	Reset
	// Taken lists the totals that a retry or discard took out of quarantine.
	Taken
	// Due lists the totals that will go with the document when it expires.
	Due

	// Kinds is the number of kinds.
	Kinds
)

// class groups the kinds that share a slot, and so overwrite one another.
func (k Kind) class() Kind {
	if k == Object {
		return Value
	}
	return k
}

// Entry is one writer's latest word in one slot of a document. The slot is
// (Incarnation, Path, the class of Kind, Writer, Tag).
type Entry struct {
	// Incarnation is the change that created the document. Entries that are about
	// no incarnation use the field to sort apart: a Claim has zero here, a Record has its transaction,
	// a Close has just its writer, and a farewell, or a Lost or Settle about a transaction, has a [txnGroup].
	Incarnation clock.Dot
	Path        Path
	Writer      clock.WriterID // zero if a fold wrote it
	// Tag gives a writer several slots in one field. In a guarded entry it is the
	// Seq of the transaction's first change. In any other shard it is the Seq of
	// the writer's last [Close], or of the first increment: see [editor.totalToRaise].
	// In a Removal that spares something it is its own Seq. Otherwise it is zero.
	Tag  uint64
	Seq  clock.Seq
	Time int64 // the writer's wall clock, in Unix milliseconds
	// Value is JSON text for a Value. Other kinds keep their details here, so
	// that storage need not know about them.
	Value string
	// CausalContext names what the entry replaces: for each
	// writer, everything in this incarnation and path up to that change.
	// Invariant: sorted, with one dot for each writer.
	// Slices are shared between entries, and never changed.
	CausalContext []clock.Dot
	// ValuePointer, if not zero, says that a long Value was left on disk, and is the
	// snapshot's handle for it. It is no part of an entry's encoding.
	ValuePointer uint32
	Kind         Kind
	// Guarded entries belong to a transaction, and count only while it stands.
	// They have slots of their own, so they hide nothing for good if it falls.
	Guarded bool
	// StandsIn says that a cache has left out earlier entries like this one: see cache_abridge.go.
	// It is no part of an entry's encoding.
	StandsIn bool
}

// Dot is the change that last wrote the entry.
func (e *Entry) Dot() clock.Dot { return clock.Dot{Writer: e.Writer, Seq: e.Seq} }

// txn names the transaction of a guarded entry.
func (e *Entry) txn() clock.Dot { return clock.Dot{Writer: e.Writer, Seq: clock.Seq(e.Tag)} }

// Waits reports whether an entry lacks a change that it builds on directly. Others of its document
// may then be hidden with it, and only [State.Waiting] can tell which.
func (e *Entry) Waits(outlook Outlook) bool {
	lacksCreation := e.Incarnation.Writer != 0 && !outlook.Covers(e.Incarnation)
	return lacksCreation || e.Guarded && outlook.Verdict(e.txn()) == Waits
}

// together reports whether two entries have one writer and one fate: both are plain,
// or both belong to the same transaction.
func together(a, b *Entry) bool {
	return a.Writer == b.Writer && a.Guarded == b.Guarded && (!a.Guarded || a.Tag == b.Tag)
}

// txnGroup stands in for an incarnation in an entry that is about a whole transaction. It has only
// the transaction's number, with writer zero, so it can never be the name of a real incarnation.
func txnGroup(txn clock.Dot) clock.Dot { return clock.Dot{Seq: txn.Seq} }

// CompareField orders entries by incarnation and path alone.
func CompareField(a, b *Entry) int {
	if a.Incarnation != b.Incarnation {
		return a.Incarnation.Compare(b.Incarnation)
	}
	if a.Path == b.Path { // the usual case in a large document, and far quicker to find out
		return 0
	}
	return strings.Compare(string(a.Path), string(b.Path))
}

// CompareSlot is the order of a document's entries, everywhere.
func CompareSlot(a, b *Entry) int {
	switch {
	case a.Incarnation.Writer != b.Incarnation.Writer:
		return cmp.Compare(a.Incarnation.Writer, b.Incarnation.Writer)
	case a.Incarnation.Seq != b.Incarnation.Seq:
		return cmp.Compare(a.Incarnation.Seq, b.Incarnation.Seq)
	case a.Path != b.Path:
		return strings.Compare(string(a.Path), string(b.Path))
	case a.Kind.class() != b.Kind.class():
		return cmp.Compare(a.Kind.class(), b.Kind.class())
	case a.Writer != b.Writer:
		return cmp.Compare(a.Writer, b.Writer)
	}
	return cmp.Compare(a.Tag, b.Tag)
}

// AppendSlot adds bytes that two entries share just if they are in one slot.
func AppendSlot(b []byte, e *Entry) []byte {
	b = clock.Dot{Writer: e.Writer, Seq: clock.Seq(e.Tag)}.Append(e.Incarnation.Append(b))
	return append(append(b, byte(e.Kind.class())), e.Path...)
}

// Doc is a key with its entries. Invariant: in slot order, one for each slot.
type Doc struct {
	Key     string
	Entries []Entry
	// Encoded has more of them. It is nil, except in the changes that are read for a [Folder].
	Encoded Encoded
}

// Encoded is some of a document's entries, as storage holds them.
type Encoded interface {
	// Lists has those of each layer, oldest first: a sequence of [AppendEntry], in slot order.
	Lists() []string
	// JoinWith decodes them.
	JoinWith([]Entry) ([]Entry, error)
}

// Decoded returns the document with all its entries in one list.
func (d Doc) Decoded() (_ Doc, err error) {
	if d.Encoded != nil {
		d.Entries, err = d.Encoded.JoinWith(d.Entries)
	}
	return Doc{Key: d.Key, Entries: d.Entries}, err
}

// join keeps the later of two entries in one slot. A removal is for ever, so it
// also keeps all that the earlier one removed.
func join(a, b *Entry) Entry {
	if a.Seq > b.Seq {
		a, b = b, a
	}
	e := *b
	if e.Kind == Removal {
		e.CausalContext = joinContexts(a.CausalContext, b.CausalContext)
	}
	return e
}

// Join appends to dst the merge of two lists in slot order. It is commutative,
// associative and idempotent, and is all that applying a change ever needs.
func Join(dst, a, b []Entry) []Entry {
	dst = slices.Grow(dst, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		switch c := CompareSlot(&a[0], &b[0]); {
		case c < 0:
			dst, a = append(dst, a[0]), a[1:]
		case c > 0:
			dst, b = append(dst, b[0]), b[1:]
		default:
			dst = append(dst, join(&a[0], &b[0]))
			a, b = a[1:], b[1:]
		}
	}
	return append(append(dst, a...), b...)
}

// Squash puts entries into slot order, in place, joining those that share a slot.
func Squash(entries []Entry) []Entry {
	sortEntries(entries)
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

// sortEntries orders entries by slot, and then by change. They are large, so it sorts
// their positions, and then moves each entry once.
func sortEntries(entries []Entry) {
	from := make([]int32, len(entries))
	for i := range from {
		from[i] = int32(i)
	}
	slices.SortFunc(from, func(i, j int32) int {
		if c := CompareSlot(&entries[i], &entries[j]); c != 0 {
			return c
		}
		return cmp.Or(cmp.Compare(entries[i].Seq, entries[j].Seq), cmp.Compare(i, j))
	})
	for start := range from {
		first, at := entries[start], int32(start)
		for from[at] != int32(start) {
			next := from[at]
			entries[at], from[at] = entries[next], at
			at = next
		}
		entries[at], from[at] = first, at
	}
}

// fieldEnd is the index just past the field that entry i is in.
func fieldEnd(entries []Entry, i int) int {
	first := &entries[i]
	for i++; i < len(entries) && entries[i].Path == first.Path && entries[i].Incarnation == first.Incarnation; {
		i++
	}
	return i
}

// fieldAround is the bounds of the field that entry i is in.
func fieldAround(entries []Entry, i int) (lo, hi int) {
	for lo = i; lo > 0 && CompareField(&entries[lo-1], &entries[i]) == 0; {
		lo--
	}
	return lo, fieldEnd(entries, i)
}

// incarnationEnd is the index just past the incarnation that entry i is in.
func incarnationEnd(entries []Entry, i int) int {
	incarnation := entries[i].Incarnation
	for i++; i < len(entries) && entries[i].Incarnation == incarnation; {
		i++
	}
	return i
}
