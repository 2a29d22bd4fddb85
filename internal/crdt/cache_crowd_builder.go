package crdt

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// builder makes the next form of a crowd, which shares the tables that have not changed. It takes entries in any order.
type builder struct {
	crowd
	thinned bool
	// drafts has one for each of the fields, or nil if that has not changed.
	drafts []*tableDraft
	// numbers has each writer's number plus one, or zero. Like the spare drafts it is scratch space.
	numbers clock.Memo[int]
	spare   []*tableDraft
	sorted  []totalRow
	starts  []int32
}

// tableDraft is what is to change in a table.
type tableDraft struct {
	// values and text start as copies of the table's, once it hasValues.
	hasValues bool
	values    []valueRow
	text      []byte
	// These are only the new ones, as they came.
	names  []name
	totals []totalRow
}

var builders = sync.Pool{New: func() any { return new(builder) }}

func (b *builder) start(from *crowd) {
	if from == nil {
		return
	}
	b.crowd = crowd{slices.Clip(from.writers), from.order, slices.Clone(from.fields)}
	b.drafts = append(b.drafts, make([]*tableDraft, len(b.fields))...)
	for n, w := range b.writers {
		*b.placeOf(w) = n + 1
	}
}

func (b *builder) release() {
	for _, w := range b.writers {
		*b.numbers.Get(w) = 0
	}
	clear(b.drafts)
	const mostSpare = 16
	b.crowd, b.thinned, b.drafts, b.spare = crowd{}, false, b.drafts[:0], slices.Delete(b.spare, min(len(b.spare), mostSpare), len(b.spare))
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
	b.orderWriters()
	for i := range b.fields {
		b.seal(i)
	}
	return new(b.crowd)
}

func (b *builder) orderWriters() {
	if len(b.order) == len(b.writers) {
		return
	}
	added := make([]uint16, 0, len(b.writers)-len(b.order))
	for n := len(b.order); n < len(b.writers); n++ {
		added = append(added, uint16(n))
	}
	slices.SortFunc(added, b.compareWriters)
	b.writers, b.order = slices.Clone(b.writers), mergeRows(b.order, added, b.compareWriters, func(m, _ uint16) uint16 { return m })
}

// mergeRows merges two lists that are in order, and joins the rows that are equal. The old one has no two such.
func mergeRows[Row any](old, added []Row, compare func(x, y Row) int, join func(x, y Row) Row) []Row {
	all := make([]Row, 0, len(old)+len(added))
	for _, row := range added {
		if last := len(all) - 1; last >= 0 && compare(all[last], row) == 0 {
			all[last] = join(all[last], row)
			continue
		}
		if len(old) > 0 {
			at, found := slices.BinarySearchFunc(old, row, compare)
			if all, old = append(all, old[:at]...), old[at:]; found {
				row, old = join(old[0], row), old[1:]
			}
		}
		all = append(all, row)
	}
	if all = append(all, old...); cap(all) > len(all)+len(all)/4 {
		return slices.Clone(all)
	}
	return all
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
			b.addField(i, field)
			rest = appendSums(rest, field)
		default:
			left, rest = before.appendAll(left, b.fields[i]), append(rest, field...)
			b.fields, b.drafts = slices.Delete(b.fields, i, i+1), slices.Delete(b.drafts, i, i+1)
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
			b.startTable(i, field)
			rest, done = appendSums(append(rest, entries[done:lo]...), field), hi
		}
	}
	if done == 0 {
		return entries
	}
	return append(rest, entries[done:]...)
}

// startTable makes the ith table, of some entries.
func (b *builder) startTable(i int, field []Entry) {
	empty := &table{field: Entry{Incarnation: field[0].Incarnation, Path: Path(strings.Clone(string(field[0].Path)))}}
	b.fields, b.drafts = slices.Insert(b.fields, i, empty), slices.Insert(b.drafts, i, nil)
	b.addField(i, field)
}

func (b *builder) addField(i int, field []Entry) {
	for k := range field {
		if e := &field[k]; !isSum(e) {
			b.add(i, e)
		}
	}
}

// add gives the ith table an entry that fits it.
func (b *builder) add(i int, e *Entry) {
	d := b.draftOf(i)
	if e.Kind == Shard {
		count, sum, _ := ParseShard(e.Value)
		d.totals = append(d.totals, totalRow{time: e.Time, sum: sum, count: uint32(count), tag: uint32(e.Tag), seq: uint32(e.Seq), writer: b.number(e.Writer)})
		return
	}
	if !d.hasValues {
		d.hasValues, d.values, d.text = true, append(d.values, b.fields[i].values...), append(d.text, b.fields[i].text...)
	}
	if e.Kind == Removal {
		b.addRemoval(d, e)
	} else {
		b.addValue(d, e)
	}
}

