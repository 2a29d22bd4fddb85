package transport

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// keepLongPathsOpen stops BBR from pausing the node's distant connections.
//
// Every ten seconds BBR cuts a connection to four packets, to measure its round trip
// with no queue. That lasts two round trips, so on a long path a link is shut for a
// fifth of the time, and then sends what has piled up at once. A node that knows its
// uplink keeps the queue short by itself, and has no use for the measurement. BBR has
// no option to skip it, but starts its ten seconds again if it is set anew.
func (t *Transport) keepLongPathsOpen() {
	for sleep(t.ctx, restartEvery) {
		t.restartBBR(longPath)
	}
}

// restartBBR does so on each link whose best round trip is at least the one given.
func (t *Transport) restartBBR(roundTrip time.Duration) {
	if t.counters.noBBR.Load() {
		return
	}
	for _, s := range slices.Concat(t.sockets(host.Live), t.sockets(host.Bulk)) {
		if stats, ok := s.kernelStats(); ok && stats.minRTT >= roundTrip {
			_ = s.restartBBR() // it may have closed meanwhile
		}
	}
}
