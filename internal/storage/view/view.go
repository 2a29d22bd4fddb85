// Package view reads documents from a snapshot with an overlay on top.
//
// A [View] never changes and belongs to one epoch, so nothing read from it mixes
// two epochs or shows part of a batch. It is for one goroutine, and keeps its
// files alive until it is closed.
package view

import (
	"slices"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// View is everything that a node held at one moment.
type View struct {
	Snapshot *snapshot.Snapshot
	Overlay  *overlay.View
	Withheld Withheld
	// Owed may be set to the node's own changes. See [View.checkOwed].
	Owed clock.Vector
	// OwedRefused, if not nil, is set whenever a document is refused on that account.
	OwedRefused *atomic.Bool

	// These are shared by a store's views.
	Names     *Names
	Recent    *Recent
	Oversized *Oversized // may be nil

	// Now is the node's wall clock in Unix milliseconds, by which documents expire.
	Now int64
	// Grace lets some of them outlast their deadlines.
	Grace crdt.Grace
	// OwnName, if it is set, has a document list only so many conflicts as [api.Doc] promises. It is this depot's.
	OwnName string
	// Told is nil, but on a partial leaf.
	Told *Told

	// Misreads is the snapshot's count when the view was taken: see [View.Err].
	Misreads uint64

	verdicts crdt.Verdicts // see [Judge]
	picker   *picker       // see [View.picking]
}

// Close lets go of the view's files.
func (v *View) Close() {
	v.Snapshot.Close()
	v.Overlay.Close()
}

// Err must be checked before anything is answered or written on the view's word: see [snapshot.Snapshot.Misreads].
func (v *View) Err() error { return v.Snapshot.Misread(v.Misreads) }

// Epoch names the view's snapshot.
func (v *View) Epoch() epoch.ID { return v.Snapshot.Epoch() }

// Covers implements [crdt.Outlook].
func (v *View) Covers(d clock.Dot) bool { return v.Overlay.Covers(d) }

// Committed implements [crdt.Outlook].
func (v *View) Committed(d clock.Dot) bool { return v.cut().Covers(d) }

// EpochTime implements [crdt.Outlook].
func (v *View) EpochTime() int64 { return v.Snapshot.Manifest().Time }

// Cuts implements [crdt.Outlook].
func (v *View) Cuts() *crdt.Cuts {
	if known := v.Told.writers(); known != nil {
		return known.Cuts
	}
	return v.Snapshot.Cuts()
}

// Format implements [crdt.Outlook].
func (v *View) Format() epoch.Format { return v.Snapshot.Manifest().Format }

// Verdict implements [crdt.Outlook].
func (v *View) Verdict(txn clock.Dot) crdt.Verdict { return v.Told.Verdict(txn, &v.verdicts) }

// Delayed implements [crdt.Outlook].
func (v *View) Delayed(txn clock.Dot) bool { return v.Told.Delayed(txn, &v.verdicts) }

// Shortened implements [crdt.Outlook].
func (v *View) Shortened(txn clock.Dot) bool { return v.Told.Shortened(txn, &v.verdicts) }

// Overturned implements [crdt.Outlook].
func (v *View) Overturned() []clock.Dot { return v.Told.Overturned(&v.verdicts) }

// APIEpoch is how clients see an epoch.
func APIEpoch(id epoch.ID) api.Epoch {
	if id.Number == 0 {
		return api.Epoch{}
	}
	return api.Epoch{Number: id.Number, Hash: id.Hash.String()}
}

// record is what the two layers hold for one key.
type record struct {
	key             string
	folded, changes []crdt.Entry
	committed       *uint64 // the version that folded has, if a cache has kept only that
	// load fetches the long values of folded. It is nil if they are loaded.
	load func(far uint32) (string, error)
}

func (r *record) entries() []crdt.Entry { return r.joinInto(new([]crdt.Entry)) }

// joinInto returns the entries of both layers. It may overwrite the buffer, and grow it.
func (r *record) joinInto(buffer *[]crdt.Entry) []crdt.Entry {
	if len(r.changes) == 0 {
		return r.folded
	}
	if len(r.folded) == 0 {
		return r.changes
	}
	*buffer = crdt.Join((*buffer)[:0], r.folded, r.changes)
	if len(r.changes) > crdt.BulkyEntries {
		r.changes = *buffer // joining is idempotent, and this lets go of a copy
	}
	return *buffer
}

func (r *record) hasFar() bool {
	return slices.ContainsFunc(r.folded, func(e crdt.Entry) bool { return e.ValuePointer != 0 && e.Value == "" })
}

func (r *record) loadFar() (err error) {
	for _, entries := range [][]crdt.Entry{r.folded, r.changes} { // a join may have left copies among the changes
		for i := 0; r.load != nil && i < len(entries) && err == nil; i++ {
			if e := &entries[i]; e.ValuePointer != 0 && e.Value == "" {
				e.Value, err = r.load(e.ValuePointer)
			}
		}
	}
	return err
}

func (v *View) record(key string) (r record, err error) {
	r.key = key
	if err := v.checkJudged(key); err != nil {
		return r, err
	}
	if r.folded, err = v.Snapshot.Get(key); err == nil {
		r.changes, err = v.Overlay.Get(key)
	}
	return v.recordOf(key, r.folded, r.changes), err
}

// recordOf takes what each layer has for a key. A sift may have withdrawn values from the snapshot with no entry under that key.
func (v *View) recordOf(key string, folded, changes []crdt.Entry) record {
	return record{key: key, folded: folded, changes: v.Overlay.SiftsInCut().Remove(key, folded, changes)}
}

// Entries returns all that the view holds for a key, with long values loaded.
func (v *View) Entries(key string) ([]crdt.Entry, error) {
	r, err := v.record(key)
	return r.entries(), err
}
