package transport

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// keepProbing sets BBR anew on each connection every few round trips, which keeps its window.
//
// BBR expects a sender that always has data. Live changes come in bursts, and a packet that is
// lost in one can leave it with an estimate of 1 Mbit/s for a link of 100, which it then raises by only
// a quarter in eight round trips. Every ten seconds it also cuts a connection to four packets for
// two round trips, to measure the path with no queue. A node that knows its uplink keeps the queue
// short by itself, and has no use for either. A new BBR doubles its speed in each round trip.
func (t *Transport) keepProbing() {
	for sleep(t.ctx, restartCheck) {
		t.restartBBR(time.Now())
	}
}

// restartBBR does so on each link where it is due.
func (t *Transport) restartBBR(now time.Time) {
	if t.counters.noBBR.Load() {
		return
	}
	for _, s := range slices.Concat(t.sockets(host.Live), t.sockets(host.Bulk)) {
		if s.restarted.IsZero() {
			s.restarted = now
		} else if stats, ok := s.kernelStats(); ok && now.Sub(s.restarted) >= restartTrips*stats.minRTT && stats.minRTTHolds() {
			s.restarted = now
			_ = s.restartBBR() // it may have closed meanwhile
		}
	}
}

// minRTTHolds reports that a new BBR would have room to grow. It sizes its window by the kernel's least round trip, and
// trusts that for ten seconds. If the path has become longer, as when a tunnel fails over to a satellite, each restart would
// renew that trust, and hold the window at four packets. If it is a queue that has grown, the link is full, and needs no restart.
func (k kernelStats) minRTTHolds() bool { return k.minRTT > 0 && k.rtt <= 2*k.minRTT+restartSlack }
