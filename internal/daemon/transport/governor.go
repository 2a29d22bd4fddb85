package transport

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// govern finds a rate for a direction whose capacity was not configured. A full
// link shows as a queue, and a queue shows in the live links' round trips.
func (t *Transport) govern(p *pacer) {
	last := time.Now()
	for sleep(t.ctx, governEvery) {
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
	live := float64(p.liveBytes) / elapsed.Seconds()
	bulk := float64(p.bulkBytes) / elapsed.Seconds()
	p.liveBytes = 0
	p.bulkBytes = 0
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
