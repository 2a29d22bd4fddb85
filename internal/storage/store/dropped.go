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

// A fold may drop beaten values: see crdt/aside_drop.go. Their depot lists them before it adopts any epoch that lacks
// them, so its own reads always have them. The fold's custodians keep them too, until they have its word (dropped_word.go).

// ownBacklogs returns this depot's of which something was dropped, in the epochs after one.
func (s *Store) ownBacklogs(v *view.View, m *snapshot.Manifest, after uint64) (own []crdt.Backlog) {
	isOwn := s.madeHere(v)
	for _, d := range m.Drops {
		for _, b := range d.Backlogs {
			if d.Epoch > after && b.Dropped.Count > 0 && isOwn(b.Writer) {
				own = append(own, b)
			}
		}
	}
	return own
}

// madeHere tells this depot's writers from the others.
func (s *Store) madeHere(v *view.View) func(clock.WriterID) bool {
	changes := s.OwnChanges()
	return func(w clock.WriterID) bool {
		name, _ := v.NodeOf(w) // after an error it has none
		return name == s.cfg.Name || changes[w] > 0
	}
}

// listDropped lists this depot's values that folds have dropped, up to an epoch, and says how that went.
func (s *Store) listDropped(ctx context.Context, next *snapshot.Snapshot) (finding, error) {
	shown, m := s.superblock().ID.Number, next.Manifest()
	v := &view.View{Snapshot: next.Retain(), Overlay: s.overlay.View(), Names: &s.names}
	defer v.Close()
	began, own := s.cfg.Now(), s.ownBacklogs(v, m, shown)
	d := &droppedSearch{lister: lister{store: s, view: v, like: Superseded{Waits: true, Epoch: m.Number}}, next: next.BulkCursor(ctx)}
	for _, b := range own {
		d.want, d.like.Everywhere = d.want.Plus(b.Dropped), d.like.Everywhere || b.Shared
	}
	if len(own) > 0 {
		d.like.Search = s.draw()
	}
	gone := s.finishAhead(d, own)
	if len(own) == 0 || s.cfg.Superseded == nil {
		return finding{}, nil
	}
	d.beyondCut = v.Overlay.Beyond(m.Cut).Get
	err := d.noteAll(gone)
	if gone == nil {
		err = s.eachUnreplaced(ctx, v.Overlay, asOf(ctx, v.Overlay, m.Cut), own, m.Cut, d.examine)
	}
	if err == nil && d.found.Plus(d.ended) == d.want {
		d.values, d.found = append(d.values, d.ofEnded...), d.want
	}
	// Damage must not keep the depot from the epoch that would repair it. The custodians will list the rest.
	if failure := cmp.Or(unlessDamage(err), d.flush()); unlessDamage(failure) != nil && !errors.Is(failure, ErrRepairing) {
		return finding{}, failure
	} else if failure != nil || err != nil {
		d.found = crdt.Tally{}
	}
	s.cfg.Log.Info("listed the values that folds have dropped", "dropped", d.want.Count, "found", d.found.Count, "same", d.found == d.want, "ahead", gone != nil, "expected", d.wasExpected, "took", s.cfg.Now().Sub(began))
	if d.found != d.want && m.Number-shown <= uint64(len(m.Ancestors)) {
		if err := s.noteSurplus(m.Number, own, d.like.Search, d.hasListed); err != nil {
			return finding{}, err
		}
	}
	return finding{shown, m.Number, d.found, d.want}, nil
}

