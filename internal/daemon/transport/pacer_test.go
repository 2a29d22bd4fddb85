package transport

import (
	"math"
	"testing"
	"time"
)

// bulkRate plays one greedy bulk link beside a steady live stream, and measures
// the minute after the opening burst.
func bulkRate(p *pacer, liveBytesPerSec int) float64 {
	const step, seconds = time.Millisecond, 60
	var sent int
	start := time.Unix(1e9, 0)
	for now, wake := start.Add(-time.Second), (time.Time{}); now.Sub(start) < seconds*time.Second; now = now.Add(step) {
		p.note(now, liveBytesPerSec/1000)
		if !now.Before(wake) {
			wake = now.Add(p.reserve(now, recordBytes))
			if !now.Before(start) {
				sent += recordBytes
			}
		}
	}
	return float64(sent) / seconds
}

func TestBulkGetsWhatLiveLeaves(t *testing.T) {
	for live, want := range map[int]float64{0: 900_000, 300_000: 600_000, 5_000_000: recordBytes} {
		if got := bulkRate(newPacer(1_000_000), live); math.Abs(got/want-1) > 0.05 {
			t.Errorf("beside %d B/s of live traffic, bulk got %.0f B/s, want %.0f", live, got, want)
		}
	}
}

func TestGovernorFindsTheLinkAndLetsGo(t *testing.T) {
	const link, live = 2_000_000, 300_000
	p := newPacer(0)
	var total, full float64
	const rounds = 100
	for range rounds {
		offered := p.bytesPerSec
		if offered == 0 {
			offered = math.Inf(1)
		} else if offered > link {
			full++
		}
		p.liveBytes, p.bulkBytes = live, int(min(offered, link))-live
		total += min(offered, link)
		p.adjust(time.Second, offered > link)
	}
	if use := total / rounds / link; use < 0.85 || full > rounds/2 || p.bytesPerSec == 0 {
		t.Errorf("used %.2f of the link, and overfilled it in %.0f rounds of %d", use, full, rounds)
	}
	if p.adjust(time.Second, false); p.bytesPerSec != 0 {
		t.Errorf("an idle link is still held to %.0f B/s", p.bytesPerSec)
	}
}

func TestGovernorRecoversFromAFalseAlarm(t *testing.T) {
	p := newPacer(0)
	p.bulkBytes = 2 * minBulkBytesPerSec
	p.adjust(time.Second, true)
	for range 20 * time.Second / governEvery {
		p.bulkBytes = int(p.bytesPerSec)
		p.adjust(time.Second, false)
	}
	if p.bytesPerSec < 100e6/8 {
		t.Errorf("20 s later the limit is still %.0f B/s", p.bytesPerSec)
	}
}

func TestALongerPathIsNotTakenForAQueueForLong(t *testing.T) {
	var f floor
	now := time.Now()
	queueAfter := func(d, rtt time.Duration) (delay time.Duration) {
		for range d / governEvery {
			now = now.Add(governEvery)
			delay = f.queueing(now, kernelStats{rtt: rtt * time.Millisecond, minRTT: 30 * time.Millisecond})
		}
		return delay / time.Millisecond
	}
	for _, step := range []struct{ lasts, rtt, want time.Duration }{
		{time.Minute, 30, 0}, {longestQueue / 2, 600, 570}, {longestQueue, 600, 0}, {time.Second, 800, 200}, {time.Second, 30, 0}, {time.Second, 230, 200},
	} {
		if got := queueAfter(step.lasts, step.rtt); got != step.want {
			t.Errorf("after %v at %d ms, the queue is %d ms", step.lasts, step.rtt, got)
		}
	}
}
