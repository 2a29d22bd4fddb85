package busy

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// ration stops a process whenever it has had more than a share of the time, until ctx ends. Unlike [withhold]
// it counts processor time, so what other programs take comes first out of what would have been withheld.
func ration(ctx context.Context, pid int, share float64) error {
	const turn, mostSaved = 10 * time.Millisecond, 200 * time.Millisecond
	clock := int32(^pid<<3 | 2) // as clock_getcpuclockid(3) makes it
	var used, credit time.Duration
	for last, isStopped := time.Now(), false; ctx.Err() == nil && share < 1; sleepUntil(ctx, last.Add(turn)) {
		var total unix.Timespec
		if unix.ClockGettime(clock, &total) != nil {
			break // the node's exit is reported elsewhere
		}
		now := time.Now()
		credit = min(max(credit+time.Duration(share*float64(now.Sub(last)))-(time.Duration(total.Nano())-used), -mostSaved), mostSaved)
		if last, used = now, time.Duration(total.Nano()); isStopped != (credit < 0) {
			signal := unix.SIGCONT
			if isStopped = !isStopped; isStopped {
				signal = unix.SIGSTOP
			}
			_ = unix.Kill(pid, signal)
		}
	}
	return nil
}
