package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// surviveOrAbort settles how the process may end.
func surviveOrAbort() {
	// Go ends a program whose standard error is a pipe that has been closed.
	signal.Ignore(syscall.SIGPIPE)
	// A crash would otherwise exit with 2, which says that the settings are wrong and a restart is no use.
	if os.Getenv("GOTRACEBACK") == "" {
		debug.SetTraceback("crash")
	}
}

// feedWatchdog tells systemd that the node is alive for as long as it is not stuck, if systemd asks to be told.
func feedWatchdog(ctx context.Context, stuck func() error) {
	limit, _ := daemon.SdWatchdogEnabled(false) // zero if nobody asks
	for limit > 0 && ctx.Err() == nil {
		if stuck() == nil {
			_, _ = daemon.SdNotify(false, daemon.SdNotifyWatchdog) // if it goes on failing, systemd says so
		}
		select {
		case <-ctx.Done():
		case <-time.After(limit / 8):
		}
	}
}
