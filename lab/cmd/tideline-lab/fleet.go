package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/lab/bench/fleet"
)

func benchFleetCommand() *cobra.Command {
	var s fleet.Scenario
	var m fleet.Machine
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Time the return of a third of an old fleet of partial leaves, as a hub dies",
		Long:  "Time the return of a third of an old fleet of partial leaves, as a hub dies, and audit it.\n\nIt needs Linux and root. docs/scale.md describes it.",
		Args:  cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&s.Hubs, "hubs", 3, "full nodes that can be dialled")
	flags.IntVar(&s.Depots, "depots", 3, "full nodes that only dial out")
	flags.IntVar(&s.Ships, "ships", 24, "partial leaves")
	flags.IntVar(&s.Docs, "docs", 10_000, "documents of each site")
	flags.Float64Var(&s.Rate, "rate", 10.0/3, "edits of each site's documents in a second")
	flags.IntVar(&s.IdleSites, "idle-sites", 0, "more sites that have documents, but no node and no edits")
	flags.IntVar(&s.Writers, "writers", 3000, "made-up sites whose past the swarm has. Each has restarted monthly")
	flags.IntVar(&s.AgeDays, "age", 365, "how many `days` that past has")
	flags.IntVar(&s.Hours, "hours", 3, "the length of the outage")
	flags.StringVar(&s.ShipLink, "ship-link", "fallback", "leo, geo, or fallback, which is geo at 150 kbit/s")
	flags.Uint64Var(&s.Seed, "seed", 0, "picks the documents and the edits (default a new one)")
	flags.DurationVar(&s.Margin, "margin", 10*time.Second, "how long the load runs before the heal")
	flags.DurationVar(&s.Patience, "patience", 5*time.Minute, "the longest wait for any node")
	flags.DurationVar(&s.Deadline, "deadline", 0, "end by then, with a shorter outage or audit if need be")
	flags.DurationVar(&s.WindUp, "wind-up", 4*time.Minute, "how much of the deadline is kept for the return, and again for what follows it")
	flags.IntVar(&s.HubCores, "hub-cores", 2, "those that each hub has to itself, if a quarter of the machine's are left")
	flags.IntVar(&s.DepotCores, "depot-cores", 1, "likewise for each depot")
	flags.BoolVar(&m.Profile, "profile", false, "keep saving profiles of one node of each kind")
	flags.StringVar(&m.ImportsDir, "imports", "", "a `folder` that keeps the first epoch for later runs, on the same disk as --scratch")
	flags.StringSliceVar(&m.Hosts, "hosts", nil, "the `addresses` of all the machines, if there are several. Run the same command on each, with its own --self")
	flags.IntVar(&m.Self, "self", 0, "this machine's place among the hosts, from 0")
	flags.IntVar(&m.Port, "port", 7500, "the first machine's TCP port. Each site takes one of the UDP ports that follow it")
	flags.StringVar(&m.Binary, "binary", "", "the tideline program (default the one beside this)")
	flags.StringVar(&m.OutDir, "out", "fleet-results", "a `folder` for the report and the nodes' logs")
	scratch := flags.String("scratch", "", "a `folder` for the nodes' data (default the temporary one)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !flags.Changed("seed") && len(m.Hosts) > 0 {
			return errors.New("give every machine the same --seed")
		} else if !flags.Changed("seed") {
			s.Seed = rand.Uint64N(1e6)
		}
		if m.Progress = cmd.ErrOrStderr(); m.Binary == "" {
			if m.Binary, err = productBinary(); err != nil {
				return err
			}
		}
		if m.DataDir, err = os.MkdirTemp(*scratch, "tideline-fleet-"); err != nil {
			return err
		}
		defer os.RemoveAll(m.DataDir)
		result, err := fleet.Run(cmd.Context(), s, m)
		if result == nil {
			return err
		}
		fmt.Fprint(cmd.OutOrStdout(), result.Report())
		return result.Err()
	}
	return cmd
}
