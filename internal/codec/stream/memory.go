package stream

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
)

const (
	// maxMemoryBytes bounds what one end of a link remembers between batches.
	maxMemoryBytes = 32 << 20
	// These are what is charged for an author, a writer and a document's notes.
	authorBytes, writerBytes, notesBytes = 256, 48, 16

	// maxFieldOdds bounds the fields that have odds of their own. Later ones share those.
	maxFieldOdds = 32
)

// memory is what the two ends of a link both know.
// Invariant: after each batch it is the same at both, but for the maps, which only an encoder has.
type memory struct {
	authors     []*author
	authorsByID map[clock.WriterID]*author
	// writers has all that have been named in any way, each with the change at which a causal context last named it.
	writers     []clock.Dot
	writersByID map[clock.WriterID]int

	fields    dictionary.Dictionary // a byte for the kind, then the path
	fieldOdds [maxFieldOdds]*fieldOdds
	time      int64  // of the last row
	lastKey   []byte // the start of the last new document's
	// bytes counts the authors and writers, which alone can grow large.
	bytes int

	odds linkOdds
}

func newEncoderMemory() *memory {
	return &memory{authorsByID: map[clock.WriterID]*author{}, writersByID: map[clock.WriterID]int{}}
}

// linkOdds is what has been learnt about the link's batches as a whole.
type linkOdds struct {
	forgets, hasGroup, isNewAuthor, isNewWriter arith.Flag
	gap                                         arith.Step
	spans, changes, nameLength, tag             arith.Count
	isOneChange, hasRows                        arith.Flag
	goesOn                                      [2]arith.Flag // a span of many changes, by whether a row is of its last

	// These two go by where a row stands in its span.
	seq, time [stands]arith.Step
	// first stands in for the field before a span's first row, and before a document's.
	first fieldOdds

	docs    docOdds
	context dotOdds
}

// fieldOdds is what has been learnt about one field's rows.
type fieldOdds struct {
	// About the row that follows.
	goesOn, sameDoc, asBefore arith.Flag
	nextField                 arith.Count
	next                      uint64

	noTag, sameTag, seqTag arith.Flag
	values                 valueOdds
	context                contextOdds
}

// author is what a link knows of a writer whose changes it carries.
type author struct {
	id          clock.WriterID
	number      int
	isForgotten bool // only at an encoder, until the next batch

	seq  clock.Seq // where its last span ended
	time int64     // of its last row; zero before the first
	tag  uint64
	// usual is the number of a writer that it often names, and lead is how many others it may name before that is replaced.
	usual, lead int
	// These are the last incarnation that it has spelt, with the writer's number.
	creator  int
	creation clock.Seq

	// Documents are numbered for each author apart, since each keeps to few. An item is the incarnation, then the key.
	docs  dictionary.Dictionary
	notes []notes // Invariant: one for each of docs.
	// contexts has the causal contexts that notes point to: each is a count, and then a writer's number and a change's for each dot.
	contexts []byte
}

func (a *author) bytes() int { return a.docs.Bytes() + notesBytes*len(a.notes) + len(a.contexts) }

// notes are about the fields of one document that its author has written last.
type notes [4]note

// note has a field's number plus one, or zero if it is unused. Above that it has the last count of a shard.
// For any other kind it has the last causal context: zero if that was empty, or else its offset plus one.
type note uint32

const (
	noteFieldMask = 2*dictionary.MaxItems - 1
	noteOfShard   = noteFieldMask + 1
	noteUnit      = 2 * noteOfShard
)

func (n note) value() uint64 { return uint64(n / noteUnit) }

// set keeps only the low bits of a count, which is then just a poor guess.
func (n *note) set(value uint64) { *n = *n%noteUnit + note(value)*noteUnit }

// find returns a field's note. If there was none, it takes the place of the oldest.
func (ns *notes) find(field note) (n *note, known bool) {
	for i := range ns {
		if ns[i]%noteUnit == field {
			return &ns[i], true
		}
	}
	copy(ns[1:], ns[:])
	ns[0] = field
	return &ns[0], false
}
