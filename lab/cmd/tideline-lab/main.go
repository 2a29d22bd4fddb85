// Command tideline-lab measures Tideline and checks it from outside, as its
// clients see it. docs/bench.md and docs/check.md describe the two halves.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-freight/tideline/lab/check"
	"github.com/tidewater-freight/tideline/lab/check/history"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "tideline-lab", Short: "Measure a swarm, and hold it to its promises", SilenceUsage: true}
	root.AddCommand(benchCommand(), parentCommand("check", "Hold a swarm to its promises, from outside",
		localCommand(), runCommand(), verifyCommand(),
		casesCommand("tables", "Start a swarm and try each documented merge and request", check.Tables),
		casesCommand("orphans", "Start a swarm and have writes outlive the change that they build on", check.Orphans)))
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func localCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "local", Short: "Start a swarm, mistreat it under load, and check the record", Args: cobra.NoArgs}
	site, load := siteFlags(cmd), loadFlags(cmd)
	// Checks that a flipped bit costs no write. Off because it takes the place of the round's other harm to a disk. Turn it
	// on after changing the log. The gain has not been measured. See journal/34-a-third-outside-check.md.
	cmd.Flags().BoolVar(&site.Rot, "rot", false, "harm the disk only by one bit in an offline node's log, which must cost nothing")
	// Holds Redis clients to the same rules. Off because it adds load. Turn it on after changing that protocol. The gain has
	// not been measured. See journal/19-redis.md.
	cmd.Flags().BoolVar(&load.Redis, "redis", false, "add clients that write and read hashes by the Redis protocol")
	cmd.Flags().StringVar(&site.Story, "story", "", "in place of random faults, have depots return with long backlogs: glimpse or convoy")
	cmd.Flags().IntVar(&site.Heavy, "heavy", 1, "multiply the first snapshot, and a story's backlogs and links, by this")
	cmd.MarkFlagsMutuallyExclusive("rot", "story")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return inFolder(site, func() error {
			err := load.recordAndVerify(cmd.OutOrStdout(), filepath.Join(site.Dir, "record.jsonl"), func(opts check.Options) error {
				return check.Local(cmd.Context(), *site, opts)
			})
			if err != nil {
				return fmt.Errorf("%w\nto repeat: %s --seed %d", err, strings.Join(os.Args, " "), load.Seed)
			}
			return nil
		})
	}
	return cmd
}

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "run --url URL...", Short: "Put load on given nodes while something else mistreats them, and check the record", Args: cobra.NoArgs,
		Long: "Put load on given nodes while something else mistreats them, and check the record.\n\n" +
			"Nodes may be killed, powered off and parted, but must keep their disks, and all be back within\n" +
			"three minutes of the load's end. The run writes under a new prefix, and compacts every second or so.",
	}
	load := loadFlags(cmd)
	urls := cmd.Flags().StringSlice("url", nil, "a node's API; give one for each node")
	record := cmd.Flags().String("record", "record.jsonl", "where to write the record")
	cmd.Flags().StringVar(&load.Token, "token", "", "an admin token")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(*urls) == 0 {
			return errors.New("give at least one --url")
		}
		return load.recordAndVerify(cmd.OutOrStdout(), *record, func(opts check.Options) error {
			return check.Remote(cmd.Context(), *urls, opts)
		})
	}
	return cmd
}

func verifyCommand() *cobra.Command {
	return &cobra.Command{
		Use: "verify FILE", Short: "Check a record made earlier", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return verify(cmd.OutOrStdout(), args[0]) },
	}
}

func casesCommand(name, short string, play func(context.Context, check.Site, io.Writer) error) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	site := siteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return inFolder(site, func() error { return play(cmd.Context(), *site, cmd.OutOrStdout()) })
	}
	return cmd
}

func siteFlags(cmd *cobra.Command) *check.Site {
	site := new(check.Site)
	cmd.Flags().StringVar(&site.Binary, "binary", "tideline", "the program to check")
	cmd.Flags().StringVar(&site.Dir, "dir", "", "where to make the folder for data, logs and the record, which is kept on failure")
	cmd.Flags().IntVar(&site.Nodes, "nodes", 5, "how many nodes to start")
	cmd.Flags().IntVar(&site.Hubs, "hubs", 0, "let only so many nodes be dialled, as if the rest were behind NAT")
	cmd.Flags().IntSliceVar(&site.CPUs, "cpus", nil, "hold each node to one of these processors in turn, with taskset")
	cmd.Flags().DurationVar(&site.RoundTrip, "round-trip", 0, "the delay between nodes, there and back")
	cmd.Flags().StringSliceVar(&site.ServeArgs, "serve", nil, "more flags for each node, such as --serve=--uplink=15Mbit")
	return site
}

// inFolder moves site to a new folder, and removes that if check passes.
func inFolder(site *check.Site, check func() error) (err error) {
	if site.Nodes < 3 {
		return errors.New("--nodes must be at least 3")
	}
	if site.Dir, err = os.MkdirTemp(site.Dir, "tideline-check-"); err != nil {
		return err
	}
	if err := check(); err != nil {
		return fmt.Errorf("%w\nthe evidence is in %s", err, site.Dir)
	}
	return os.RemoveAll(site.Dir)
}

type load struct {
	check.Options
	seconds int
}

func loadFlags(cmd *cobra.Command) *load {
	l := new(load)
	cmd.Flags().Uint64Var(&l.Seed, "seed", 0, "picks the requests and the faults (default: a new one)")
	cmd.Flags().IntVar(&l.seconds, "seconds", 30, "how long the load lasts")
	cmd.Flags().DurationVar(&l.Pause, "pause", 20*time.Millisecond, "each client's mean pause between steps")
	// These two reach races and pooled totals that the plain load does not; the gain has not been measured. Off because they
	// add load. Turn them on after changing the merge, as scripts/test does. See journal/34-a-third-outside-check.md and
	// journal/41-returns-seen-from-outside.md.
	cmd.Flags().BoolVar(&l.Crowd, "crowd", false, "add clients that all write one field and one counter, and create and delete the same keys")
	cmd.Flags().BoolVar(&l.Tally, "tally", false, "add clients that increment one counter through several epochs, while another deletes its document")
	return l
}

func (l *load) recordAndVerify(out io.Writer, path string, run func(check.Options) error) error {
	if l.seconds < 1 {
		return errors.New("--seconds must be at least 1")
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if l.Seed == 0 {
		l.Seed = 1 + rand.Uint64N(1e9)
	}
	l.Length, l.Record = time.Duration(l.seconds)*time.Second, file
	fmt.Fprintf(out, "seed %d\n", l.Seed)
	// Even a run that broke off leaves a record worth checking.
	return errors.Join(run(l.Options), file.Close(), verify(out, path))
}

func verify(out io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	record, err := history.Read(file)
	if err != nil {
		return err
	}
	report := history.Check(record)
	fmt.Fprint(out, report)
	if !report.OK() {
		return fmt.Errorf("%d of %d promises were broken", len(report.Broken), len(history.Promises))
	}
	return nil
}

// parentCommand only holds other commands. Alone it prints its help.
func parentCommand(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	cmd.AddCommand(children...)
	return cmd
}

// productBinary finds the tideline program: beside this one, or else on the PATH.
func productBinary() (string, error) {
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "tideline")); err == nil {
			return path, nil
		}
	}
	return exec.LookPath("tideline")
}
