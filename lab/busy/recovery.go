package busy

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

const (
	lookEvery = 5 // seconds
	// A node is level if it has every writer's changes up to levelWithin ago.
	levelWithin = 5 * time.Second
)

// Recovery is what became of a [Swarm].
type Recovery struct {
	// Level is how many seconds after the release all nodes but the slow ones were level, and stayed so. It is -1 if they never were.
	Level int
	// Lag is how far the median node was behind its worst writer at the end, and SlowLag the worst of the slow nodes.
	Lag, SlowLag time.Duration
	// These are of all nodes, and all of the run.
	Failed    int
	PeakBytes uint64
}

// A member is a node of a swarm.
type member struct {
	process
	core   float64
	isSlow bool

	// These are as of the last look. A node that did not answer it keeps its clock.
	applied     map[string]uint64
	usedSeconds float64
	percent     float64 // of the processor that it may have, since the look before
	peakBytes   uint64

	mu          sync.Mutex
	failed      int
	failure     error         // the first
	longestWait time.Duration // since the last look
}

func (n *member) note(_ int, _ bool, wait time.Duration, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.longestWait = max(n.longestWait, wait); err != nil {
		n.failed, n.failure = n.failed+1, cmp.Or(n.failure, err)
	}
}

func (n *member) takeWaits() (longest time.Duration, failed int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	longest, n.longestWait = n.longestWait, 0
	return longest, n.failed
}

func (n *member) look(ctx context.Context) {
	if used, peak, err := n.used(); err == nil { // the node's exit is reported elsewhere
		n.usedSeconds, n.percent, n.peakBytes = used, 100*(used-n.usedSeconds)/lookEvery/n.core, peak
	}
	ctx, cancel := context.WithTimeout(ctx, lookEvery*time.Second/2)
	defer cancel()
	if status, err := n.client.FullStatus(ctx); err == nil {
		n.applied = status.Applied
	}
}

// lagOf is how far a node was behind at some time: the mean over the writers, and the most.
func (r *swarmRun) lagOf(n *member, at time.Time) (mean, most time.Duration) {
	for _, w := range r.fleet.ids {
		lag := max(0, at.Sub(r.madeAt(clock.Seq(n.applied[w.String()]))))
		mean, most = mean+lag/time.Duration(r.Writers), max(most, lag)
	}
	return mean, most
}

// watch prints a line for each look.
func (r *swarmRun) watch(ctx context.Context) (*Recovery, error) {
	r.say("Seconds are from the release. Each pair is the median node and the worst, without the slow ones.")
	r.say("%7s %13s %13s %9s %11s %15s %6s %5s", "second", "mean lag", "worst writer", "slow node", "processor %", "longest wait, s", "failed", "MiB")
	result, fed := &Recovery{Level: -1}, r.Warm+r.Held
	for second := lookEvery; second <= r.Warm+r.Measured && ctx.Err() == nil; second += lookEvery {
		sleepUntil(ctx, r.atSecond(second))
		var looking sync.WaitGroup
		for _, n := range r.nodes {
			looking.Go(func() { n.look(ctx) })
		}
		looking.Wait()

		var means, worst, percents, waits []float64
		result.Failed, result.SlowLag = 0, 0
		for _, n := range r.nodes {
			mean, most := r.lagOf(n, r.atSecond(second))
			wait, failed := n.takeWaits()
			if result.Failed, result.PeakBytes = result.Failed+failed, max(result.PeakBytes, n.peakBytes); n.isSlow {
				result.SlowLag = max(result.SlowLag, most)
				continue
			}
			means, worst = append(means, mean.Seconds()), append(worst, most.Seconds())
			percents, waits = append(percents, n.percent), append(waits, wait.Seconds())
		}
		if result.Lag = time.Duration(median(worst) * float64(time.Second)); slices.Max(worst) > levelWithin.Seconds() {
			result.Level = -1
		} else if result.Level < 0 && second >= fed {
			result.Level = second - fed
		}
		r.say("%7d %6.1f %6.1f %6.1f %6.1f %9.1f %5.0f %5.0f %7.2f %7.2f %6d %5d", second-fed, median(means), slices.Max(means), median(worst), slices.Max(worst),
			result.SlowLag.Seconds(), median(percents), slices.Max(percents), median(waits), slices.Max(waits), result.Failed, result.PeakBytes>>20)
	}
	for i, n := range r.nodes {
		if n.mu.Lock(); n.failed > 0 {
			r.say("%d requests failed at %s, the first with: %v", n.failed, nodeName(i), n.failure)
		}
		n.mu.Unlock()
	}
	return result, ctx.Err()
}

func median(of []float64) float64 { return slices.Sorted(slices.Values(of))[len(of)/2] }

// Summary is for scripts.
func (r *Recovery) Summary() string {
	return fmt.Sprintf("failed=%d peak_mib=%d slow_lag_s=%.1f lag_s=%.1f level_s=%d",
		r.Failed, r.PeakBytes>>20, r.SlowLag.Seconds(), r.Lag.Seconds(), r.Level)
}
