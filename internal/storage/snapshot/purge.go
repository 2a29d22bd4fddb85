package snapshot

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

// What an epoch has dropped stays on this disk for as long as the pack that holds it. Packs are emptied when that
// frees enough room, which for some would be never. So they are also emptied in turn, the oldest first, at a pace
// that gets through all of them in [Options.PurgeWithin]. Folds do that as they go, and [Snapshot.Purge] when there are none.

// PurgeEvery is how often [Snapshot.Purge] should be called.
func (s *Shelf) PurgeEvery() time.Duration { return s.opts.PurgeWithin / 40 }

// mostArrears is how far behind that pace a snapshot may be, in the hope of a fold.
func (s *Shelf) mostArrears() time.Duration { return s.opts.PurgeWithin / 10 }

// SetAge tells the shelf how long it has been open.
func (s *Shelf) SetAge(age time.Duration) { s.age.Store(int64(age)) }

func (s *Snapshot) arrears() time.Duration {
	return time.Duration(s.shelf.age.Load() - s.purgedUntil.Load())
}

// Purge catches up with that pace, if the snapshot is far behind. It returns a copy of the
// same epoch, which has taken its place on the shelf, or nil if there was nothing to do.
func (s *Snapshot) Purge(ctx context.Context) (*Snapshot, error) {
	if s.arrears() < s.shelf.mostArrears() {
		return nil, nil
	}
	defer s.Retain().Close()
	job := s.shelf.startJob()
	defer job.end()
	chosen := map[serial]bool{}
	until := job.chooseToPurge(chosen, s.blocks, s.dictionaries, s.purgedUntil.Load())
	if len(chosen) == 0 {
		s.purgedUntil.Store(until)
		return nil, nil
	}
	snap, err := job.publish(s.bulkReader(ctx), s.manifest, gather(s.blocks), chosen, until)
	if err != nil {
		return nil, fmt.Errorf("purge epoch %s: %w", s.id, err)
	}
	return snap, nil
}

// unclean is the packs that hold something which the blocks have dropped.
func (j *job) unclean(blocks []block, live map[serial]int64, d dictionaries) map[serial]bool {
	packs := map[serial]bool{}
	for i := range blocks {
		b := &blocks[i]
		if b.unblanked {
			packs[b.hot.pack] = true
		}
		for _, p := range b.patchables() {
			if p.isPatch() {
				packs[p.base.pack] = true
			}
		}
	}
	for n, bytes := range live {
		if pk := j.shelf.pack(n); pk == nil || bytes < pk.size.Load() || d.former[n] != nil {
			packs[n] = true
		}
	}
	for _, n := range j.own {
		delete(packs, n)
	}
	return packs
}

// chooseToPurge adds the packs whose turn has come since the shelf had some age. It returns the age that this brings the blocks up to.
func (j *job) chooseToPurge(chosen map[serial]bool, blocks []block, d dictionaries, until int64) int64 {
	now := j.shelf.age.Load()
	if now <= until {
		return until
	}
	live := liveBytes(blocks)
	var total int64
	for _, bytes := range live {
		total += bytes
	}
	for _, n := range slices.Sorted(maps.Keys(j.unclean(blocks, live, d))) {
		turn := int64(float64(j.shelf.opts.PurgeWithin) * float64(live[n]) / float64(max(total, 1)))
		if until+turn > now && !chosen[n] {
			return until
		}
		chosen[n], until = true, min(until+turn, now)
	}
	return now
}
