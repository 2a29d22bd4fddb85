package rejoin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

const (
	// rangesPerJob spreads a job's cost, yet keeps others from waiting long for
	// a range that has been verified.
	rangesPerJob = 8
	// badDifferencesToShun: one wrong difference may be our base's fault.
	badDifferencesToShun = 3

	firstRetry, longestRetry = 250 * time.Millisecond, 8 * time.Second
)

// arrival is a piece that has been received, but not verified.
type arrival struct {
	piece
	body []byte
	from *source
}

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
	case f.phase == Preparing || f.phase == Waiting:
		f.prepare()
	case len(f.arrivals) > 0:
		f.apply()
	case f.phase == Finishing:
		f.finish()
	}
}

// openShelved spares a fetch whose snapshot was finished just before a crash.
func (f *fetch) openShelved() {
	var found *snapshot.Snapshot
	var encoded []byte
	f.r.job(&f.r.building, func(context.Context) {
		if s, err := f.r.shelf.Open(f.id); err == nil && s.Damaged() {
			s.Close()
		} else if err == nil {
			found, encoded = s, s.Manifest().Encode()
		}
	}, func() {
		f.shelved = false
		if f.result = found; found != nil {
			f.learn(found.Manifest(), encoded)
		}
	})
}

func (f *fetch) prepare() {
	f.phase = Preparing
	old, manifest := f.builder, f.manifest
	f.builder = nil
	var (
		builder *snapshot.Builder
		ranges  []rangeState
		err     error
	)
	f.r.job(&f.r.building, func(ctx context.Context) {
		if old != nil {
			old.Close()
		}
		if builder, err = f.r.shelf.Build(ctx, manifest, f.base); err != nil {
			return
		}
		ranges = slices.Repeat([]rangeState{{status: verified}}, len(manifest.Ranges))
		for _, rng := range builder.Missing() {
			ranges[rng] = rangeState{since: builder.Since(rng)}
		}
	}, func() {
		if err != nil {
			f.fail(fmt.Errorf("prepare to build: %w", err))
			return
		}
		f.builder, f.phase = builder, Fetching
		f.correct(ranges)
		f.unannounced = f.holdings().ranges
		f.settle()
	})
}

func (f *fetch) apply() {
	n := min(len(f.arrivals), rangesPerJob)
	batch, builder := slices.Clone(f.arrivals[:n]), f.builder
	f.arrivals = slices.Delete(f.arrivals, 0, n)
	var noRoom error
	errs, began := make([]error, n), f.r.host.Now()
	f.r.job(&f.r.building, func(ctx context.Context) {
		for i, a := range batch {
			rng := builder.Manifest().Ranges[a.rng]
			if noRoom = f.r.cfg.CheckRoom(int64(rng.HotBytes + rng.ColdBytes)); noRoom != nil {
				n = i
				return
			}
			errs[i] = builder.Apply(ctx, a.rng, a.since, a.body)
		}
	}, func() {
		f.noteBuilt(n, f.r.host.Now().Sub(began))
		for i, a := range batch[:n] {
			f.heldBytes -= len(a.body)
			switch err := errs[i]; {
			case err == nil:
				f.accept(a)
			case errors.Is(err, snapshot.ErrMismatch):
				f.reject(a, err)
			case errors.Is(err, vfs.ErrDamaged) && a.since != 0:
				f.r.cfg.Log.Warn("the old snapshot is damaged; fetching a range whole", "epoch", f.id, "range", a.rng, "error", err)
				f.ranges[a.rng].since = 0
				f.want(a.rng)
			default:
				f.fail(fmt.Errorf("build range %d: %w", a.rng, err))
				return
			}
		}
		if noRoom != nil { // keep the builder and all that has come, and look again later
			f.arrivals = append(batch[n:], f.arrivals...)
			f.failure = noRoom
			f.retryAt = f.r.host.Now().Add(time.Second)
		}
		f.settle()
	})
}

// noteBuilt averages over some dozens of ranges, so that one slow fsync counts for little.
func (f *fetch) noteBuilt(ranges int, took time.Duration) {
	f.buildTime += (took - time.Duration(ranges)*f.buildTime) / (8 * rangesPerJob)
}

func (f *fetch) accept(a arrival) {
	f.ranges[a.rng].status = verified
	f.left--
	f.failure, f.failures = nil, 0
	f.r.stats.FetchedRanges++
	if a.since != 0 {
		f.goodDifferences++
		a.from.contact.goodDifferences++
	}
	// Those who were cut off with us will ask for these very bytes.
	f.r.cache.put(cacheKey{f.id, a.piece}, a.body, f.r.host.Now())
	f.unannounced = append(f.unannounced, a.rng)
}

// reject handles a range that rebuilt to the wrong hash. A whole range can only
// be its source's fault. A difference may not suit our base, so its source is
// blamed only if it fails often, and others do not.
func (f *fetch) reject(a arrival, err error) {
	f.r.stats.BadPieces++
	f.ranges[a.rng].since, f.ranges[a.rng].suspect = 0, a.from.addr
	f.want(a.rng)
	c := a.from.contact
	c.badPieces++
	if a.since == 0 || c.badPieces >= badDifferencesToShun && c.badPieces > c.goodDifferences && f.goodDifferences > c.goodDifferences {
		f.shun(a.from, fmt.Errorf("range %d: %w", a.rng, err))
	}
}

// settle moves on once every range is verified.
func (f *fetch) settle() {
	if f == f.r.fetch {
		f.announce(f.r.host.Now())
	}
	if f.left == 0 {
		f.phase = Finishing
		f.dropSources()
	}
}

func (f *fetch) finish() {
	builder := f.builder
	var result *snapshot.Snapshot
	var err error
	f.r.job(&f.r.building, func(ctx context.Context) { result, err = builder.Finish(ctx) }, func() {
		if err != nil {
			f.fail(fmt.Errorf("finish: %w", err))
		} else {
			f.result = result
		}
	})
}

// fail handles trouble on this node, such as a full disk. It frees our places at
// the sources, and forgets all that is not on disk.
func (f *fetch) fail(err error) {
	f.r.cfg.Log.Warn("cannot store a fetched snapshot; will try again", "epoch", f.id, "error", err)
	f.dropSources()
	f.phase, f.failure, f.retryAt = Waiting, err, f.r.backOff(firstRetry, longestRetry, f.failures)
	f.failures++
	f.wanted, f.arrivals, f.heldBytes = nil, nil, 0
}
