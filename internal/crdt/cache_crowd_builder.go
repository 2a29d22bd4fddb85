package crdt

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// builder makes the next form of a crowd, which shares the tables that have not changed.
type builder struct {
	crowd
	thinned bool
	// numbers has each writer's number plus one, or zero. Like the rest it is scratch space.
	numbers clock.Memo[int]
	values  []valueRow
	names   []name
	totals  []totalRow
	text    []byte
}

var builders = sync.Pool{New: func() any { return new(builder) }}

func (b *builder) start(from *crowd) {
	if from == nil {
		return
	}
	b.crowd = crowd{slices.Clip(from.writers), from.order, slices.Clone(from.fields)}
	for n, w := range b.writers {
		*b.placeOf(w) = n + 1
	}
}

func (b *builder) release() {
	for _, w := range b.writers {
		*b.numbers.Get(w) = 0
	}
	b.crowd, b.thinned = crowd{}, false
	builders.Put(b)
}

func (b *builder) placeOf(w clock.WriterID) *int {
	if n := b.numbers.Get(w); n != nil {
		return n
	}
	return b.numbers.Add(w, 0)
}

// number gives one to a writer that has none. If they run out, the builder's work is thrown away.
func (b *builder) number(w clock.WriterID) uint16 {
	n := b.placeOf(w)
	if *n == 0 {
		b.writers = append(b.writers, w)
		*n = len(b.writers)
	}
	return uint16(*n - 1)
}

func (b *builder) compareWriters(m, n uint16) int { return cmp.Compare(b.writers[m], b.writers[n]) }

func (b *builder) finish() *crowd {
	if len(b.fields) == 0 {
		return nil
	}
	if len(b.order) < len(b.writers) {
		b.writers, b.order = slices.Clone(b.writers), append(make([]uint16, 0, len(b.writers)), b.order...)
		for n := len(b.order); n < len(b.writers); n++ {
			b.order = append(b.order, uint16(n))
		}
		slices.SortFunc(b.order, b.compareWriters)
	}
	return new(b.crowd)
}

// update adds to the tables the news that is for them. It returns the entries joined with the rest.
func (b *builder) update(entries, news []Entry) []Entry {
	if len(b.fields) == 0 {
		return Join(nil, entries, news)
	}
	var rest, left []Entry
	before := b.crowd // whose order has every writer of the tables that are not yet changed
	for lo, hi := 0, 0; lo < len(news); lo = hi {
		hi = fieldEnd(news, lo)
		field := news[lo:hi]
		switch i, found := b.find(&field[0]); {
		case !found:
			rest = append(rest, field...)
		case allFitATable(field):
			b.fields[i], rest = b.add(b.fields[i], field), appendSums(rest, field)
		default:
			left, rest = before.appendAll(left, b.fields[i]), append(rest, field...)
			b.fields = slices.Delete(b.fields, i, i+1)
		}
	}
	return Join(nil, entries, Join(nil, left, rest))
}

func appendSums(dst, field []Entry) []Entry {
	for i := range field {
		if isSum(&field[i]) {
			dst = append(dst, field[i])
		}
	}
	return dst
}

// gather starts a table for each field that has become crowded, and returns the other entries.
func (b *builder) gather(entries []Entry, fewest int) []Entry {
	var rest []Entry
	done := 0
	for lo, hi := 0, 0; lo < len(entries); lo = hi {
		hi = fieldEnd(entries, lo)
		field := entries[lo:hi]
		if len(field) < fewest || !allFitATable(field) {
			continue
		}
		if i, found := b.find(&field[0]); !found { // or else these are its sums
			empty := &table{field: Entry{Incarnation: field[0].Incarnation, Path: Path(strings.Clone(string(field[0].Path)))}}
			b.fields = slices.Insert(b.fields, i, b.add(empty, field))
			rest, done = appendSums(append(rest, entries[done:lo]...), field), hi
		}
	}
	if done == 0 {
		return entries
	}
	return append(rest, entries[done:]...)
}

// add returns a copy of a table with some more of its field's entries.
func (b *builder) add(t *table, field []Entry) *table {
	next := *t
	totals := sort.Search(len(field), func(i int) bool { return field[i].Kind == Shard })
	if totals > 0 {
		b.addValues(&next, field[:totals])
	}
	if totals < len(field) {
		b.addTotals(&next, field[totals:])
	}
	return &next
}

