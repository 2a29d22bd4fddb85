package crdt

import (
	"slices"
	"sort"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// shortCut folds a document in one pass: see [Folder]. It applies if the document has one incarnation, with nothing
// but its creation and its fields, and each field is an object, or rival values, or a counter that was never set again.
type shortCut struct {
	at    *Folding
	drops bool

	out       []Entry
	digest    digester
	unsettled bool

	// These are the document's changes that have yet to be folded.
	changes []Entry
	lists   []encodedList

	field       gathering
	live        []Entry
	scope, text []byte
}

func (f *Folder) foldPlain(old []Entry, changes Doc, at *Folding, load func(valuePointer uint32) (string, error)) (_ Folded, ok bool) {
	s, beaten := &f.short, len(at.Lapses.beaten)
	if s.at != at {
		*s = shortCut{at: at, drops: len(at.Backlogs) > 0, field: gathering{writers: writersOf(at)}}
	}
	s.digest, s.unsettled = digester{load: load}, false
	if strings.HasPrefix(changes.Key, SystemPrefix) || !s.fold(old, changes) || s.digest.err != nil {
		if at.Lapses.beaten, s.changes = at.Lapses.beaten[:beaten], nil; cap(s.out) > BulkyEntries {
			*s = shortCut{} // the long way needs the room
		}
		return Folded{}, false
	}
	return Folded{s.out, s.digest.sum, s.unsettled || hasManyTotals(s.out)}, true
}

func (f *shortCut) fold(old []Entry, changes Doc) bool {
	f.scope, f.changes = slices.Grow(wire.AppendString(f.scope[:0], changes.Key), 256), changes.Entries
	first := &old
	if len(old) == 0 && len(f.changes) > 0 {
		first = &f.changes
		f.digest.existence(add, f.scope, 0)
	}
	if len(*first) == 0 || !f.start(&(*first)[0], old, changes.Encoded) {
		return false
	}
	f.out, *first = append(f.out[:0], (*first)[0]), (*first)[1:]
	for edited, isEdited := f.nextEdited(); isEdited || len(old) > 0; {
		var was []Entry
		unedited := len(old)
		if isEdited {
			unedited = sort.Search(len(old), func(i int) bool { return old[i].Path >= edited })
		}
		kept := f.keepSingles(old[:unedited])
		if old, unedited = old[kept:], unedited-kept; !isEdited && unedited == 0 {
			break
		}
		at := len(f.out)
		if unedited > 0 {
			was, old = cutField(old)
			if f.field.startField(was[0].Path); !f.foldField(was, false) {
				return false
			}
		} else {
			if len(old) > 0 && old[0].Path == edited {
				was, old = cutField(old)
			} else if len(old) > 0 && old[0].Path.within(edited) {
				return false // its members have made it an object already, and the digest has that
			}
			if !f.gatherEdits(edited) || !f.foldField(was, true) {
				return false
			}
			edited, isEdited = f.nextEdited()
		}
		if !mayFollow(&f.out[at-1], f.out[at].Path, was == nil) {
			return false
		}
	}
	return true
}

// start reports whether the document may be plain, by all that can be told without reading its encoded changes.
func (f *shortCut) start(creation *Entry, old []Entry, encoded Encoded) bool {
	if creation.Kind != Create || creation.Incarnation.Writer == 0 || isBacking(creation) || len(creation.CausalContext) > 0 {
		return false
	}
	f.field.startDocument(creation, f.at)
	if f.lists = f.lists[:0]; encoded != nil {
		for _, list := range encoded.Lists() {
			f.lists = append(f.lists, encodedList{list, peekPath(list)})
		}
	}
	return f.arePlain(old) && f.arePlain(f.changes)
}

// nextEdited is the first path that the changes have left.
func (f *shortCut) nextEdited() (first Path, found bool) {
	if len(f.changes) > 0 {
		first, found = f.changes[0].Path, true
	}
	for i := range f.lists {
		if list := &f.lists[i]; list.rest != "" && (!found || list.path < first) {
			first, found = list.path, true
		}
	}
	return first, found
}

func (f *shortCut) gatherEdits(p Path) bool {
	f.field.startField(p)
	f.field.reader.start(f.field.incarnation, p)
	for i := range f.lists {
		if list := &f.lists[i]; list.path == p && !f.field.addList(list) {
			return false
		}
	}
	var edits []Entry
	if len(f.changes) > 0 && f.changes[0].Path == p {
		edits, f.changes = cutField(f.changes)
	}
	return f.field.addAll(edits, false)
}

// mayFollow reports whether a field shows just as it is, after the last entry of the one before. A new one must bring no object into being.
func mayFollow(last *Entry, p Path, isNew bool) bool {
	if p == "" || last.Kind != Object && last.Kind != Create && len(p) > len(last.Path) && p[len(last.Path)] == 0 && p.within(last.Path) {
		return false
	}
	return !isNew || last.Path.within(p[:max(0, strings.LastIndexByte(string(p), 0))])
}

func (f *shortCut) arePlain(entries []Entry) bool {
	for i := range entries {
		if !f.field.isPlain(&entries[i]) {
			return false
		}
	}
	return true
}

// cutField takes the leading entries that share a path.
func cutField(entries []Entry) (field, rest []Entry) {
	n := 1
	for n < len(entries) && entries[n].Path == entries[0].Path {
		n++
	}
	return entries[:n], entries[n:]
}

// keepSingles keeps the leading fields that are just one value, as most are, and counts them. None may have been edited.
func (f *shortCut) keepSingles(old []Entry) (n int) {
	for last := &f.out[len(f.out)-1]; n < len(old); n++ {
		e := &old[n]
		if e.Kind.class() != Value || len(e.CausalContext) > 0 || n+1 < len(old) && old[n+1].Path == e.Path || !mayFollow(last, e.Path, false) {
			break
		}
		last = e
	}
	f.out = append(f.out, old[:n]...)
	return n
}

// foldField folds the edits that have been gathered into what the field was. If it reports that the short cut applies, it has added some entry.
func (f *shortCut) foldField(was []Entry, edited bool) bool {
	g := &f.field
	switch {
	case !g.addAll(was, true):
		return false
	case g.hasObject:
		f.out = append(f.out, g.value(&g.values[0]))
		f.digest.leaf(add, f.scope, &leaf{path: g.path, text: "{}"})
		return len(was)+len(g.totals)+len(g.names) == 0 && len(g.values) == 1 && !g.hasRemoval && g.values[0].isObject
	case g.sum != nil || len(g.totals) > 0:
		return f.foldCounter(was, edited)
	}
	return f.foldValues(was)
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
	f.live = f.field.appendUnnamed(f.live[:0])
	for i := range f.live {
		if later(&f.live[i], winner) {
			winner = &f.live[i]
		}
	}
	if winner == nil || shown == nil && len(was) > 0 {
		return false
	}
	for i := range f.live {
		e := &f.live[i]
		isConflict := e != winner && (e.Value == "" || !jsonvalue.Same(winner.Value, e.Value))
		if f.drops && e != winner && (isConflict || len(f.live) > maxRivalsNamed) && f.mayDrop(e) {
			f.at.Lapses.beaten = append(f.at.Lapses.beaten, Conflict{Path: e.Path, Value: e.Value, Dot: e.Dot(), Time: e.Time, Incarnation: e.Incarnation, Winner: winner.Writer})
			continue
		}
		f.out, f.unsettled = append(f.out, *e), f.unsettled || isConflict
	}
	if pending := f.field.pending; len(pending) > 0 {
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

func (f *shortCut) mayDrop(e *Entry) bool { return e.Value != "" && f.at.mayDrop(e, nil) }

// foldCounter adds the closed totals into the sum.
func (f *shortCut) foldCounter(was []Entry, edited bool) bool {
	g := &f.field
	if g.hasRemoval || len(g.values) > 1 || len(g.names) > 0 {
		return false
	}
	var start amount
	if len(g.values) > 0 {
		first := &g.values[0]
		n, isInteger := integer(first.text)
		if !isInteger || len(was) > 0 && !first.isOld {
			return false
		}
		start, f.out = oneIncrement(n), append(f.out, g.value(first))
	}
	sumAt := len(f.out)
	sum, added, open, ok := f.addTotals()
	sortInField(f.out[sumAt:])
	if added.count > 0 {
		if f.text = added.append(f.text[:0]); g.sum != nil {
			f.text, sum.Value = append(f.text, portionsText(g.sum)...), g.sum.Value
		}
		if sum.Value != string(f.text) {
			sum.Value = string(f.text)
		}
		f.out = slices.Insert(f.out, sumAt, sum)
	}
	return ok && (!edited || f.digestCounter(sum.Path, was, start, start.plus(added).plus(open)))
}

// addTotals keeps the totals that are open. It returns the sum of the rest, without its Value, and the increments in each part.
func (f *shortCut) addTotals() (sum Entry, closed, open amount, ok bool) {
	g := &f.field
	sum = Entry{Incarnation: g.incarnation, Path: g.path, Kind: Shard}
	if g.sum != nil {
		if closed, sum.Time = total(g.sum), max(0, g.sum.Time); closed.count == 0 {
			return sum, closed, open, false
		}
		for _, named := range g.sum.CausalContext {
			if !f.at.NewCuts.Covers(named) {
				sum.CausalContext = append(sum.CausalContext, named)
			}
		}
	}
	for i := range g.totals {
		t := &g.totals[i]
		w, increments := g.writers.find(t.Writer), readAmount(wire.NewReader(t.detail))
		if increments.count == 0 {
			return sum, closed, open, false
		}
		if t.tag >= w.closes {
			open, f.out = open.plus(increments), append(f.out, g.total(t))
			continue
		}
		if closed, sum.Time = closed.plus(increments), max(sum.Time, t.time); t.Seq > w.inCuts && !f.at.NewCuts.Covers(t.Dot) {
			sum.CausalContext = raise(sum.CausalContext, t.Dot)
		}
	}
	return sum, closed, open, true
}

// digestCounter takes the number from which the counter started, and the one that it now shows.
func (f *shortCut) digestCounter(p Path, was []Entry, before, after amount) bool {
	for i := range was {
		if was[i].Kind == Shard {
			increments := total(&was[i])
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
