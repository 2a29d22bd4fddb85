package crdt

import (
	"math"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// shortCut folds a document in one pass: see [Folder]. It applies if the document has one incarnation, with nothing
// but its creation and its fields, and each field is an object, or rival values, or a counter that was never set again.
type shortCut struct {
	at      *Folding
	writers clock.Memo[foldedWriter]
	drops   bool

	out       []Entry
	digest    digester
	unsettled bool

	field       []*Entry
	fields      uint64 // counts those with rival values
	scope, text []byte
}

// foldedWriter is what a [Folding] says of one writer.
type foldedWriter struct {
	parent, cut clock.Seq
	inCuts      clock.Seq // at most what its NewCuts cover
	closes      uint64    // totals with a lower tag are closed
	backlog     Backlog
	// named is its last change that any entry names, in the field that [shortCut.fields] counted as namedIn.
	named   clock.Seq
	namedIn uint64
}

func (f *shortCut) writer(w clock.WriterID) *foldedWriter {
	if known := f.writers.Get(w); known != nil {
		return known
	}
	known := foldedWriter{parent: f.at.Parent[w], cut: f.at.Cut[w]}
	if f.at.NewCuts.Covers(clock.Dot{Writer: w, Seq: known.cut}) {
		known.inCuts = known.cut
	}
	if f.at.Closes[w] != Frozen {
		known.closes = f.at.Closes[w]
	}
	for _, known.backlog = range f.at.Backlogs[w] { // a fold has one at most
	}
	return f.writers.Add(w, known)
}

func (f *Folder) foldPlain(key string, old, changes []Entry, at *Folding, load func(valuePointer uint32) (string, error)) (_ Folded, ok bool) {
	s, beaten := &f.short, len(at.Lapses.beaten)
	if s.at != at {
		*s = shortCut{at: at, drops: len(at.Backlogs) > 0}
	}
	s.digest, s.unsettled = digester{load: load}, false
	if strings.HasPrefix(key, SystemPrefix) || !s.fold(key, old, changes) || s.digest.err != nil {
		if at.Lapses.beaten = at.Lapses.beaten[:beaten]; len(old)+len(changes) > BulkyEntries {
			*s = shortCut{} // the long way needs the room
		}
		return Folded{}, false
	}
	return Folded{s.out, s.digest.sum, s.unsettled || hasManyTotals(s.out)}, true
}

func (f *shortCut) fold(key string, old, changes []Entry) bool {
	f.scope = slices.Grow(wire.AppendString(f.scope[:0], key), 256)
	first := &old
	if len(old) == 0 && len(changes) > 0 {
		first = &changes
		f.digest.existence(add, f.scope, 0)
	}
	if len(*first) == 0 {
		return false
	}
	creation := &(*first)[0]
	if creation.Kind != Create || isBacking(creation) || len(creation.CausalContext) > 0 || !f.arePlain(old, creation) || !f.arePlain(changes, creation) {
		return false
	}
	f.out, *first = append(f.out[:0], *creation), (*first)[1:]
	for len(old)+len(changes) > 0 {
		var was, edits []Entry
		if len(changes) == 0 || len(old) > 0 && old[0].Path < changes[0].Path {
			was, old = cutField(old)
		} else if edits, changes = cutField(changes); len(old) > 0 && old[0].Path == edits[0].Path {
			was, old = cutField(old)
		} else if len(old) > 0 && old[0].Path.within(edits[0].Path) {
			return false // its members have made it an object already, and the digest has that
		}
		at := len(f.out)
		if !f.foldField(was, edits) || !mayFollow(&f.out[at-1], f.out[at].Path, was == nil) {
			return false
		}
	}
	return true
}

// mayFollow reports whether a field shows just as it is, after the last entry of the one before. A new one must bring no object into being.
func mayFollow(last *Entry, p Path, isNew bool) bool {
	if p == "" || last.Kind != Object && last.Kind != Create && len(p) > len(last.Path) && p[len(last.Path)] == 0 && p.within(last.Path) {
		return false
	}
	return !isNew || last.Path.within(p[:max(0, strings.LastIndexByte(string(p), 0))])
}

// arePlain reports whether the entries are in the creation's incarnation, belong
// to no transaction, and have no timestamp that the fold might pull back.
func (f *shortCut) arePlain(entries []Entry, creation *Entry) bool {
	limit := int64(math.MaxInt64)
	if f.at.Time != 0 {
		limit = f.at.Time + clockSlack
	}
	for i := range entries {
		if e := &entries[i]; e.Incarnation != creation.Incarnation || e.Guarded || e.Time > limit {
			return false
		}
	}
	return creation.Incarnation.Writer != 0
}

// cutField takes the leading entries that share a path.
func cutField(entries []Entry) (field, rest []Entry) {
	n := 1
	for n < len(entries) && entries[n].Path == entries[0].Path {
		n++
	}
	return entries[:n], entries[n:]
}

// foldField folds the edits to a field into what it was. If it reports that the short cut applies, it has added some entry.
func (f *shortCut) foldField(was, edits []Entry) bool {
	switch {
	case len(edits) == 0 && len(was) == 1 && was[0].Kind.class() == Value:
		f.out = append(f.out, was[0])
		return len(was[0].CausalContext) == 0
	case len(was) == 0 && len(edits) == 1 && edits[0].Kind == Object:
		f.out = append(f.out, edits[0])
		f.digest.leaf(add, f.scope, &leaf{path: edits[0].Path, text: "{}"})
		return len(edits[0].CausalContext) == 0
	case !f.join(was, edits):
		return false
	case f.field[len(f.field)-1].Kind == Shard:
		return f.foldCounter(was, len(edits) > 0)
	}
	return f.foldValues(was)
}

// join is [Join] for one field, into f.field. It gives up where two removals would have to become one.
func (f *shortCut) join(a, b []Entry) bool {
	f.field = f.field[:0]
	for i := range a {
		e := &a[i]
		for ; len(b) > 0 && precedesInField(&b[0], e); b = b[1:] {
			f.field = append(f.field, &b[0])
		}
		if len(b) > 0 && !precedesInField(e, &b[0]) {
			if e.Kind == Removal || e.Seq > b[0].Seq {
				return false
			}
			continue
		}
		f.field = append(f.field, e)
	}
	for i := range b {
		f.field = append(f.field, &b[i])
	}
	return true
}

func precedesInField(a, b *Entry) bool {
	if x, y := a.Kind.class(), b.Kind.class(); x != y {
		return x < y
	}
	return a.Writer < b.Writer || a.Writer == b.Writer && a.Tag < b.Tag
}

// foldValues keeps the values that no other entry names, but for those that the fold drops.
func (f *shortCut) foldValues(was []Entry) bool {
	var shown, winner *Entry
	for i := range was {
		e := &was[i]
		isNamed := func(other Entry) bool { return covers(e.CausalContext, other.Dot()) }
		if e.Kind != Value && e.Kind != Removal || len(e.CausalContext) > 0 && slices.ContainsFunc(was, isNamed) {
			return false
		}
		if e.Kind == Value && later(e, shown) {
			shown = e
		}
	}
	values, pending, ok := f.unnamed()
	for _, e := range values {
		if later(e, winner) {
			winner = e
		}
	}
	if !ok || winner == nil || shown == nil && len(was) > 0 {
		return false
	}
	for _, e := range values {
		isConflict := e != winner && (e.Value == "" || !jsonvalue.Same(winner.Value, e.Value))
		if f.drops && e != winner && (isConflict || len(values) > maxRivalsNamed) && f.mayDrop(e) {
			f.at.Lapses.beaten = append(f.at.Lapses.beaten, Conflict{Path: e.Path, Value: e.Value, Dot: e.Dot(), Time: e.Time, Incarnation: e.Incarnation, Winner: winner.Writer})
			continue
		}
		f.out, f.unsettled = append(f.out, *e), f.unsettled || isConflict
		f.out[len(f.out)-1].CausalContext = nil
	}
	if len(pending) > 0 {
		f.out = append(f.out, Entry{Incarnation: winner.Incarnation, Path: winner.Path, Kind: Removal, CausalContext: pending})
	}
	if shown == nil || shown.Value != winner.Value || shown.ValuePointer != winner.ValuePointer {
		f.digestValue(subtract, shown)
		f.digestValue(add, winner)
	}
	return true
}

func (f *shortCut) digestValue(sign uint64, e *Entry) {
	if e != nil {
		f.digest.leaf(sign, f.scope, &leaf{path: e.Path, text: e.Value, valuePointer: e.ValuePointer})
	}
}

func (f *shortCut) mayDrop(e *Entry) bool {
	w := f.writer(e.Writer)
	return e.Value != "" && w.backlog.has(e) && (e.Seq > w.parent || isShort(e))
}

// unnamed returns the values in f.field that no entry there names, and the names that the cut does not cover.
func (f *shortCut) unnamed() (values []*Entry, pending []clock.Dot, ok bool) {
	count := 0
	for _, e := range f.field {
		if e.Kind == Value && e.Writer != 0 {
			count++
		} else if e.Kind != Removal || isSparing(e) {
			return nil, nil, false
		}
	}
	values, removals := f.field[:count], f.field[count:]
	f.fields++
	for _, e := range f.field {
		if e.Tag != 0 || count == 0 {
			return nil, nil, false
		}
		for len(removals) > 0 && removals[0].Writer < e.Writer {
			removals = removals[1:]
		}
		if e.Kind == Value && len(removals) > 0 && removals[0].Writer == e.Writer && covers(removals[0].CausalContext, e.Dot()) {
			continue // see [Prune]
		}
		for _, m := range e.CausalContext {
			w := f.writer(m.Writer)
			if w.namedIn != f.fields {
				w.named, w.namedIn = 0, f.fields
			}
			if w.named = max(w.named, m.Seq); m.Seq > w.cut {
				pending = raise(pending, m)
			}
		}
	}
	kept := values[:0]
	for _, e := range values {
		if w := f.writer(e.Writer); w.namedIn != f.fields || w.named < e.Seq {
			kept = append(kept, e)
		}
	}
	return kept, pending, true
}

// foldCounter adds the closed totals into the sum.
func (f *shortCut) foldCounter(was []Entry, edited bool) bool {
	var start amount
	first, totals := f.field[0], f.field
	if first.Kind != Shard {
		n, isInteger := integer(first.Value)
		if first.Kind != Value || !isInteger || len(first.CausalContext) > 0 || len(was) > 0 && first != &was[0] {
			return false
		}
		start, totals, f.out = oneIncrement(n), totals[1:], append(f.out, *first)
	}
	sum, sumAt, after := Entry{Incarnation: first.Incarnation, Path: first.Path, Kind: Shard}, len(f.out), start
	var added amount
	for _, e := range totals {
		increments := plainTotal(e)
		if increments.count == 0 {
			return false
		}
		w := f.writer(e.Writer)
		if after = after.plus(increments); e.Writer != 0 && e.Tag >= w.closes {
			f.out = append(f.out, *e)
			continue
		}
		added, sum.Time = added.plus(increments), max(sum.Time, e.Time)
		for _, named := range e.CausalContext { // the old sum's, which comes first
			if !f.at.NewCuts.Covers(named) {
				sum.CausalContext = append(sum.CausalContext, named)
			}
		}
		if e.Writer != 0 && e.Seq > w.inCuts && !f.at.NewCuts.Covers(e.Dot()) {
			sum.CausalContext = raise(sum.CausalContext, e.Dot())
		}
	}
	if added.count > 0 {
		if f.text = added.append(f.text[:0]); totals[0].Writer == 0 {
			f.text = append(f.text, portionsText(totals[0])...)
		}
		if sum.Value = totals[0].Value; sum.Value != string(f.text) {
			sum.Value = string(f.text)
		}
		f.out = slices.Insert(f.out, sumAt, sum)
	}
	return !edited || f.digestCounter(sum.Path, was, start, after)
}

// digestCounter takes the number from which the counter started, and the one that it now shows.
func (f *shortCut) digestCounter(p Path, was []Entry, before, after amount) bool {
	for i := range was {
		if was[i].Kind == Shard {
			increments := plainTotal(&was[i])
			if before = before.plus(increments); increments.count == 0 {
				return false
			}
		}
	}
	if len(was) == 1 && was[0].Kind == Value {
		f.digestValue(subtract, &was[0]) // which may be spelt otherwise, as -0 is
	} else if len(was) > 0 {
		f.digest.number(subtract, f.scope, p, before)
	}
	f.digest.number(add, f.scope, p, after)
	return true
}

// plainTotal has no increments unless an entry is a Shard, and is the sum or has no causal context.
func plainTotal(e *Entry) amount {
	if e.Kind != Shard || e.Writer != 0 && len(e.CausalContext) > 0 {
		return amount{}
	}
	return total(e)
}
