// Package inplace packs a writer's edits to the documents of one epoch, in a form that its
// receiver can keep as it came, and read one key at a time.
//
// A key is named by its place among the epoch's keys. The rows of every 16 keys are a group,
// which needs only the run's head to be read: its codes are static Huffman codes, and what it
// predicts it predicts from the head or from its own rows. So to take a run in is to check
// it, and to note which places it has. No key is looked up, and no row is spelt out.
//
// Only plain edits of short values go this way. Package codec packs the rest of a run beside them.
// docs/formats/in-place.md has the format, and journal 195 the reasons.
package inplace

import (
	"fmt"
	"math"
	"math/bits"
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	groupKeys = 16

	// These bound what a read passes over on the way to its key.
	maxKeyRows    = 256
	maxValueBytes = 96
	maxDots       = 2048

	// These bound a head.
	maxFields  = 256
	maxForms   = 4096
	maxShapes  = 1024 // of one field
	maxWriters = 4096

	maxPlace = math.MaxInt32
)

// The codes. Several come in pairs, of which the second is for a busy key: one with over two rows.
const (
	codeGap    = 0 // two, by whether the gap before was short
	codeFirst  = 2 // the form of a key's first row; two, by the key before
	codeSeq    = 4 // two pairs, the second for a key's first row
	codeTime   = 8
	codeWriter = 9  // two, by a dot's role
	codeDotSeq = 11 // likewise
	codeDots   = 13
	codeGroup  = 14 // a group's length
	codeTag    = 15
	codeFields = 16
)

// Each field has these codes to itself.
const (
	fieldNext = iota // the form of the row that follows
	fieldShape
	fieldLength
	fieldByte
	fieldNumber // one for each number of a shape. A shard has a pair for its count, and one for its sum
	fieldCodes  = fieldNumber + maxNumbers
)

// A dot's roles.
const (
	asIncarnation = iota
	inContext
)

// A dot's writer is one of these symbols. Those of the head's list follow.
const (
	byPlace   = iota // in the epoch's list
	samePlace        // as the group's last that was
	firstListed
)

const shortGap = 32

// field is a path and a kind of entry.
type field struct {
	path   crdt.Path
	kind   crdt.Kind
	shapes []shape
}

// takes reports whether entries of a kind can be read in place. The others mean something to a judge, or to a
// search for deadlines, as soon as they arrive.
func takes(kind crdt.Kind) bool {
	return kind == crdt.Touch || crdt.Value <= kind && kind <= crdt.Reset
}

// form is all that some rows have in common.
type form struct {
	field       uint8
	incarnation uint8 // one of the three below
	// The causal context has the incarnation or not, and so many other dots. At manyDots, a number adds more.
	namesIncarnation bool
	dots             uint8
	ownTag           bool // the row gives its tag
	tag              uint64
}

const (
	usualIncarnation = iota
	sameIncarnation  // as the row before
	givenIncarnation

	manyDots = 3
)

// head is what all of a run's groups share.
type head struct {
	Writer   clock.WriterID
	From, To clock.Seq

	keys         int
	epochWriters int              // how many the epoch lists
	writers      []clock.WriterID // those that it does not, or that are named often
	namedAt      usualNames
	usual        clock.Dot // incarnation
	fields       []field
	forms        []form
	pace         pace
}

func (h *head) writerBits() uint { return uint(bits.Len(uint(max(h.epochWriters, 1) - 1))) }

// symbols is how many a code may have.
func (h *head) symbols(code int) int {
	ofField := (code - codeFields) % fieldCodes
	switch {
	case code == codeFirst, code == codeFirst+1, code >= codeFields && ofField == fieldNext:
		return 4 * len(h.forms)
	case code == codeWriter, code == codeWriter+1:
		return firstListed + len(h.writers)
	case ofField == fieldShape:
		return firstShape + len(h.fields[(code-codeFields)/fieldCodes].shapes)
	case ofField == fieldByte:
		return 256
	}
	return 2 * numberSymbols
}

func (h *head) append(b []byte) []byte {
	b = wire.AppendUvarint(clock.Dot{Writer: h.Writer, Seq: h.From}.Append(b), uint64(h.To-h.From))
	b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(h.keys)), uint64(h.epochWriters))
	b = wire.AppendUvarint(b, uint64(len(h.writers)))
	for _, w := range h.writers {
		b = wire.AppendUint64(b, uint64(w))
	}
	b = h.namedAt.append(b)
	b = wire.AppendUvarint(h.usual.Append(b), uint64(len(h.fields)))
	for _, f := range h.fields {
		b = wire.AppendUvarint(append(wire.AppendString(b, string(f.path)), byte(f.kind)), uint64(len(f.shapes)))
		for _, s := range f.shapes {
			b = s.append(b)
		}
	}
	b = wire.AppendUvarint(b, uint64(len(h.forms)))
	for _, f := range h.forms {
		b = append(b, f.field, f.incarnation|f.dots<<2|byte(index(f.namesIncarnation)<<4|index(f.ownTag)<<5))
		b = wire.AppendUvarint(b, f.tag)
	}
	return h.pace.append(b)
}

// count is [wire.Reader.Count], with a limit.
func count(r *wire.Reader, limit int) int {
	n := r.Count(1)
	if n > limit {
		r.Fail()
		return 0
	}
	return n
}

