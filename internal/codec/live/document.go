package live

import (
	"encoding/binary"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/ans"
)

// A document goes on the shelf of the first author that names it. A writer that keeps to its own few documents
// thus has short numbers for them, and one that all of them write is spelt just once for the link.

// A full shelf is replaced by an empty one. That is cheaper than tracking use, and what is busy soon comes back.
const (
	shelfBits     = 10
	maxShelfBytes = 64 << 10
	// An item is an incarnation, as two words, and then a key.
	incarnationBytes = 16
)

// shelf is some documents, end to end. It is only ever added to, so the rows of a chunk can go on pointing to one that has been replaced.
type shelf struct {
	owner int // the author's number
	text  []byte
	ends  []uint32
}

func (s *shelf) len() int {
	if s == nil {
		return 0
	}
	return len(s.ends)
}

func (s *shelf) bytes() int {
	if s == nil {
		return 0
	}
	return len(s.text) + len(s.ends)*docBytes
}

// doc is an incarnation of a key.
type doc struct {
	shelf  *shelf
	number int
}

func (d doc) item() []byte {
	start := uint32(0)
	if d.number > 0 {
		start = d.shelf.ends[d.number-1]
	}
	return d.shelf.text[start:d.shelf.ends[d.number]]
}

func (d doc) read() (incarnation clock.Dot, key string) {
	item := d.item()
	writer, seq := binary.LittleEndian.Uint64(item), binary.LittleEndian.Uint64(item[8:])
	return clock.Dot{Writer: clock.WriterID(writer), Seq: clock.Seq(seq)}, stringOf(item[incarnationBytes:])
}

// warmDocs loads the items of those that have a shelf.
func (x *coder) warmDocs(docs []doc) {
	var sum byte
	for _, d := range docs {
		if d.shelf != nil {
			sum += byte(d.shelf.ends[d.number])
		}
	}
	for _, d := range docs {
		if d.shelf != nil {
			item := d.item()
			sum += item[0] + item[len(item)-1]
		}
	}
	x.warmth += sum
}

// docOdds is what has been learnt about the documents that rows are in.
type docOdds struct {
	own, others            ans.Odds
	like                   ans.Odds
	keys                   spelling
	creator, age, creation ans.Odds
}

// knownDoc codes one that is on a shelf.
func (x *coder) knownDoc(r *row, isOwn bool) {
	from, odds := r.author.shelf, &x.odds.docs.own
	if !isOwn {
		owner := 0
		if !x.Decoding() {
			owner = r.doc.shelf.owner
		}
		if owner, ok := x.oneOf(len(x.authors), owner); ok {
			from, odds = x.authors[owner].shelf, &x.odds.docs.others
		}
	}
	number := x.Number(odds, uint64(r.doc.number))
	r.doc, x.failed = doc{from, int(number)}, x.failed || number >= uint64(from.len())
}

// newDoc codes a row's key and incarnation, and shelves them.
func (x *coder) newDoc(r *row) {
	key := x.newKey(r.author.shelf, r.key)
	incarnation := x.incarnation(r)
	x.keyBytes += len(key)
	if x.failed = x.failed || x.keyBytes > codec.MaxBatchBytes; x.failed {
		return
	}
	a := r.author
	if s := a.shelf; s == nil {
		a.shelf = &shelf{owner: a.number}
	} else if s.len() == 1<<shelfBits || len(s.text)+incarnationBytes+len(key) > maxShelfBytes {
		x.bytes, x.docs = x.bytes-s.bytes(), x.docs-s.len()
		a.shelf = &shelf{a.number, make([]byte, 0, min(len(s.text), maxShelfBytes)), make([]uint32, 0, s.len())}
	}
	s, before := a.shelf, a.shelf.bytes()
	s.text = binary.LittleEndian.AppendUint64(s.text, uint64(incarnation.Writer))
	s.text = append(binary.LittleEndian.AppendUint64(s.text, uint64(incarnation.Seq)), key...)
	s.ends = append(s.ends, uint32(len(s.text)))
	r.doc, x.bytes, x.docs = doc{s, s.len() - 1}, x.bytes+s.bytes()-before, x.docs+1
	if !x.Decoding() {
		x.index(r)
	}
}

// A new key is spelt like one of its author's last recentKeys. Until there are so many, up to keptKeyBytes of the link's last stand in.
const recentKeys, keptKeyBytes = 4, 256

// newKey's result lasts, in a decoder, only until the next string is coded.
func (x *coder) newKey(own *shelf, key string) string {
	recent := func(i int) (key string) {
		if i >= own.len() {
			return stringOf(x.lastKey)
		}
		_, key = doc{own, own.len() - 1 - i}.read()
		return key
	}
	const worthChoosing = 4 // bytes
	like, most := 0, 0
	for i := 0; i < recentKeys && !x.Decoding() && (i == 0 || most+worthChoosing <= x.lastKept); i++ {
		if shared := codec.SharedPrefix(recent(i), key); i == 0 || shared >= most+worthChoosing {
			like, most = i, shared
		}
	}
	x.lastKept = max(most, x.lastKept-1)
	like = int(x.Symbol(&x.odds.docs.like, byte(like)) % recentKeys)
	key = x.spell(&x.odds.docs.keys, recent(like), key, codec.MaxBatchBytes)
	x.lastKey = append(x.lastKey[:0], key[:min(len(key), keptKeyBytes)]...)
	return key
}

// Who made a new document's incarnation.
const (
	byItsAuthor = iota
	bySameCreator
	byOtherCreator
)

func (x *coder) incarnation(r *row) clock.Dot {
	a, made, odds := r.author, r.entry.Incarnation, &x.odds.docs
	by := byte(byOtherCreator)
	switch made.Writer {
	case a.id:
		by = byItsAuthor
	case x.writers[a.creator].Writer:
		by = bySameCreator
	}
	switch x.Symbol(&odds.creator, by) {
	case byItsAuthor:
		return clock.Dot{Writer: a.id, Seq: r.to - clock.Seq(x.Number(&odds.age, uint64(r.to-made.Seq)))}
	case byOtherCreator:
		if number, ok := x.writer(made.Writer); ok {
			a.creator = number
		}
	}
	a.creation += clock.Seq(x.Signed(&odds.creation, int64(made.Seq-a.creation)))
	return clock.Dot{Writer: x.writers[a.creator].Writer, Seq: a.creation}
}
