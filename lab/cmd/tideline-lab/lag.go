package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/busy"
)

type lagFlags struct {
	spec  busy.Spec
	swarm busy.Swarm
	dir   string
}

func benchLagCommand() *cobra.Command {
	var b lagFlags
	cmd := &cobra.Command{
		Use:   "lag",
		Short: "Make a swarm lag everywhere at once, and time its recovery under the load",
		Long: "Make a swarm lag everywhere at once, and time its recovery under the load.\n\n" +
			"Real nodes pass on the changes of hundreds of made-up writers, all of which are held back for a while. " +
			"It needs Linux, a processor for each node, and four more.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return b.run(cmd) },
	}
	flags, s := cmd.Flags(), &b.spec
	addFleetFlags(cmd, s, fullDocs/10)
	flags.IntVar(&b.swarm.Nodes, "nodes", 12, "how many are real")
	flags.Float64Var(&b.swarm.Core, "core", 0.7, "the `share` of its processor that each has")
	flags.IntVar(&b.swarm.Slow, "slow", 0, "how many of them have only half of that")
	flags.IntVar(&s.Warm, "warm", 20, "the `seconds` before the changes are held back")
	flags.IntVar(&b.swarm.Held, "held", 60, "the `seconds` for which they are")
	flags.IntVar(&s.Measured, "seconds", 240, "how many are played from the start of those")
	flags.StringVar(&b.dir, "dir", "", "a `folder` that keeps the nodes' logs, and the documents for later runs with the same workload, seed, writers and documents")
	flags.StringVar(&b.swarm.Binary, "binary", "", "the tideline to run (default the one beside this program)")
	flags.IntVar(&b.swarm.Port, "port", 7500, "the first of the ports that it uses on the loopback address, two for each node")
	return cmd
}

func (b *lagFlags) run(cmd *cobra.Command) (err error) {
	if b.swarm.Binary == "" {
		if b.swarm.Binary, err = productBinary(); err != nil {
			return err
		}
	}
	if b.dir == "" {
		if b.dir, err = os.MkdirTemp("", "tideline-lag-"); err != nil {
			return err
		}
		defer os.RemoveAll(b.dir)
	}
	played, err := busy.New(cmd.Context(), b.spec, b.dir, cmd.OutOrStdout())
	if err != nil {
		return err
	}
	if b.swarm.CPUs, err = bench.SetAsideCPUs(b.swarm.Nodes); err != nil {
		return err
	}
	fmt.Fprintln(cmd.OutOrStdout(), b.spec.Describe())
	result, err := played.Recover(b.swarm)
	if err == nil {
		fmt.Fprintln(cmd.OutOrStdout(), result.Summary())
	}
	return err
}
