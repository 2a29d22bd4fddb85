package store

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// To find its dropped values a depot reads its whole overlay and nearly all of a snapshot, which takes about 6 s at full size.
// So it gathers its suspects while others fold, and searches for them while the ranges arrive. Only the listing is left for the swap.

// maxSuspectBytes bounds the memory for that. A depot with more values searches as it adopts the epoch.
const maxSuspectBytes = 64 << 20

var errManySuspects = errors.New("too many values to search for ahead")

type lookingAhead struct {
	mu sync.Mutex
	ahead
	expected suspects // until a search takes them, or an epoch is adopted
}

// ahead is a search of an epoch that is being built.
type ahead struct {
	id  epoch.ID
	own []crdt.Backlog
	// suspects has the rows of the depot's values in each range, until that has been searched. It is nil if the search has failed.
	suspects [][]byte
	// gone has those that the range lacks, each followed by its winner.
	gone  [][]byte
	found crdt.Tally
	// wasExpected says that [Store.ExpectDrops] had found the suspects.
	wasExpected bool
}

// LookAhead searches the ranges that a builder has so far for this depot's dropped values. If it fails, [Store.Adopt] does that instead.
func (s *Store) LookAhead(ctx context.Context, id epoch.ID, b *snapshot.Builder) {
	a := &s.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.id != id {
		a.ahead = s.startAhead(ctx, b.Manifest())
		a.id = id
	}
	c := b.Cursor(ctx)
	for rng, rows := range a.suspects {
		if len(rows) > 0 && c.Enter(b, rng) && a.search(rng, c) != nil {
			return
		}
	}
}

// ExpectDrops does most of that work for a plan that is still being folded in shards. The store must have all of its cut but the bundles.
func (s *Store) ExpectDrops(ctx context.Context, plan epoch.Plan) {
	a := &s.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expected = suspects{}
	if v, err := s.layers(); err == nil {
		defer v.Close()
		isOwn := s.madeHere(v)
		own := slices.DeleteFunc(v.Snapshot.Manifest().BacklogsOf(plan), func(b crdt.Backlog) bool { return b.From == b.To || !isOwn(b.Writer) })
		a.expected = s.gatherSuspects(ctx, v, own, plan.Cut)
	}
}

// startAhead needs the lock.
func (s *Store) startAhead(ctx context.Context, m *snapshot.Manifest) ahead {
	found := s.ahead.expected
	s.ahead.expected = suspects{}
	v, err := s.layers()
	if err != nil {
		return ahead{}
	}
	defer v.Close()
	a := ahead{own: s.ownBacklogs(v, m, v.Epoch().Number), suspects: make([][]byte, len(m.Ranges)), gone: make([][]byte, len(m.Ranges))}
	if len(a.own) == 0 || len(m.Ranges) == 0 {
		return ahead{}
	}
	if a.wasExpected = found.serve(v.Epoch(), a.own, m.Cut); !a.wasExpected {
		found = s.gatherSuspects(ctx, v, a.own, m.Cut)
	}
	if shown, _ := s.Epoch(); !found.serve(shown, a.own, m.Cut) {
		return ahead{}
	}
	var e crdt.Entry
	for rng, r := 0, wire.NewReader(column.StringOf(found.rows)); r.Len() > 0; {
		row, key := r.Rest(), crdt.SkimRow(r, &e)
		for rng < len(m.Ranges)-1 && m.Ranges[rng].Last < key {
			rng++
		}
		if slices.ContainsFunc(a.own, func(b crdt.Backlog) bool { return b.Writer == e.Writer }) {
			a.suspects[rng] = append(a.suspects[rng], row[:len(row)-r.Len()]...)
		}
	}
	return a
}

// suspects is the values of some backlogs that nothing in a cut has replaced. Its zero value serves no search.
type suspects struct {
	on       epoch.ID
	backlogs []crdt.Backlog
	cut      clock.Vector
	rows     []byte // in the order of their keys
}