func (b *builder) draftOf(i int) *tableDraft {
	if b.drafts[i] != nil {
		return b.drafts[i]
	}
	if last := len(b.spare) - 1; last >= 0 {
		b.drafts[i], b.spare = b.spare[last], b.spare[:last]
	} else {
		b.drafts[i] = new(tableDraft)
	}
	return b.drafts[i]
}

func (d *tableDraft) row(n uint16) *valueRow {
	if missing := int(n) + 1 - len(d.values); missing > 0 {
		d.values = append(d.values, make([]valueRow, missing)...)
	}
	return &d.values[n]
}

func (b *builder) addValue(d *tableDraft, e *Entry) {
	row := d.row(b.number(e.Writer))
	if uint32(e.Seq) < row.seq {
		return
	}
	row.kind, row.seq, row.time = e.Kind, uint32(e.Seq), e.Time
	row.at, row.length, d.text = uint32(len(d.text)), uint16(len(e.Value)), append(d.text, e.Value...)
	row.names = [maxRivalsNamed]uint32{}
	for k, named := range e.CausalContext {
		row.names[k], row.namesOf[k] = uint32(named.Seq), b.number(named.Writer)
	}
}

func (b *builder) addRemoval(d *tableDraft, e *Entry) {
	by := b.number(e.Writer)
	if row := d.row(by); uint32(e.Seq) >= row.removalSeq {
		row.removes, row.removalSeq, row.removalTime = true, uint32(e.Seq), e.Time
	}
	for _, named := range e.CausalContext {
		if n := (name{by, b.number(named.Writer), uint32(named.Seq)}); d.isIdle(n) {
			b.thinned = true
		} else {
			d.names = append(d.names, n)
		}
	}
}

func (d *tableDraft) isIdle(n name) bool {
	return int(n.of) < len(d.values) && n.seq < d.values[n.of].seq
}

// seal replaces the ith table with its next form, if it has changed.
func (b *builder) seal(i int) {
	d, next := b.drafts[i], *b.fields[i]
	if d == nil {
		return
	}
	if d.hasValues {
		next.text, next.names = d.packText(), b.joinNames(d, next.names)
		next.values = slices.Clone(d.values)
	}
	if len(d.totals) > 0 {
		next.totals = mergeRows(next.totals, b.inSlotOrder(d.totals), b.compareTotals, laterTotal)
	}
	*d = tableDraft{values: d.values[:0], text: d.text[:0], names: d.names[:0], totals: d.totals[:0]}
	b.fields[i], b.drafts[i], b.spare = &next, nil, append(b.spare, d)
}

// joinNames adds a draft's to the old ones, and leaves out those that have become idle.
func (b *builder) joinNames(d *tableDraft, old []name) []name {
	count := len(old) + len(d.names)
	old, d.names = slices.DeleteFunc(slices.Clone(old), d.isIdle), slices.DeleteFunc(d.names, d.isIdle)
	b.thinned = b.thinned || len(old)+len(d.names) < count
	slices.SortFunc(d.names, b.compareNames)
	return mergeRows(old, d.names, b.compareNames, func(x, y name) name { return name{x.by, x.of, max(x.seq, y.seq)} })
}

func (b *builder) compareNames(x, y name) int {
	if x.by != y.by {
		return b.compareWriters(x.by, y.by)
	}
	return b.compareWriters(x.of, y.of)
}

// packText leaves out the values that have been written over.
func (d *tableDraft) packText() string {
	length := 0
	for i := range d.values {
		length += int(d.values[i].length)
	}
	var text strings.Builder
	text.Grow(length)
	for i := range d.values {
		row, at := &d.values[i], text.Len()
		text.Write(d.text[row.at:][:row.length])
		row.at = uint32(at)
	}
	return text.String()
}

// inSlotOrder deals totals out among their writers. A load has thousands, and to compare them would be a sixth of its work.
func (b *builder) inSlotOrder(totals []totalRow) []totalRow {
	starts := append(b.starts[:0], make([]int32, len(b.writers))...)
	for i := range totals {
		starts[totals[i].writer]++
	}
	next := int32(0)
	for _, n := range b.order {
		starts[n], next = next, next+starts[n]
	}
	sorted := append(b.sorted[:0], make([]totalRow, len(totals))...)
	for _, row := range totals {
		sorted[starts[row.writer]] = row
		starts[row.writer]++
	}
	start := int32(0)
	for _, n := range b.order {
		if own := sorted[start:starts[n]]; len(own) > 1 {
			slices.SortFunc(own, func(x, y totalRow) int { return cmp.Compare(x.tag, y.tag) })
		}
		start = starts[n]
	}
	b.starts, b.sorted = starts, sorted
	return sorted
}

func (b *builder) compareTotals(x, y totalRow) int {
	if x.writer != y.writer {
		return b.compareWriters(x.writer, y.writer)
	}
	return cmp.Compare(x.tag, y.tag)
}

func laterTotal(x, y totalRow) totalRow {
	if x.seq > y.seq {
		return x
	}
	return y
}
