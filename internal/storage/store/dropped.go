package store

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A fold may drop a backlog's beaten values: see crdt/drop.go. Their depot lists them before it adopts any epoch that
// lacks them, so its own reads always have them. The fold's custodians keep them too, until it says that its list has been copied.

// listDropped lists this depot's values that folds have dropped, up to an epoch. It reports whether
// that epoch's own fold had a backlog of this depot's, and the disk has all that is needed to find what was dropped of it.
func (s *Store) listDropped(ctx context.Context, next *snapshot.Snapshot) (foundAll bool, err error) {
	shown, m := s.superblock().id.Number, next.Manifest()
	first := slices.IndexFunc(m.Backlogs, func(b crdt.Backlog) bool { return b.Epoch > shown })
	if first < 0 || s.cfg.Superseded == nil {
		return false, nil
	}
	v := &view.View{Snapshot: next.Retain(), Overlay: s.overlay.View(), Names: &s.names}
	defer v.Close()
	own, madeHere, inDoubt := crdt.Backlogs{}, s.OwnChanges(), false
	for _, b := range m.Backlogs[first:] {
		name, _ := v.NodeOf(b.Writer) // after an error it has none
		if name == s.cfg.Name || madeHere[b.Writer] > 0 {
			own.Add(b)
			foundAll, inDoubt = b.Epoch == m.Number, inDoubt || v.Overlay.Seq(b.Writer) < b.To
		}
		inDoubt = inDoubt || name == ""
	}
	if len(own) == 0 {
		return false, nil
	}
	list, c := lister{store: s, view: v, waits: true}, next.Cursor()
	var folded []crdt.Entry
	var found []crdt.Conflict
	for doc, err := range v.Overlay.Docs(ctx, "") {
		if err == nil && doc.Key < crdt.SystemPrefix && own.MayHaveDropped(doc.Entries) && c.Seek(doc.Key) && c.Key() == doc.Key {
			folded = c.EntriesInto(folded)
			found = own.Dropped(found[:0], doc.Entries, folded)
			err = list.add(doc.Key, found)
		}
		if err = cmp.Or(err, c.Err()); err != nil {
			return false, cmp.Or(unlessDamage(err), list.flush()) // the custodians will list the rest
		}
	}
	return foundAll && !inDoubt && !s.Overruled(), list.flush()
}

// lister gives beaten values to [Config.Superseded], many at a time.
type lister struct {
	store  *Store
	view   *view.View
	waits  bool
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
		values[i].Waits = l.waits
	}
	return l.store.cfg.Superseded(values)
}

// TakeListed returns, once, the number of an adopted epoch of which this depot has listed all its dropped values. Otherwise it is zero.
func (s *Store) TakeListed() uint64 { return s.listedIn.Swap(0) }

func droppedKey(depot string) string { return crdt.SystemPrefix + "dropped/" + depot }

// SayListed tells the swarm that those values are on enough disks.
func (s *Store) SayListed(number uint64) error {
	_, err := s.WriteSystem(droppedKey(s.cfg.Name), fmt.Appendf(nil, `{"epoch":%d}`, number))
	return err
}

// HasListed reports whether that is the last thing that a depot has said.
func (s *Store) HasListed(depot string, number uint64) bool {
	v, err := s.layers()
	if err != nil {
		return false
	}
	defer v.Close()
	var said struct{ Epoch uint64 }
	entries, err := v.Entries(droppedKey(depot))
	return err == nil && json.Unmarshal(crdt.Resolve(entries, v).JSON(), &said) == nil && said.Epoch == number
}
