package rejoin

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// A node that holds an epoch's tail asks for *lean* pieces, which lack the values that it can find there:
// see [snapshot.WithoutTail]. A lean piece is the start of the *full* one, so a node that was sent either has
// little or nothing to do in order to serve the other.

// lean is a flag in a piece's base. No release before format 11 knows it.
const lean = 1 << 40

func isLean(p transfer.Piece) bool { return p.Base&lean != 0 }

func sinceOf(p transfer.Piece) uint64 { return p.Base &^ lean }

func full(p transfer.Piece) transfer.Piece { return transfer.Piece{Index: p.Index, Base: sinceOf(p)} }

// tailing is the part of a fetch that uses the tail.
type tailing struct {
	tail   snapshot.Tail // nil until the node has all of it
	letGo  func()
	lookAt time.Time
	// hits counts the lean pieces that rebuilt to the right hash, and missed has the others, by index.
	hits   int
	missed map[int]bool
}

func tailFor(p transfer.Piece, tail snapshot.Tail) snapshot.Tail {
	if isLean(p) {
		return tail
	}
	return nil
}

// seekTail takes the tail as soon as the last of it has come.
func (f *fetch) seekTail(now time.Time) {
	if f.tail == nil && f.phase == Fetching && f.r.cfg.Tail != nil && len(f.manifest.Cut) <= maxTailWriters && !now.Before(f.lookAt) {
		f.lookAt, f.missed = now.Add(seekEvery), map[int]bool{}
		f.tail, f.letGo = f.r.cfg.Tail(f.manifest)
	}
}

// form is for [transfer.Set.Form]. To search the tail adds a third or more to the work of a rebuild,
// so a node whose processor is slower than its links takes full pieces.
func (f *fetch) form(p transfer.Piece) uint64 {
	isUseful := f.tail != nil && len(f.missed) <= missesForgiven+f.hits/hitsPerMiss && f.backlog() < lead/2
	if isUseful && p.Index != manifestIndex && f.manifest.HasTailPart(p.Base) && !f.missed[p.Index] {
		return p.Base | lean
	}
	return p.Base
}

// noteMiss blames nobody, since the tail is the likely culprit.
func (f *fetch) noteMiss(p transfer.Piece) {
	f.missed[p.Index] = true
	f.offer.set.Want(full(p))
}

func (f *fetch) releaseTail() {
	if f.tail != nil {
		f.letGo()
		f.tail = nil
	}
}

// cutFromCache makes a lean piece, if the full one is at hand. The manifest may be nil.
func (o *offer) cutFromCache(m *snapshot.Manifest, p transfer.Piece) (transfer.Blob, bool) {
	if m == nil || !isLean(p) {
		return transfer.Blob{}, false
	}
	blob, ok := o.r.cache.get(cacheKey{o.id, full(p)})
	if ok {
		blob = transfer.NewBlob(snapshot.WithoutTail(m, blob.Body))
		o.r.cache.put(cacheKey{o.id, p}, blob, o.r.host.Now())
	}
	return blob, ok
}

// leansOf returns the lean form of each piece, or nothing where that is not at hand.
func (o *offer) leansOf(m *snapshot.Manifest, pieces []transfer.Piece) []string {
	leans := make([]string, len(pieces))
	for i, p := range pieces {
		if m.HasTailPart(sinceOf(p)) {
			blob, _ := o.r.cache.get(cacheKey{o.id, transfer.Piece{Index: p.Index, Base: p.Base | lean}})
			leans[i] = snapshot.WithoutTail(m, blob.Body)
		}
	}
	return leans
}

// makeFull makes the full form of a piece, from its lean one unless that is empty.
func makeFull(ctx context.Context, from snapshot.Source, p transfer.Piece, start string) (string, error) {
	if start == "" {
		body, err := from.Difference(ctx, rangeOf(p), sinceOf(p))
		return string(body), err
	}
	rest, err := from.TailPart(ctx, rangeOf(p))
	return start + string(rest), err
}
