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
