package transport

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// This file brings the governor what the kernel knows. That is sound even while the node, or a peer, is short of processor.

// Rates is [host.Host.Rates].
func (t *Transport) Rates() host.Rates { return *t.rates.Load() }

func (t *Transport) govern(g *governor) {
	for last := time.Now(); sleep(t.ctx, governEvery); {
		now := time.Now()
		l := t.look(now, now.Sub(last))
		g.take(l, now)
		last = now
		rates := host.Rates{Up: g.limit(up), Down: g.limit(down)}
		t.rates.Store(&rates)
		for way, p := range [...]*pacer{up: t.up, down: t.down} {
			if !g.ways[way].isTold {
				p.setRate(g.limit(way))
			}
		}
	}
}

// watched is a socket as the governor last saw it.
type watched struct {
	kernelStats
	// delay is how much longer than their least its latest round trips were, as of sampledAt.
	delay     time.Duration
	sampledAt time.Time
}

func (t *Transport) look(now time.Time, elapsed time.Duration) (l look) {
	for _, s := range slices.Concat(t.sockets(host.Live), t.sockets(host.Bulk)) {
		if s.isLocal.Load() || !s.mayBeTunnelled() {
			continue
		}
		stats, ok := s.kernelStats()
		if !ok {
			continue
		}
		w := &s.watched
		l.bytesPerSec[up] += float64(stats.ackedBytes-w.ackedBytes+PacketHeaderBytes*(stats.SentPackets-w.SentPackets)) / elapsed.Seconds()
		l.bytesPerSec[down] += float64(stats.ReceivedBytes-w.ReceivedBytes+PacketHeaderBytes*(stats.ReceivedPackets-w.ReceivedPackets)) / elapsed.Seconds()
		l.unsentBytes += float64(stats.unsentBytes)
		if w.note(stats, now); now.Sub(w.sampledAt) < sampleLasts {
			if l.samples++; l.samples == 1 || w.delay < l.queue {
				l.queue, l.roundTrip = w.delay, stats.minRTT
			}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, link := range t.links {
		l.unsentBytes += float64(link.queuedBytes.Load())
	}
	return l
}

// note undoes the kernel's smoothing, by which each sample moves the round trip an eighth of the way. On a quiet link that would lag by four seconds.
func (w *watched) note(stats kernelStats, now time.Time) {
	if samples := stats.ackedPackets - w.ackedPackets; samples > 0 && stats.minRTT > 0 {
		latest := stats.rtt
		if w.rtt > 0 {
			latest = w.rtt + time.Duration(float64(stats.rtt-w.rtt)/(1-math.Pow(7.0/8, float64(samples))))
		}
		w.delay, w.sampledAt = max(latest-stats.minRTT, 0), now
	}
	w.kernelStats = stats
}
