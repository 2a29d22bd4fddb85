package window

import (
	"testing"
	"time"
)

func TestALinkIsKeptFullWithAShortQueue(t *testing.T) {
	const ms = time.Millisecond
	for _, link := range []struct {
		bytesPerSec             float64
		roundTrip, longestQueue time.Duration
	}{{8000, 20 * ms, time.Second}, {8000, 600 * ms, 1300 * ms}, {8000, 1300 * ms, 1500 * ms}, {2.5e6, 1300 * ms, 4 * time.Second}, {12e6, 90 * ms, time.Second}} {
		var w Window
		type answer struct {
			at    time.Time
			bytes uint64
		}
		var answers []answer
		var longest time.Duration
		var halfway uint64
		now := time.Unix(0, 0)
		idleAt := now
		for tick := range 6000 {
			for now = now.Add(10 * ms); len(answers) > 0 && !answers[0].at.After(now); answers = answers[1:] {
				w.NoteReceived(answers[0].bytes, now)
			}
			if idleAt.Before(now) {
				idleAt = now
			}
			for w.IsOpen(now) {
				idleAt = idleAt.Add(time.Duration(float64(w.PieceBytes()) / link.bytesPerSec * float64(time.Second)))
				w.NoteSent(w.PieceBytes(), now)
				answers = append(answers, answer{idleAt.Add(link.roundTrip), w.SentBytes()})
			}
			if longest = max(longest, idleAt.Sub(now)); tick == 3000 {
				halfway, longest = w.SentBytes(), 0
			}
		}
		if used := float64(w.SentBytes()-halfway) / 30 / link.bytesPerSec; used < 0.95 || longest > link.longestQueue {
			t.Errorf("%+v is %.0f%% used, with a queue of %v", link, 100*used, longest)
		}
	}
}
