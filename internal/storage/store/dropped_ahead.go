package store

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// To find its dropped values a depot reads nearly all of a snapshot, which takes about 2 s at full size. A fetch waits
// for the link and not the processor. So the search goes on while the ranges arrive, and only the listing is left for the swap.

// maxSuspectBytes bounds the memory for that. A depot with more values searches as it adopts the epoch.
const maxSuspectBytes = 64 << 20

var errManySuspects = errors.New("too many values to search for ahead")

type lookingAhead struct {
	mu sync.Mutex
	ahead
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
}

// LookAhead searches the ranges that a builder has so far for this depot's dropped values. If it fails, [Store.Adopt] does that instead.
func (s *Store) LookAhead(ctx context.Context, id epoch.ID, b *snapshot.Builder) {
	a := &s.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.id != id {
		a.ahead = s.gatherSuspects(ctx, b.Manifest())
		a.id = id
	}
	c := b.Cursor(ctx)
	for rng, rows := range a.suspects {
		if len(rows) > 0 && c.Enter(b, rng) && a.search(rng, c) != nil {
			return
		}
	}
}

func (s *Store) gatherSuspects(ctx context.Context, m *snapshot.Manifest) ahead {
	v, err := s.layers()
	if err != nil {
		return ahead{}
	}
	defer v.Close()
	a := ahead{own: s.ownBacklogs(v, m, v.Epoch().Number), suspects: make([][]byte, len(m.Ranges)), gone: make([][]byte, len(m.Ranges))}
	if len(a.own) == 0 || len(m.Ranges) == 0 {
		return ahead{}
	}
	rng, bytes := 0, 0
	err = s.eachUnreplaced(ctx, v.Overlay, mentioning(ctx, v.Overlay, a.own, m.Cut), a.own, m.Cut, func(doc crdt.Doc) error {
		for rng < len(m.Ranges)-1 && m.Ranges[rng].Last < doc.Key {
			rng++
		}
		bytes -= cap(a.suspects[rng])
		for _, e := range doc.Entries {
			e.CausalContext = nil
			a.suspects[rng] = crdt.AppendRow(a.suspects[rng], doc.Key, &e)
		}
		if bytes += cap(a.suspects[rng]); bytes > maxSuspectBytes {
			return errManySuspects
		}
		return nil
	})
	if shown, _ := s.Epoch(); err != nil || shown != v.Epoch() {
		return ahead{}
	}
	return a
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
	s.ahead.ahead = ahead{id: d.view.Epoch()}
	s.ahead.mu.Unlock()
	if a.id != d.view.Epoch() || !slices.Equal(a.own, own) {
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
