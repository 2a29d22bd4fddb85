package rejoin

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// fetch is the pursuit of one snapshot.
type fetch struct {
	r    *Rejoin
	id   epoch.ID
	base *snapshot.Snapshot // nil on an empty disk
	vet  func(*snapshot.Manifest) error
	done func(*snapshot.Snapshot, error)

	phase      Phase
	started    time.Time
	meter      meter
	shelved    bool // the shelf may hold the snapshot already
	manifest   *snapshot.Manifest
	encoded    []byte // the manifest as it is sent
	vetted     bool
	unreadable error // the manifest is in a later release's format
	builder    *snapshot.Builder
	result     *snapshot.Snapshot

	// After a local failure, the build starts again from what is on disk.
	failure  error
	failures int
	retryAt  time.Time

	manifestAsk     asking
	ranges          []rangeState  // a guess, or empty, until there is a builder
	wanted          bitset        // the missing ranges that nobody has been asked for
	left            int           // ranges not verified
	arrivals        []arrival     // waiting to be applied, oldest first
	heldBytes       int           // of arrivals, and of those being applied
	pieceBytes      int           // a running average
	buildTime       time.Duration // of one range, by the clock; a running average
	goodDifferences int           // differences that rebuilt to the right hash

	unannounced []int // verified, and not yet offered to our own fetchers
	announceAt  time.Time

	search
}

type status uint8

const (
	missing status = iota
	arrived
	verified
)

type rangeState struct {
	asking
	status status
	since  uint64
	// suspect is the address whose copy was wrong. It is not asked again while
	// another source has the range.
	suspect string
}

// asking tracks the requests for one piece, of which there may be several.
type asking struct {
	sources int
	latest  time.Time
}

// Fetch gets the snapshot id, building on base if that is not nil, and keeps
// trying until it has. It replaces any earlier fetch, whose done is never called.
//
// Vet sees the manifest before anything is built. Its error, and no other, ends
// the fetch. Done is called once, from a later event, and owns the snapshot.
// The caller keeps its own reference to base.
func (r *Rejoin) Fetch(id epoch.ID, base *snapshot.Snapshot, vet func(*snapshot.Manifest) error, done func(*snapshot.Snapshot, error)) {
	if f := r.fetch; f != nil && f.id == id && idOf(f.base) == idOf(base) {
		f.vet, f.done, f.vetted = vet, done, false
		return
	}
	r.Cancel()
	r.setLimits()
	now := r.host.Now()
	f := &fetch{r: r, id: id, vet: vet, done: done, phase: Searching, started: now, meter: meter{at: now}}
	r.fetch = f
	if base != nil {
		f.base = base.Retain()
	}
	if base != nil && base.ID() == id { // a repair
		f.learn(base.Manifest(), base.Manifest().Encode())
	} else {
		f.shelved = slices.Contains(r.shelf.Held(), id)
		// After an earlier fetch, the disk may have much that a guess would ask for.
		if base != nil && base.ID() != r.lastBase {
			f.guess(len(base.Manifest().Ranges))
		}
	}
	r.lastBase = idOf(base)
	f.seek(now)
	r.build()
}

func idOf(s *snapshot.Snapshot) epoch.ID {
	if s == nil {
		return epoch.ID{}
	}
	return s.ID()
}

// Cancel ends the fetch, if any, without calling its done.
func (r *Rejoin) Cancel() {
	f := r.fetch
	if f == nil {
		return
	}
	f.dropSources()
	r.fetch, r.retired = nil, append(r.retired, f)
	r.withdraw(f.id)
}

// Target is what is being fetched, or the zero ID.
func (r *Rejoin) Target() epoch.ID {
	if r.fetch == nil {
		return epoch.ID{}
	}
	return r.fetch.id
}

func (f *fetch) tick(now time.Time) {
	f.meter.sample(now)
	f.dropIdlers(now)
	f.seek(now)
	f.hedge(now)
	f.announce(now)
}

// learn takes a manifest that is known to be the target's.
func (f *fetch) learn(m *snapshot.Manifest, encoded []byte) {
	f.manifest, f.encoded, f.phase = m, encoded, Preparing
}

// check makes the calls back to the caller, who may start another fetch in them.
func (f *fetch) check() {
	r := f.r
	if f.unreadable != nil {
		r.Cancel()
		f.done(nil, f.unreadable)
		return
	}
	if f.manifest != nil && !f.vetted {
		err := f.vet(f.manifest)
		if r.fetch != f {
			return
		}
		if err != nil {
			r.Cancel()
			f.done(nil, fmt.Errorf("fetch epoch %s: %w", f.id, err))
			return
		}
		f.vetted = true
		r.announce(f.id, f.holdings())
	}
	if result := f.result; result != nil {
		f.result = nil
		r.stats.Fetches++
		r.cfg.Log.Info("fetched a snapshot", "epoch", f.id, "bytes", f.meter.total, "took", r.host.Now().Sub(f.started))
		r.complete(result, f.encoded)
		r.Cancel()
		f.done(result, nil)
	}
}

// holdings lists all the ranges that this fetch can serve.
func (f *fetch) holdings() have {
	var h have
	for rng := range f.ranges {
		if f.ranges[rng].status == verified {
			h.ranges = append(h.ranges, rng)
		}
	}
	return h
}

// announceEvery gathers news of verified ranges into fewer packets.
const announceEvery = 100 * time.Millisecond

func (f *fetch) announce(now time.Time) {
	if len(f.unannounced) > 0 && !now.Before(f.announceAt) {
		f.r.announce(f.id, have{ranges: f.unannounced})
		f.unannounced, f.announceAt = nil, now.Add(announceEvery)
	}
}

// release closes the fetch's files. No other build job may be running.
func (f *fetch) release() {
	if f.builder != nil {
		f.builder.Close()
	}
	for _, s := range []*snapshot.Snapshot{f.result, f.base} {
		if s != nil {
			s.Close()
		}
	}
	f.builder, f.result, f.base = nil, nil, nil
}
