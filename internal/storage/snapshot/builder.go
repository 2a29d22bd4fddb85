package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

var errBuilderClosed = errors.New("the builder is closed")

// Builder puts an epoch together from ranges that peers send, in any order,
// and serves the ranges that it has verified. It is safe for concurrent use.
//
// Once a write has failed, Apply and Finish keep failing. Close the builder and
// build again: that resumes from the last recorded batch.
type Builder struct {
	shelf        *Shelf
	id           epoch.ID
	manifest     *Manifest
	primer       *primer
	dictionaries dictionaries // for all the packs that it may borrow
	base         *Snapshot    // may be nil
	older        []*catalog   // unfinished builds of ancestors, newest first

	// writing is held by Apply, Finish and Close. Lock order: writing, then mu.
	writing  sync.Mutex
	job      *job
	recorder recorder
	failed   error
	scratch  rewriter // its buffers serve one range after another
	reader   reader
	records  recordDecoder
	cells    cellDecoder

	mu     sync.Mutex
	ranges [][]block // nil where missing
	whole  []bool    // a delta has failed for this range
	closed bool
}

// Manifest describes the epoch being built.
func (b *Builder) Manifest() *Manifest { return b.manifest }

// Has reports whether a range has been verified.
func (b *Builder) Has(rng int) bool { return b.verified(rng) != nil }

func (b *Builder) verified(rng int) []block {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed || rng < 0 || rng >= len(b.ranges) {
		return nil
	}
	return b.ranges[rng]
}

// Missing lists the ranges that must still be applied.
func (b *Builder) Missing() []int {
	b.mu.Lock()
	defer b.mu.Unlock()
	var missing []int
	for rng, blocks := range b.ranges {
		if blocks == nil {
			missing = append(missing, rng)
		}
	}
	return missing
}

// Since is the number of the newest ancestor of which this disk has all the keys
// of a range, and so what to ask a [Source] for. It is 0 if there is none, or
// if a difference has already failed.
func (b *Builder) Since(rng int) uint64 {
	b.mu.Lock()
	whole := b.whole[rng]
	b.mu.Unlock()
	if !whole {
		for c := range b.bases(rng) {
			return c.manifest.Number
		}
	}
	return 0
}

// Difference implements [Source]. A range that proves damaged is missing again.
func (b *Builder) Difference(ctx context.Context, rng int, since uint64) ([]byte, error) {
	return b.serve(rng, func(blocks []block) ([]byte, error) {
		return difference(b.newReader(ctx), b.primer, rng, blocks, since)
	})
}

// TailPart implements [Source] likewise.
func (b *Builder) TailPart(ctx context.Context, rng int) ([]byte, error) {
	return b.serve(rng, func(blocks []block) ([]byte, error) { return tailPart(b.newReader(ctx), b.primer, rng, blocks) })
}

func (b *Builder) serve(rng int, encode func([]block) ([]byte, error)) ([]byte, error) {
	blocks := b.verified(rng)
	if blocks == nil {
		return nil, fmt.Errorf("range %d of epoch %s has not been built", rng, b.id)
	}
	out, err := encode(blocks)
	if errors.Is(err, vfs.ErrDamaged) {
		b.set(rng, nil)
	}
	return out, err
}

func (b *Builder) newReader(ctx context.Context) *reader {
	return &reader{shelf: b.shelf, pace: &pacer{ctx: ctx}, dictionaries: b.dictionaries, paths: b.manifest.Paths}
}

// set records a range's blocks, or with nil that it must be fetched whole.
func (b *Builder) set(rng int, blocks []block) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ranges[rng], b.whole[rng] = blocks, blocks == nil
}

// Apply builds a range from what a [Source] gave for since, and checks its hash.
// [ErrMismatch] means a bad difference and [vfs.ErrDamaged] a bad base: either
// way, fetch the range whole. The difference must not change afterwards.
func (b *Builder) Apply(ctx context.Context, rng int, since uint64, difference []byte) error {
	return b.ApplyWith(ctx, rng, since, difference, nil)
}

// ApplyWith is Apply for a difference that has been through [WithoutTail], unless the tail is nil.
// The fault may then be the tail's, so after [ErrMismatch] the next thing to try is the difference as it was.
func (b *Builder) ApplyWith(ctx context.Context, rng int, since uint64, difference []byte, tail Tail) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	if err := b.apply(ctx, rng, since, difference, tail); err != nil {
		return fmt.Errorf("build range %d of epoch %s: %w", rng, b.id, err)
	}
	return nil
}

