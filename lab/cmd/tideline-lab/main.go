// Command tideline-lab measures Tideline from outside, as its clients see it. docs/bench.md describes it.
package main

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "tideline-lab", Short: "Measure a swarm", SilenceUsage: true}
	root.AddCommand(benchCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// parentCommand only holds other commands. Alone it prints its help.
func parentCommand(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	cmd.AddCommand(children...)
	return cmd
}

// productBinary finds the tideline program: beside this one, or else on the PATH.
func productBinary() (string, error) {
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "tideline")); err == nil {
			return path, nil
		}
	}
	return exec.LookPath("tideline")
}
