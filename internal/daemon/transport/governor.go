package transport

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	governEvery = 500 * time.Millisecond
	// maxQueueing is above what jitter and delayed acknowledgements add to a
	// round trip, and small beside the seconds that live sync may take.
	maxQueueing = 100 * time.Millisecond
	// The rate is multiplied by one of these at each look. It creeps near where a
	// queue last formed, and leaps once calmLooks have shown that limit to be gone.
	slowDown, creep, leap = 0.8, 1.04, 1.2
	calmLooks             = 16
	// minBulkBytesPerSec keeps a rejoin going even if live sync fills the link.
	minBulkBytesPerSec = 64 << 10
)

// govern finds a rate for a direction whose capacity was not configured. A full
// link shows as a queue, and a queue shows in the live links' round trips.
func (t *Transport) govern(p *pacer) {
	for last := time.Now(); sleep(t.ctx, governEvery); {
		now := time.Now()
		p.adjust(now.Sub(last), t.queueing() > maxQueueing)
		last = now
	}
}

// queueing is how much longer than their best the live links' round trips are.
// It is the median, so that a few congested neighbours are not blamed on us.
func (t *Transport) queueing() time.Duration {
	var delays []time.Duration
	for _, s := range t.sockets(host.Live) {
		if stats, ok := s.kernelStats(); ok {
			delays = append(delays, stats.rtt-stats.minRTT)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// adjust sets the rate from what was charged over the time just elapsed.
func (p *pacer) adjust(elapsed time.Duration, congested bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	live, bulk := float64(p.liveBytes)/elapsed.Seconds(), float64(p.bulkBytes)/elapsed.Seconds()
	p.liveBytes, p.bulkBytes = 0, 0
	switch {
	case congested && bulk > minBulkBytesPerSec:
		p.calm = 0
		p.bytesPerSec = live + max(bulk*slowDown, minBulkBytesPerSec)
	case live+bulk < p.bytesPerSec/4:
		p.bytesPerSec = 0 // the limit is no longer what holds bulk back
	case p.calm < calmLooks:
		p.calm++
		p.bytesPerSec *= creep
	default:
		p.bytesPerSec *= leap
	}
}
