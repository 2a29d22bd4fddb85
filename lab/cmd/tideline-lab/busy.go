package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/busy"
)

type busyFlags struct {
	spec         busy.Spec
	machine      busy.Machine
	dir, profile string
	port         int
	measured     []string
}

func benchBusyCommand() *cobra.Command {
	var b busyFlags
	cmd := &cobra.Command{
		Use:   "busy",
		Short: "Measure one node under the live traffic of hundreds of made-up writers",
		Long: "Measure one node under the live traffic of hundreds of made-up writers.\n\n" +
			"It times each part of the work in a store of its own build, and then runs a whole node on one processor. " +
			"That needs Linux and two more processors, but not root.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return b.run(cmd) },
	}
	flags, s := cmd.Flags(), &b.spec
	addFleetFlags(cmd, s, fullDocs)
	flags.IntVar(&s.Minute, "minute", 15, "how far into an epoch to measure")
	flags.IntVar(&s.Returned, "returned", 0, "how many of the writers' changes up to then come as runs, as after an outage")
	flags.IntVar(&s.Warm, "warm", 30, "the `seconds` that are played after the node starts, before any are measured")
	flags.IntVar(&s.Measured, "seconds", 60, "how many are measured")
	flags.StringSliceVar(&b.measured, "measure", []string{"store", "node"}, "any of store, fold and node, in turn")
	flags.StringVar(&b.dir, "dir", "", "a `folder` that keeps the played epoch, for later runs with the same seed and the flags above")
	flags.StringVar(&b.machine.Binary, "binary", "", "the tideline to run (default the one beside this program)")
	flags.IntVar(&b.machine.Backlogs, "backlogs", 0, "how many depots' backlogs of three hours reach the node as the measured seconds begin")
	flags.Float64Var(&b.machine.Withheld, "withheld", 0, "the `share` of those seconds for which the node is kept from its processor, from 0 to 0.9")
	flags.BoolVar(&b.machine.Compacts, "compact", false, "have the node compact as the measured seconds begin")
	flags.IntVar(&b.machine.Flood, "flood", 0, "also send the node so many `batches` of ten edits in each measured second")
	flags.IntVar(&b.port, "port", 7500, "the first of the two ports that it uses, on the loopback address")
	flags.StringVar(&b.profile, "profile", "", "save a profile to this `file`, if only one thing is measured")
	return cmd
}

// addFleetFlags adds those that say what the made-up writers do.
func addFleetFlags(cmd *cobra.Command, s *busy.Spec, docs int) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&s.Workload, "workload", "scatter", "one of "+strings.Join(busy.Workloads, ", "))
	flags.IntVar(&s.Writers, "writers", 600, "how many depots are made up")
	flags.IntVar(&s.Rate, "rate", fullRate, "their writes a second, in all")
	flags.IntVar(&s.Docs, "docs", docs, "how many documents there are")
	flags.DurationVar(&s.Lag, "lag", 2*time.Second, "each writer hears each other after half of this to all of it")
	flags.Uint64Var(&s.Seed, "seed", 0, "picks the documents, the writes and the lags (default a new one)")
	cmd.PreRun = func(*cobra.Command, []string) {
		if !flags.Changed("seed") {
			s.Seed = rand.Uint64N(1e6)
		}
	}
}

func (b *busyFlags) run(cmd *cobra.Command) (err error) {
	for _, what := range b.measured {
		if measures[what] == nil {
			return fmt.Errorf("--measure takes store, fold and node, not %q", what)
		}
	}
	if w := b.machine.Withheld; !(w >= 0 && w <= 0.9) {
		return fmt.Errorf("--withheld is from 0 to 0.9, not %g", w)
	}
	if b.profile != "" && len(b.measured) != 1 {
		return errors.New("--profile needs --measure with just one thing")
	}
	if b.machine.Binary == "" && slices.Contains(b.measured, "node") {
		if b.machine.Binary, err = productBinary(); err != nil {
			return err
		}
	}
	if b.dir == "" {
		if b.dir, err = os.MkdirTemp("", "tideline-busy-"); err != nil {
			return err
		}
		defer os.RemoveAll(b.dir)
	}
	played, err := busy.New(cmd.Context(), b.spec, b.dir, cmd.ErrOrStderr())
	if err == nil {
		err = played.Prepare()
	}
	if err != nil {
		return err
	}
	if b.profile != "" {
		file, err := os.Create(b.profile)
		if err != nil {
			return err
		}
		defer file.Close()
		b.machine.Profile = file
	}
	return b.measure(cmd, played)
}

func (b *busyFlags) measure(cmd *cobra.Command, played *busy.Bench) error {
	if b.machine.Profile != nil && b.measured[0] != "node" {
		if err := pprof.StartCPUProfile(b.machine.Profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s\n\n", b.spec.Describe())
	var summaries []string
	for _, what := range b.measured {
		result, err := measures[what](b, played)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), result.Report())
		summaries = append(summaries, result.Summary())
	}
	fmt.Fprintln(cmd.OutOrStdout(), strings.Join(summaries, " "))
	return nil
}

type busyResult interface {
	Report() string
	Summary() string
}

var measures = map[string]func(*busyFlags, *busy.Bench) (busyResult, error){
	"store": func(_ *busyFlags, played *busy.Bench) (busyResult, error) { return played.Parts() },
	"fold":  func(_ *busyFlags, played *busy.Bench) (busyResult, error) { return played.Compact() },
	"node":  (*busyFlags).runNode,
}

func (b *busyFlags) runNode(played *busy.Bench) (_ busyResult, err error) {
	m := b.machine
	m.APIAddr, m.PeerAddr = fmt.Sprint("127.0.0.1:", b.port), fmt.Sprint("127.0.0.1:", b.port+1)
	cpus, err := bench.SetAsideCPUs(1)
	if err != nil {
		return nil, err
	}
	m.CPU = cpus[0]
	return played.Whole(m)
}
