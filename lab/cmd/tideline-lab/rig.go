package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/lab/rig"
)

func benchRigCommand() *cobra.Command {
	var cfg rig.Config
	var scratch, profile string
	cmd := &cobra.Command{
		Use:   "rig",
		Short: "Measure each part of one node's return among 600 made-up writers",
		Long: "Measure each part of one node's return among 600 made-up writers.\n\n" +
			"It measures the code that this program was built from, and needs neither root nor a network.",
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&cfg.Workload, "workload", "freight", "freight or scatter")
	flags.Float64Var(&cfg.Scale, "scale", 0.1, "the share of 3 million documents and of 30,000 writes a second, from 0.02 to 1")
	flags.Uint64Var(&cfg.Seed, "seed", 0, "picks the documents and the writes (default a new one)")
	flags.IntVar(&cfg.AgeHours, "age", 24, "the swarm's age at the outage, in hours")
	flags.Float64Var(&cfg.Moment, "moment", 0.5, "how far into an epoch the heal comes")
	flags.StringVar(&scratch, "scratch", "", "a `folder` on the disk that the stores should use (default the temporary one)")
	flags.StringVar(&profile, "profile", "", "save a profile to this `file`; read one phase with pprof's -tagfocus phase=NAME")
	leaf := flags.Bool("leaf", false, "measure a leaf's updates at several paces, and not a return")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !flags.Changed("seed") {
			cfg.Seed = rand.Uint64N(1e6)
		}
		cfg.Progress = cmd.ErrOrStderr()
		if cfg.Dir, err = os.MkdirTemp(scratch, "tideline-rig-"); err != nil {
			return err
		}
		defer os.RemoveAll(cfg.Dir)
		r, err := rig.New(cmd.Context(), cfg)
		if err != nil {
			return err
		}
		if profile != "" {
			out, err := os.Create(profile)
			if err != nil {
				return err
			}
			defer out.Close()
			if err := pprof.StartCPUProfile(out); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
		}
		if *leaf {
			result, err := r.RunLeaf()
			fmt.Fprint(cmd.OutOrStdout(), result.Report())
			return err
		}
		result, err := r.Run()
		if result != nil {
			fmt.Fprint(cmd.OutOrStdout(), result.Report())
		}
		return err
	}
	return cmd
}
