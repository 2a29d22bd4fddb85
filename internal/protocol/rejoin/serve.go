package rejoin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// offer is a snapshot that this node is fetching, or that a peer wants. It is the
// set's [transfer.Keeper]. It serves from the node's own fetch if there is one, and
// otherwise from the snapshot store. If neither has the snapshot, it waits unseen
// by peers: a fold may yet make it.
type offer struct {
	r     *Rejoin
	id    epoch.ID
	set   *transfer.Set
	fetch *fetch // nil unless this node is fetching it

	stored bool // the snapshot store has it, and peers have been told so
	// snap is opened at the first request, and keeps the store from deleting it.
	snap     *snapshot.Snapshot
	manifest transfer.Blob // of snap
	readAt   time.Time
	// awaited says that a fetcher's link has failed. It may be back, and if a newer epoch has come, nothing else keeps the snapshot for it.
	awaited bool
	// volunteersUntil is set by [Rejoin.Volunteer].
	volunteersUntil time.Time

	// requested waits for a job, oldest first. Failed could not be read, and has yet to be refused.
	requested, failed []transfer.Piece
}

// Joined implements [transfer.Protocol].
func (r *Rejoin) Joined(_ host.Link, name string) error {
	in := wire.NewReader(name)
	id := epoch.ReadID(in)
	if err := in.Done(); err != nil || nameOf(id) != name {
		return fmt.Errorf("read a snapshot's name: %w", wire.ErrMalformed)
	}
	r.offerOf(id).refresh(r.host.Now())
	return nil
}

func nameOf(id epoch.ID) string { return string(id.Append(nil)) }

func (r *Rejoin) offerOf(id epoch.ID) *offer {
	for _, o := range r.offers {
		if o.id == id {
			return o
		}
	}
	o := &offer{r: r, id: id}
	o.set = r.transfer.Open(host.TopicRejoin, nameOf(id), o)
	o.set.Urgent, o.set.MadeOnDemand = true, true
	r.offers = append(r.offers, o)
	return o
}

func (o *offer) becomeFetched(f *fetch) {
	o.fetch, o.set.Form = f, f.form
	o.stored = false
	o.hold(nil)
	o.set.HaveNothing()
	o.set.TellPeers()
}

func (o *offer) becomeUnfetched() {
	o.fetch, o.set.Form = nil, nil
	o.set.WantNothing()
	if o.snap == nil {
		o.set.Leave()
	}
	o.refresh(o.r.host.Now())
}

// refresh keeps what peers are told in step with the snapshot store, and ends an offer that nobody needs.
func (o *offer) refresh(now time.Time) {
	r := o.r
	if o.fetch != nil {
		o.set.TellPeers()
		return
	}
	if o.set.Downloaders() == 0 && !now.Before(o.volunteersUntil) {
		if o.awaited && o.snap != nil && now.Sub(o.readAt) <= idleTimeout {
			return
		}
		o.hold(nil)
		o.set.Close()
		r.offers = slices.DeleteFunc(r.offers, func(other *offer) bool { return other == o })
		return
	}
	// If a damaged copy has been replaced, its readers must not keep it open for ever.
	replaced := o.snap != nil && o.snap.Damaged() && r.shelf.Sound(o.id)
	if replaced || now.Sub(o.readAt) > idleTimeout {
		o.hold(nil)
	}
	wasStored := o.stored
	o.stored = o.snap != nil || slices.Contains(r.shelf.Held(), o.id)
	if o.stored {
		o.set.HaveAll()
		o.set.TellPeers()
	} else if wasStored {
		o.set.Leave()
	} else {
		o.offerKept()
	}
}

// hold swaps the reference that the offer owns.
func (o *offer) hold(snap *snapshot.Snapshot) {
	if o.snap != nil {
		o.snap.Close()
	}
	o.snap = snap
	o.readAt = o.r.host.Now()
}

// Accepts implements [transfer.Keeper]. Pieces are wanted only while there is a fetch.
func (o *offer) Accepts() bool { return o.fetch != nil && o.fetch.accepts() }

// Began implements [transfer.Keeper].
func (o *offer) Began() {}

// Damaged implements [transfer.Keeper].
func (o *offer) Damaged() {}

// Deliver implements [transfer.Keeper].
func (o *offer) Deliver(p transfer.Piece, blob transfer.Blob, depot string) {
	o.fetch.receive(p, blob, depot)
}

