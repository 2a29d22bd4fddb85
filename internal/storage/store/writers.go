package store

import (
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// OwnChanges covers the changes beyond the cut that were made on this disk, and all that
// the present writer will make. Nobody may change the result.
func (s *Store) OwnChanges() clock.Vector {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ownChanges
}

// OwnWriters lists the writers of [Store.OwnChanges], in order.
func (s *Store) OwnWriters() []clock.WriterID { return slices.Sorted(maps.Keys(s.OwnChanges())) }

// andAllOf returns a copy of v that covers whatever a writer may do.
func andAllOf(v clock.Vector, w clock.WriterID) clock.Vector {
	v = v.Clone()
	v[w] = math.MaxUint64
	return v
}

// Writer names this node's next changes. It is that of the [Config], unless damage has
// since left a hole in that one's changes. It is replaced under commitMu and mu.
func (s *Store) Writer() clock.WriterID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cfg.Writer
}

func (s *Store) lastDot() clock.Dot { return clock.Dot{Writer: s.cfg.Writer, Seq: s.seq} }

// takeNewWriter lets writes go on when the present writer's next change would follow a
// hole, or would have the number of a refused one. The caller holds checkpointMu and commitMu.
func (s *Store) takeNewWriter() {
	next := clock.WriterID(s.draw())
	s.cfg.Log.Warn("taking a new writer", "writer", next)
	s.seq = 0
	s.files.RenewDue.Store(true) // the superblock names each segment's writer
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pastWriters = append(s.pastWriters, s.cfg.Writer)
	s.cfg.Writer = next
	s.ownChanges = andAllOf(s.ownChanges, next)
}

// WritersSinceStart lists the present writer, and those that it has replaced since the store was opened.
func (s *Store) WritersSinceStart() []clock.WriterID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return append(slices.Clip(s.pastWriters), s.cfg.Writer)
}

// draw returns a number as random as the writer, and never the same one twice.
// The caller holds checkpointMu.
func (s *Store) draw() uint64 {
	return xxh3.HashSeed(wire.AppendUint64(nil, uint64(s.cfg.Writer)), s.draws.Add(1)) | 1
}

// CountChanges says how many changes a writer made with the numbers from+1 through to. It does no I/O.
func (s *Store) CountChanges(w clock.WriterID, from, to clock.Seq) uint64 {
	return s.files.Skips.CountChanges(w, from, to)
}
