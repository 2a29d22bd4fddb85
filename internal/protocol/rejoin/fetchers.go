package rejoin

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Serves reports whether the peer on a link is fetching a snapshot.
func (r *Rejoin) Serves(link host.Link) bool {
	return slices.ContainsFunc(r.offers, func(o *offer) bool { return o.set.IsDownloader(link) })
}
