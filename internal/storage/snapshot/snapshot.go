package snapshot

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Snapshot is one epoch's documents. It is immutable and safe for concurrent
// use, and its files stay on disk for as long as anyone has it open.
type Snapshot struct {
	shelf    *Shelf
	id       epoch.ID
	manifest *Manifest
	primer   *primer
	blocks   []block
	starts   []int // each range's first block, and then len(blocks)
	packs    map[serial]bool
	opens    atomic.Int64
	damaged  atomic.Bool
	keys     atomic.Pointer[keyTable]

	// See cuts.go.
	cuts     *crdt.Cuts
	misreads atomic.Uint64
	misread  atomic.Pointer[error]

	dictionaries dictionaries
	// purgedUntil is the shelf's age up to which the turns of its packs have been taken: see purge.go.
	purgedUntil atomic.Int64
}

// newSnapshot returns a snapshot that is open once. Its blocks must come from [gather].
func newSnapshot(shelf *Shelf, id epoch.ID, m *Manifest, blocks []block, former map[serial]*column.Phrases) *Snapshot {
	s := &Snapshot{shelf: shelf, id: id, manifest: m, primer: newPrimer(m), blocks: blocks, starts: []int{0}, packs: packsOf(blocks)}
	s.dictionaries, s.cuts = dictionaries{s.primer.phrases, former}, m.Cuts.In(s.sealedCuts)
	for _, r := range m.Ranges {
		s.starts = append(s.starts, findBlock(blocks, r.Last)+1)
	}
	return s.Retain()
}

// ID names the snapshot's epoch.
func (s *Snapshot) ID() epoch.ID { return s.id }

// Manifest describes the snapshot.
func (s *Snapshot) Manifest() *Manifest { return s.manifest }

// Retain opens an open snapshot once more, and returns it.
func (s *Snapshot) Retain() *Snapshot {
	s.opens.Add(1)
	return s
}

// Close undoes one opening. It does no I/O.
func (s *Snapshot) Close() {
	if s.opens.Add(-1) < 0 {
		panic("snapshot: closed more often than opened")
	}
}

func (s *Snapshot) isOpen() bool { return s != nil && s.opens.Load() > 0 }

// Damaged reports whether any read of the snapshot has met damage.
func (s *Snapshot) Damaged() bool { return s.damaged.Load() }

func (s *Snapshot) rangeBlocks(rng int) []block { return s.blocks[s.starts[rng]:s.starts[rng+1]] }

func (s *Snapshot) bulkReader(ctx context.Context) *reader {
	return &reader{shelf: s.shelf, damaged: &s.damaged, pace: &pacer{ctx: ctx}, dictionaries: s.dictionaries, paths: s.manifest.Paths}
}

// Get returns a document's entries with all their values, or none if the key is
// not there. The slice is the caller's.
func (s *Snapshot) Get(key string) ([]crdt.Entry, error) {
	c := spareCursors.Get().(*Cursor).on(s)
	defer c.release()
	if !c.Seek(key) || c.Key() != key {
		return nil, c.Err()
	}
	entries := c.Entries()
	for i := range entries {
		if e := &entries[i]; e.ValuePointer != 0 {
			value, err := c.Load(e.ValuePointer)
			if err != nil {
				return nil, err
			}
			e.Value, e.ValuePointer = value, 0
		}
	}
	return entries, c.Err()
}

// Verify reads the whole snapshot from disk and checks it against its hashes.
func (s *Snapshot) Verify(ctx context.Context) error {
	err := s.shelf.verifyIndex(ctx, s)
	if err == nil {
		r, evicted := s.bulkReader(ctx), map[serial]bool{}
		err = eachBlock(s.blocks, func(b *block) error {
			for p := range b.places {
				if !evicted[p.pack] { // one at a time, since the reading soon brings each back
					evicted[p.pack] = true
					s.shelf.pack(p.pack).evict()
				}
			}
			return r.verify(b)
		})
	}
	if err != nil {
		return fmt.Errorf("verify epoch %s: %w", s.id, err)
	}
	return nil
}

// Has reports whether rng is one of the snapshot's ranges.
func (s *Snapshot) Has(rng int) bool { return 0 <= rng && rng < len(s.manifest.Ranges) }

// Difference implements [Source].
func (s *Snapshot) Difference(ctx context.Context, rng int, since uint64) ([]byte, error) {
	if !s.Has(rng) {
		return nil, fmt.Errorf("epoch %s has no range %d", s.id, rng)
	}
	return difference(s.bulkReader(ctx), s.primer, rng, s.rangeBlocks(rng), since)
}

// TailPart implements [Source].
func (s *Snapshot) TailPart(ctx context.Context, rng int) ([]byte, error) {
	if !s.Has(rng) {
		return nil, fmt.Errorf("epoch %s has no range %d", s.id, rng)
	}
	return tailPart(s.bulkReader(ctx), s.primer, rng, s.rangeBlocks(rng))
}