// addValues takes values and then Removals.
func (b *builder) addValues(t *table, entries []Entry) {
	b.values, b.text = append(b.values[:0], t.values...), append(b.text[:0], t.text...)
	b.names = b.names[:0]
	for i := range entries {
		if e := &entries[i]; e.Kind == Removal {
			b.addRemoval(e)
		} else {
			b.addValue(e)
		}
	}
	t.text, t.names = b.packText(), b.joinNames(t.names, b.names)
	t.values = slices.Clone(b.values)
}

func (b *builder) row(n uint16) *valueRow {
	if missing := int(n) + 1 - len(b.values); missing > 0 {
		b.values = append(b.values, make([]valueRow, missing)...)
	}
	return &b.values[n]
}

func (b *builder) addValue(e *Entry) {
	row := b.row(b.number(e.Writer))
	if uint32(e.Seq) < row.seq {
		return
	}
	row.kind, row.seq, row.time = e.Kind, uint32(e.Seq), e.Time
	row.at, row.length, b.text = uint32(len(b.text)), uint16(len(e.Value)), append(b.text, e.Value...)
	row.names = [maxRivalsNamed]uint32{}
	for k, named := range e.CausalContext {
		row.names[k], row.namesOf[k] = uint32(named.Seq), b.number(named.Writer)
	}
}

func (b *builder) addRemoval(e *Entry) {
	by := b.number(e.Writer)
	if row := b.row(by); uint32(e.Seq) >= row.removalSeq {
		row.removes, row.removalSeq, row.removalTime = true, uint32(e.Seq), e.Time
	}
	for _, named := range e.CausalContext {
		if n := (name{by, b.number(named.Writer), uint32(named.Seq)}); !b.dropIfIdle(n) {
			b.names = append(b.names, n)
		}
	}
}

// dropIfIdle reports whether a name is to be left out.
func (b *builder) dropIfIdle(n name) bool {
	isIdle := int(n.of) < len(b.values) && n.seq < b.values[n.of].seq
	b.thinned = b.thinned || isIdle
	return isIdle
}

// joinNames merges two lists that are in order, and leaves out the old ones that have become idle.
func (b *builder) joinNames(old, added []name) []name {
	names := make([]name, 0, len(old)+len(added))
	for _, n := range old {
		if b.dropIfIdle(n) {
			continue
		}
		for len(added) > 0 && cmp.Or(b.compareWriters(added[0].by, n.by), b.compareWriters(added[0].of, n.of)) < 0 {
			names, added = append(names, added[0]), added[1:]
		}
		if len(added) > 0 && added[0].by == n.by && added[0].of == n.of {
			n.seq, added = max(n.seq, added[0].seq), added[1:]
		}
		names = append(names, n)
	}
	return append(names, added...)
}

// packText leaves out the values that have been written over.
func (b *builder) packText() string {
	length := 0
	for i := range b.values {
		length += int(b.values[i].length)
	}
	var text strings.Builder
	text.Grow(length)
	for i := range b.values {
		row, at := &b.values[i], text.Len()
		text.Write(b.text[row.at:][:row.length])
		row.at = uint32(at)
	}
	return text.String()
}

func (b *builder) addTotals(t *table, shards []Entry) {
	totals, old := b.totals[:0], t.totals
	for i := range shards {
		e := &shards[i]
		if isSum(e) {
			continue
		}
		count, sum, _ := ParseShard(e.Value)
		row := totalRow{time: e.Time, sum: sum, count: uint32(count), tag: uint32(e.Tag), seq: uint32(e.Seq), writer: b.number(e.Writer)}
		at, found := slices.BinarySearchFunc(old, row, b.compareTotals)
		if totals, old = append(totals, old[:at]...), old[at:]; found {
			if old[0].seq > row.seq {
				row = old[0]
			}
			old = old[1:]
		}
		totals = append(totals, row)
	}
	t.totals, b.totals = slices.Concat(totals, old), totals
}

func (b *builder) compareTotals(x, y totalRow) int {
	return cmp.Or(b.compareWriters(x.writer, y.writer), cmp.Compare(x.tag, y.tag))
}
