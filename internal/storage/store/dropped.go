package store

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A fold may drop beaten values: see crdt/drop.go. Their depot lists them before it adopts any epoch that lacks
// them, so its own reads always have them. The fold's custodians keep them too, until they have its word (dropped_word.go).

// ownBacklogs returns this depot's of which something was dropped, in the epochs after one.
func (s *Store) ownBacklogs(v *view.View, after uint64) (own []crdt.Backlog) {
	madeHere := s.OwnChanges()
	for _, d := range v.Snapshot.Manifest().Drops {
		for _, b := range d.Backlogs {
			if d.Epoch <= after || b.Dropped.Count == 0 {
				continue
			}
			if name, _ := v.NodeOf(b.Writer); name == s.cfg.Name || madeHere[b.Writer] > 0 { // after an error it has none
				own = append(own, b)
			}
		}
	}
	return own
}

// listDropped lists this depot's values that folds have dropped, up to an epoch, and says how that went.
func (s *Store) listDropped(ctx context.Context, next *snapshot.Snapshot) (finding, error) {
	shown, m := s.superblock().id.Number, next.Manifest()
	if len(m.Drops) == 0 || s.cfg.Superseded == nil {
		return finding{}, nil
	}
	v := &view.View{Snapshot: next.Retain(), Overlay: s.overlay.View(), Names: &s.names}
	defer v.Close()
	own, want := crdt.Backlogs{}, crdt.Tally{}
	for _, b := range s.ownBacklogs(v, shown) {
		own.Add(b)
		want = want.Plus(b.Dropped)
	}
	if len(own) == 0 {
		return finding{}, nil
	}
	began, search := s.cfg.Now(), droppedSearch{lister: lister{store: s, view: v, waits: true, epoch: m.Number}, next: next.BulkCursor(ctx), want: want}
	err := s.eachUnreplaced(ctx, v.Overlay, own, m.Cut, search.examine)
	if err == nil && search.found.Plus(search.ended) == want {
		search.values, search.found = append(search.values, search.ofEnded...), want
	}
	s.cfg.Log.Info("listed the values that folds have dropped", "dropped", want.Count, "found", search.found.Count, "same", search.found == want, "took", s.cfg.Now().Sub(began))
	return finding{shown, m.Number, search.found, want}, cmp.Or(unlessDamage(err), search.flush()) // the custodians will list the rest
}

// eachUnreplaced visits each document with the values of some backlogs that a cut would have left in it, for all that this disk knows.
func (s *Store) eachUnreplaced(ctx context.Context, o *overlay.View, own crdt.Backlogs, cut clock.Vector, visit func(crdt.Doc) error) error {
	var held, folded, values []crdt.Entry
	examine := func(key string, entries []crdt.Entry) error {
		if values = own.Unreplaced(values[:0], entries, cut); len(values) == 0 || key >= crdt.SystemPrefix {
			return nil
		}
		return visit(crdt.Doc{Key: key, Entries: values})
	}
	old, find, more := new(snapshot.Cursor), func() bool { return false }, false
	writers := slices.Sorted(maps.Keys(own))
	if snap := s.Snapshot(); snap != nil {
		defer snap.Close()
		if slices.ContainsFunc(writers, func(w clock.WriterID) bool {
			return slices.ContainsFunc(own[w], func(b crdt.Backlog) bool { return b.From < snap.Manifest().Cut[w] })
		}) {
			old = snap.BulkCursor(ctx)
			find = old.Finder(writers)
			more = find()
		}
	}
	passUntil := func(key string) (err error) {
		for ; err == nil && more && old.Key() < key; more = old.Next() && find() {
			folded = old.EntriesInto(folded)
			err = examine(old.Key(), folded)
		}
		return cmp.Or(err, old.Err())
	}
	for doc, err := range asOf(ctx, o, cut) {
		if err = cmp.Or(err, passUntil(doc.Key)); err == nil && more && old.Key() == doc.Key {
			folded = old.EntriesInto(folded)
			held = crdt.Join(held[:0], folded, o.SiftsInCut().Remove(doc.Key, folded, doc.Entries))
			err = examine(doc.Key, held)
			more = old.Next() && find()
		} else if err == nil && slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return slices.Contains(writers, e.Writer) }) {
			err = examine(doc.Key, doc.Entries)
		}
		if err != nil {
			return err
		}
	}
	return passUntil(crdt.SystemPrefix)
}

// asOf yields as much of a cut as an overlay has. If that cannot be parted from the later changes, it yields those too.
func asOf(ctx context.Context, o *overlay.View, cut clock.Vector) iter.Seq2[crdt.Doc, error] {
	held := o.Clock()
	for w, seq := range held {
		held[w] = min(seq, cut[w])
	}
	if docs, err := o.Upto(ctx, held); err == nil {
		return docs
	}
	return o.Docs(ctx, "")
}

// droppedSearch compares a depot's values with a new snapshot.
type droppedSearch struct {
	lister
	next   *snapshot.Cursor
	folded []crdt.Entry
	// found is the values in place of which it has others, and ended those whose fields have gone.
	// Only the tally can tell whether the latter were dropped first.
	want, found, ended crdt.Tally
	ofEnded            []Superseded
	endedBytes         int
}

func (d *droppedSearch) examine(doc crdt.Doc) error {
	if d.folded = d.folded[:0]; d.next.Seek(doc.Key) && d.next.Key() == doc.Key {
		d.folded = d.next.EntriesInto(d.folded)
	}
	var now []crdt.Entry
	key, err := "", d.next.Err()
	for i := 0; i < len(doc.Entries) && err == nil; i++ {
		c, stays := crdt.Fate(&doc.Entries[i], d.folded)
		if stays {
			continue
		}
		if key == "" {
			key = strings.Clone(doc.Key)
			now, err = d.view.Overlay.Get(key)
		}
		err = errors.Join(err, d.note(key, c, !crdt.IsReplaced(&doc.Entries[i], now)))
	}
	return err
}

// note counts a value, and lists it if no write since the cut has replaced it.
func (d *droppedSearch) note(key string, c crdt.Conflict, wanted bool) error {
	c.Path, c.Value = crdt.Path(strings.Clone(string(c.Path))), strings.Clone(c.Value)
	if c.Winner != 0 {
		if d.found = d.found.Plus(crdt.TallyOf(key, &c)); wanted {
			return d.add(key, []crdt.Conflict{c})
		}
	} else if d.endedBytes += len(c.Value) + listedValueBytes; d.endedBytes <= bytesPerListing {
		if d.ended = d.ended.Plus(crdt.TallyOf(key, &c)); wanted {
			d.ofEnded = append(d.ofEnded, supersededOf(d.view, key, c))
		}
	}
	return nil
}

// lister gives beaten values to [Config.Superseded], many at a time.
type lister struct {
	store  *Store
	view   *view.View
	waits  bool
	epoch  uint64
	values []Superseded
	bytes  int
}

func (l *lister) add(key string, values []crdt.Conflict) error {
	for i := range values {
		l.bytes += len(key) + len(values[i].Path) + len(values[i].Value) + listedValueBytes
	}
	if l.values = appendSuperseded(l.values, l.view, key, values); l.bytes >= bytesPerListing {
		return l.flush()
	}
	return nil
}

func (l *lister) flush() error {
	values := l.values
	if l.values, l.bytes = l.values[:0], 0; len(values) == 0 {
		return nil
	}
	for i := range values {
		values[i].Waits, values[i].Epoch = l.waits, l.epoch
	}
	return l.store.cfg.Superseded(values)
}
