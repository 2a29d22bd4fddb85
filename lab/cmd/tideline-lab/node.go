package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/lab/speed"
)

func benchNodeCommand() *cobra.Command {
	var cfg speed.Config
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Time each feature of one node, beside SQLite, PostgreSQL, etcd and Redis",
		Long: "Time each feature of one node, beside SQLite, PostgreSQL, etcd and Redis where those are installed.\n\n" +
			"The clients run wherever this program does, so keep it off the servers' cores.",
		Example: "  taskset -c 4,5 tideline-lab bench node --core 0 --four-cores 0-3",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	sizes := flags.IntSlice("docs", []int{10_000, 300_000}, "how many documents, in multiples of 5,000; there is a run for each")
	flags.StringSliceVar(&cfg.Only, "only", nil, "measure only these `parts`: "+strings.Join(speed.Parts(), ", "))
	flags.BoolVar(&cfg.Alone, "alone", false, "leave the other systems out")
	flags.StringVar(&cfg.Core, "core", "0", "the `core` for each server")
	flags.StringVar(&cfg.FourCores, "four-cores", "0-3", "its `cores` for batches")
	flags.DurationVar(&cfg.Load, "load", 5*time.Second, "how long each rate is measured for")
	flags.IntVar(&cfg.Watchers, "watchers", 9990, "how many watch at once; a node takes 10,000, its own feeds included")
	flags.Uint64Var(&cfg.Seed, "seed", 0, "picks the documents (default a new one)")
	flags.StringVar(&cfg.Binary, "binary", "", "the tideline `program` (default the one beside this, or on the PATH)")
	flags.StringVar(&cfg.Scratch, "scratch", "", "a `folder` on the disk that the servers should use (default the temporary one)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !flags.Changed("seed") {
			cfg.Seed = rand.Uint64N(1e6)
		}
		if cfg.Binary == "" {
			cfg.Binary, err = productBinary()
		}
		if err == nil {
			cfg.Binary, err = filepath.Abs(cfg.Binary)
		}
		cfg.Report = func(row speed.Row) { fmt.Fprintln(cmd.OutOrStdout(), row) }
		for i := 0; i < len(*sizes) && err == nil; i++ {
			cfg.Docs = (*sizes)[i]
			fmt.Fprintf(cmd.OutOrStdout(), "\n%d documents, seed %d\n\n%s\n", cfg.Docs, cfg.Seed, speed.Header)
			err = speed.Run(cmd.Context(), cfg)
		}
		return err
	}
	return cmd
}
