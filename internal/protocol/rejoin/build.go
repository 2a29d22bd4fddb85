package rejoin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// build starts the client's next job. There is only ever one, so an old builder
// is closed, with its ranges safe on disk, before the next looks for them.
func (r *Rejoin) build() {
	f := r.fetch
	switch {
	case r.building:
	case len(r.retired) > 0:
		old := r.retired[0]
		r.job(&r.building, func(context.Context) { old.release() }, func() { r.retired = slices.Delete(r.retired, 0, 1) })
	case f == nil || f.result != nil || r.host.Now().Before(f.retryAt):
	case f.shelved:
		f.openShelved()
	case !f.vetted:
	case f.phase == Preparing || f.phase == Waiting || f.phase == Fetching && f.outdated:
		f.prepare()
	case len(f.arrivals) > 0:
		f.apply()
	case f.phase == Finishing:
		f.finish()
	case f.unrecorded && r.host.Now().Sub(f.recordedAt) > recordEvery: // the next range may be minutes away
		f.apply()
	}
}

// job is [Rejoin.job] for a fetch that may have been retired by the time that the work ends.
// Keep runs in any case, to take charge of what the work opened.
func (f *fetch) job(work func(context.Context), keep, carryOn func()) {
	f.r.job(&f.r.building, work, func() {
		keep()
		if f.offer != nil {
			carryOn()
		}
	})
}

// openShelved spares a fetch whose snapshot was finished just before a crash.
func (f *fetch) openShelved() {
	var found *snapshot.Snapshot
	var encoded transfer.Blob
	f.job(func(context.Context) {
		s, err := f.r.shelf.Open(f.id)
		if err == nil && s.Damaged() {
			s.Close()
		} else if err == nil {
			found = s
			encoded = encodeManifest(s)
		}
	}, func() { f.result = found }, func() {
		f.shelved, f.wasShelved = false, true
		if found != nil {
			f.learn(found.Manifest(), encoded)
		} else {
			f.offer.set.Want(transfer.Piece{Index: manifestIndex})
		}
	})
}

// prepare makes a builder, which finds the ranges that are on disk already.
func (f *fetch) prepare() {
	f.phase, f.outdated = Preparing, false
	old, manifest := f.builder, f.manifest
	f.builder = nil
	var (
		builder *snapshot.Builder
		missing = map[int]uint64{} // the epoch to build on, by range
		err     error
		shelved bool
	)
	mayBeShelved := !f.wasShelved && idOf(f.base) != f.id
	f.job(func(ctx context.Context) {
		if old != nil {
			old.Close()
		}
		// The node's own fold may just have ended. A builder would take that for a repair, and read every byte of it.
		if shelved = mayBeShelved && f.r.shelf.SoonSound(f.id); shelved {
			return
		}
		builder, err = f.r.shelf.Build(ctx, manifest, f.base)
		if err != nil {
			builder = nil
			return
		}
		for _, rng := range builder.Missing() {
			missing[rng] = builder.Since(rng)
		}
	}, func() { f.builder = builder }, func() {
		if err != nil {
			f.fail(fmt.Errorf("prepare to build: %w", err))
			return
		} else if f.shelved = shelved; shelved {
			return
		}
		f.phase = Fetching
		f.wantMissing(missing)
		f.seekTail(f.r.host.Now())
		f.settle()
	})
}

// wantMissing replaces what was guessed of the ranges with what a builder has found.
// Requests stay open, and pieces that have come are kept, if they are of use.
func (f *fetch) wantMissing(missing map[int]uint64) {
	set := f.offer.set
	f.left = len(missing)
	arrived := map[int]bool{}
	f.arrivals = slices.DeleteFunc(f.arrivals, func(a arrival) bool {
		since, isMissing := missing[rangeOf(a.piece)]
		if isMissing && since == sinceOf(a.piece) {
			arrived[rangeOf(a.piece)] = true
			return false
		}
		f.heldBytes -= len(a.blob.Body)
		return true
	})
	for rng, summary := range f.manifest.Ranges {
		since, isMissing := missing[rng]
		piece := pieceOf(rng, since)
		switch {
		case !isMissing:
			set.Unwant(piece.Index)
			set.Have(piece.Index)
		case !arrived[rng]:
			set.Want(piece)
		}
		if f.base == nil {
			set.PieceBytes = max(set.PieceBytes, diskBytes(summary)/4)
		}
	}
	for rng := len(f.manifest.Ranges); rng < f.guessed; rng++ {
		set.Unwant(pieceOf(rng, 0).Index)
	}
}

// diskBytes is the most that building a range can write.
func diskBytes(r snapshot.Range) int { return r.HotBytes + r.ColdBytes }