// eachUnreplaced visits each document with the values of some backlogs that a cut would have left in it, given the overlay's changes.
func (s *Store) eachUnreplaced(ctx context.Context, o *overlay.View, changes iter.Seq2[crdt.Doc, error], backlogs []crdt.Backlog, cut clock.Vector, visit func(crdt.Doc) error) error {
	own := crdt.Backlogs{}
	for _, b := range backlogs {
		own.Add(b)
	}
	var held, folded, values []crdt.Entry
	examine := func(key string, entries, changes []crdt.Entry) error {
		if values = own.Unreplaced(values[:0], entries, changes, cut); len(values) == 0 || key >= crdt.SystemPrefix {
			return nil
		}
		return visit(crdt.Doc{Key: key, Entries: values})
	}
	old, find, more := new(snapshot.Cursor), func() bool { return false }, false
	writers := slices.Sorted(maps.Keys(own))
	if snap := s.Snapshot(); snap != nil {
		defer snap.Close()
		if slices.ContainsFunc(backlogs, func(b crdt.Backlog) bool { return b.From < snap.Manifest().Cut[b.Writer] }) {
			old = snap.BulkCursor(ctx)
			find = old.Finder(writers)
			more = find()
		}
	}
	passUntil := func(key string) (err error) {
		for ; err == nil && more && old.Key() < key; more = old.Next() && find() {
			folded = old.EntriesInto(folded)
			err = examine(old.Key(), folded, nil)
		}
		return cmp.Or(err, old.Err())
	}
	for doc, err := range changes {
		if err = cmp.Or(err, passUntil(doc.Key)); err == nil && more && old.Key() == doc.Key {
			folded = old.EntriesInto(folded)
			held = crdt.Join(held[:0], folded, o.SiftsInCut().Remove(doc.Key, folded, doc.Entries))
			err = examine(doc.Key, held, doc.Entries)
			more = old.Next() && find()
		} else if err == nil && slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return slices.Contains(writers, e.Writer) }) {
			err = examine(doc.Key, doc.Entries, doc.Entries)
		}
		if err != nil {
			return err
		}
	}
	return passUntil(crdt.SystemPrefix)
}

// asOf yields as much of a cut as an overlay has. If that cannot be parted from the later changes, it yields those too.
func asOf(ctx context.Context, o *overlay.View, cut clock.Vector) iter.Seq2[crdt.Doc, error] {
	if docs, err := o.Upto(ctx, heldOf(o, cut)); err == nil {
		return docs
	}
	return o.Docs(ctx, "")
}

func heldOf(o *overlay.View, cut clock.Vector) clock.Vector {
	held := clock.Vector{}
	for w, seq := range cut {
		held[w] = min(seq, o.Seq(w))
	}
	return held
}

// droppedSearch compares a depot's values with a new snapshot.
type droppedSearch struct {
	lister
	next   *snapshot.Cursor
	folded []crdt.Entry
	// now is what beyondCut gave for the last key that was noted.
	beyondCut func(key string) ([]crdt.Entry, error)
	key       string
	now       []crdt.Entry
	// found is the values in place of which it has others, and ended those whose fields have gone.
	// Only the tally can tell whether the latter were dropped first.
	want, found, ended crdt.Tally
	ofEnded            []Superseded
	endedBytes         int
	wasExpected        bool // see [ahead]
}

// entriesAt overwrites a buffer with a key's entries, if there are any.
func entriesAt(c *snapshot.Cursor, key string, buffer []crdt.Entry) []crdt.Entry {
	if c.Seek(key) && c.Key() == key {
		return c.EntriesInto(buffer)
	}
	return buffer[:0]
}

func (d *droppedSearch) examine(doc crdt.Doc) error {
	key := strings.Clone(doc.Key)
	d.folded = entriesAt(d.next, key, d.folded)
	err := d.next.Err()
	for _, e := range doc.Entries {
		if c, stays := crdt.Fate(&e, d.folded); !stays && err == nil {
			e.Path, e.Value = crdt.Path(strings.Clone(string(e.Path))), strings.Clone(e.Value)
			err = d.note(key, &e, c.Winner)
		}
	}
	return err
}

// note counts a value that has gone, and lists it if no write since the cut has replaced it. It keeps its strings.
func (d *droppedSearch) note(key string, e *crdt.Entry, winner clock.WriterID) (err error) {
	if key != d.key {
		if d.now, err = d.beyondCut(key); err != nil {
			return err
		}
		d.key = key
	}
	c, wanted := crdt.Conflict{Path: e.Path, Value: e.Value, Dot: e.Dot(), Time: e.Time, Incarnation: e.Incarnation, Winner: winner}, !crdt.IsReplaced(e, d.now)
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
	like   Superseded // has what all the values share
	values []Superseded
	bytes  int

	hasListed bool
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
		values[i].Waits, values[i].Epoch, values[i].Search, values[i].Everywhere = l.like.Waits, l.like.Epoch, l.like.Search, l.like.Everywhere
	}
	l.hasListed = true
	return l.store.cfg.Superseded(values)
}
