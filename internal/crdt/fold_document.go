package crdt

import "github.com/tidewater-freight/tideline/internal/base/epoch"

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
// values written and counters raised, so those take a short cut of one pass.
// The short cut decides nothing of its own: it gives up on anything else, and the
// tests hold it to the same result as the long way.
type Folder struct {
	joined, out   []Entry
	before, after State
	short         shortCut
}

// Fold merges a document's changes into the entries that the parent snapshot has for it.
// Load fetches a long value of those. The result is valid until the next call.
func (f *Folder) Fold(old []Entry, changes Doc, at *Folding, load func(valuePointer uint32) (string, error)) (_ Folded, err error) {
	if len(old) == 0 { // the short cut starts from the creation
		if changes, err = changes.Decoded(); err != nil {
			return Folded{}, err
		}
	}
	if folded, ok := f.foldPlain(old, changes, at, load); ok {
		return folded, nil
	}
	if changes, err = changes.Decoded(); err != nil {
		return Folded{}, err
	}
	return f.foldAny(changes.Key, old, changes.Entries, at, load)
}

func (f *Folder) foldAny(key string, old, changes []Entry, at *Folding, load func(valuePointer uint32) (string, error)) (Folded, error) {
	old, err := WithBases(old, changes, at.ParentFormat, load)
	if err != nil {
		return Folded{}, err
	}
	digesting := f.before.StartDigest(key, old, at.before(), load)
	f.joined = Join(f.joined[:0], old, changes)
	f.out = f.after.foldPruned(f.out, Prune(f.joined), at)
	if f.after.wasBulky {
		f.joined, f.after = nil, State{} // the rest needs as much again
	}
	f.out = f.after.Drop(key, f.after.DropReleased(key, f.out, at), changes, at)
	if at.movesTo(epoch.Format10) {
		if f.out, err = WithBases(f.out, nil, at.NewFormat, load); err != nil {
			return Folded{}, err
		}
		f.after.Resolve(f.out, at.after())
	}
	digest, err := digesting.Finish(&f.after)
	unsettled := f.after.Unsettled() || at.Doubts(f.out)
	return Folded{withoutBases(f.out), digest, unsettled}, err
}
