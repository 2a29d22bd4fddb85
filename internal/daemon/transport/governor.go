package transport

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// govern finds a rate for each direction whose capacity was not configured. A full
// link shows as a queue, and a queue shows in the live links' round trips.
func (t *Transport) govern(pacers []*pacer) {
	last := time.Now()
	for sleep(t.ctx, governEvery) {
		now := time.Now()
		congested := t.queueing(now) > maxQueueing
		for _, p := range pacers {
			p.adjust(now.Sub(last), congested)
		}
		last = now
	}
}

// queueing is how much longer than their best the live links' round trips are.
// It is the median, so that a few congested neighbours are not blamed on us.
func (t *Transport) queueing(now time.Time) time.Duration {
	var delays []time.Duration
	for _, s := range t.sockets(host.Live) {
		if stats, ok := s.kernelStats(); ok {
			delays = append(delays, s.floor.queueing(now, stats))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// floor finds out that a link's path has become longer. Bulk is slowed at every look that finds a
// queue, so a delay that outlasts many looks is no queue of this node's.
type floor struct {
	since  time.Time     // when the round trip was last near the floor, or the floor was raised
	lowest time.Duration // since then
	raised time.Duration
}

func (f *floor) queueing(now time.Time, stats kernelStats) time.Duration {
	f.raised, f.lowest = min(f.raised, stats.rtt), min(f.lowest, stats.rtt)
	delay := stats.rtt - max(stats.minRTT, f.raised)
	switch {
	case delay <= maxQueueing || f.since.IsZero():
		f.since, f.lowest = now, host.Forever
	case now.Sub(f.since) > longestQueue:
		f.since, f.lowest, f.raised = now, host.Forever, f.lowest
	}
	return delay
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
