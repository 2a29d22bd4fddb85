package window

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// link always has more to send than its window allows.
type link struct {
	bytesPerSec float64
	roundTrip   time.Duration
	// othersQueue, if set, is how long another flow makes a packet wait.
	othersQueue func(now time.Time) time.Duration
	// lostEvery, if set, is how often a packet is lost. Nothing behind it is received for a round trip more.
	lostEvery time.Duration
	lostAt    time.Time

	Window
	now, idleAt time.Time
	answers     []answer
}

type answer struct {
	at    time.Time
	bytes uint64
}

// run returns the share of the link that was used, and its longest queue.
func (l *link) run(d time.Duration) (used float64, longest time.Duration) {
	if l.now.IsZero() {
		l.now = time.Unix(0, 0)
	}
	before := l.SentBytes()
	for range d / (10 * ms) {
		for l.now = l.now.Add(10 * ms); len(l.answers) > 0 && !l.answers[0].at.After(l.now); l.answers = l.answers[1:] {
			l.NoteReceived(l.answers[0].bytes, l.now)
		}
		if l.idleAt.Before(l.now) {
			l.idleAt = l.now
		}
		for l.IsOpen(l.now) {
			l.idleAt = l.idleAt.Add(time.Duration(float64(l.PieceBytes()) / l.bytesPerSec * float64(time.Second)))
			l.NoteSent(l.PieceBytes(), l.now)
			at := l.idleAt.Add(l.roundTrip)
			if l.othersQueue != nil {
				at = at.Add(l.othersQueue(l.now))
			}
			if l.lostEvery > 0 && l.now.Sub(l.lostAt) >= l.lostEvery {
				l.lostAt, at = l.now, at.Add(l.roundTrip+l.idleAt.Sub(l.now))
			}
			l.answers = append(l.answers, answer{at, l.SentBytes()})
		}
		longest = max(longest, l.idleAt.Sub(l.now))
	}
	return float64(l.SentBytes()-before) / d.Seconds() / l.bytesPerSec, longest
}

func TestALinkIsKeptFullWithAShortQueue(t *testing.T) {
	for _, c := range []struct {
		bytesPerSec             float64
		roundTrip, longestQueue time.Duration
	}{{8000, 20 * ms, time.Second}, {8000, 600 * ms, 1300 * ms}, {8000, 1300 * ms, 1500 * ms}, {2.5e6, 1300 * ms, 4 * time.Second}, {12e6, 90 * ms, time.Second}} {
		l := link{bytesPerSec: c.bytesPerSec, roundTrip: c.roundTrip}
		l.run(30 * time.Second)
		if used, longest := l.run(30 * time.Second); used < 0.95 || longest > c.longestQueue {
			t.Errorf("%+v is %.0f%% used, with a queue of %v", c, 100*used, longest)
		}
	}
}

func TestALinkIsFilledAgainOnceItsRoundTripHasRisen(t *testing.T) {
	for _, bytesPerSec := range []float64{8000, 250_000, 2.5e6} {
		l := link{bytesPerSec: bytesPerSec, roundTrip: 50 * ms}
		l.run(time.Minute)
		l.roundTrip = 1300 * ms
		l.run(5 * time.Minute)
		if used, _ := l.run(5 * time.Minute); used < 0.9 {
			t.Errorf("a link of %.0f bytes a second is %.0f%% used", bytesPerSec, 100*used)
		}
	}
}

// A download fills the modem's queue until it loses a packet, falls back, and fills it again.
func TestAnotherFlowsQueueDoesNotShutTheWindow(t *testing.T) {
	for _, bytesPerSec := range []float64{8000, 20_000, 125_000} {
		for _, queue := range []time.Duration{400 * ms, time.Second, 5 * time.Second} {
			l := link{bytesPerSec: bytesPerSec, roundTrip: 600 * ms}
			l.run(20 * time.Second)
			l.othersQueue = func(now time.Time) time.Duration { return queue/2 + queue/2*time.Duration(now.Unix()%30)/30 }
			l.run(30 * time.Second)
			for range 10 {
				if used, _ := l.run(time.Minute); used < 0.5 {
					t.Errorf("beside a queue of %v it takes %.0f%% of %.0f bytes a second", queue, 100*used, bytesPerSec)
				}
			}
		}
	}
}

func TestTheQueueIsShortAgainOnceALinkHasBecomeThin(t *testing.T) {
	l := link{bytesPerSec: 125_000, roundTrip: 600 * ms}
	l.run(time.Minute)
	l.bytesPerSec = 8000
	l.run(2 * time.Minute)
	if used, longest := l.run(time.Minute); used < 0.9 || longest > 1300*ms {
		t.Errorf("it is %.0f%% used, with a queue of %v", 100*used, longest)
	}
}

func TestLostPacketsDoNotLengthenAFilesQueue(t *testing.T) {
	const bytesPerSec, runs = 64_000, 20
	for name, c := range map[string]struct {
		mostPerSec, leastUsed float64
		longestQueue          time.Duration
	}{
		"told":          {0.92 * bytesPerSec, 0.88, 400 * ms},
		"told too much": {1.1 * bytesPerSec, 0.7, 1100 * ms},
	} {
		used, longest := 0.0, time.Duration(0) // on average
		for i := range time.Duration(runs) {
			l := link{bytesPerSec: bytesPerSec, roundTrip: 600 * ms, lostEvery: 2*time.Second + i*100*ms}
			l.MostExtra, l.MostPerSec = 2*time.Second, c.mostPerSec
			l.run(30 * time.Second)
			share, queue := l.run(time.Minute)
			used, longest = used+share/runs, longest+queue/runs
		}
		if used < c.leastUsed || longest > c.longestQueue {
			t.Errorf("%s, it uses %.0f%% of the link, with a queue of %v", name, 100*used, longest)
		}
	}
}

func TestAPacedWindowGrowsToFillALongLink(t *testing.T) {
	l := link{bytesPerSec: 400_000, roundTrip: 600 * ms}
	l.MostExtra, l.MostPerSec = 2*time.Second, 0.92*l.bytesPerSec
	if used, _ := l.run(15 * time.Second); used < 0.65 {
		t.Errorf("it uses %.0f%% of the link", 100*used)
	}
}
