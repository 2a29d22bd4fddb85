package rejoin

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Supply gives the fetch that has just begun its target's manifest. It is for a snapshot that
// was folded in shards, of which only this node has the manifest, and no node has every range.
func (r *Rejoin) Supply(m *snapshot.Manifest) {
	if f := r.fetch; f != nil && f.manifest == nil && !f.shelved {
		f.offer.set.Unwant(manifestIndex)
		f.learn(m, transfer.NewBlob(string(m.Encode())))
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
