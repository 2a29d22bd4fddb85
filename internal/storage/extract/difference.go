package extract

import (
	"context"
	"crypto/sha256"
	"hash"
	"iter"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// walk stops a walker at each of the keys that come after one.
func (k *keys) walk(w *snapshot.Walker, after string) iter.Seq2[string, bool] {
	return func(yield func(key string, isNextInSnapshot bool) bool) {
		for _, prefix := range k.stored {
			from, isNext := max(prefix, after+"\x00"), false
			for ; from < endOf(prefix) && w.Seek(from) && strings.HasPrefix(w.Doc().Key, prefix); w.Pass() {
				key := w.Doc().Key
				has := k.has(key)
				if has && !yield(key, isNext) || w.Err() != nil {
					return
				}
				isNext = has
			}
		}
	}
}

// contentHash is the hash of an extract: SHA-256 of its documents' content, in key order.
type contentHash struct {
	sum  hash.Hash
	room []byte
}

func newContentHash() contentHash { return contentHash{sum: sha256.New()} }

func (h *contentHash) add(w *snapshot.Walker) {
	h.room = w.AppendContent(h.room[:0])
	h.sum.Write(h.room)
}

func (h *contentHash) finish() epoch.Hash { return epoch.Hash(h.sum.Sum(nil)) }

// hash is the same for an epoch and for its extract.
func (k *keys) hash(ctx context.Context, snap *snapshot.Snapshot) (epoch.Hash, error) {
	h, w := newContentHash(), snap.Walker(ctx)
	for range k.walk(w, "") {
		h.add(w)
	}
	return h.finish(), w.Err()
}

// difference makes the pieces that bring a leaf to a snapshot's extract, and works out its hash on the way.
type difference struct {
	keys *keys
	from position
	to   *snapshot.Snapshot
	hash contentHash
	last string // the last key that has been passed
	room amendment
	// spares says that the present piece leaves out some value.
	spares bool
	// madeBytes is the size of the pieces so far.
	madeBytes int
}

func (d *difference) isOver() bool { return d.last == pastAllKeys }

// next returns a piece of about so many bytes before compression.
// It introduces the writers of all the documents that it passes. The view is the upstream's present one.
func (d *difference) next(ctx context.Context, v *view.View, intro *introduction, bytes int) (part []byte, err error) {
	var piece pieceWriter
	d.spares = false
	defer func() {
		if d.spares {
			part[0] = partSpare
		}
	}()
	w, drafted := d.to.Walker(ctx), d.from.resumesAfter(d.to.ID())
	var lastSince uint64
	for key, isNextInSnapshot := range d.keys.walk(w, d.last) {
		if piece.bytes() >= bytes {
			return piece.finish(d.last), nil
		}
		key = strings.Clone(key)
		since := d.from.since(key, d.to.ID())
		// A stamp tells of a key that has gone only to a leaf that holds its neighbours, as of one epoch.
		if key > drafted && d.amend(w, v, key, since, !isNextInSnapshot || since != lastSince) {
			piece.add(&d.room)
		}
		for field, stamp := range w.Fields {
			intro.entries(field, func(*crdt.Entry) bool { return stamp > since || !d.from.isLean }, nil)
		}
		d.hash.add(w)
		d.last, lastSince = key, since
	}
	if drafted < pastAllKeys {
		piece.add(&amendment{key: pastAllKeys, follows: true, previous: d.last})
	}
	d.last = pastAllKeys
	return piece.finish(d.last), w.Err()
}

// amend describes the walker's document in d.room, and reports whether that says anything.
func (d *difference) amend(w *snapshot.Walker, v *view.View, key string, since uint64, atBoundary bool) bool {
	placed, shaped := w.Stamps()
	a := &d.room
	*a = amendment{key: key, follows: atBoundary || placed > since, previous: d.last, reshaped: shaped > since, entries: a.entries[:0], kept: a.kept[:0]}
	later := sync.OnceValues(func() ([]crdt.Entry, error) { return v.Overlay.Get(key) })
	isHeld := func(e *crdt.Entry) bool {
		if !d.from.isFull || !d.from.sound || d.from.spellsOut || !d.from.extracted.has(key) || !d.from.holds(e, nil) {
			return false
		}
		entries, err := later()
		return err == nil && d.from.holds(e, entries)
	}
	for field, stamp := range w.Fields {
		if first := &field[0]; stamp <= since && a.reshaped {
			a.entries, a.kept = append(a.entries, crdt.Entry{Incarnation: first.Incarnation, Path: first.Path, Kind: first.Kind}), append(a.kept, true)
		}
		for i := 0; stamp > since && i < len(field); i++ {
			e := field[i]
			if e.ValuePointer != 0 && isHeld(&e) {
				e.Value, e.ValuePointer, d.spares = "", 0, true
			} else if e.ValuePointer != 0 {
				e.Value, e.ValuePointer = strings.Clone(w.Load(&e)), 0
			}
			a.entries, a.kept = append(a.entries, e), append(a.kept, false)
		}
	}
	return a.follows || len(a.entries) > 0
}
