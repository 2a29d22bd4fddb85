// Tideline is a replicated store of JSON documents for sites that go offline.
// This one program is the node, its client and its operator's tools.
package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/tidewater-freight/tideline/internal/cli"
	"github.com/tidewater-freight/tideline/internal/daemon/cores"
)

// Only an init is sure to run on the first thread.
func init() {
	if slices.Contains(os.Args, "serve") {
		cores.SlackenTimers()
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
