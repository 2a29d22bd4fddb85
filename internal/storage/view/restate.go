package view

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// RacedPuts yields the keys on which a put by some writers may have raced a delete. The put or the delete is beyond the cut,
// or else the snapshot lists the put. So it reads no other document of the snapshot, which would be most of the cost.
// It calls metPut for each key that has a put of theirs beyond the cut, raced or not.
func (v *View) RacedPuts(ctx context.Context, own func(clock.WriterID) bool, metPut func()) iter.Seq2[string, error] {
	return v.racedPutsAmong(v.Overlay.LifeEvents(ctx), own, metPut) // all that MayRestate looks at
}

func (v *View) racedPutsAmong(beyond iter.Seq2[crdt.Doc, error], own func(clock.WriterID) bool, metPut func()) iter.Seq2[string, error] {
	isPut := func(e crdt.Entry) bool { return e.IsOfAPut() && own(e.Writer) }
	isDelete := func(e crdt.Entry) bool { return e.Kind == crdt.End }
	changes := func(yield func(crdt.Doc, error) bool) {
		for doc, err := range beyond {
			hasPut := slices.ContainsFunc(doc.Entries, isPut)
			if hasPut {
				metPut()
			}
			if (err != nil || hasPut || slices.ContainsFunc(doc.Entries, isDelete)) && !yield(doc, err) {
				return
			}
		}
	}
	return func(yield func(string, error) bool) {
		var folded, joined []crdt.Entry
		c := v.Snapshot.Cursor()
		for doc, err := range v.widen(changes, "", alsoUnsettled) {
			if folded = folded[:0]; err == nil && c.Seek(doc.Key) && c.Key() == doc.Key {
				folded = c.EntriesInto(folded)
			}
			if err = cmp.Or(err, c.Err()); err != nil {
				yield("", err)
				return
			}
			joined = crdt.Join(joined[:0], folded, doc.Entries)
			if doc.Key >= crdt.SystemPrefix || crdt.MayRestate(joined, own) && !yield(strings.Clone(doc.Key), nil) {
				return
			}
		}
	}
}

// Restatements is [crdt.State.Restatements] for a key. Held is an earlier view, or this one.
func (v *View) Restatements(key string, held *View, own func(clock.WriterID) bool) ([]crdt.Restatement, error) {
	if isSafe, err := v.Recent.rulesOutRaces(v, key, own); isSafe || err != nil {
		return nil, cmp.Or(err, v.checkJudged(key))
	}
	entries, err := v.Entries(key)
	if err != nil {
		return nil, err
	}
	if v.Recent.watchRaces(v, key, entries); !crdt.MayRestate(entries, own) {
		return nil, nil
	}
	now := crdt.Resolve(entries, v)
	if held == v {
		return now.Restatements(now, own), nil
	}
	if entries, err = held.Entries(key); err != nil {
		return nil, err
	}
	return now.Restatements(crdt.Resolve(entries, held), own), nil
}
