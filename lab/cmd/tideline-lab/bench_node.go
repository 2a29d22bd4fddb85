package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/bench"
)

func benchNodeCommand() *cobra.Command {
	var cfg bench.SoloConfig
	var scratch, out string
	stages := strings.Join(bench.SoloStages, ", ")
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Measure one real node, standing in for the rest of its swarm",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, stage := range cfg.Stages {
				if !slices.Contains(bench.SoloStages, stage) {
					return fmt.Errorf("--stages takes %s, not %q", stages, stage)
				}
			}
			if cfg.Spec.Depots < 2 || cfg.Missed < 1 || cfg.Window <= 0 {
				return fmt.Errorf("--depots must be at least 2, --missed at least 1, and --window more than 0")
			}
			self, err := os.Executable()
			if err != nil {
				return err
			}
			cfg.Clients = []string{self, "bench", "node", "clients"}
			if cfg.Binary == "" {
				if cfg.Binary, err = productBinary(); err != nil {
					return err
				}
			}
			if !cmd.Flags().Changed("seed") {
				cfg.Spec.Seed = rand.Uint64N(1e9)
			}
			cfg.Progress = cmd.ErrOrStderr()
			return swarm.InScratch(cmd.Context(), scratch, func(dir string) error {
				cfg.Dir = dir
				result, err := bench.Solo(cmd.Context(), cfg)
				if err != nil {
					return err
				}
				if err = result.Print(cmd.OutOrStdout()); out != "" {
					err = errors.Join(err, result.Save(out))
				}
				if len(result.Failures) > 0 {
					err = errors.Join(err, errors.New("the benchmark's checks failed"))
				}
				return err
			})
		},
	}
	cmd.AddCommand(&cobra.Command{
		Use:    "clients",
		Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.SoloClients(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	flags := cmd.Flags()
	specFlags(flags, &cfg.Spec)
	flags.Lookup("seed").Usage += " (default a new one)"
	flags.StringSliceVar(&cfg.Stages, "stages", bench.SoloStages, "what to measure")
	flags.IntVar(&cfg.CPU, "cpu", -1, "hold the node to this processor; keep the benchmark off it with taskset")
	flags.BoolVar(&cfg.Crowded, "crowded", false, "hold the node's clients to that processor too")
	flags.DurationVar(&cfg.Epoch, "epoch", time.Hour, "how much of the workload lies between two compactions")
	flags.BoolVar(&cfg.EveryChange, "every-change", false, "play each epoch change by change, not as its net effect")
	flags.DurationVar(&cfg.Window, "window", time.Minute, "how long the steady load is measured for")
	flags.IntVar(&cfg.Epochs, "epochs", 3, "how many more epochs the disk is watched for")
	flags.IntSliceVar(&cfg.Offline, "offline", []int{50_000, 540_000}, "the node's own changes in each outage")
	flags.IntVar(&cfg.Missed, "missed", 3, "how many epochs each outage lasts")
	flags.StringVar(&cfg.Binary, "binary", "", "the tideline to measure (default this one)")
	flags.StringVar(&cfg.Cache, "cache", "", "a `folder` that keeps the first epoch, for later runs with the same --seed")
	flags.StringVar(&scratch, "scratch", "", "a `folder` on the disk that the node should use (default the temporary one)")
	flags.StringVar(&out, "out", "", "a `file` for the result as JSON")
	return cmd
}
