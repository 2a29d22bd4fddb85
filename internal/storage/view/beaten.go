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
	// Entries is all that the view holds. Only the fields with rivals have their far values loaded.
	Entries []crdt.Entry
	// Values must be listed before they are withdrawn.
	Values []crdt.Conflict
}

// AllBeaten looks at the node's changes beyond the cut, and at the snapshot's conflicts, from a key on.
// It passes over what the node may have written for a partial leaf, whose reads would not find that on its list.
func (v *View) AllBeaten(ctx context.Context, node, from string) iter.Seq2[Beaten, error] {
	own := v.WritersOf(node)
	isOwnValue := func(e crdt.Entry) bool { return e.Kind == crdt.Value && own(e.Writer) }
	return v.beatenIn(node, own, func(yield func(crdt.Doc, error) bool) {
		// Reading the snapshot is most of the cost, and other depots' changes are most of the overlay.
		unsettled := v.Snapshot.Cursor()
		more := unsettled.NextUnsettled(from)
		for doc, err := range v.widen(v.Overlay.Docs(ctx, from), from, alsoUnsettled) {
			if err == nil && doc.Key >= crdt.SystemPrefix {
				return
			}
			if more && unsettled.Key() < doc.Key {
				more = unsettled.NextUnsettled(doc.Key)
			}
			err = cmp.Or(err, unsettled.Err())
			wanted := more && unsettled.Key() == doc.Key || slices.ContainsFunc(doc.Entries, isOwnValue)
			if (err != nil || wanted) && !yield(doc, err) {
				return
			}
		}
	})
}

func (v *View) beatenIn(node string, own func(clock.WriterID) bool, changes iter.Seq2[crdt.Doc, error]) iter.Seq2[Beaten, error] {
	return func(yield func(Beaten, error) bool) {
		search := beatenSearch{view: v, own: own, cursor: v.Snapshot.Cursor()}
		for doc, err := range changes {
			var found Beaten
			if err == nil {
				found, err = search.examine(doc)
			}
			stays := found.Entries == nil
			if err == nil && !stays {
				stays, err = v.mayBeALeafs(node, found.Key, found.Values)
			}
			if (err != nil || !stays) && !yield(found, err) || err != nil {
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

	folded, joined []crdt.Entry
}

// join leaves all of a document's entries in s.joined, and its part of the snapshot in s.folded.
// It reports whether the node may have something to withdraw, and then resolves s.state.
func (s *beatenSearch) join(changes crdt.Doc) (mayWithdraw bool, err error) {
	s.folded = s.folded[:0]
	if s.cursor.Seek(changes.Key) && s.cursor.Key() == changes.Key {
		s.folded = s.cursor.EntriesInto(s.folded)
	}
	s.joined = crdt.Join(s.joined[:0], s.folded, s.view.Overlay.SiftsInCut().Remove(changes.Key, s.folded, changes.Entries))
	if s.cursor.Err() != nil || !crdt.MayWithdraw(s.joined, s.own) {
		return false, s.cursor.Err()
	}
	for i := range s.joined {
		e := &s.joined[i]
		// A rival is another value at its path, or a member that makes an object of it.
		hasRival := i > 0 && s.joined[i-1].Path == e.Path || i+1 < len(s.joined) && strings.HasPrefix(string(s.joined[i+1].Path), string(e.Path))
		if e.ValuePointer == 0 || !hasRival {
			continue
		}
		if e.Value, err = s.cursor.Load(e.ValuePointer); err != nil {
			return false, err
		}
		e.ValuePointer = 0
	}
	s.state.Resolve(s.joined, s.view)
	return true, nil
}

// examine returns no entries if there is nothing to withdraw.
func (s *beatenSearch) examine(changes crdt.Doc) (Beaten, error) {
	if mayWithdraw, err := s.join(changes); !mayWithdraw {
		return Beaten{}, err
	}
	withdrawals, values := s.state.Withdraw(s.own, crdt.Author{})
	if len(withdrawals) == 0 {
		return Beaten{}, nil
	}
	return Beaten{Key: strings.Clone(changes.Key), Entries: slices.Clone(s.joined), Values: values}, nil
}

// Sift makes a sift of all that a writer has changed beyond the cut, which withdraws nothing up to sent. It gives list the
// values that must be listed before the sift is written. Their slice is valid only during the call.
func (v *View) Sift(ctx context.Context, sent clock.Dot, list func(key string, values []crdt.Conflict) error) (*crdt.Sifter, error) {
	w := sent.Writer
	sifter := crdt.NewSifter(v.Snapshot.Manifest().Cut[w], sent.Seq, clock.Dot{Writer: w, Seq: v.Overlay.Seq(w)})
	search := beatenSearch{view: v, own: func(other clock.WriterID) bool { return other == w }, cursor: v.Snapshot.Cursor()}
	var values []crdt.Conflict
	for doc, err := range v.Overlay.Docs(ctx, "") {
		if err != nil || doc.Key >= crdt.SystemPrefix {
			return sifter, err
		}
		mayWithdraw := false
		if slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return sifter.MayWithdraw(&e) }) {
			mayWithdraw, err = search.join(doc)
		}
		if mayWithdraw {
			values = sifter.Sift(values[:0], doc.Key, &search.state, search.folded, doc.Entries)
			err = list(doc.Key, values)
		} else {
			sifter.Keep(doc.Key, doc.Entries)
		}
		if err != nil {
			return nil, err
		}
	}
	return sifter, nil
}
