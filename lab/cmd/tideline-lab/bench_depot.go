package main

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// depotFlags are shared by the phases of bench depot.
type depotFlags struct {
	spec                      workload.Spec
	depot                     int
	url, token, bookmark, out string
}

func benchDepotCommand() *cobra.Command {
	f := new(depotFlags)
	cmd := parentCommand("depot", "Play one depot's share beside its node, a phase at a time", f.playCommand(), f.runCommand(), f.auditCommand())
	for _, phase := range cmd.Commands() {
		flags := phase.Flags()
		specFlags(flags, &f.spec)
		flags.IntVar(&f.depot, "depot", 0, "which depot this is, from 0")
		flags.StringVar(&f.url, "url", "http://127.0.0.1:7400", "the node's API")
		flags.StringVar(&f.token, "token", "", "a token that may write, if the node wants one")
		flags.StringVar(&f.bookmark, "bookmark", "", "the `file` in which this depot keeps its place between phases")
		flags.StringVar(&f.out, "out", "", "the .json `file` for this phase's record")
		// One script must be able to drive v0.1.0 too, which had another name for it.
		flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
			if name == "ledger" {
				return "bookmark"
			}
			return pflag.NormalizedName(name)
		})
		require(phase, "depot", "depots", "bookmark", "out")
	}
	return cmd
}

// phase builds a command that runs one phase, and saves what it has even if it fails.
func (f *depotFlags) phase(use, short string, run func(context.Context, *bench.Depot) (*bench.Part, error)) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			work, err := workload.New(f.spec)
			if err != nil {
				return err
			}
			bookmark, err := bench.LoadBookmark(f.bookmark, f.spec, f.depot)
			if err != nil {
				return err
			}
			node := client.New(f.url, client.WithToken(f.token), client.WithRetryFor(0))
			if _, err := node.Status(cmd.Context()); err != nil {
				return err // before any write can fall into doubt
			}
			part, err := run(cmd.Context(), bench.NewDepot(work, node, bookmark))
			if part == nil {
				return err
			}
			cmd.PrintErrf("depot %d: %d writes so far\n", f.depot, bookmark.Next)
			return errors.Join(err, bookmark.Save(f.bookmark), part.Save(f.out), part.Err())
		},
	}
}

func (f *depotFlags) playCommand() *cobra.Command {
	var cfg bench.PlayConfig
	cmd := f.phase("play", "Make hours of writes as fast as the node takes them", func(ctx context.Context, d *bench.Depot) (*bench.Part, error) {
		return d.Play(ctx, cfg)
	})
	playFlags(cmd.Flags(), &cfg, 1)
	return cmd
}

func (f *depotFlags) runCommand() *cobra.Command {
	var cfg bench.LoadConfig
	var plan bench.Schedule
	var device string
	cfg.Traffic = func() (int64, int64) { return bench.MachineTraffic(device) }
	cmd := f.phase("run", "Read and write at the real rate, and record the node's progress", func(ctx context.Context, d *bench.Depot) (*bench.Part, error) {
		return d.Run(ctx, cfg, plan)
	})
	flags := cmd.Flags()
	flags.Var((*unixTime)(&cfg.Start), "start", "when the load begins; the same for all depots")
	flags.Var((*unixTime)(&plan.Until), "until", "when it ends")
	flags.Var((*unixTime)(&plan.QuietAt), "quiet-at", "when the writes stop, leaving only reads (default at the end)")
	flags.Var((*unixTime)(&plan.HealAt), "heal-at", "when the links will heal; bench report can be told instead")
	flags.BoolVar(&cfg.Away, "away", false, "this depot is one of those cut off")
	flags.IntVar(&cfg.Batch, "batch", 1, "how many writes go in each request; there is one read for each request")
	flags.DurationVar(&cfg.Poll, "poll", time.Second, "how often to write this depot's beacon and read the others'")
	flags.StringVar(&device, "interface", "", "the network interface whose bytes to count (default all but loopback)")
	require(cmd, "start", "until")
	return cmd
}

func (f *depotFlags) auditCommand() *cobra.Command {
	var pid int
	cmd := f.phase("audit", "Check this depot's documents, once all writes have spread", func(ctx context.Context, d *bench.Depot) (*bench.Part, error) {
		return d.Audit(ctx, pid)
	})
	cmd.Flags().IntVar(&pid, "pid", 0, "the node's process, for its peak memory and CPU time")
	return cmd
}

// unixTime is a flag for a moment, in seconds since 1970 as `date +%s.%N` gives them.
type unixTime time.Time

func (t *unixTime) Type() string { return "unix-time" }

func (t *unixTime) String() string {
	if time.Time(*t).IsZero() {
		return ""
	}
	return strconv.FormatFloat(float64(time.Time(*t).UnixMilli())/1000, 'f', -1, 64)
}

func (t *unixTime) Set(text string) error {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return errors.New("want seconds since 1970, such as 1799000000.5")
	}
	*t = unixTime(time.UnixMilli(int64(seconds * 1000)))
	return nil
}
