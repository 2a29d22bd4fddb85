package store

import (
	"cmp"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Lapses is [snapshot.Lapses], by the depots that wrote the values.
type Lapses interface {
	Wants(depot string) bool
	Keep(depot, key string, l crdt.Lapsed) error
	KeepBeaten(depot string, v Superseded) error
	KeepReleased(depot, key string, doc crdt.Released) error
}

// byDepot names the writers for a fold. One whose name has been lost to damage counts as this depot's, so that its values are kept.
type byDepot struct {
	to     Lapses
	view   *view.View
	self   string
	absent *epoch.Absences
	names  clock.Memo[string]
}

func (s *Store) byDepot(v *view.View, plan epoch.Plan, to Lapses) snapshot.Lapses {
	if to == nil {
		return nil
	}
	return &byDepot{to: to, view: v, self: s.cfg.Name, absent: epoch.IndexAbsences(plan.Absent)}
}

func (b *byDepot) name(w clock.WriterID) string { return cmp.Or(b.nodeOf(w), b.self) }

func (b *byDepot) nodeOf(w clock.WriterID) string {
	if name := b.names.Get(w); name != nil {
		return *name
	}
	name, _ := b.view.NodeOf(w) // after an error it has none
	return *b.names.Add(w, name)
}

func (b *byDepot) Wants(w clock.WriterID) bool { return b.to.Wants(b.name(w)) }

func (b *byDepot) Keep(key string, l crdt.Lapsed) error {
	_, l.Awaited = b.absent.MayEdit(key, 0, l.Deadline) // a depot makes some of a partial leaf's writes, under its own name
	l.Awaited = l.Awaited || b.absent.Has(b.nodeOf(l.Change.Writer))
	return b.to.Keep(b.name(l.Change.Writer), key, l)
}

func (b *byDepot) KeepReleased(key string, doc crdt.Released) error {
	return b.to.KeepReleased(b.name(doc.Created.Writer), key, doc)
}

func (b *byDepot) KeepBeaten(key string, c crdt.Conflict) error {
	return b.to.KeepBeaten(b.name(c.Writer), supersededBy(b.nodeOf(c.Winner), key, c))
}
