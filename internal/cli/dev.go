package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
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
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a local swarm, one process per node, with no set-up",
		Long: `Run a local swarm, one process per node, until interrupted. Its data is then deleted.

It is meant for developing on. Pages on any local port may call the nodes, each node serves
Redis 100 ports above its API, and a depot's link can be cut and healed, here or in the console.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if story && cfg.Nodes < demo.MinNodes {
				return usagef("the demo needs at least %d nodes", demo.MinNodes)
			}
			if story && cfg.Leaves > 0 || cfg.Leaves < 0 {
				return usagef("--leaves cannot be negative, or go with --demo")
			}
			cfg.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			cmd.PrintErrf("Starting %d nodes...\n", cfg.Nodes+cfg.Leaves)
			return swarm.InScratch(cmd.Context(), "", func(dir string) error {
				cfg.Dir = dir
				cfg.Args = []string{"--compact-every", compactEvery.String()}
				cfg.LeafArgs = []string{"--pace", pace.String()}
				return runDev(cmd.Context(), cfg, story, cmd.OutOrStdout())
			})
		},
	}
	cmd.Flags().IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to run")
	cmd.Flags().IntVar(&cfg.Leaves, "leaves", 0, "how many leaves to run beside those")
	cmd.Flags().DurationVar(&pace, "pace", leaf.DefaultPace, "the time between the leaves' updates")
	cmd.Flags().IntVar(&cfg.APIPort, "port", 7400, "the first node's API port, which the others follow; 0 picks free ones")
	cmd.Flags().DurationVar(&compactEvery, "compact-every", time.Hour, "the time between epochs; a short one makes claims final sooner")
	cmd.Flags().BoolVar(&story, "demo", false, "first cut a depot off, compact without it, heal it, and check the outcome")
	cmd.AddCommand(linkCommand("cut", "Cut depots of a running dev swarm off from all others"), linkCommand("heal", "Bring depots that were cut off back"))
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
	if cfg.APIPort != 0 && cfg.Nodes+cfg.Leaves <= redisPortOffset {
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

func linkCommand(verb, short string) *cobra.Command {
	var node string
	cmd := command(&cobra.Command{Use: verb + " NAME...", Short: short, Args: cobra.MinimumNArgs(1)}, func(ctx context.Context, c *call) error {
		var links swarm.Links
		for _, name := range c.args {
			if err := changeLink(ctx, strings.TrimRight(node, "/")+swarm.LinksPath+"/"+url.PathEscape(name)+"/"+verb, &links); err != nil {
				return err
			}
		}
		return c.result(links, "cut off now: %s", cmp.Or(strings.Join(links.Cut, ", "), "nobody"))
	})
	cmd.Flags().StringVar(&node, "url", "http://"+defaultAPI, "the API of any node of the dev swarm")
	return cmd
}

func changeLink(ctx context.Context, target string, into *swarm.Links) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, target, nil)
	if err != nil {
		return usageError{err}
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrUnreachable, err)
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return json.NewDecoder(resp.Body).Decode(into)
	}
	problem := new(api.Error)
	if json.NewDecoder(resp.Body).Decode(problem) != nil || problem.Code == api.CodeUnknownRoute {
		return usagef("that node was not started by `tideline dev`")
	}
	return problem
}
