package homecoming

import "github.com/tidewater-freight/tideline/internal/storage/snapshot"

// A homecoming costs a dozen seconds before any node can fetch, and sends each row over five links. It wins only if runs would
// take longer than that, if the depots are many, and if they have written over one another, so that the fold leaves far less than they bring.
// Each returner works out what its own backlog is worth by that rule. So the nodes agree on the sum, whatever their links and settings.
const (
	// enough is what the offers' worth must come to.
	enough = 1 << 16
	// The offers must be from leastReturners, and have rowsPerDocument for each of the parent's. Depots that keep to their own documents stay under that.
	leastReturners, rowsPerDocument = 16, 3
	// As runs of runBytesPerRow, they must also fill the uplink for leastSeconds. On any link, ampleRows take a core as long to store.
	runBytesPerRow, leastSeconds, ampleRows = 6, 15, 8_000_000
)

// worthOf is the part of [enough] that so many rows of one depot's make.
func (h *Homecoming) worthOf(rows int, parent *snapshot.Manifest) int {
	least, most := h.cfg.LeastRows, enough
	if least == 0 {
		byLink := min(int(leastSeconds*h.uplink.BytesPerSec()/runBytesPerRow), ampleRows)
		least, most = max(byLink, rowsPerDocument*int(parent.Docs), 1), enough/leastReturners
	}
	return int(min((int64(rows)*enough+int64(least)-1)/int64(least), int64(most)))
}

// isLarge reports whether a homecoming would be due if half of the swarm came back with so many rows.
func (h *Homecoming) isLarge(rows int, parent *snapshot.Manifest) bool {
	return h.worthOf(rows, parent)*max(1, len(parent.Voters)/2) >= enough
}
