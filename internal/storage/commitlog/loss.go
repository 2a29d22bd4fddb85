package commitlog

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// When damage takes every copy of some of this node's changes, it leaves a hole in their
// writer's numbers. Say that changes 301 to 322 are gone, and 323 to 3,000 are sound. A
// clock cannot have holes, so the sound ones are stranded until this one is closed.
//
// The node does not close it at once, because it may have sent the lost changes to a peer. Nor can it
// write the stranded ones again under new numbers, since a peer's copies of them would count too. So:
//
//  1. The stranded changes stay in the own-writes log, and their documents are withheld
//     from clients. The node takes a new writer, and serves everything else.
//  2. If a peer has the lost changes, they come back like any others, and the stranded
//     ones are then released.
//  3. Otherwise the store's owner asks every member how much of that writer it holds.
//     Once none that is in touch has more than this node, even in a candidate for the next
//     epoch, the lost changes are given up, and a [crdt.Filler] takes their place.
//  4. If they turn up after all, they are listed in the quarantine: see store/repair_givenup.go.

// A Loss is the durable record of those steps, for one writer.
type Loss struct {
	Writer clock.WriterID
	// Round names the question in step 3. The answers are good only while this node holds
	// all that it may have sent since it asked, which is the writer's changes through sent.
	Round uint64
	Sent  clock.Seq
	Found int64 // Unix milliseconds
	// Last is the last change that the writer is known to have made. Unsure means that
	// it may have made more.
	Last   clock.Seq
	Unsure bool
	// Filled lists the holes that have been declared empty.
	Filled []Hole

	// Stranded is in order. It is not saved: each start finds it in the own-writes log.
	Stranded []crdt.Span
}

// Hole is a writer's changes from+1 through to.
type Hole struct{ From, To clock.Seq }

func (l *Loss) append(b []byte) []byte {
	b = clock.Dot{Writer: l.Writer, Seq: l.Last}.Append(b)
	b = wire.AppendUint64(b, l.Round)
	b = wire.AppendUvarint(b, uint64(l.Sent))
	b = wire.AppendVarint(b, l.Found)
	b = wire.AppendBool(b, l.Unsure)
	b = wire.AppendUvarint(b, uint64(len(l.Filled)))
	for _, h := range l.Filled {
		b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(h.From)), uint64(h.To))
	}
	return b
}

func readLoss(r *wire.Reader) Loss {
	last := clock.ReadDot(r)
	l := Loss{Writer: last.Writer, Last: last.Seq, Round: r.Uint64(), Sent: clock.Seq(r.Uvarint()), Found: r.Varint(), Unsure: r.Bool()}
	for range r.Count(2) {
		l.Filled = append(l.Filled, Hole{clock.Seq(r.Uvarint()), clock.Seq(r.Uvarint())})
	}
	return l
}

// NoteFilled counts a hole once, though a crash may make the node fill it again.
func (l *Loss) NoteFilled(h Hole) {
	others := slices.DeleteFunc(slices.Clone(l.Filled), func(old Hole) bool { return h.From <= old.From && old.To <= h.To })
	l.Filled = append(others, h)
}

// Losses has one for each writer that has any, in order of discovery.
type Losses []Loss

// GaveUp reports that a span lies in a hole that has been declared empty.
func (all Losses) GaveUp(span crdt.Span) bool {
	return slices.ContainsFunc(all, func(l Loss) bool {
		return span.Writer == l.Writer && slices.ContainsFunc(l.Filled, func(h Hole) bool { return h.From < span.To && span.To <= h.To })
	})
}

// stillWanted drops the spans that are held, and those whose numbers have gone to fill a hole.
func (all Losses) stillWanted(spans []crdt.Span, held clock.Vector) []crdt.Span {
	return slices.DeleteFunc(spans, func(span crdt.Span) bool { return held.Covers(span.Last()) || all.GaveUp(span) })
}

// AreStranded reports that all of these spans are known already, and wait behind a hole.
func (all Losses) AreStranded(spans []crdt.Span) bool {
	return !slices.ContainsFunc(spans, func(span crdt.Span) bool {
		return !slices.ContainsFunc(all, func(l Loss) bool {
			_, known := slices.BinarySearchFunc(l.Stranded, span.Last(), func(other crdt.Span, dot clock.Dot) int { return other.Last().Compare(dot) })
			return known
		})
	})
}

// Disown stops expecting a writer's changes beyond last, or each start would miss them again.
func (inv *inventory) Disown(w clock.WriterID, last clock.Seq) {
	for _, f := range inv.own {
		if f.last[w] > last {
			f.last[w] = last
		}
	}
}
