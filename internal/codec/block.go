package codec

import (
	"math"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// maxFieldOdds bounds the fields that have odds of their own. Later ones share the last.
const maxFieldOdds = 64

type row struct {
	key string
	crdt.Entry
}

// block codes some rows of a run, in either direction. Each of its methods
// takes a row that an encoder has filled in, and a decoder fills in.
type block struct {
	*arith.Coder
	*blockBuffers
	run     crdt.Span
	version byte
	// room is how many more bytes of rows a decoder may make. It is charged before
	// anything is allocated, and is negative once the block has proved malformed.
	room int

	keyText, valueText text
	made               arena
	given              shape // of the string that is being encoded

	fields     []*field
	fieldIndex map[fieldName]int // only an encoder's
	fieldOdds  []*fieldOdds
	pathLength arith.Number

	keys     stringOdds
	list     *keyList // nil unless the run has one
	isListed arith.Flag
	// density is how many rows recent documents have had, times about 16.
	density      int
	areas        [2]areaOdds
	incarnations dotOdds
	creations    queueOdds
	context      dotOdds
	txns         txnOdds
	// The writers that incarnations and causal contexts have named.
	writers     []namedWriter
	writerIndex map[clock.WriterID]int // only an encoder's
}

// areaOdds is for the keys where documents have few rows, or many. A writer only
// visits the one and is busy in the other, and a table cannot follow that by itself.
type areaOdds struct {
	firstField arith.Number
	seqs       [2]seqOdds // for a document's later rows, and for its first
}

const busyDensity, maxDensity = 40, 64

func (b *block) area() int { return index(b.density >= busyDensity) }

// blockBuffers are worth keeping from one block to the next.
type blockBuffers struct {
	rows         []row
	order, spare []place
	millis       []int64
	spelt        []byte
	dots         []clock.Dot // backs a decoder's causal contexts
}

var spareBuffers = sync.Pool{New: func() any { return new(blockBuffers) }}

func newBlock(c *arith.Coder, run crdt.Span) *block {
	b := &block{Coder: c, blockBuffers: spareBuffers.Get().(*blockBuffers), run: run, room: math.MaxInt}
	if !c.Decoding() {
		b.fieldIndex, b.writerIndex = map[fieldName]int{}, map[clock.WriterID]int{}
		b.txns.metIndex, b.txns.records.formIndex = map[uint64]int{}, map[string]int{}
	}
	return b
}

func (b *block) release() {
	clear(b.rows)
	b.rows, b.dots = b.rows[:0], b.dots[:0]
	spareBuffers.Put(b.blockBuffers)
}

func (b *block) fail() { b.room = -1 }

// fits reports whether a row keeps the invariants of the run.
func (b *block) fits(r *row) bool {
	return r.Writer == b.run.Writer && b.run.From < r.Seq && r.Seq <= b.run.To && r.WellFormed()
}

// fieldName is all that the rows of one field have in common.
type fieldName struct {
	path    crdt.Path
	kind    crdt.Kind
	guarded bool
}

type field struct {
	fieldName
	*fieldOdds
}

// fieldOdds is what has been learnt about one field's rows.
type fieldOdds struct {
	// About the row that follows.
	endsKey   arith.Flag
	nextField arith.Number

	sameIncarnation, sameSeq [2]arith.Flag // as the previous row's, by whether the key is new
	seqs                     queueOdds
	values                   valueOdds

	tag             uint64
	sameTag, seqTag arith.Flag
	otherTag        arith.Number

	inTxn guardedOdds

	contextSize      [2]arith.Number // by whether the previous row had any
	namesIncarnation [2]arith.Flag   // by whether the previous dot did
}

func (b *block) code() {
	last, lastOdds := &row{Entry: crdt.Entry{Seq: b.run.To}}, new(fieldOdds)
	for i := 0; i < len(b.rows) && b.room >= 0; i++ {
		r := &b.rows[i]
		newKey, next := b.Flag(&lastOdds.endsKey, r.key != last.key), &lastOdds.nextField
		if newKey {
			b.density -= b.density >> 4
			b.txns.onKey = b.txns.onKey[:0]
			if next = &b.areas[b.area()].firstField; !b.txnKey(r) {
				r.key = b.rowKey(last.key, r.key)
			}
		} else {
			r.key = last.key
		}
		f := b.field(next, r)
		r.Writer = b.run.Writer
		if r.Guarded {
			b.guarded(f, i, last)
		} else {
			b.incarnation(f, newKey, last, r)
			b.seq(f, newKey, last, r)
			b.tag(f, r)
			b.value(&f.values, r)
			b.causalContext(f, last, r)
		}
		b.room -= len(r.key) + len(r.Path) + len(r.Value)
		last, lastOdds = r, f
		b.density = min(b.density+1, maxDensity)
	}
	if b.room >= 0 {
		b.times()
	}
}

// index turns a condition into a choice between two sets of odds.
func index(second bool) int {
	if second {
		return 1
	}
	return 0
}

// field codes a row's path, kind and guard: by number, or in full if they are new.
func (b *block) field(odds *arith.Number, r *row) *fieldOdds {
	name := fieldName{r.Path, r.Kind, r.Guarded}
	n := b.Number(odds, uint64(b.fieldIndex[name]))
	if n == 0 || n > uint64(len(b.fields)) {
		name.kind = crdt.Kind(b.Bits(4, uint64(name.kind)))
		name.guarded = b.Bits(1, uint64(index(name.guarded))) != 0
		name.path = crdt.Path(b.literal(&b.valueText, &b.pathLength, string(name.path)))
		if len(b.fieldOdds) < maxFieldOdds {
			b.fieldOdds = append(b.fieldOdds, new(fieldOdds))
		}
		b.fields = append(b.fields, &field{name, b.fieldOdds[len(b.fieldOdds)-1]})
		n = uint64(len(b.fields))
		if !b.Decoding() {
			b.fieldIndex[name] = len(b.fields)
		}
	}
	f := b.fields[n-1]
	r.Path, r.Kind, r.Guarded = f.path, f.kind, f.guarded
	return f.fieldOdds
}

func (b *block) tag(f *fieldOdds, r *row) {
	switch {
	case b.Flag(&f.sameTag, r.Tag == f.tag):
		r.Tag = f.tag
	case b.Flag(&f.seqTag, r.Tag == uint64(r.Seq)):
		r.Tag = uint64(r.Seq)
	default:
		r.Tag = b.Number(&f.otherTag, r.Tag)
		f.tag = r.Tag
	}
}
