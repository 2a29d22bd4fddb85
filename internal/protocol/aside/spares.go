package aside

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/spare"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Every depot keeps a spare of the segments whose values every depot has had. This file joins package spare to the lists.

func (a *Aside) openSpares() {
	a.spares = spare.New(a.host, spare.Node{
		Shelf: segment.OpenShelf(a.fs), Patience: a.Patience, Linger: a.Linger, Holds: a.has, Awaits: a.awaits, Run: a.run,
		Rushed: func() bool { return a.node.Rushed != nil && a.node.Rushed() },
		Ask: func(depot string, ids []segment.ID, done func(string)) {
			a.call(depot, appendIDs([]byte{askSpares}, ids), func(answer *wire.Reader, _ time.Duration, _ error) { done(answer.Rest()) })
		},
		Fetch: func(depot string, id segment.ID, done func([]byte, error)) {
			d := &download{id: id}
			a.pull(depot, d, func(err error) { done(d.blob, err) })
		},
	})
}

// awaits reports that this node holds a segment's list, and that another holder in touch may have the segment.
func (a *Aside) awaits(id segment.ID) bool {
	return a.trouble == nil && slices.ContainsFunc(a.duties, func(d *duty) bool {
		e, named := d.find(id)
		return named && d.names(a.name) && slices.ContainsFunc(a.mayHave(d, e), a.canAsk)
	})
}

func (a *Aside) hasSpare(e entry) bool { return e.everywhere && a.spares.Shelf.Size(e.id) > 0 }

func (a *Aside) nameSpares() {
	var named []spare.Named
	for _, r := range a.catalog.all() {
		for _, e := range r.segments {
			if e.everywhere {
				named = append(named, spare.Named{ID: e.id, Draft: !e.isOwed()})
			}
		}
	}
	a.anySpares = len(named) > 0
	a.spares.Name(named)
}

// hasSpread reports that a draft has all the spares that it needs.
func (a *Aside) hasSpread(e entry) bool {
	return !e.everywhere || a.spares.Reached(e.id, len(a.members))
}

func (a *Aside) tendSpares(current bool) {
	var neighbours []string
	for i := 0; i < len(a.members) && a.anySpares; i++ {
		if m := a.members[i]; m.Neighbour && a.canAsk(m.Name) {
			neighbours = append(neighbours, m.Name)
		}
	}
	a.spares.Tend(neighbours, current)
	if current && a.anySpares && slices.ContainsFunc(a.members, func(m Member) bool { return m.Removed || a.isAway(m.Name) }) {
		a.adoptOrphans()
	} else {
		a.orphanedSince = nil
	}
}

// adoptOrphans makes this node a keeper of the lists that no holder can serve, if it has
// spares of them. Every depot may, so they take turns. The first then finds other keepers, as any leader does.
func (a *Aside) adoptOrphans() {
	now, since := a.host.Now(), map[List]time.Time{}
	for _, r := range a.catalog.all() {
		if !slices.ContainsFunc(r.segments, a.hasSpare) || !a.isOrphaned(r) {
			continue
		}
		since[r.List] = cmp.Or(a.orphanedSince[r.List], now)
		turn := since[r.List]
		if len(a.holders(r)) > 0 { // this node may be the one that has just returned
			turn = turn.Add(a.Patience)
		}
		for _, m := range a.members {
			if r.rank(m.Name) < r.rank(a.name) && a.canAsk(m.Name) {
				turn = turn.Add(lonePatience)
			}
		}
		if !now.Before(turn) && !a.member(a.name).Removed {
			a.run("keep a list that has no holder", func(context.Context) error { return a.catalog.change(r.List, a.holding(r.List)) }, nil)
		}
	}
	a.orphanedSince = since
}

func (a *Aside) isAway(name string) bool { return !a.awaySince[name].IsZero() }

// isOrphaned reports whether a list's holders have all been removed; or are all away, and this disk's spares are the whole list.
func (a *Aside) isOrphaned(r *record) bool {
	if !a.member(r.Owner).Removed && !a.isAway(r.Owner) {
		return false
	}
	holders := a.holders(r)
	return len(holders) == 0 || !slices.ContainsFunc(holders, func(name string) bool { return !a.isAway(name) }) &&
		!slices.ContainsFunc(r.segments, func(e entry) bool { return e.isOwed() && !a.hasSpare(e) })
}

func (a *Aside) answerSpares(r *wire.Reader) []byte {
	ids, state := readIDs(r), a.node.State()
	if r.Done() != nil {
		return refusal(errMalformed)
	}
	return a.spares.Answer([]byte{answerOK}, ids, state == api.StateJoining || state == api.StateRejoining)
}
