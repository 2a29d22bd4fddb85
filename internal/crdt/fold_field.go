package crdt

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// gathering takes in the entries of one plain field, from any number of layers and in any order, and keeps what a fold needs of them.
//
// An hour of shared keys leaves about forty entries for each that a fold keeps, and far more names. To [Join] them would build,
// compare and copy every one. Here a Removal's names are noted and forgotten, and a value or a total takes one short row.
type gathering struct {
	writers foldedWriters
	// Every entry must be in this incarnation, and no later than this.
	incarnation clock.Dot
	latest      int64

	number uint64 // counts the fields
	path   Path
	// values and totals have the latest entry in each slot.
	values    []gatheredValue
	totals    []gatheredTotal
	sum       *Entry      // the parent's
	names     []clock.Dot // of the values
	withdrawn []clock.Dot // what Removals name of their own writers'
	pending   []clock.Dot // the names that the cut does not cover
	// These say what it has met.
	hasObject, hasRemoval bool

	reader fieldReader
	// other is the last entry that the reader left, and contexts the room for its names.
	other    Entry
	contexts Contexts
}

type gatheredValue struct {
	clock.Dot
	time         int64
	text         string
	from, to     int // its names
	valuePointer uint32
	isObject     bool
	isOld        bool // it is the parent's
}

type gatheredTotal struct {
	clock.Dot
	tag     uint64
	time    int64
	detail  string
	earlier int32 // the same writer's total with the next lower tag, or -1
}

// foldedWriter is what a [Folding] says of one writer, and what the field in hand does.
type foldedWriter struct {
	id     clock.WriterID
	cut    clock.Seq
	inCuts clock.Seq // at most what its NewCuts cover
	closes uint64    // totals with a lower tag are closed
	// named is its last change that any entry names, in the field that has the number namedIn.
	named   clock.Seq
	namedIn uint64
	// value and total are its places among the field's, if those are its own. The total is that with the highest tag.
	value, total int32
}

// foldedWriters is a hash table of all those in a cut, at most a quarter full.
type foldedWriters []foldedWriter

func writersOf(at *Folding) foldedWriters {
	all := make(foldedWriters, 4<<bits.Len(uint(len(at.Cut))))
	for id, cut := range at.Cut {
		w := all.find(id)
		*w = foldedWriter{id: id, cut: cut}
		if at.NewCuts.Covers(clock.Dot{Writer: id, Seq: cut}) {
			w.inCuts = cut
		}
		if at.Closes[id] != Frozen {
			w.closes = at.Closes[id]
		}
	}
	return all
}

// find gives any other writer a free place, of which the cut covers nothing.
func (all foldedWriters) find(id clock.WriterID) *foldedWriter {
	for i := uint64(id) * 0x9e3779b97f4a7c15 >> 40; ; i++ {
		if w := &all[i&uint64(len(all)-1)]; w.id == id || w.id == 0 {
			return w
		}
	}
}

// startDocument follows a creation. The fold might pull back a timestamp that is later than it allows.
func (g *gathering) startDocument(creation *Entry, at *Folding) {
	if g.incarnation, g.latest = creation.Incarnation, math.MaxInt64; at.Time != 0 {
		g.latest = at.Time + clockSlack
	}
}

func (g *gathering) isPlain(e *Entry) bool {
	return e.Incarnation == g.incarnation && !e.Guarded && e.Time <= g.latest
}

func (g *gathering) startField(p Path) {
	g.number++
	g.path, g.values, g.totals, g.names, g.withdrawn = p, g.values[:0], g.totals[:0], g.names[:0], g.withdrawn[:0]
	g.sum, g.pending, g.hasObject, g.hasRemoval = nil, nil, false, false
}

// encodedList is what is left of one layer's entries for a document.
type encodedList struct {
	rest string
	path Path // of the first
}

// addList takes from a list the entries that are in the field. Like the rest, it reports false if it meets anything that is not plain.
func (g *gathering) addList(list *encodedList) bool {
	for list.rest != "" {
		e, size := &g.reader.entry, g.reader.read(list.rest)
		if size == 0 {
			if list.path = peekPath(list.rest); list.path != g.path {
				return list.path > g.path
			}
			e, size = g.readAny(list.rest)
		}
		if size == 0 || !g.isPlain(e) || !g.add(e, false) {
			return false
		}
		list.rest = list.rest[size:]
	}
	return true
}

// readAny returns a list's first entry and its size, which is zero if it is malformed.
func (g *gathering) readAny(list string) (_ *Entry, size int) {
	r := wire.NewReader(list)
	g.contexts.Reuse()
	if g.contexts.ReadEntry(r, &g.other); r.Err() != nil {
		return nil, 0
	}
	return &g.other, len(list) - r.Len()
}

