package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/dev/demo"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func devCommand() *cobra.Command {
	var cfg swarm.Config
	var story bool
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local swarm, one process per node, with no set-up",
		Long:  "Run a local swarm, one process per node, until interrupted. Its data is then deleted.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if story && cfg.Nodes < demo.MinNodes {
				return usagef("the demo needs at least %d nodes", demo.MinNodes)
			}
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			cmd.PrintErrf("Starting %d nodes...\n", cfg.Nodes)
			return swarm.InScratch(cmd.Context(), "", func(dir string) error {
				cfg.Dir = dir
				return runDev(cmd.Context(), cfg, story, cmd.OutOrStdout())
			})
		},
	}
	cmd.Flags().IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to run")
	cmd.Flags().IntVar(&cfg.APIPort, "port", 7400, "the first node's API port, which the others follow; 0 picks free ones")
	cmd.Flags().BoolVar(&story, "demo", false, "first cut a depot off, compact without it, heal it, and check the outcome")
	return cmd
}

func runDev(ctx context.Context, cfg swarm.Config, story bool, out io.Writer) error {
	starting, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	s, err := swarm.Start(starting, cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	if story {
		if err := demo.Play(ctx, s, out); err != nil {
			return err
		}
		fmt.Fprintln(out)
	}

	nodes := s.Nodes()
	for _, n := range nodes {
		fmt.Fprintf(out, "%s  %s  log: %s\n", n.Name, n.URL, n.LogFile)
	}
	fmt.Fprintf(out, "\nOpen any of those in a browser, or try:\n  curl -X PATCH %s/v1/docs/crane/1 -d '{\"status\": \"idle\"}'\n  curl %s/v1/docs/crane/1\n", nodes[0].URL, nodes[len(nodes)-1].URL)
	fmt.Fprintln(out, "Ctrl-C stops the swarm and deletes its data.")

	err = swarm.Until(ctx, nodes, func(context.Context) error { return errors.New("running") })
	if ctx.Err() != nil {
		return nil // the way that dev is meant to end
	}
	return err
}
