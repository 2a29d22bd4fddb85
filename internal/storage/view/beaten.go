package view

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// WritersOf returns a test for whether a writer belongs to a node. A writer whose name
// cannot be read is taken to belong to another.
func (v *View) WritersOf(node string) func(clock.WriterID) bool {
	known := map[clock.WriterID]bool{}
	return func(w clock.WriterID) bool {
		own, ok := known[w]
		if !ok {
			name, err := v.NodeOf(w)
			own = err == nil && name == node
			known[w] = own
		}
		return own
	}
}

// Beaten is a document on which a node has values to withdraw: see [crdt.State.Withdraw].
type Beaten struct {
	Key string
	// Entries is all that the view holds. Only the fields with such a value have their far values loaded.
	Entries []crdt.Entry
	// Values must be listed before they are withdrawn.
	Values []crdt.Conflict
}

// AllBeaten looks at the node's changes beyond the cut, and at the snapshot's conflicts.
func (v *View) AllBeaten(ctx context.Context, node string) iter.Seq2[Beaten, error] {
	return v.beatenWithin(ctx, node, alsoUnsettled, 0)
}

// BeatenInBacklog looks only at the documents in which the node has written a value of at
// least so many bytes beyond the cut.
func (v *View) BeatenInBacklog(ctx context.Context, node string, leastBytes int) iter.Seq2[Beaten, error] {
	return v.beatenWithin(ctx, node, onlyChanged, leastBytes)
}

func (v *View) beatenWithin(ctx context.Context, node string, next reach, leastBytes int) iter.Seq2[Beaten, error] {
	own := v.WritersOf(node)
	isOwnValue := func(e crdt.Entry) bool { return e.Kind == crdt.Value && len(e.Value) >= leastBytes && own(e.Writer) }
	return v.beatenIn(own, func(yield func(crdt.Doc, error) bool) {
		// Reading the snapshot is most of the cost, and other depots' changes are most of the overlay.
		unsettled := v.Snapshot.Cursor()
		more := next(unsettled, "")
		for doc, err := range v.widen(v.Overlay.Docs(ctx, ""), "", next) {
			if err == nil && doc.Key >= crdt.SystemPrefix {
				return
			}
			if more && unsettled.Key() < doc.Key {
				more = next(unsettled, doc.Key)
			}
			err = cmp.Or(err, unsettled.Err())
			wanted := more && unsettled.Key() == doc.Key || slices.ContainsFunc(doc.Entries, isOwnValue)
			if (err != nil || wanted) && !yield(doc, err) {
				return
			}
		}
	})
}

func (v *View) beatenIn(own func(clock.WriterID) bool, changes iter.Seq2[crdt.Doc, error]) iter.Seq2[Beaten, error] {
	return func(yield func(Beaten, error) bool) {
		search := beatenSearch{view: v, own: own, cursor: v.Snapshot.Cursor()}
		for doc, err := range changes {
			var found Beaten
			if err == nil {
				found, err = search.examine(doc)
			}
			if (err != nil || found.Entries != nil) && !yield(found, err) || err != nil {
				return
			}
		}
	}
}

type beatenSearch struct {
	view   *View
	own    func(clock.WriterID) bool
	cursor *snapshot.Cursor
	state  crdt.State
	joined []crdt.Entry
}

// examine returns no entries if there is nothing to withdraw.
func (s *beatenSearch) examine(changes crdt.Doc) (Beaten, error) {
	var folded []crdt.Entry
	if s.cursor.Seek(changes.Key) && s.cursor.Key() == changes.Key {
		folded = s.cursor.Entries()
	}
	s.joined = crdt.Join(s.joined[:0], folded, changes.Entries)
	if s.cursor.Err() != nil || !crdt.MayWithdraw(s.joined, s.own) {
		return Beaten{}, s.cursor.Err()
	}
	withdrawals, values := s.state.Resolve(s.joined, s.view).Withdraw(s.own, crdt.Author{})
	if len(withdrawals) == 0 {
		return Beaten{}, nil
	}
	loaded := false
	for i := range s.joined {
		e := &s.joined[i]
		if e.ValuePointer == 0 || !slices.ContainsFunc(withdrawals, func(w crdt.Entry) bool { return w.Path == e.Path }) {
			continue
		}
		value, err := s.cursor.Load(e.ValuePointer)
		if err != nil {
			return Beaten{}, err
		}
		e.Value, e.ValuePointer = value, 0
		loaded = true
	}
	if loaded {
		_, values = s.state.Resolve(s.joined, s.view).Withdraw(s.own, crdt.Author{})
	}
	return Beaten{Key: strings.Clone(changes.Key), Entries: slices.Clone(s.joined), Values: values}, nil
}
