//go:build unix

package busy

import (
	"context"
	"syscall"
	"time"
)

// withhold stops a process for a share of the time, in turns as short as a hypervisor's, until ctx ends.
func withhold(ctx context.Context, pid int, share float64) error {
	const turn = 20 * time.Millisecond
	stopped := time.Duration(share * float64(turn))
	for next := time.Now(); ctx.Err() == nil && share > 0; sleepUntil(ctx, next) {
		_ = syscall.Kill(pid, syscall.SIGSTOP) // the node's exit is reported elsewhere
		sleepUntil(ctx, next.Add(stopped))
		_ = syscall.Kill(pid, syscall.SIGCONT)
		next = next.Add(turn)
	}
	return nil
}
