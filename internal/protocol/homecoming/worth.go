package homecoming

import "time"

// A homecoming costs a dozen seconds before any node can fetch, and sends each row over five links. It wins only if runs would
// take longer than that, if the depots are many, and if they have written over one another, so that the fold leaves far less than they bring.
// Each returner works out what its own backlog is worth by that rule. So the nodes agree on the sum, whatever their links and settings.
const (
	// enough is what the offers' worth must come to.
	enough = 1 << 16
	// The offers must be from leastReturners, and have rowsPerDocument for each of the parent's. Depots that keep to their own documents stay under that.
	leastReturners, rowsPerDocument = 16, 3
	// As runs of runBytesPerRow, they must also fill the uplink for usualTime. On any link, ampleRows take a core as long to store.
	runBytesPerRow, usualTime, ampleRows = 6, 15 * time.Second, 8_000_000
	// On a long path they must fill it for the roundTrips that the steps take, even if the operator has set a number of rows.
	// Over a geostationary satellite those alone are most of the minute that a return is promised.
	roundTrips = 40
)

// worthOf is the part of [enough] that so many rows of one depot's make.
func (h *Homecoming) worthOf(rows int, b Backlog) int {
	least, most := h.cfg.LeastRows, enough
	if least == 0 {
		least, most = max(min(h.rowsIn(usualTime), ampleRows), rowsPerDocument*int(b.Parent.Docs), 1), enough/leastReturners
	}
	if took := roundTrips * b.RoundTrip; took > usualTime {
		least = max(least, h.rowsIn(took))
	}
	return int(min((int64(rows)*enough+int64(least)-1)/int64(least), int64(most)))
}

// CouldBeCalledBy reports whether the return of so many depots might make a homecoming due.
func (h *Homecoming) CouldBeCalledBy(depots int) bool {
	return !h.cfg.Off && (depots >= leastReturners || depots > 0 && h.cfg.LeastRows > 0)
}

// rowsIn is the opposite of [Homecoming.asRuns].
func (h *Homecoming) rowsIn(d time.Duration) int {
	return int(d.Seconds() * h.uplink.BytesPerSec() / runBytesPerRow)
}

// isLarge reports whether a homecoming would be due if half of the swarm came back with so many rows.
func (h *Homecoming) isLarge(rows int, b Backlog) bool {
	return h.worthOf(rows, b)*max(1, len(b.Parent.Voters)/2) >= enough
}
