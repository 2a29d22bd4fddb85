// Package codec turns spans into few bytes, and back. It has two formats.
//
// A batch carries a few changes that are handed in. Live changes use package live. A change is some hundred bytes of rows,
// and nearly all of them repeat what the link has carried before. So both ends keep
// a dictionary of the writers, documents, fields and short values that they have
// seen, and name those by number, as HTTP/2 does with headers (HPACK, RFC 7541).
// What is left is sorted into columns of like things, each compressed alone, as in
// Automerge's binary format. An [Encoder] and its [Decoder] must see the same batches
// in the same order: a batch that is not wanted must still be decoded.
//
// A run carries one writer's backlog. It is long, in key order, and crosses every
// link as it is. So [Pack] and [Unpack] share no state, and spend more time on each
// row. They use adaptive arithmetic coding with contexts, as LZMA and CABAC do: every
// part of a row is guessed from the rows before it, and only the surprise is sent.
// Unlike those, the contexts know what a row means. For example, a change's time is
// guessed from that of the change numbered just before it, and the writer's pace.
//
// Decoding never panics, bounds what it allocates, and yields only spans that
// keep the invariants of [crdt.Span]. docs/formats/relay.md has the format of
// batches, and docs/formats/runs.md that of runs.
package codec

import (
	"github.com/klauspost/compress/s2"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// MaxBatchBytes bounds the total [Size] of the spans in one batch.
	MaxBatchBytes = 16 << 20

	version = 1
	// flagRestart, in a batch's first byte, empties every dictionary.
	flagRestart = 0x80

	spanOverheadBytes = 40
)

// Size is the memory that a span takes.
func Size(s crdt.Span) int { return len(s.Rows) + spanOverheadBytes }

// RoughlyPacked guesses, quickly and on the high side, what a span takes on the wire.
func RoughlyPacked(s crdt.Span) int {
	if bytes := s2.EstimateBlockSize([]byte(s.Rows)); bytes >= 0 {
		return bytes
	}
	return len(s.Rows)
}

// The columns of a batch, in the order in which they are sent.
const (
	colGroups   = iota // whose spans follow, from where, and how many
	colSpans           // rows and changes in each span
	colHeads           // one byte for each row
	colDocs            // numbers of known documents
	colFields          // numbers of fields
	colTimes           // each row's time, less its writer's previous one
	colSeqs            // how far a row lies before the end of its span
	colWords           // numbers of short values
	colIntegers        // each integer, less its field's previous one
	colShards          // counts and sums
	colLengths         // of everything in the two text columns
	colContexts        // one byte for each dot of a causal context
	colDots            // incarnations, tags, and what is new in those dots
	colKeys            // text: the ends of new keys
	colText            // text: new fields, new words and long values
	columns
)

// A row's head says which columns hold the rest of it.
const (
	docSame  = 0 // as the previous row
	docKnown = 1
	docNew   = 2
	docMask  = 3

	valueText    = 0 << 2
	valueWord    = 1 << 2
	valueInteger = 2 << 2
	valueShard   = 3 << 2
	valueMask    = 3 << 2

	tagNone  = 0 << 4
	tagSame  = 1 << 4 // as the writer's last tagGiven
	tagSeq   = 2 << 4
	tagGiven = 3 << 4
	tagMask  = 3 << 4

	hasContext = 1 << 6
	hasSeq     = 1 << 7 // otherwise the row belongs to the span's last change
)

// The byte for each dot of a causal context says how it differs from what the link has carried before.
const (
	dotOtherWriter   = 1 << 0 // than the last that this row's writer named
	dotOtherSeq      = 1 << 1 // than the last at which anyone named that writer
	dotIsIncarnation = 1 << 2 // it is the row's incarnation, and changes nothing that is remembered
	dotFollowed      = 1 << 3 // by another of this row's
)

// guardedField is added to the kind in the first byte of a field's name.
const guardedField = 0x10
