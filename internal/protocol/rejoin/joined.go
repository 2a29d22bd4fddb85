package rejoin

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// FromShards says that the fetch which has just begun is of a snapshot that was folded in shards. At first no node has every
// range, and only one has the manifest, which is nil at the others. They ask for nothing else until it has come, so that it spreads quickly.
func (r *Rejoin) FromShards(m *snapshot.Manifest) {
	f := r.fetch
	switch {
	case f == nil || f.manifest != nil || f.shelved:
	case m == nil:
		for rng := range f.guessed {
			f.offer.set.Unwant(pieceOf(rng, 0).Index)
		}
	default:
		f.offer.set.Unwant(manifestIndex)
		f.learn(m, transfer.NewBlob(string(m.Encode())))
	}
}

// ManifestFirst has the next fetch from a base ask for no range until it has the manifest.
func (r *Rejoin) ManifestFirst(base epoch.ID) { r.lastBase = base }

// LookAgain says that the disk has come by some of the present fetch's ranges in another way.
func (r *Rejoin) LookAgain() {
	if r.fetch != nil {
		r.fetch.outdated = true
	}
}

// IsGuest reports whether [Rejoin.LinkUp] had room for a link that a peer dialled.
func (r *Rejoin) IsGuest(link host.Link) bool {
	return slices.ContainsFunc(r.guests, func(g *guest) bool { return g.link == link })
}

// Builder is that of the present fetch, or nil. It may be closed at any time.
func (r *Rejoin) Builder() *snapshot.Builder {
	if r.fetch == nil {
		return nil
	}
	return r.fetch.builder
}
