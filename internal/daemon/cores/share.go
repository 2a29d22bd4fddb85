package cores

import (
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// Share keeps a part of the processor for a node's own work, whatever its clients do.
//
// Neither Go's scheduler nor the kernel's can do that. Each request is a goroutine, so under a flood the loop is one of
// thousands that are ready to run, and then one of eight threads. So while they crowd the processor, and the loop is behind or
// a job has long been running, clients stand still for the start of each period. See journal 711.
//
// Its zero value is ready for concurrent use. A nil Share keeps nothing.
type Share struct {
	// kept is how much of each period clients stand still, in nanoseconds. It lapses at keptUntil, since the loop may hang.
	kept, keptUntil atomic.Int64
	standing        atomic.Int64

	mu         sync.Mutex
	forLoop    time.Duration
	crowdedFor time.Duration // how much longer clients are taken to crowd the processor
	tally      tally
	loopShare  float64
}

const (
	period = 40 * time.Millisecond
	// The loop's part grows by a step at each review that finds it behind, and shrinks by a quarter of one at the others.
	// Clients are left two fifths of the time at the least.
	mostForLoop, step, forJobs = period * 2 / 5, period / 10, period / 5

	reviewEvery, lapsesAfter = 200 * time.Millisecond, 2 * time.Second
	// The loop is behind if it is busy for this part of the time, or its ticks come so far apart.
	busyShare, lateTick = 0.7, 100 * time.Millisecond
	// Clients crowd the processor if they have so many more goroutines ready to run than there are cores.
	// A busy loop has few ticks at which to count them, so that is remembered for a while.
	fewSpare, crowdLasts = 3, time.Second
	// loopShareOver smooths [Share.LoopShare].
	loopShareOver = 5 * time.Second
)

// Tick is what a loop has to report at each of its ticks.
type Tick struct {
	// Took is the time since the last, and Busy the part of that in which it had work in hand.
	Took, Busy time.Duration
	Jobs       int // that are running
}

// tally sums up the ticks since the last review.
type tally struct {
	Tick
	ticks, ready int
	isLate       bool
}

var start = time.Now()

// GiveWay returns once it is the clients' turn. A request calls it between its steps.
func (s *Share) GiveWay() { s.standFor(1) }

// GiveWayBriefly is for the one goroutine that makes all the writes which have been let in. It stands still for
// half as long. If it woke with the others, the requests that are only refused would leave it nothing.
func (s *Share) GiveWayBriefly() { s.standFor(2) }

func (s *Share) standFor(divisor int64) {
	for s != nil && s.kept.Load() > 0 {
		// Of many that are woken together, most may not run until the next period has begun. So each looks again.
		now := time.Since(start)
		left := time.Duration(s.kept.Load()/divisor) - now%period
		if left <= 0 || int64(now) > s.keptUntil.Load() {
			return
		}
		s.standing.Add(1)
		time.Sleep(left)
		s.standing.Add(-1)
	}
}

// Note is for the loop.
func (s *Share) Note(t Tick) {
	if s != nil {
		s.note(t, readyGoroutines()+int(s.standing.Load()), Count())
	}
}

// LoopShare is the part of the last few seconds in which the loop has had work in hand.
func (s *Share) LoopShare() float64 {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.loopShare
}

func readyGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

func (s *Share) note(t Tick, ready, cores int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sum := &s.tally
	if sum.ticks == 0 || t.Jobs < sum.Jobs {
		sum.Jobs = t.Jobs
	}
	sum.Took, sum.Busy, sum.isLate = sum.Took+t.Took, sum.Busy+t.Busy, sum.isLate || t.Took > lateTick
	sum.ticks, sum.ready = sum.ticks+1, sum.ready+ready-t.Jobs-1
	if sum.Took >= reviewEvery {
		s.review(cores)
		s.tally = tally{}
	}
}

func (s *Share) review(cores int) {
	sum := s.tally
	s.loopShare = (s.loopShare*loopShareOver.Seconds() + sum.Busy.Seconds()) / (loopShareOver + sum.Took).Seconds()
	if s.crowdedFor -= reviewEvery; sum.ready >= sum.ticks*(cores+fewSpare) {
		s.crowdedFor = crowdLasts
	}
	isCrowded := s.crowdedFor > 0
	isBehind := sum.isLate || sum.Busy.Seconds() > busyShare*sum.Took.Seconds()
	if isCrowded && isBehind {
		s.forLoop = min(s.forLoop+step, mostForLoop)
	} else {
		s.forLoop = max(s.forLoop-step/4, 0)
	}
	var kept time.Duration
	if isCrowded {
		kept = s.forLoop + forJobs*time.Duration(min(sum.Jobs, 1))
	}
	s.keptUntil.Store(int64(time.Since(start) + lapsesAfter))
	s.kept.Store(int64(kept))
}
