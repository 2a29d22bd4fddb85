package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/workload"
)

func benchCommand() *cobra.Command {
	return parentCommand("bench", "Measure a rejoin, checking every answer",
		benchRejoinCommand(), benchDataCommand(), benchDepotCommand(), benchReportCommand())
}

func specFlags(flags *pflag.FlagSet, spec *workload.Spec) {
	flags.StringVar(&spec.Name, "workload", "freight", "one of "+strings.Join(workload.Names, ", "))
	flags.Uint64Var(&spec.Seed, "seed", 0, "picks the documents and the requests")
	flags.IntVar(&spec.Depots, "depots", 5, "how many depots the swarm has")
	flags.IntVar(&spec.Docs, "docs", workload.FullDocs, "how many documents each depot owns")
	flags.IntVar(&spec.Rate, "rate", workload.FullRate, "each depot's writes a second; it makes as many reads")
}

func playFlags(flags *pflag.FlagSet, cfg *bench.PlayConfig, hours float64) {
	flags.Float64Var(&cfg.Hours, "hours", hours, "how many hours of writes to play")
	flags.BoolVar(&cfg.NetEffect, "net-effect", false, "send only what each hour's writes leave behind")
	flags.IntVar(&cfg.Batch, "batch", 100, "the most writes in one request; 1 makes each a change of its own")
}

func linkNamed(name string) (swarm.Link, error) {
	link, ok := bench.Links[name]
	if !ok {
		return link, fmt.Errorf("--link is none, leo or geo, not %q", name)
	}
	return link, nil
}

func benchRejoinCommand() *cobra.Command {
	var cfg bench.RejoinConfig
	var link, writes, scratch, out string
	cmd := &cobra.Command{
		Use:   "rejoin",
		Short: "Start a local swarm, cut some depots off, and time their return",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.Link, err = linkNamed(link); err != nil {
				return err
			}
			if cfg.Swarm.Binary == "" {
				if cfg.Swarm.Binary, err = productBinary(); err != nil {
					return err
				}
			}
			if !cmd.Flags().Changed("seed") {
				cfg.Spec.Seed = rand.Uint64N(1e9)
			}
			if cfg.Away == 0 {
				cfg.Away = (cfg.Spec.Depots + 1) / 3
			}
			cfg.Stopped, cfg.Running = writes == "stopped" || writes == "both", writes == "running" || writes == "both"
			if !cfg.Stopped && !cfg.Running {
				return fmt.Errorf("--writes is stopped, running or both, not %q", writes)
			}
			cfg.Progress = cmd.ErrOrStderr()
			return swarm.InScratch(cmd.Context(), scratch, func(dir string) error {
				cfg.Swarm.Dir = dir
				result, err := bench.Rejoin(cmd.Context(), cfg)
				if err != nil {
					return err
				}
				return publish(cmd, result, out)
			})
		},
	}
	flags := cmd.Flags()
	specFlags(flags, &cfg.Spec)
	playFlags(flags, &cfg.Outage, 3)
	flags.Lookup("seed").Usage += " (default a new one)"
	flags.IntVar(&cfg.Away, "away", 0, "how many depots are cut off (default a third)")
	flags.BoolVar(&cfg.Together, "together", false, "those cut off still reach one another")
	flags.IntVar(&cfg.Compactions, "compactions", 3, "how many compactions they miss")
	flags.StringVar(&link, "link", "none", "each depot's link at the heal: none, leo or geo")
	flags.StringVar(&writes, "writes", "both", "whether writes are stopped at the heal, or running, or both in turn")
	flags.DurationVar(&cfg.Patience, "patience", 10*time.Minute, "how long to wait for the swarm to converge")
	flags.StringVar(&cfg.Swarm.Binary, "binary", "", "the tideline to measure (default this one)")
	flags.IntSliceVar(&cfg.Swarm.CPUs, "cpus", nil, "hold each node to one of these processors, in turn")
	flags.StringVar(&scratch, "scratch", "", "a `folder` on the disk that the nodes should use (default the temporary one)")
	flags.StringVar(&out, "out", "", "a `folder` for the JSON result and the report with plots")
	return cmd
}

func benchDataCommand() *cobra.Command {
	var spec workload.Spec
	cmd := &cobra.Command{
		Use:   "data",
		Short: "Write a workload's first documents, for init --import",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			work, err := workload.New(spec)
			if err != nil {
				return err
			}
			_, err = work.WriteTo(cmd.OutOrStdout())
			return err
		},
	}
	specFlags(cmd.Flags(), &spec)
	return cmd
}

func benchReportCommand() *cobra.Command {
	var cfg bench.MergeConfig
	var link, out string
	cmd := &cobra.Command{
		Use:   "report DIR...",
		Short: "Merge the files that bench depot wrote",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) (err error) {
			if cfg.Link, err = linkNamed(link); err != nil {
				return err
			}
			parts, err := bench.LoadParts(dirs...)
			if err != nil {
				return err
			}
			result, err := bench.Merge(parts, cfg)
			if err != nil {
				return err
			}
			return publish(cmd, result, out)
		},
	}
	cmd.Flags().Var((*unixTime)(&cfg.HealAt), "heal-at", "when the links really healed, whatever the depots were told")
	cmd.Flags().StringVar(&link, "link", "none", "the link that the depots had, for the floor: none, leo or geo")
	cmd.Flags().StringVar(&out, "out", "", "a `folder` for the JSON result and the report with plots")
	return cmd
}

func publish(cmd *cobra.Command, result *bench.Result, dir string) error {
	err := result.Print(cmd.OutOrStdout())
	if dir != "" {
		err = errors.Join(err, result.Save(dir))
	}
	if len(result.Failures()) > 0 {
		err = errors.Join(err, errors.New("the benchmark's checks failed"))
	}
	return err
}
