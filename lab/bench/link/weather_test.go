package link

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestLossesComeAsTheShapeSays(t *testing.T) {
	const packets = 3_000_000 // one each millisecond
	for name, c := range map[string]struct {
		shape         Shape
		share, inARow float64
	}{
		"singly":        {Shape{Loss: 0.01}, 0.01, 1},
		"in bursts":     {Shape{Loss: 0.01, Burst: 20 * time.Millisecond}, 0.01, 20},
		"at hand-overs": {Shape{Handovers: true}, 0.2 / 15, 200},
	} {
		s := sky{random: rand.New(rand.NewPCG(1, 2))}
		var lost, bursts float64
		for ms, lostLast := int64(1), false; ms <= packets; ms++ {
			loses := s.loses(c.shape, time.UnixMilli(ms))
			if loses {
				lost++
			}
			if loses && !lostLast {
				bursts++
			}
			lostLast = loses
		}
		if math.Abs(lost/packets/c.share-1) > 0.1 || math.Abs(lost/bursts/c.inARow-1) > 0.1 {
			t.Errorf("%s: %.4f were lost, %.1f in a row; want %.4f and %.0f", name, lost/packets, lost/bursts, c.share, c.inARow)
		}
	}
}

func TestADeepQueueHoldsMore(t *testing.T) {
	for buffer, want := range map[time.Duration]int{0: 101, time.Second: 1001} {
		q, now, held := newQueue(), time.Unix(1, 0), 0
		for range 2000 {
			if _, fits := q.transmit(now, 1000, 1e6, Shape{RoundTrip: 100 * time.Millisecond, Buffer: buffer}); fits {
				held++
			}
		}
		if held != want {
			t.Errorf("a buffer of %v held %d packets of a millisecond each, want %d", buffer, held, want)
		}
	}
}

func TestADownloadSharesTheLinkOfADepotThatIsCutOff(t *testing.T) {
	port := pair(t, Shape{DownBytesPerSec: 1e6, UpBytesPerSec: 1e6}, nil)[0]
	port.Change(func(c *Conditions) { c.Groups = []int{0, 1} })
	// A slow machine only needs a longer try.
	for length := 200 * time.Millisecond; ; length *= 2 {
		ctx, cancel := context.WithTimeout(t.Context(), length)
		began := time.Now()
		bytes, err := port.Download(ctx)
		cancel()
		if took := time.Since(began); err != nil || float64(bytes) > 1e6*took.Seconds() {
			t.Fatalf("%d bytes came in %v: %v", bytes, took, err)
		}
		if bytes > 100_000 {
			break
		}
	}
	if received, sent := port.Traffic(); received+sent > 0 {
		t.Errorf("%d and %d of its bytes were put down to the depot", received, sent)
	}
}
