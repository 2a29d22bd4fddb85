package store

import (
	"context"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
)

// A depot that was cut off with hundreds of others has its own rows thinly spread through a very large overlay.
// The own-writes log has just those, so a run is made from that instead. See journal 250.
const (
	// That is done if the overlay has othersPerOwn changes of other writers for each of this one's.
	othersPerOwn = 2
	// maxLoggedBytes bounds the rows that are read for it. The rest come from the overlay.
	maxLoggedBytes = 96 << 20
)

// loggedRun returns the net effect of as many of the changes after a dot as the own-writes log readily gives.
// That may be none, as when they are another depot's, or the log is damaged.
func (s *Store) loggedRun(ctx context.Context, v *overlay.View, after clock.Dot) crdt.Span {
	run := crdt.Span{Writer: after.Writer, From: after.Seq, To: after.Seq}
	if !s.isOutnumbered(v, after) || v.HasSifts(after.Writer) { // only the overlay can obey a sift
		return run
	}
	s.checkpointMu.Lock()
	files := s.files.OwnReaders()
	s.checkpointMu.Unlock()

	docs, bytes := map[string][]crdt.Entry{}, 0
	for _, f := range files {
		if f.Last(run.Writer) <= run.To || bytes > maxLoggedBytes || ctx.Err() != nil {
			continue
		}
		for _, span := range f.Spans() { // after a gap, no span fits
			if span.Writer != run.Writer || span.From != run.To || span.To > v.Seq(run.Writer) || s.superblock().Losses.GaveUp(span) {
				continue
			}
			run.To, bytes = span.To, bytes+len(span.Rows)
			for r := wire.NewReader(span.Rows); r.Len() > 0; {
				var e crdt.Entry
				key := crdt.ReadRow(r, &e)
				entries := docs[key]
				if len(entries) == cap(entries) {
					entries = crdt.Squash(entries)
					entries = slices.Grow(entries, len(entries))
				}
				docs[key] = append(entries, e)
			}
		}
	}
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		for _, e := range crdt.Prune(crdt.Squash(docs[key])) {
			rows = crdt.AppendRow(rows, key, &e)
		}
	}
	run.Rows = string(rows)
	return run
}

func (s *Store) isOutnumbered(v *overlay.View, after clock.Dot) bool {
	_, m := s.Epoch()
	if m == nil {
		return false
	}
	var all clock.Seq
	for w, seq := range s.Clock().Beyond(m.Cut) {
		all += seq - m.Cut[w]
	}
	return all > (1+othersPerOwn)*(v.Seq(after.Writer)-after.Seq)
}
