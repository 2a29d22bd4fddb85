package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Prune takes out of a document's entries, in place, the values that their own
// writer went on to delete. The entries must be the join of consecutive changes
// of each writer, and are inseparable from then on: a reader may skip a writer's
// earlier changes, but not its later ones. Every reader must hold the cut.
//
// Whatever else a replica holds or lacks, it shows and folds the same with the
// result as with the changes. That is why so much stays:
//
//   - What another writer's delete took. A cut may hold one writer and not the other.
//   - Ends, Removals in standing lives, and Takes. They may be passed on to a
//     replica that stopped listening halfway, and still shows what they take.
//   - Tallies, as a Take would read a missing one as pooled.
//   - Births. A rival's verdict counts only against a birth that is remembered.
//   - What a conditional patch, retry or discard replaced, as those may yet lose.
func Prune(entries []Entry, cut Known) []Entry {
	if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Kind == End }) {
		return entries
	}
	// Ends are judged first, since one may be guarded by a birth anywhere in the list.
	var ends []Entry
	for i := range entries {
		if e := &entries[i]; e.Kind == End && inForceEverywhere(e, entries, cut) {
			ends = append(ends, *e)
		}
	}
	out := entries[:0]
	var born clock.Dot
	for _, e := range entries {
		for len(ends) > 0 && ends[0].Life.Compare(e.Life) < 0 {
			ends = ends[1:]
		}
		if e.Kind == Birth {
			born = e.Life
		}
		if e.Kind.class() == Value && !e.Guarded && endedByItsWriter(&e, ends) {
			// A fold keeps marks whose targets are late, under the slot's last number. Only
			// when we have the slot from its birth do we know that it never had any.
			if len(e.Marks) == 0 && born == e.Life && born.Writer == e.Writer {
				continue
			}
			e.Kind, e.Value = Removal, ""
		}
		out = append(out, e)
	}
	return out
}

// inForceEverywhere reports whether an End is a delete's, or that of a conditional
// put that waits for nothing. Such a put ends the old life even if it loses.
func inForceEverywhere(end *Entry, entries []Entry, cut Known) bool {
	if !end.Guarded {
		return true
	}
	slot := Entry{Life: end.Dot(), Kind: Birth, Writer: end.Writer}
	i, ok := (&State{entries: entries}).slot(&slot)
	return ok && decodeBirth(entries[i].Value).claim && len(unknown(entries[i].Marks, cut)) == 0
}

// endedByItsWriter looks among the leading ends, which are those of e's life if it has any.
func endedByItsWriter(e *Entry, ends []Entry) bool {
	for i := 0; i < len(ends) && ends[i].Life == e.Life; i++ {
		if ends[i].Writer == e.Writer && covers(ends[i].Marks, e.Dot()) {
			return true
		}
	}
	return false
}