func readHead(r *wire.Reader) (h head) {
	from := clock.ReadDot(r)
	h.Writer, h.From, h.To = from.Writer, from.Seq, from.Seq+clock.Seq(r.Uvarint())
	h.keys, h.epochWriters = int(min(r.Uvarint(), maxPlace)), int(min(r.Uvarint(), maxPlace))
	h.writers = make([]clock.WriterID, count(r, maxWriters))
	for i := range h.writers {
		h.writers[i] = clock.WriterID(r.Uint64())
	}
	h.namedAt = readUsualNames(r)
	h.usual = clock.ReadDot(r)
	h.fields = make([]field, count(r, maxFields))
	for i := range h.fields {
		f := field{path: crdt.Path(r.Text()), kind: crdt.Kind(r.Byte()), shapes: make([]shape, count(r, maxShapes))}
		for j := range f.shapes {
			f.shapes[j] = readShape(r)
		}
		if h.fields[i] = f; !takes(f.kind) || !(&crdt.Entry{Path: f.path, Kind: f.kind}).WellFormed() {
			r.Fail()
		}
	}
	h.forms = make([]form, count(r, maxForms))
	for i := range h.forms {
		field, flags := r.Byte(), r.Byte()
		h.forms[i] = form{field, flags & 3, flags&16 != 0, flags >> 2 & 3, flags&32 != 0, r.Uvarint()}
		if int(field) >= len(h.fields) || flags&3 > givenIncarnation || flags >= 64 {
			r.Fail()
		}
	}
	if h.Writer == 0 || h.From >= h.To || h.keys == 0 || len(h.forms) == 0 {
		r.Fail()
	}
	h.pace = readPace(r, h.From, h.To)
	return h
}

// Run is what must be in memory to read a run: some kilobytes, and half a byte for each key. It never changes.
type Run struct {
	head
	codes []code
	// groups has one more at the end, for where the last ends.
	groups    []group
	headBytes int
}

type group struct {
	floor  uint32 // its places are at least this, and those of earlier groups are less
	offset uint32 // in the packed run
}

// Open reads the head of a packed run, and its places. It keeps none of the bytes. If they are from outside, [Run.Check] must follow.
func Open(packed []byte) (*Run, error) {
	outer := wire.NewReader(stringOf(packed))
	r := wire.NewReader(strings.Clone(outer.Text()))
	u := &Run{headBytes: r.Len(), head: readHead(r)}
	u.codes = make([]code, codeFields+fieldCodes*len(u.fields))
	for i := range u.codes {
		u.codes[i] = readCode(r, u.symbols(i))
	}
	lengths := bitReader{in: []byte(outer.Text())}
	groups := (u.keys + groupKeys - 1) / groupKeys
	if r.Done() != nil || outer.Err() != nil || groups > outer.Len() || len(packed) > math.MaxInt32 {
		return nil, errMalformed
	}
	u.groups = make([]group, groups+1)
	u.groups[0].offset = uint32(len(packed) - outer.Len())
	var room [groupKeys]uint32
	for i := range groups {
		at := u.groups[i].offset
		length, _ := lengths.number(&u.codes[codeGroup])
		places := u.readPlaces(&bitReader{in: packed[at:]}, i, room[:0])
		last := places[len(places)-1]
		if length == 0 || length > uint64(len(packed))-uint64(at) || last >= maxPlace {
			return nil, errMalformed
		}
		u.groups[i+1] = group{last + 1, at + uint32(length)}
	}
	if u.Bytes() != len(packed) {
		return nil, errMalformed
	}
	return u, nil
}

var errMalformed = fmt.Errorf("read a run in place: %w", wire.ErrMalformed)

// readPlaces reads the start of a group. A place that is out of range becomes maxPlace, as do all after it.
func (u *Run) readPlaces(in *bitReader, group int, places []uint32) []uint32 {
	next, wasShort := uint64(u.groups[group].floor), 0
	for range min(groupKeys, u.keys-group*groupKeys) {
		gap, _ := in.number(&u.codes[codeGap+wasShort])
		place := min(next+min(gap, maxPlace), maxPlace)
		places, next, wasShort = append(places, uint32(place)), place+1, index(gap < shortGap)
	}
	return places
}

// AppendPlaces adds the places of the run's keys, which rise. It needs the bytes that were opened.
func (u *Run) AppendPlaces(places []uint32, packed []byte) []uint32 {
	for i, g := range u.groups[:len(u.groups)-1] {
		places = u.readPlaces(&bitReader{in: packed[g.offset:]}, i, places)
	}
	return places
}

// Keys is how many the run has.
func (u *Run) Keys() int { return u.keys }

// End is one more than its last place.
func (u *Run) End() int { return int(u.groups[len(u.groups)-1].floor) }

// Bytes is its length, packed.
func (u *Run) Bytes() int { return int(u.groups[len(u.groups)-1].offset) }

// MemBytes is roughly the memory that it takes.
func (u *Run) MemBytes() int {
	const perHeadByte = 16
	return perHeadByte*u.headBytes + 4*len(u.namedAt) + len(u.codes)*int(unsafe.Sizeof(code{})) + len(u.groups)*int(unsafe.Sizeof(group{}))
}

// Fields returns an entry for each path and kind that the run writes, with nothing else set.
func (u *Run) Fields() []crdt.Entry {
	entries := make([]crdt.Entry, len(u.fields))
	for i, f := range u.fields {
		entries[i] = crdt.Entry{Path: f.path, Kind: f.kind}
	}
	return entries
}

func index(b bool) int {
	if b {
		return 1
	}
	return 0
}

// stringOf does not copy. The bytes must not change while the string is in use.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
