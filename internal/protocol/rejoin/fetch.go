package rejoin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// The manifest is piece 0 of a snapshot's set, and range n is piece n+1. The base
// of the manifest's piece is the fetcher's [snapshot.Held].
const manifestIndex = 0

func pieceOf(rng int, since uint64) transfer.Piece {
	return transfer.Piece{Index: rng + 1, Base: since}
}

func rangeOf(p transfer.Piece) int { return p.Index - 1 }

// fetch is the pursuit of one snapshot.
type fetch struct {
	r    *Rejoin
	id   epoch.ID
	base *snapshot.Snapshot // nil on an empty disk
	vet  func(*snapshot.Manifest) error
	done func(*snapshot.Snapshot, error)
	// offer has the snapshot's set. It is nil once the fetch has been retired, though a job may still end then.
	offer *offer

	phase      Phase
	started    time.Time
	recordedAt time.Time // when the builder last made its ranges durable
	unrecorded bool      // it has verified some since
	meter      meter
	shelved    bool // the store may hold the snapshot already
	wasShelved bool // it has been looked for there
	manifest   *snapshot.Manifest
	encoded    transfer.Blob // the manifest as it is sent
	vetted     bool
	unreadable error // the manifest is in a later release's format
	builder    *snapshot.Builder
	outdated   bool // a new builder would find more
	result     *snapshot.Snapshot

	// After a local failure, nothing is built before retryAt.
	failure  error
	failures int
	retryAt  time.Time

	windsDownUntil time.Time // see [Rejoin.WindDown]
	isRecalled     bool      // see [Rejoin.Recalled]

	guessed   int           // ranges asked for before the manifest came
	left      int           // ranges not verified; zero until there is a builder
	arrivals  []arrival     // waiting to be applied, oldest first
	heldBytes int           // of arrivals, and of those being applied
	buildTime time.Duration // of one range, by the clock; a running average
	// good and bad count the differences from each depot, by whether they rebuilt to the right hash.
	good, bad map[string]int
	allGood   int

	search
	tailing
}

// arrival is a range that has been received, but not verified.
type arrival struct {
	piece transfer.Piece
	blob  transfer.Blob
	depot string
}

// Fetch gets the snapshot id, building on base if that is not nil, and keeps
// trying until it has. It replaces any earlier fetch, whose done is never called.
//
// Vet sees the manifest before anything is built. Its error ends the fetch, and so
// does a manifest in an unknown format. Done is called once, from a later event, and owns the snapshot.
// The caller keeps its own reference to base.
func (r *Rejoin) Fetch(id epoch.ID, base *snapshot.Snapshot, vet func(*snapshot.Manifest) error, done func(*snapshot.Snapshot, error)) {
	if f := r.fetch; f != nil && f.id == id && idOf(f.base) == idOf(base) {
		f.vet = vet
		f.done = done
		f.vetted = false
		return
	}
	r.Cancel()
	now := r.host.Now()
	f := &fetch{
		r: r, id: id, vet: vet, done: done, offer: r.offerOf(id), phase: Searching,
		started: now, recordedAt: now, meter: meter{at: now}, good: map[string]int{}, bad: map[string]int{},
	}
	r.fetch = f
	f.offer.becomeFetched(f)
	f.meter.before, _ = f.offer.set.Received()
	if base != nil {
		f.base = base.Retain()
	}
	switch f.takeRecalled(); {
	case idOf(base) == id: // a repair
		f.learn(base.Manifest(), encodeManifest(base))
	case slices.Contains(r.shelf.Held(), id):
		f.shelved = true
	case !f.isRecalled:
		f.askBlind()
	}
	r.lastBase = idOf(base)
	for _, n := range r.neighbours {
		f.enlist(n)
	}
	f.seek(now)
	r.build()
	r.transfer.Advance()
}

// askBlind asks for the manifest, and for ranges too. A range can be asked for by its
// number alone, and waiting for the manifest would leave the links idle for round trips.
// So the fetch guesses that the target has as many ranges as its base, and that all
// have changed. [fetch.wantMissing] puts that right. See journal 46.
func (f *fetch) askBlind() {
	manifest := transfer.Piece{Index: manifestIndex}
	if f.base != nil {
		manifest.Base = uint64(f.base.Manifest().Held())
	}
	f.offer.set.Want(manifest)
	// After an earlier fetch, the disk may have much that a guess would ask for.
	if f.base == nil || f.base.ID() == f.r.lastBase {
		return
	}
	f.guess(len(f.base.Manifest().Ranges))
}