// serve reports whether they are all that a search needs. Some of their backlogs may have lost nothing.
func (found *suspects) serve(on epoch.ID, backlogs []crdt.Backlog, cut clock.Vector) bool {
	return found.on == on && maps.Equal(found.cut, cut) && !slices.ContainsFunc(backlogs, func(b crdt.Backlog) bool {
		same := func(had crdt.Backlog) bool { return had.Writer == b.Writer && had.From == b.From && had.To == b.To }
		return !slices.ContainsFunc(found.backlogs, same)
	})
}

func (s *Store) gatherSuspects(ctx context.Context, v *view.View, own []crdt.Backlog, cut clock.Vector) suspects {
	if len(own) == 0 {
		return suspects{}
	}
	found := suspects{on: v.Epoch(), backlogs: own, cut: cut}
	err := s.eachUnreplaced(ctx, v.Overlay, mentioning(ctx, v.Overlay, own, cut), own, cut, func(doc crdt.Doc) error {
		for _, e := range doc.Entries {
			e.CausalContext = nil
			found.rows = crdt.AppendRow(found.rows, doc.Key, &e)
		}
		if len(found.rows) > maxSuspectBytes {
			return errManySuspects
		}
		return nil
	})
	if err != nil {
		return suspects{}
	}
	return found
}

// mentioning is [asOf] with little but the entries that are by the backlogs' writers, or name them.
func mentioning(ctx context.Context, o *overlay.View, backlogs []crdt.Backlog, cut clock.Vector) iter.Seq2[crdt.Doc, error] {
	docs, err := o.ToFold(ctx, heldOf(o, cut), "")
	if err != nil {
		docs = o.Roughly(cut)(ctx, "", "")
	}
	var writers []clock.WriterID
	for _, b := range backlogs {
		writers = append(writers, b.Writer)
	}
	mentions := crdt.NewMentions(writers)
	return func(yield func(crdt.Doc, error) bool) {
		for doc, err := range docs {
			if doc = mentions.Of(doc); (err != nil || len(doc.Entries) > 0) && !yield(doc, err) {
				return
			}
		}
	}
}

// search changes nothing if it fails.
func (a *ahead) search(rng int, next *snapshot.Cursor) error {
	var e crdt.Entry
	var folded []crdt.Entry
	gone, found, last := make([]byte, 0, len(a.suspects[rng])), a.found, ""
	for r := wire.NewReader(column.StringOf(a.suspects[rng])); r.Len() > 0; {
		key := crdt.ReadRow(r, &e)
		if key != last {
			folded, last = entriesAt(next, key, folded), key
		}
		if c, stays := crdt.Fate(&e, folded); !stays {
			if gone = wire.AppendUint64(crdt.AppendRow(gone, key, &e), uint64(c.Winner)); c.Winner != 0 {
				found = found.Plus(crdt.TallyOf(key, &c))
			}
		}
	}
	if next.Err() == nil {
		a.suspects[rng], a.gone[rng], a.found = nil, gone, found
	}
	return next.Err()
}

// finishAhead ends any search. It returns what [ahead.gone] has, if that matches the fold's tally.
func (s *Store) finishAhead(d *droppedSearch, own []crdt.Backlog) (gone [][]byte) {
	s.ahead.mu.Lock()
	a := s.ahead.ahead
	s.ahead.ahead, s.ahead.expected = ahead{id: d.view.Epoch()}, suspects{}
	s.ahead.mu.Unlock()
	if d.wasExpected = a.wasExpected; a.id != d.view.Epoch() || !slices.Equal(a.own, own) {
		return nil
	}
	for rng, rows := range a.suspects {
		if len(rows) > 0 && a.search(rng, d.next) != nil {
			return nil
		}
	}
	if a.found != d.want {
		return nil
	}
	return a.gone
}

// noteAll takes those rows.
func (d *droppedSearch) noteAll(gone [][]byte) error {
	var e crdt.Entry
	for _, rows := range gone {
		for r := wire.NewReader(column.StringOf(rows)); r.Len() > 0; {
			key := crdt.ReadRow(r, &e)
			if err := d.note(key, &e, clock.WriterID(r.Uint64())); err != nil {
				return err
			}
		}
	}
	return nil
}
