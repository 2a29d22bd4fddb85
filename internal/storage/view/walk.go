package view

import (
	"cmp"
	"context"
	"iter"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// reach moves a cursor to the next document, at or after a key, that a walk must
// visit even though the overlay has no changes for it.
type reach func(c *snapshot.Cursor, key string) bool

var (
	onlyChanged   reach = func(*snapshot.Cursor, string) bool { return false }
	alsoUnsettled reach = (*snapshot.Cursor).NextUnsettled
	everything    reach = (*snapshot.Cursor).Seek
)

// widen adds to the changes an empty one for each further key within reach.
func (v *View) widen(changes iter.Seq2[crdt.Doc, error], from string, next reach) iter.Seq2[crdt.Doc, error] {
	return widenBy(v.Snapshot.Cursor, changes, from, next)
}

// widenBy moves a cursor past a key only once that has been yielded. So if it reaches everything, the caller can read by the same one.
func widenBy(cursor func() *snapshot.Cursor, changes iter.Seq2[crdt.Doc, error], from string, next reach) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		c := cursor()
		more := next(c, from)
		for doc, err := range changes {
			for ; err == nil && more && c.Key() < doc.Key; more = next(c, c.Key()+"\x00") {
				if !yield(crdt.Doc{Key: c.Key()}, nil) {
					return
				}
			}
			if err == nil {
				err = c.Err()
			}
			isReached := more && c.Key() == doc.Key
			if !yield(doc, err) || err != nil {
				return
			}
			if isReached {
				more = next(c, c.Key()+"\x00")
			}
		}
		for ; more; more = next(c, c.Key()+"\x00") {
			if !yield(crdt.Doc{Key: c.Key()}, nil) {
				return
			}
		}
		if err := c.Err(); err != nil {
			yield(crdt.Doc{}, err)
		}
	}
}

// walk visits records in key order. Each is valid until the next.
func (v *View) walk(ctx context.Context, from string, next reach) iter.Seq2[*record, error] {
	return v.walkUntil(ctx, from, "", next)
}

// buffers saves a short walk from growing its own.
var buffers = sync.Pool{New: func() any { return new([]crdt.Entry) }}

// walkUntil is a walk that stops before end, unless that is empty.
func (v *View) walkUntil(ctx context.Context, from, end string, next reach) iter.Seq2[*record, error] {
	return func(yield func(*record, error) bool) {
		folded := buffers.Get().(*[]crdt.Entry)
		defer buffers.Put(folded)
		c := v.Snapshot.Cursor()
		r, leading := record{load: c.Load}, v.Snapshot.Cursor
		if v.picker != nil {
			r.load, leading = c.Borrow, func() *snapshot.Cursor { return c }
		}
		sifts := v.Overlay.SiftsInCut()
		if len(sifts) > 0 {
			next = everything
		}
		for doc, err := range widenBy(leading, v.Overlay.Keys(ctx, from, end), from, next) {
			if err == nil && end != "" && doc.Key >= end {
				return
			}
			r.key, r.changes, r.folded = doc.Key, doc.Entries, nil
			if err == nil {
				if c.Seek(doc.Key) && c.Key() == doc.Key {
					*folded = c.EntriesInto(*folded)
					r.folded, r.changes = *folded, sifts.Remove(r.key, *folded, r.changes)
				}
				if v.picker == nil { // which loads all that it needs
					r.folded, err = crdt.WithBases(r.folded, r.changes, v.Format(), r.load)
				}
				err = cmp.Or(c.Err(), err, v.checkJudged(r.key))
			}
			more := yield(&r, err)
			if crdt.Bulky(r.folded) { // perhaps only now, with its long values
				*folded = nil
			}
			if !more || err != nil {
				return
			}
		}
	}
}

// Contested lists the keys that a swap may have changed, although this node had all that
// the cut covers. Something beyond the cut may compete with what the new epoch made final,
// and the fold may have listed an orphan, or added a quarantined total into a sum.
func (v *View) Contested(ctx context.Context) ([]string, error) {
	var keys []string
	var folded []crdt.Entry
	var state crdt.State
	c, committed := v.Snapshot.Cursor(), v.Snapshot.Outlook()
	sifts, next := v.Overlay.SiftsInCut(), reach(v.justUnsettled)
	if len(sifts) > 0 {
		next = everything
	}
	for doc, err := range v.widen(v.Overlay.Docs(ctx, ""), "", next) {
		if err = cmp.Or(err, v.checkJudged(doc.Key)); err != nil || doc.Key >= crdt.SystemPrefix {
			return keys, err
		}
		isContested := len(doc.Entries) > 0 // as nearly all are, and those need not be read
		if !isContested && c.Seek(doc.Key) {
			folded = c.EntriesInto(folded)
			isContested = len(sifts.Remove(doc.Key, folded, nil)) > 0 || state.Resolve(folded, committed).HasQuarantine()
		}
		if err := c.Err(); err != nil {
			return keys, err
		}
		if isContested {
			keys = append(keys, strings.Clone(doc.Key))
		}
	}
	return keys, nil
}

// justUnsettled reaches the unsettled documents that the view's own epoch changed.
func (v *View) justUnsettled(c *snapshot.Cursor, key string) bool {
	for more := c.NextUnsettled(key); more; more = c.NextUnsettled(c.Key() + "\x00") {
		if stamp, _ := c.Stamp(); stamp == v.Epoch().Number {
			return true
		}
	}
	return false
}
