package link

import (
	"math/rand/v2"
	"time"
)

// A hand-over from one satellite to the next comes at the same moments on every link, and loses all that is sent during it.
const (
	HandoverEvery = 15 * time.Second
	HandoverTakes = 200 * time.Millisecond
)

// A sky decides which of one link's packets are lost.
type sky struct {
	random *rand.Rand
	// The latest burst of losses lasts from fadeAt to clearAt.
	fadeAt, clearAt time.Time
}

func newSky() *sky { return &sky{random: rand.New(rand.NewPCG(rand.Uint64(), 0))} }

// loses reports whether a packet that is sent at some time is lost. Times must not go back.
func (s *sky) loses(shape Shape, at time.Time) bool {
	switch {
	case shape.Handovers && time.Duration(at.UnixNano())%HandoverEvery < HandoverTakes:
		return true
	case shape.Burst == 0 || shape.Loss == 0:
		return s.random.Float64() < shape.Loss
	}
	// Bursts and the gaps between them are of random lengths, and the bursts take the share Loss of the time.
	if s.clearAt.IsZero() {
		s.clearAt = at
	}
	about := func(mean float64) time.Duration { return time.Duration(mean * s.random.ExpFloat64()) }
	for !at.Before(s.clearAt) {
		s.fadeAt = s.clearAt.Add(about(float64(shape.Burst) * (1 - shape.Loss) / shape.Loss))
		s.clearAt = s.fadeAt.Add(about(float64(shape.Burst)))
	}
	return !at.Before(s.fadeAt)
}

// flight draws how long one packet takes from depot to depot.
func (s *sky) flight(shape Shape) time.Duration {
	return (shape.RoundTrip + time.Duration(s.random.Int64N(int64(shape.Jitter)+1))) / 2
}
