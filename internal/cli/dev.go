package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/dev/demo"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
)

// redisPortOffset is how far a node's Redis port lies above its API's.
const redisPortOffset = 100

func devCommand() *cobra.Command {
	var cfg swarm.Config
	var story bool
	var compactEvery, pace time.Duration
	var shares []string
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local swarm, one process per node, with no set-up",
		Long: `Run a local swarm, one process per node, until interrupted. Its data is then deleted.

It is meant for developing on. Pages on any local port may call the nodes, each node serves
Redis 100 ports above its API, and a node's link can be cut, slowed and healed.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if story && cfg.Nodes < demo.MinNodes {
				return usagef("the demo needs at least %d nodes", demo.MinNodes)
			}
			if story && cfg.Leaves+len(shares) > 0 || cfg.Leaves < 0 {
				return usagef("--leaves cannot be negative, and no leaves go with --demo")
			}
			for _, list := range shares {
				prefixes := strings.Split(list, ",")
				if _, err := share.New(prefixes, prefixes); err != nil {
					return usagef("--partial-leaf: %w", err)
				}
				cfg.Shares = append(cfg.Shares, prefixes)
			}
			cfg.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			cmd.PrintErrf("Starting %d nodes...\n", cfg.Nodes+cfg.Leaves+len(shares))
			return swarm.InScratch(cmd.Context(), "", func(dir string) error {
				cfg.Dir = dir
				cfg.Args = []string{"--compact-every", compactEvery.String()}
				if cmd.Flags().Changed("pace") {
					cfg.LeafArgs = []string{"--pace", pace.String()}
				}
				return runDev(cmd.Context(), cfg, story, cmd.OutOrStdout())
			})
		},
	}
	cmd.Flags().IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to run")
	cmd.Flags().IntVar(&cfg.Leaves, "leaves", 0, "how many leaves to run beside those")
	cmd.Flags().StringArrayVar(&shares, "partial-leaf", nil, "run a leaf that reads and writes only these `prefixes`, separated by commas; may be repeated")
	cmd.Flags().DurationVar(&pace, "pace", leaf.DefaultPace, "the time between the leaves' updates; unless it is given, a partial leaf's is 1s")
	cmd.Flags().IntVar(&cfg.APIPort, "port", 7400, "the first node's API port, which the others follow; 0 picks free ones")
	cmd.Flags().DurationVar(&compactEvery, "compact-every", time.Hour, "the time between epochs; a short one makes claims final sooner")
	cmd.Flags().BoolVar(&story, "demo", false, "first cut a depot off, compact without it, heal it, and check the outcome")
	cmd.AddCommand(linkCommand("cut", "Cut depots of a running dev swarm off from all others"), linkCommand("heal", "Bring depots that were cut off back"))
	cmd.AddCommand(slowCommand())
	return cmd
}

func runDev(ctx context.Context, cfg swarm.Config, story bool, out io.Writer) error {
	// The links run through this process, so the nodes pass requests about them on to it.
	// Its address has a secret in it, which keeps web pages from calling it directly.
	control, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer control.Close()
	secret := "/" + rand.Text()
	cfg.Args = append(cfg.Args, "--allow-local-pages", "--dev-control", "http://"+control.Addr().String()+secret)
	cfg.Redis = true
	if cfg.APIPort != 0 && cfg.Nodes+cfg.Leaves+len(cfg.Shares) <= redisPortOffset {
		cfg.RedisPort = cfg.APIPort + redisPortOffset
	}

	starting, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	s, err := swarm.Start(starting, cfg)
	if err != nil {
		return err
	}
	defer s.Close()
	go func() { _ = http.Serve(control, http.StripPrefix(secret, s.Control())) }() // ends when control is closed
	if story {
		if err := demo.Play(ctx, s, out); err != nil {
			return err
		}
		fmt.Fprintln(out)
	}

	nodes := s.Nodes()
	for _, n := range nodes {
		fmt.Fprintf(out, "%s  %s  redis://%s  log: %s\n", n.Name, n.URL, n.RedisAddr, n.LogFile)
	}
	first, last := nodes[0], nodes[len(nodes)-1]
	fmt.Fprintf(out, "\nOpen any of those in a browser, or try:\n  curl -X PATCH %s/v1/docs/crane/1 -d '{\"status\": \"idle\"}'\n  curl %s/v1/docs/crane/1\n", first.URL, last.URL)
	fmt.Fprintf(out, "  tideline dev cut %s --url %s     # and later: dev heal\n", last.Name, first.URL)
	fmt.Fprintln(out, "Ctrl-C stops the swarm and deletes its data.")

	err = swarm.Until(ctx, nodes, func(context.Context) error { return errors.New("running") })
	if ctx.Err() != nil {
		return nil // the way that dev is meant to end
	}
	return err
}
