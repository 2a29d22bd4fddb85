package rejoin

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Serves reports whether the peer on a link is fetching a snapshot.
func (r *Rejoin) Serves(link host.Link) bool {
	return slices.ContainsFunc(r.offers, func(o *offer) bool { return o.set.IsDownloader(link) })
}

// KeepFew lets go of the oldest snapshot that is kept for fetchers, if there are more than so many. They turn to a newer one, with the ranges that they have.
func (r *Rejoin) KeepFew(most int) {
	kept := slices.DeleteFunc(slices.Clone(r.offers), func(o *offer) bool { return o.snap == nil })
	if len(kept) > most {
		slices.MinFunc(kept, func(a, b *offer) int { return cmp.Compare(a.id.Number, b.id.Number) }).hold(nil)
	}
}