// Read implements [transfer.Keeper].
func (o *offer) Read(p transfer.Piece) (transfer.Blob, transfer.Availability) {
	o.readAt = o.r.host.Now()
	if blob, ok := o.atHand(p); ok {
		return blob, transfer.Ready
	}
	if i := slices.Index(o.failed, p); i >= 0 {
		o.failed = slices.Delete(o.failed, i, i+1)
		return transfer.Blob{}, transfer.Lacking
	}
	if !o.stored && (o.fetch == nil || o.fetch.builder == nil) {
		o.withdrawKept(p)
		return transfer.Blob{}, transfer.Lacking
	}
	if !slices.Contains(o.requested, p) {
		o.requested = append(o.requested, p)
	}
	return transfer.Blob{}, transfer.Later
}

// atHand finds a piece that needs no job.
func (o *offer) atHand(p transfer.Piece) (transfer.Blob, bool) {
	key := cacheKey{o.id, p}
	if blob, ok := o.r.keptPiece(key); ok {
		return blob, true
	}
	if blob, ok := o.r.cache.get(key); ok {
		return blob, true
	}
	m, whole := o.knownManifest()
	if p.Index != manifestIndex {
		return o.cutFromCache(m, p)
	}
	if m == nil || p.Base == 0 {
		return whole, m != nil
	}
	abridged := transfer.NewBlob(string(m.Abridge(snapshot.Held(p.Base))))
	o.r.cache.put(key, abridged, o.r.host.Now())
	return abridged, true
}

// knownManifest returns the manifest and its encoding, or nil if it cannot be served yet.
func (o *offer) knownManifest() (*snapshot.Manifest, transfer.Blob) {
	switch {
	case o.fetch != nil && o.fetch.vetted:
		return o.fetch.manifest, o.fetch.encoded
	case o.fetch == nil && o.snap != nil:
		return o.snap.Manifest(), o.manifest
	}
	return nil, transfer.Blob{}
}

// read starts a job for the first offer that has requests, and sends it to the back.
func (r *Rejoin) read() {
	i := slices.IndexFunc(r.offers, func(o *offer) bool { return len(o.requested) > 0 })
	if r.reading || i < 0 {
		return
	}
	o := r.offers[i]
	r.offers = append(slices.Delete(r.offers, i, i+1), o)
	switch {
	case o.fetch != nil && o.fetch.builder != nil:
		o.makeDifferences(o.fetch.builder, func() {})
	case o.snap != nil:
		snap := o.snap.Retain()
		o.makeDifferences(snap, snap.Close)
	case o.stored:
		o.open()
	default:
		o.requested = nil
	}
}

func (o *offer) open() {
	var snap *snapshot.Snapshot
	var manifest transfer.Blob
	var err error
	o.r.job(&o.r.reading, func(context.Context) {
		snap, err = o.r.shelf.Open(o.id)
		if err == nil {
			manifest = encodeManifest(snap)
		}
	}, func() {
		switch {
		case err != nil:
			o.r.cfg.Log.Warn("cannot open a snapshot for a peer", "epoch", o.id, "error", err)
			o.failed = o.requested
		case o.fetch == nil && slices.Contains(o.r.offers, o):
			o.hold(snap)
			o.manifest = manifest
		default:
			snap.Close()
		}
		o.requested = nil
	})
}

// makeDifferences makes the first few that are requested. A source checks what it
// reads, so damage on this disk becomes a refusal and is not passed on.
func (o *offer) makeDifferences(from snapshot.Source, release func()) {
	r := o.r
	pieces := slices.Clone(o.requested[:min(len(o.requested), differencesPerJob)])
	leans := o.leansOf(from.Manifest(), pieces)
	var blobs []transfer.Blob
	var errs []error
	r.job(&r.reading, func(ctx context.Context) {
		defer release()
		total := 0
		for i, p := range pieces {
			body, err := makeFull(ctx, from, p, leans[i])
			blobs = append(blobs, transfer.NewBlob(body))
			errs = append(errs, err)
			total += len(body)
			if total >= differenceBytesPerJob {
				return
			}
		}
	}, func() {
		o.requested = slices.Delete(o.requested, 0, len(errs))
		for i, err := range errs {
			if err == nil {
				r.stats.DifferencesMade++
				r.cache.put(cacheKey{o.id, full(pieces[i])}, blobs[i], r.host.Now())
				o.cutFromCache(from.Manifest(), pieces[i])
			} else {
				r.cfg.Log.Debug("cannot serve a range", "epoch", o.id, "range", rangeOf(pieces[i]), "error", err)
				o.failed = append(o.failed, pieces[i])
			}
		}
	})
}
