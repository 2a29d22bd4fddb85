package inplace

import (
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Epoch is what the packer and all receivers have in common.
type Epoch interface {
	// Find returns how many of its keys come before one.
	Find(key string) (place int, found bool)
	// Writers is a list by which a run can name them.
	Writers() []clock.WriterID
}

// Pack returns the rows that can be read in place, packed, and a span of the others. A key's rows stay together.
// If it can take none, or the span is malformed or out of order, it returns nil and the span.
func Pack(s crdt.Span, epoch Epoch) (packed []byte, rest crdt.Span) {
	room := rooms.Get().(*room)
	p := packer{room: room, head: head{Writer: s.Writer, From: s.From, To: s.To}}
	defer room.release()
	others, ok := p.divide(s.Rows, epoch)
	if !ok || len(p.docs) == 0 {
		return nil, s
	}
	p.keys, p.pace = len(p.docs), paceOf(p.rows, s.From, s.To)
	p.chooseShapes()
	p.chooseForms()
	if p.chooseWriters(epoch.Writers()); len(p.forms) > maxForms || len(p.writers) > maxWriters {
		return nil, s
	}
	p.namedAt = usualNamesOf(p.rows, p.writerNumbers)
	s.Rows, s.Outline = others, nil
	return p.encode(), s
}

type row struct {
	crdt.Entry
	field uint8
	form  int
	shape *shapeUse // nil for a shard
	word  *shapeUse // nil if it has few digits
}

type doc struct{ place, from, to int } // of rows

// room is the memory that one packing leaves for the next.
type room struct {
	rows   []row
	docs   []doc
	tokens []token
}

var rooms = sync.Pool{New: func() any { return new(room) }}

func (r *room) release() {
	clear(r.rows) // they would keep the span alive
	r.rows, r.docs, r.tokens = r.rows[:0], r.docs[:0], r.tokens[:0]
	rooms.Put(r)
}

type packer struct {
	*room
	head
	// writerNumbers count through the head's list of writers, and on through the epoch's.
	writerNumbers map[clock.WriterID]int
	repeatsPlaces bool       // often enough to pay the bit that this choice adds to each
	counts        [][]uint32 // of each code's symbols
}

// divide fills rows, docs and fields, and returns the rows that it leaves.
func (p *packer) divide(rows string, epoch Epoch) (others string, ok bool) {
	var rest []byte
	var contexts crdt.Contexts
	r := wire.NewReader(rows)
	for last := ""; r.Len() > 0; {
		start, first, ahead := len(rows)-r.Len(), len(p.rows), *r
		key := ahead.Text()
		if key <= last {
			return "", false
		}
		fits := key < crdt.SystemPrefix
		for ahead = *r; ahead.Len() > 0 && ahead.Text() == key; *r = ahead {
			var next row
			if contexts.ReadEntry(&ahead, &next.Entry); fits {
				fits = p.fits(p.rows[first:], &next.Entry)
				p.rows = append(p.rows, next)
			}
		}
		place := 0
		if last = key; fits {
			place, fits = epoch.Find(key)
		}
		if fits && place < maxPlace && p.findFields(p.rows[first:]) {
			p.docs = append(p.docs, doc{place, first, len(p.rows)})
		} else {
			p.rows, rest = slices.Delete(p.rows, first, len(p.rows)), append(rest, rows[start:len(rows)-r.Len()]...)
		}
	}
	return stringOf(rest), r.Err() == nil
}

// fits reports whether an entry can follow its key's earlier ones.
func (p *packer) fits(earlier []row, e *crdt.Entry) bool {
	if n := len(earlier); n > 0 {
		if last := &earlier[n-1].Entry; n == maxKeyRows || crdt.CompareSlot(last, e) >= 0 || last.Seq == e.Seq && last.Time != e.Time {
			return false
		}
	}
	belongs := e.Writer == p.Writer && e.Writer != 0 && p.From < e.Seq && e.Seq <= p.To
	return belongs && takes(e.Kind) && !e.Guarded && len(e.Value) <= maxValueBytes && len(e.CausalContext) <= maxDots
}

// findFields adds one key's fields to the head, unless they would be too many.
func (p *packer) findFields(rows []row) bool {
	known, at := len(p.fields), 0
	for i := range rows {
		r, tried := &rows[i], 0
		for ; tried < len(p.fields) && (p.fields[at].kind != r.Kind || p.fields[at].path != r.Path); tried++ {
			if at++; at == len(p.fields) { // fields tend to come in the same order
				at = 0
			}
		}
		if tried == maxFields {
			p.fields = p.fields[:known]
			return false
		}
		if tried == len(p.fields) {
			at, p.fields = tried, append(p.fields, field{path: r.Path, kind: r.Kind})
		}
		r.field = uint8(at)
	}
	return true
}

// shapeUse is a shape that may be worth a place in the head.
type shapeUse struct {
	shape
	rows   int
	symbol int // speltValue until it has one
}

// chooseShapes lists the shapes that occur twice. A value with many digits that recurs is a word, and is not cut.
func (p *packer) chooseShapes() {
	const wordDigits, wordRows = 5, 4
	uses := map[string]*shapeUse{}
	var text []byte
	note := func(field uint8, s shape) *shapeUse {
		text = s.appendText(append(text[:0], field))
		use := uses[string(text)]
		if use == nil {
			use = &shapeUse{shape: shape{slices.Clone(s.holes), s.tail}}
			uses[string(text)] = use
		}
		for i, h := range s.holes {
			use.holes[i].least = min(use.holes[i].least, h.least)
		}
		use.rows++
		return use
	}
	holes := make([]hole, maxNumbers)
	for i := range p.rows {
		r := &p.rows[i]
		if r.Kind == crdt.Shard {
			if _, _, ok := crdt.ParseShard(r.Value); ok {
				continue
			}
		}
		s, digits := cutAtDigits(r.Value, holes)
		if r.shape = note(r.field, s); digits >= wordDigits {
			r.word = note(r.field, shape{tail: r.Value})
		}
	}
	for i := range p.rows {
		r := &p.rows[i]
		if r.word != nil && r.word.rows >= wordRows {
			r.shape = r.word
		}
		if f, use := &p.fields[r.field], r.shape; use != nil && use.symbol == speltValue && use.rows > 1 && len(f.shapes) < maxShapes {
			use.symbol, f.shapes = firstShape+len(f.shapes), append(f.shapes, use.shape)
		}
	}
}

func (p *packer) chooseForms() {
	const tagRows = 16 // a tag with fewer is not worth its forms
	tags, lead := map[uint64]int{}, 0
	for i := range p.rows {
		r := &p.rows[i]
		if r.Tag != 0 {
			tags[r.Tag]++
		}
		if lead == 0 { // Boyer and Moore's majority vote
			p.usual = r.Incarnation
		}
		lead += 2*index(r.Incarnation == p.usual) - 1
	}
	numbers := map[form]int{}
	for _, d := range p.docs {
		for i := d.from; i < d.to; i++ {
			r := &p.rows[i]
			f := form{field: r.field, incarnation: givenIncarnation, namesIncarnation: slices.Contains(r.CausalContext, r.Incarnation), tag: r.Tag}
			f.dots = uint8(min(len(r.CausalContext)-index(f.namesIncarnation), manyDots))
			if r.Incarnation == p.usual {
				f.incarnation = usualIncarnation
			} else if i > d.from && r.Incarnation == p.rows[i-1].Incarnation {
				f.incarnation = sameIncarnation
			}
			if r.Tag != 0 && tags[r.Tag] < max(tagRows, len(p.rows)/256) {
				f.ownTag, f.tag = true, 0
			}
			var known bool
			if r.form, known = numbers[f]; !known {
				r.form, numbers[f], p.forms = len(p.forms), len(p.forms), append(p.forms, f)
			}
		}
	}
}

// chooseWriters gives the head those that the epoch lacks, and those that are named often enough to deserve short codes.
func (p *packer) chooseWriters(listed []clock.WriterID) {
	p.epochWriters, p.writerNumbers = len(listed), map[clock.WriterID]int{}
	var named []clock.WriterID
	uses, total := map[clock.WriterID]int{}, 0
	repeats, last := map[clock.WriterID]int{}, clock.WriterID(0)
	note := func(w clock.WriterID) {
		if w == last {
			repeats[w]++
		}
		last = w
		if uses[w]++; len(uses) > len(named) {
			named = append(named, w)
		}
		total++
	}
	for i := range p.rows {
		r := &p.rows[i]
		if p.forms[r.form].incarnation == givenIncarnation {
			note(r.Incarnation.Writer)
		}
		for _, d := range r.CausalContext {
			if d != r.Incarnation {
				note(d.Writer)
			}
		}
	}
	places, savedBits := map[clock.WriterID]int{}, 0
	for i, w := range listed {
		if n := uses[w]; 0 < n && n < max(16, total/64) {
			places[w] = i
			savedBits += repeats[w]*int(p.writerBits()) - n
		}
	}
	p.repeatsPlaces = savedBits > 0
	for _, w := range named {
		if _, ok := places[w]; !ok {
			p.writerNumbers[w], p.writers = len(p.writers), append(p.writers, w)
		}
	}
	for w, place := range places {
		p.writerNumbers[w] = len(p.writers) + place
	}
}
