package live

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec/ans"
)

const (
	// maxMemoryBytes bounds what one end of a link remembers between batches.
	maxMemoryBytes = 48 << 20
	// These are what is charged for an author, a writer, and a document besides its key.
	authorBytes, writerBytes, docBytes = 256, 48, 12
)

// memory is what the two ends of a link both know.
// Invariant: after each batch it is the same at both, but for the indexes, which only an encoder has.
type memory struct {
	authors []*author
	// writers has all that have been named in any way, each with the latest change at which a causal context has named it.
	writers []clock.Dot
	fields  fields
	time    int64  // of the last row
	lastKey []byte // the start of the last new document's
	docs    int    // on all shelves
	// bytes counts the authors and writers, which alone can grow large.
	bytes int
	odds  linkOdds

	authorsByID map[clock.WriterID]*author
	writerIndex []uint32 // see [memory.findWriter]
	docIndex    docIndex
	// lastKept is about how much new keys have lately kept of like ones. An encoder looks no further once it has found as good a one.
	lastKept int
}

func newEncoderMemory() *memory { return &memory{authorsByID: map[clock.WriterID]*author{}} }

// linkOdds is what has been learnt about the link's batches as a whole.
type linkOdds struct {
	forgotten, chunk, start, gap, changes ans.Odds
	firstField, nameLength                ans.Odds
	seq, time, tag                        ans.Odds
	moves, dotSeq                         ans.Odds
	docs                                  docOdds
}

// author is what a link knows of a writer whose changes it carries.
type author struct {
	id          clock.WriterID
	number      int
	isForgotten bool // only at an encoder, until the next batch

	seq  clock.Seq // where its last span ended
	time int64     // of its last row; zero before the first
	tag  uint64
	// These are the last incarnation that it has spelt, with the writer's number.
	creator  int
	creation clock.Seq

	shelf *shelf // nil until it names a new document
	notes []noteSet
	noted int // since notes last grew
}

func (a *author) bytes() int { return a.shelf.bytes() + len(a.notes)*noteSetBytes }
