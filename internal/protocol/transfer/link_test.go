package transfer

import (
	"testing"
	"time"
)

// All that is asked for waits in a buffer on the way, and each pong behind it.
func TestABufferOnThePathDoesNotGrowTheWindowForEver(t *testing.T) {
	const bytesPerSec, path, blockBytes = 32_000, 50 * time.Millisecond, 4 << 10
	l := newLink(1, "hub", blockBytes)
	for range 100 {
		took := path + time.Duration(l.window)*time.Second/bytesPerSec
		if took > 5*time.Second { // a lease lasts 10 s on so slow a path
			t.Fatalf("a heartbeat waits for %v", took)
		}
		l.notePong(l.pingedAt.Add(took))
		l.adaptWindow(&request{chargeBytes: blockBytes, aheadBytes: l.window}, took, blockBytes)
	}
}