func (b *Builder) apply(ctx context.Context, rng int, since uint64, difference []byte, tail Tail) error {
	if err := errors.Join(b.failed, ctx.Err()); err != nil || b.Has(rng) {
		return err
	}
	if rng < 0 || rng >= len(b.manifest.Ranges) {
		return ErrMismatch
	}
	blocks, err := b.decode(&pacer{ctx: ctx}, rng, since, column.StringOf(difference), tail)
	if err == nil && summarise(blocks) != b.manifest.Ranges[rng] {
		err = ErrMismatch
	}
	if err != nil {
		b.job.discard()
		if since != 0 && (errors.Is(err, ErrMismatch) && tail == nil || errors.Is(err, vfs.ErrDamaged)) {
			b.set(rng, nil)
		}
		return err
	}
	b.failed = b.job.flush()
	if b.failed != nil {
		return b.failed
	}
	blocks = gather(blocks)
	b.set(rng, blocks)
	b.failed = b.recorder.add(blocks)
	return b.failed
}

func (b *Builder) decode(pace *pacer, rng int, since uint64, difference string, tail Tail) ([]block, error) {
	common := WithoutTail(b.manifest, difference)
	in := wire.NewReader(common)
	if in.Byte() != b.manifest.differenceVersion(since) || in.Uvarint() != since || in.Err() != nil {
		return nil, ErrMismatch
	}
	old, ok := b.basisOf(rng, since)
	if !ok {
		return nil, fmt.Errorf("no base numbered %d: %w", since, ErrMismatch)
	}
	// The reader keeps its buffers from range to range, but nothing that it has read.
	w, r := &b.scratch, &b.reader
	r.forget()
	r.pace, r.damaged = pace, old.damaged
	if old.manifest != nil {
		r.paths = old.manifest.Paths
	}
	w.restart(scanner{reader: r, manifest: old.manifest, blocks: old.blocks, sharing: true})
	b.cells.start(in, b.primer, b.manifest.Ranges[rng], since)
	err := b.cells.startTail(pace.ctx, difference[len(common):], rng, tail)
	if err != nil {
		return nil, err
	}
	if since == 0 {
		err = b.records.applyWhole(in, b.manifest.Ranges[rng], w)
	} else {
		err = b.records.apply(in, b.primer, rng, since, w)
	}
	if err == nil && (in.Err() != nil || !b.cells.done()) {
		err = ErrMismatch
	}
	return w.out, err
}

// basisOf finds what a difference since that epoch applies to. For 0 it is nothing.
func (b *Builder) basisOf(rng int, since uint64) (basis, bool) {
	if since == 0 {
		return basis{}, true
	}
	for old := range b.bases(rng) {
		if old.manifest.Number == since {
			return old, true
		}
	}
	return basis{}, false
}

// Record makes the ranges that have been applied outlast a crash, without waiting for a whole batch of them.
func (b *Builder) Record() {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.failed == nil {
		b.failed = b.recorder.commit() // which the next Apply or Finish reports
	}
}

// Finish puts the epoch on the shelf, durably, once no range is missing. The
// builder goes on serving until it is closed.
func (b *Builder) Finish(ctx context.Context) (*Snapshot, error) {
	b.writing.Lock()
	defer b.writing.Unlock()
	snap, err := b.finish(ctx)
	if err != nil {
		return nil, fmt.Errorf("finish epoch %s: %w", b.id, err)
	}
	return snap, nil
}

func (b *Builder) finish(ctx context.Context) (*Snapshot, error) {
	if b.failed != nil {
		return nil, b.failed
	}
	b.mu.Lock()
	ranges := slices.Clone(b.ranges)
	b.mu.Unlock()
	if rng := slices.IndexFunc(ranges, func(blocks []block) bool { return blocks == nil }); rng >= 0 {
		return nil, fmt.Errorf("range %d is missing", rng)
	}
	blocks, r := gather(ranges...), b.newReader(ctx)
	r.dictionaries = b.dictionaries.forBlocks(b.primer.phrases, blocks)
	chosen := b.job.wasteful(blocks, r.dictionaries, int64(b.shelf.opts.MoveBytes/4), buildGarbage)
	purgedUntil := b.shelf.age.Load()
	if b.base != nil {
		purgedUntil = b.base.purgedUntil.Load()
	}
	snap, err := b.job.publish(r, b.manifest, blocks, chosen, purgedUntil)
	b.failed = err
	if err == nil {
		b.failed = errors.New("the builder has finished")
	}
	return snap, err
}

// Close records the progress of an unfinished build, if it can, and ends it.
func (b *Builder) Close() {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.failed == errBuilderClosed {
		return
	}
	if b.failed == nil {
		_ = b.recorder.commit() // at worst, the last batch is fetched again
	}
	b.failed = errBuilderClosed
	b.mu.Lock()
	b.closed = true
	b.mu.Unlock()
	b.recorder.close()
	b.job.end()
	if b.base != nil {
		b.base.Close()
	}
}
