//go:build unix

package main

import (
	"context"
	"os/signal"
	"syscall"
)

// stopSignal returns a context that ends when a run is told to stop its load.
func stopSignal() (context.Context, context.CancelFunc) {
	return signal.NotifyContext(context.Background(), syscall.SIGUSR1)
}