func (g *gathering) addAll(field []Entry, isOld bool) bool {
	for i := range field {
		if e := &field[i]; isOld && isSum(e) && e.Tag == 0 {
			g.sum = e
		} else if !g.add(e, isOld) {
			return false
		}
	}
	return true
}

func (g *gathering) add(e *Entry, isOld bool) bool {
	if e.Kind == Removal {
		g.addRemoval(e)
		return isPlainRemoval(e)
	}
	w := g.writers.find(e.Writer)
	switch {
	case w.id == 0:
		return false
	case e.Kind == Shard:
		g.addTotal(w, e)
		return len(e.CausalContext) == 0
	}
	g.addValue(w, e, isOld)
	return e.Kind.class() == Value && e.Tag == 0
}

func (g *gathering) addRemoval(e *Entry) {
	g.hasRemoval = true
	g.note(e.CausalContext)
	if own := dotIn(e.CausalContext, e.Writer); own.Seq > 0 {
		g.withdrawn = append(g.withdrawn, own)
	}
}

// note takes names that count.
func (g *gathering) note(names []clock.Dot) {
	writers, number := g.writers, g.number
	for _, name := range names {
		w := writers.find(name.Writer)
		named := w.named
		if w.namedIn != number {
			named = 0
		}
		if w.named, w.namedIn = max(named, name.Seq), number; name.Seq > w.cut {
			g.pending = raise(g.pending, name)
		}
	}
}

func (g *gathering) valueOf(w *foldedWriter) *gatheredValue {
	if int(w.value) < len(g.values) && g.values[w.value].Writer == w.id {
		return &g.values[w.value]
	}
	return nil
}

func (g *gathering) addValue(w *foldedWriter, e *Entry, isOld bool) {
	g.hasObject = g.hasObject || e.Kind == Object
	v := g.valueOf(w)
	if v == nil {
		w.value, g.values = int32(len(g.values)), slices.Grow(g.values, 1)[:len(g.values)+1]
		v = &g.values[w.value]
	} else if v.Seq >= e.Seq {
		return
	}
	v.Dot, v.time, v.text, v.valuePointer = e.Dot(), e.Time, e.Value, e.ValuePointer
	v.isObject, v.isOld = e.Kind == Object, isOld
	v.from, g.names = len(g.names), append(g.names, e.CausalContext...)
	v.to = len(g.names)
}

// addTotal is quickest when a writer's tags rise.
func (g *gathering) addTotal(w *foldedWriter, e *Entry) {
	if int(w.total) >= len(g.totals) || g.totals[w.total].Writer != w.id {
		w.total = -1
	}
	g.totals = slices.Grow(g.totals, 1) // or else the link might move
	link := &w.total
	for *link >= 0 && g.totals[*link].tag > e.Tag {
		link = &g.totals[*link].earlier
	}
	if *link < 0 || g.totals[*link].tag < e.Tag {
		g.totals = append(g.totals, gatheredTotal{e.Dot(), e.Tag, e.Time, e.Value, *link})
		*link = int32(len(g.totals) - 1)
	} else if t := &g.totals[*link]; t.Seq < e.Seq {
		t.Seq, t.time, t.detail = e.Seq, e.Time, e.Value
	}
}

// appendUnnamed adds the values that no entry names, in slot order.
func (g *gathering) appendUnnamed(dst []Entry) []Entry {
	for _, own := range g.withdrawn {
		if v := g.valueOf(g.writers.find(own.Writer)); v != nil && v.Seq <= own.Seq {
			v.to = v.from // see [Prune]
		}
	}
	for i := range g.values {
		g.note(g.names[g.values[i].from:g.values[i].to])
	}
	start := len(dst)
	for i := range g.values {
		v := &g.values[i]
		if w := g.writers.find(v.Writer); w.namedIn != g.number || w.named < v.Seq {
			dst = append(dst, g.value(v))
		}
	}
	sortInField(dst[start:])
	return dst
}

// value has no causal context.
func (g *gathering) value(v *gatheredValue) Entry {
	e := Entry{Incarnation: g.incarnation, Path: g.path, Kind: Value, Writer: v.Writer, Seq: v.Seq, Time: v.time, Value: v.text, ValuePointer: v.valuePointer}
	if v.isObject {
		e.Kind = Object
	}
	return e
}

func (g *gathering) total(t *gatheredTotal) Entry {
	return Entry{Incarnation: g.incarnation, Path: g.path, Kind: Shard, Writer: t.Writer, Tag: t.tag, Seq: t.Seq, Time: t.time, Value: t.detail}
}

// sortInField puts entries of one field and kind in slot order.
func sortInField(entries []Entry) {
	if len(entries) > 1 {
		slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Tag, b.Tag)) })
	}
}