// apply builds the next few ranges, as far as the disk has room.
func (f *fetch) apply() {
	batch := slices.Clone(f.arrivals[:min(len(f.arrivals), rangesPerJob)])
	f.arrivals = slices.Delete(f.arrivals, 0, len(batch))
	builder, tail, began := f.builder, f.tail, f.r.host.Now()
	records := began.Sub(f.recordedAt) > recordEvery
	if f.unrecorded = !records; records {
		f.recordedAt = began
	}
	var results []error
	var noRoom error
	f.job(func(ctx context.Context) {
		for _, a := range batch {
			rng := rangeOf(a.piece)
			noRoom = f.r.cfg.CheckRoom(int64(diskBytes(builder.Manifest().Ranges[rng])))
			if noRoom != nil {
				return
			}
			results = append(results, builder.ApplyWith(ctx, rng, sinceOf(a.piece), column.BytesOf(a.blob.Body), tailFor(a.piece, tail)))
		}
		if records {
			builder.Record()
		}
	}, func() {}, func() {
		f.noteBuilt(len(results), f.r.host.Now().Sub(began))
		for i, result := range results {
			if err := f.judge(batch[i], result); err != nil {
				f.fail(err)
				return
			}
		}
		if noRoom != nil { // the builder is sound, so keep it and all that has come
			f.arrivals = append(batch[len(results):], f.arrivals...)
			f.pause(noRoom)
		}
		f.settle()
	})
}

// noteBuilt averages over some dozens of ranges, so that one slow fsync counts for little.
func (f *fetch) noteBuilt(ranges int, took time.Duration) {
	if ranges > 0 {
		f.buildTime += (took - time.Duration(ranges)*f.buildTime) / (8 * rangesPerJob)
	}
}

// judge acts on the result of building a range. It returns an error if the fault is this node's.
func (f *fetch) judge(a arrival, result error) error {
	f.heldBytes -= len(a.blob.Body)
	rng := rangeOf(a.piece)
	switch {
	case result == nil:
		f.accept(a)
	case errors.Is(result, snapshot.ErrMismatch) && isLean(a.piece):
		f.noteMiss(a.piece)
	case errors.Is(result, snapshot.ErrMismatch):
		f.reject(a, result)
	case errors.Is(result, vfs.ErrDamaged) && a.piece.Base != 0:
		f.r.cfg.Log.Warn("the old snapshot is damaged; fetching a range whole", "epoch", f.id, "range", rng, "error", result)
		f.offer.set.Want(pieceOf(rng, 0))
	default:
		return result
	}
	return nil
}

func (f *fetch) accept(a arrival) {
	f.left--
	f.failure = nil
	f.failures = 0
	f.r.stats.FetchedRanges++
	if isLean(a.piece) {
		f.hits++
	}
	if a.piece.Base != 0 {
		f.good[a.depot]++
		f.allGood++
	}
	// Those who were cut off with us will ask for these very bytes.
	f.r.cache.put(cacheKey{f.id, a.piece}, a.blob, f.r.host.Now())
	f.offer.set.Have(a.piece.Index)
}

// reject handles a range that rebuilt to the wrong hash. A whole range can only
// be its source's fault. A difference may not suit our base, so its source is
// blamed only if it fails often, and others do not.
func (f *fetch) reject(a arrival, err error) {
	f.r.stats.BadPieces++
	f.offer.set.Want(pieceOf(rangeOf(a.piece), 0))
	f.offer.set.Avoid(a.depot, a.piece.Index)
	f.bad[a.depot]++
	good, bad := f.good[a.depot], f.bad[a.depot]
	failsOften := bad >= badDifferencesToBlame && bad > good
	othersSucceed := f.allGood > good
	if a.piece.Base == 0 || failsOften && othersSucceed {
		f.r.transfer.Suspects.Blame(a.depot, err)
	}
}

// settle moves on once every range is verified.
func (f *fetch) settle() {
	if f.left == 0 {
		f.phase = Finishing
		f.hangUp()
	}
}

func (f *fetch) finish() {
	builder := f.builder
	var result *snapshot.Snapshot
	var err error
	f.job(func(ctx context.Context) { result, err = builder.Finish(ctx) }, func() {
		if err == nil {
			f.result = result
		}
	}, func() {
		if err != nil {
			f.fail(fmt.Errorf("finish: %w", err))
		}
	})
}

// pause holds the build back for a while, and raises the alarm meanwhile.
func (f *fetch) pause(err error) {
	if f.failures == 0 {
		f.r.cfg.Log.Warn("cannot store a fetched snapshot; will try again", "epoch", f.id, "error", err)
	}
	f.r.transfer.Disk.GiveWay()
	f.failure = err
	f.retryAt = f.r.backOff(firstRetry, longestRetry, f.failures)
	f.failures++
}

// fail handles trouble that has spoilt the builder. The build starts again from what is on disk.
func (f *fetch) fail(err error) {
	f.pause(err)
	f.phase = Waiting
	f.hangUp()
	f.dropPieces()
}
