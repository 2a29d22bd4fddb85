package crdt

import (
	"math"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Folded is what a fold makes of one document.
type Folded struct {
	Entries   []Entry // none if the key is forgotten
	Digest    Digest  // what to add to the snapshot's digest
	Unsettled bool    // see [State.Unsettled]
}

// Folder folds one document after another, in the same memory. Its zero value is ready for use.
//
// [State.Fold] defines the result. But it weighs every entry against every rule, and
// the digest then resolves the document twice more. Nearly all documents have only had
// values overwritten and counters raised, so those take a short cut of one pass.
// The short cut decides nothing of its own: it gives up on anything else, and the
// tests hold it to the same result as the long way.
type Folder struct {
	joined, out   []Entry
	before, after State
	named         []bool
	scope, text   []byte
	digest        digester
}

// Fold merges a document's changes into the entries that the parent snapshot has for it.
// Load fetches a long value of those. The result is valid until the next call.
func (f *Folder) Fold(key string, old, changes []Entry, at *Folding, load func(valuePointer uint32) (string, error)) (Folded, error) {
	if folded, ok := f.foldPlain(key, old, changes, at); ok {
		return folded, nil
	}
	return f.foldAny(key, old, changes, at, load)
}

func (f *Folder) foldAny(key string, old, changes []Entry, at *Folding, load func(valuePointer uint32) (string, error)) (Folded, error) {
	digesting := f.before.StartDigest(key, old, at.before(), load)
	f.joined = Join(f.joined[:0], old, changes)
	f.out = f.after.foldPruned(f.out, Prune(f.joined), at)
	if f.after.wasBulky {
		f.joined, f.after = nil, State{} // the rest needs as much again
	}
	f.out = f.after.Drop(key, f.out, changes, at)
	digest, err := digesting.Finish(&f.after)
	return Folded{f.out, digest, f.after.Unsettled() || at.Doubts(f.out)}, err
}

// foldPlain is the short cut. It applies if the document has one incarnation, with
// nothing but its creation and fields that have no conflict, and the changes only
// overwrite those fields' values or add to their counters.
func (f *Folder) foldPlain(key string, old, changes []Entry, at *Folding) (_ Folded, ok bool) {
	if len(old) == 0 || old[0].Kind != Create || strings.HasPrefix(key, SystemPrefix) {
		return Folded{}, false
	}
	if !arePlain(old, &old[0], at) || !arePlain(changes, &old[0], at) || len(old[0].CausalContext) > 0 {
		return Folded{}, false
	}
	f.out = append(f.out[:0], old[0])
	f.scope = slices.Grow(wire.AppendString(f.scope[:0], key), 256)
	f.digest = digester{}
	for rest := old[1:]; len(rest) > 0; {
		var was, edits []Entry
		path := rest[0].Path
		was, rest = cutPath(rest, path)
		edits, changes = cutPath(changes, path)
		hasMembers := len(rest) > 0 && rest[0].Path.within(path)
		if !f.foldField(was, edits, hasMembers, at) {
			return Folded{}, false
		}
	}
	// Changes are left over if one is to a field that the document lacks.
	return Folded{f.out, f.digest.sum, hasManyTotals(f.out)}, len(changes) == 0
}

// arePlain reports whether the entries are in the creation's incarnation, belong
// to no transaction, and have no timestamp that the fold might pull back.
func arePlain(entries []Entry, creation *Entry, at *Folding) bool {
	limit := int64(math.MaxInt64)
	if at.Time != 0 {
		limit = at.Time + clockSlack
	}
	for i := range entries {
		if e := &entries[i]; e.Incarnation != creation.Incarnation || e.Guarded || e.Time > limit {
			return false
		}
	}
	return creation.Incarnation.Writer != 0
}

// cutPath takes the leading entries that have a path.
func cutPath(entries []Entry, path Path) (field, rest []Entry) {
	n := 0
	for n < len(entries) && entries[n].Path == path {
		n++
	}
	return entries[:n], entries[n:]
}

// foldField folds the edits to a field into what it was, and reports whether the short cut applies.
func (f *Folder) foldField(was, edits []Entry, hasMembers bool, at *Folding) bool {
	first := &was[0]
	isCounter := was[len(was)-1].Kind == Shard || len(edits) > 0 && edits[0].Kind == Shard
	switch {
	case first.Kind != Shard && len(first.CausalContext) > 0 || hasMembers && (first.Kind != Object || isCounter):
		return false
	case isCounter:
		return f.foldCounter(was, edits, at)
	case len(was) > 1 || first.Kind.class() != Value:
		return false
	case len(edits) == 0:
		f.out = append(f.out, *first)
		return true
	}
	return first.Kind == Value && first.ValuePointer == 0 && f.foldValue(was, edits, at)
}

// foldValue keeps the one value that no other names.
func (f *Folder) foldValue(was, edits []Entry, at *Folding) bool {
	f.joined = Join(f.joined[:0], was, edits)
	values := f.joined
	f.named = append(f.named[:0], make([]bool, len(values))...)
	for i := range values {
		if e := &values[i]; e.Kind != Value || e.Tag != 0 || e.Writer == 0 {
			return false
		}
		for _, m := range values[i].CausalContext {
			// Each writer has one value, and they are in the order of their writers.
			found := 0
			for n := len(values); n > 1; n -= n / 2 {
				if values[found+n/2].Writer <= m.Writer {
					found += n / 2
				}
			}
			target := &values[found]
			if target.Writer == m.Writer && target.Seq <= m.Seq {
				f.named[found] = true
			}
			if target.Dot() != m && !at.Covers(m) {
				return false // the fold must keep this causal context
			}
		}
	}
	winner := slices.Index(f.named, false)
	if winner < 0 || slices.Contains(f.named[winner+1:], false) {
		return false
	}
	e := values[winner]
	e.CausalContext = nil
	f.out = append(f.out, e)
	f.digest.replace(f.scope, e.Path, was[0].Value, e.Value)
	return true
}

// foldCounter adds the closed totals into the sum, for a counter that was never set again.
func (f *Folder) foldCounter(was, edits []Entry, at *Folding) bool {
	var start amount
	totals := was
	if first := &was[0]; first.Kind != Shard {
		n, isInteger := integer(first.Value)
		if first.Kind != Value || !isInteger {
			return false
		}
		start = oneIncrement(n)
		f.out = append(f.out, *first)
		totals = was[1:]
	}
	before, after := start, start
	for i := range totals {
		if !isPlainTotal(&totals[i]) {
			return false
		}
		before = before.plus(total(&totals[i]))
	}

	f.joined = Join(f.joined[:0], totals, edits)
	sum, sumAt := Entry{Incarnation: was[0].Incarnation, Path: was[0].Path, Kind: Shard}, len(f.out)
	var added amount
	for i := range f.joined {
		e := &f.joined[i]
		if !isPlainTotal(e) {
			return false
		}
		increments := total(e)
		after = after.plus(increments)
		if at.isClosed(e) {
			added = added.plus(increments)
			sum.Time = max(sum.Time, e.Time)
			for _, named := range e.CausalContext { // the old sum's, which comes first
				if !at.NewCuts.Covers(named) {
					sum.CausalContext = append(sum.CausalContext, named)
				}
			}
			if !at.NewCuts.Covers(e.Dot()) {
				sum.CausalContext = raise(sum.CausalContext, e.Dot())
			}
		} else {
			f.out = append(f.out, *e)
		}
	}
	if added.count > 0 {
		f.text = added.append(f.text[:0])
		if first := &f.joined[0]; first.Writer == 0 {
			f.text = append(f.text, portionsText(first)...)
		}
		sum.Value = string(f.text)
		f.out = slices.Insert(f.out, sumAt, sum)
	}
	if len(edits) == 0 {
		return true
	}
	shown := before.String()
	if len(totals) == 0 {
		shown = was[0].Value // which may be spelt otherwise, as -0 is
	}
	f.digest.replace(f.scope, sum.Path, shown, after.String())
	return true
}

// isPlainTotal reports whether an entry is a Shard with some increments, and no causal context unless it is the sum.
func isPlainTotal(e *Entry) bool {
	return e.Kind == Shard && (e.Writer == 0 || len(e.CausalContext) == 0) && total(e).count > 0
}