func (f *fetch) guess(ranges int) {
	f.guessed = ranges
	for rng := range ranges {
		f.offer.set.Want(pieceOf(rng, f.base.ID().Number))
	}
}

// enlist tells a neighbour of the fetch. One that is on that epoch can be asked at once.
func (f *fetch) enlist(n neighbour) {
	set := f.offer.set
	if !set.Told(n.link) {
		set.Tell(n.link)
	}
	if n.epoch == f.id {
		set.Assume(n.link)
	}
}

func idOf(s *snapshot.Snapshot) epoch.ID {
	if s == nil {
		return epoch.ID{}
	}
	return s.ID()
}

func encodeManifest(s *snapshot.Snapshot) transfer.Blob {
	return transfer.NewBlob(string(s.Manifest().Encode()))
}

// Cancel ends the fetch, if any, without calling its done.
func (r *Rejoin) Cancel() {
	f := r.fetch
	if f == nil {
		return
	}
	f.hangUp()
	f.offer.becomeUnfetched()
	f.offer = nil
	r.fetch = nil
	r.retired = append(r.retired, f)
}

// Target is what is being fetched, or the zero ID.
func (r *Rejoin) Target() epoch.ID {
	if r.fetch == nil {
		return epoch.ID{}
	}
	return r.fetch.id
}

// accepts reports whether there is room for more pieces.
func (f *fetch) accepts() bool {
	set := f.offer.set
	if f.heldBytes > 0 && f.heldBytes+set.Asked()*set.PieceBytes >= maxHeldBytes || f.r.host.Now().Before(f.windsDownUntil) {
		return false
	}
	builderIsBehind := len(f.arrivals) > rangesPerJob
	return !builderIsBehind || time.Duration(len(f.arrivals)+set.Asked())*f.buildTime < lead
}

// receive takes a piece that has passed its checksum.
func (f *fetch) receive(p transfer.Piece, blob transfer.Blob, depot string) {
	if p.Index != manifestIndex {
		f.arrivals = append(f.arrivals, arrival{p, blob, depot})
		f.heldBytes += len(blob.Body)
		return
	}
	if p.Base > 0 {
		blob = transfer.NewBlob(string(f.base.Manifest().Complete([]byte(blob.Body))))
	}
	m, err := snapshot.DecodeManifest([]byte(blob.Body), f.id)
	if err == nil {
		f.learn(m, blob)
		return
	}
	if errors.Is(err, vfs.ErrVersion) { // the bytes did match the hash, so the source is not at fault
		f.unreadable = err
		return
	}
	f.r.stats.BadPieces++
	if p.Base == 0 { // otherwise the base may be no ancestor, and have other phrases or cuts
		f.r.transfer.Suspects.Blame(depot, fmt.Errorf("the manifest of epoch %s: %w", f.id, err))
	}
	// Ranges are of no use without it, and must not use up the room that it needs.
	f.dropPieces()
	f.offer.set.Want(transfer.Piece{Index: manifestIndex})
}

// dropPieces forgets all that has been asked for, or has come and is not on disk.
func (f *fetch) dropPieces() {
	f.offer.set.WantNothing()
	f.arrivals = nil
	f.heldBytes = 0
}

// learn takes a manifest that is known to be the target's.
func (f *fetch) learn(m *snapshot.Manifest, encoded transfer.Blob) {
	f.manifest = m
	f.encoded = encoded
	f.phase = Preparing
}

// callBack makes the calls to the caller, who may start another fetch in them.
func (f *fetch) callBack() {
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
		f.offer.set.Have(manifestIndex)
	}
	if result := f.result; result != nil {
		f.result = nil
		r.stats.Fetches++
		r.cfg.Log.Info("fetched a snapshot", "epoch", f.id, "bytes", f.receivedBytes(), "by_tail", f.hits, "tail_failed", len(f.missed), "took", r.host.Now().Sub(f.started))
		f.offer.hold(result.Retain())
		f.offer.manifest = f.encoded
		r.Cancel()
		f.done(result, nil)
	}
}

func (f *fetch) receivedBytes() int64 {
	total, _ := f.offer.set.Received()
	return total - f.meter.before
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
	f.releaseTail()
	f.builder = nil
	f.result = nil
	f.base = nil
}
