package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// The target's swarm, which --scale is a share of.
const (
	fullDocs = 600 * workload.FullDocs
	fullRate = 600 * workload.FullRate
)

func benchCommand() *cobra.Command {
	return parentCommand("bench", "Measure a rejoin, checking every answer", benchRejoinCommand(), benchReportCommand(), benchFleetCommand(), benchRigCommand(), benchBusyCommand(), benchLagCommand(), benchNodeCommand(), benchDataCommand())
}

// benchFlags are the flags of bench rejoin that are not fields of a Scenario or a Machine.
type benchFlags struct {
	scenario  bench.Scenario
	machine   bench.Machine
	scale     float64
	rate      int
	link      []string
	linkScale float64
	outage    []string
	then      []string
	// all is scenario, and then one for each later heal.
	all        []bench.Scenario
	importMB   int64
	scratch    string
	keep       bool
	unpinned   bool
	deadline   time.Duration
	onlyImport bool
}

func benchRejoinCommand() *cobra.Command {
	var b benchFlags
	cmd := &cobra.Command{
		Use:   "rejoin",
		Short: "Start a swarm, cut some depots off, and time their return",
		Long: "Start a swarm, cut some depots off, and time their return. It needs Linux and root.\n\n" +
			"On many machines, run the same command on each, with the same --seed and --hosts, and its own --self.\n\n" +
			"SIGUSR1, on any of them, stops the load and audits the nodes that answer.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := errors.Join(b.completeScenario(cmd.Flags()), b.completeMachine()); err != nil {
				return err
			}
			if b.onlyImport {
				return bench.Import(cmd.Context(), b.scenario, b.machine)
			}
			return b.run(cmd)
		},
	}
	flags, s, m := cmd.Flags(), &b.scenario, &b.machine
	flags.SortFlags = false
	flags.StringVar(&s.Spec.Name, "workload", "freight", "one of "+strings.Join(workload.Names, ", "))
	flags.StringSliceVar(&b.outage, "outage", nil, "alone (the default), together, staggered or split; and any of flap, kill, wipe, clocks, replies, takeover, stopped, behind, half-core")
	flags.StringArrayVar(&b.then, "then", nil, "after the audit, play another outage on the same swarm: `words` as for --outage, and moment=0.9 to change that; may be repeated")
	// Has each node take in and fold a fraction of the played writes. Off because a counter then has few writers but in the last hour, which would
	// hide a build whose sums remember theirs, as 450e2491's do. Turn it on where machines are paid for. See journal/293-reaching-the-heal.md.
	flags.BoolVar(&s.Condense, "condense", false, "reach the heal sooner, by fewer played writes that leave the same epochs")
	flags.IntVar(&s.Slices, "slices", 10, "in scatter, play the stretch before the heal in this many parts, so that its values race less; with 1, they all race")
	flags.Uint64Var(&s.Spec.Seed, "seed", 0, "picks the documents, the requests and the faults (default a new one)")
	flags.IntVar(&s.Spec.Depots, "depots", 6, "how many nodes share the swarm's documents and writes")
	flags.Float64Var(&b.scale, "scale", 0.1, "the share of 3 million documents, of 30,000 writes a second, and of the links' speed")
	flags.IntVar(&b.rate, "rate", 0, "the swarm's writes a second (default by the scale, the workload and the link)")
	flags.StringSliceVar(&b.link, "link", []string{"leo"}, "each depot's link: none, leo or geo; and then any of bursts, handovers, deep, download, untold")
	flags.Float64Var(&b.linkScale, "link-scale", 0, "the share of that link's speed (default --scale)")
	flags.IntVar(&s.Away, "away", 0, "how many depots are cut off (default a third)")
	flags.IntVar(&s.Hours, "hours", 3, "how long the outage lasts; there is a compaction in each hour")
	flags.Float64Var(&s.Moment, "moment", 0, "how far into an epoch the heal comes, from 0 to 1 (default by the seed)")
	flags.IntVar(&s.AgeHours, "age", 24, "the swarm's age at the outage, in hours")
	flags.IntVar(&s.BookingsEvery, "bookings-every", 5, "in the played hours of contend, make one in this many bookings")
	flags.IntVar(&s.FoldedBookingsEvery, "folded-bookings-every", 0, "the same, for hours that an epoch takes before the heal (default --bookings-every)")
	// Keeps played claims from going into links that are not yet known to be dead, where they can never be spent: some 940,000 did on 600 nodes. Off because
	// it makes the backlogs smaller than in the published runs. Turn it on to judge contend as a real outage would leave it. See journal/293-reaching-the-heal.md.
	flags.DurationVar(&s.RealRateFor, "real-rate-for", 0, "in contend, book at the real rate for this long after the cut, while the nodes find their links dead")
	flags.IntVar(&s.Leaves, "leaves", 0, "run this many of the depots as leaves, and give the rest fast links")
	flags.DurationVar(&s.Pace, "pace", time.Second, "the time between those leaves' updates")
	flags.IntVar(&s.Hubs, "hubs", 0, "let only this many depots be dialled, and give them fast links")
	flags.Int64Var(&s.HubsMbit, "hubs-mbit", 0, "the speed of all those links together (default ten times a depot's downlink for each)")
	// Also audits indexes and change feeds through a return. Off because their work changes the times. Turn it on after
	// changing either. journal/111-a-slow-index-and-a-slow-digest.md has runs with and without it.
	flags.BoolVar(&s.Apps, "apps", false, "keep an index on every node, and have each depot follow the change feed")
	// Adds the time that an empty disk takes to join. Off because it lengthens the run, by how much has not been measured.
	// Turn it on after changing the fetch. See journal/51-joining-in-a-storm.md.
	flags.BoolVar(&s.Join, "join", false, "at the end, empty one depot's disk and time its join")
	flags.Int64Var(&b.importMB, "import-mb", 0, "have one depot import this much random text while it is cut off")
	flags.DurationVar(&s.Margin, "margin", 15*time.Second, "how long the load runs before the heal, and after convergence")
	// Adds a compaction under all depots' live writes, where the outage's has only the stayers'. Off because it lengthens the run by that
	// time and a compaction. Turn it on to judge a swarm on shared keys. See journal/780-a-compaction-with-all-writing.md.
	flags.DurationVar(&s.CompactAfter, "compact-after", 0, "once all have converged, run the load this long, and then compact under it")
	flags.DurationVar(&s.FaultsFor, "faults-for", 30*time.Second, "how long after the heal links flap and nodes are killed")
	flags.DurationVar(&s.Patience, "patience", 5*time.Minute, "how long to wait for the swarm at each step")
	flags.DurationVar(&b.deadline, "deadline", 0, "end within this long, by stopping the load in time for an audit (default none)")
	flags.DurationVar(&m.WindUp, "wind-up", 5*time.Minute, "the most time from a stop of the load to the report")
	flags.IntVar(&s.FalseAckEvery, "plant-false-ack", 0, "test the benchmark: acknowledge one in this many of a depot's writes, and drop it")
	flags.StringVar(&m.Binary, "binary", "", "the tideline to measure (default the one beside this program)")
	flags.StringVar(&m.SkewedBinary, "skewed-binary", "", "for the outage clocks: a tideline made by scripts/build-skewed")
	flags.StringSliceVar(&m.ServeArgs, "serve", nil, "more flags for each node, such as --serve=--log-level=debug")
	flags.IntSliceVar(&m.CPUs, "cpus", nil, "hold each of this machine's nodes to one of these processors, in turn, and the load to the rest (default one each, of up to three quarters)")
	// Lets a few nodes use a whole machine, so that a run which only checks answers may end sooner; the gain has not been measured. Off because
	// such a node is no depot's, and starves the load. Turn it on only where times do not matter. See journal/166-the-machine-or-the-product.md.
	flags.BoolVar(&b.unpinned, "unpinned", false, "let the nodes and the load all use every processor")
	// Shows where a return's time goes. Off because profiling takes processor time, which has not been measured. Turn it on
	// to explain a result, and not to publish one. See journal/107-where-a-slow-request-waits.md.
	flags.BoolVar(&m.Profile, "profile", false, "save profiles of the return on one depot that stayed and one that left")
	flags.StringVar(&m.OutDir, "out", "", "a `folder` for the report, the timeline and the nodes' logs (default a new one)")
	flags.StringVar(&b.scratch, "scratch", "", "a `folder` on the disk that the nodes should use (default the temporary one)")
	flags.StringVar(&m.ImportsDir, "imports", "", "a `folder` that keeps the imported documents for later runs; give each build its own")
	flags.BoolVar(&b.onlyImport, "only-import", false, "fill --imports for a later run with these flags, and start no node")
	// Keeps one copy of the first epoch for each machine; the saving has not been measured. Off because it is kinder than
	// real depots, which share no page cache. Turn it on when the copies do not fit. See journal/54-first-results-on-vms.md.
	flags.BoolVar(&m.SharePacks, "share-packs", false, "save disk: let this machine's nodes share the first epoch's files")
	flags.BoolVar(&b.keep, "keep", false, "keep the nodes' data")
	flags.StringSliceVar(&m.Hosts, "hosts", nil, "the `addresses` of all the machines; the first that is left reports")
	flags.IntVar(&m.Self, "self", 0, "this machine's place among --hosts, from 0")
	flags.IntVar(&m.Port, "port", 7500, "the first of the ports that the machines use; they need three, and one for each depot")
	flags.DurationVar(&m.Silence, "silence", 20*time.Second, "how long a machine may go unheard before the others go on without it")
	cmd.MarkFlagsMutuallyExclusive("cpus", "unpinned")
	return cmd
}

func (b *benchFlags) completeScenario(flags *pflag.FlagSet) error {
	s := &b.scenario
	if err := setOutage(s, b.outage); err != nil {
		return err
	}
	if err := setLink(s, b.link); err != nil {
		return err
	}
	if s.Spec.Depots < 1 || !flags.Changed("seed") && len(b.machine.Hosts) > 1 {
		return errors.New("a swarm needs depots, and on many machines a --seed")
	}

	if !flags.Changed("seed") {
		s.Spec.Seed = rand.Uint64N(1e6)
	}
	if !flags.Changed("moment") {
		s.Moment = math.Round(100*rand.New(rand.NewPCG(s.Spec.Seed, 0)).Float64()) / 100
	}
	if !flags.Changed("away") {
		s.Away = (cmp.Or(s.Leaves, s.Spec.Depots) + 1) / 3
	}
	if !flags.Changed("link-scale") {
		b.linkScale = b.scale
	}
	if !flags.Changed("rate") {
		b.rate = int(fullRate * b.scale * workload.RateShare(s.Spec.Name))
		if b.link[0] == "geo" {
			b.rate /= 10 // the full rate would fill its uplinks
		}
	}
	s.Link = s.Link.Scaled(b.linkScale)
	s.Spec.Docs = int(fullDocs*b.scale) / s.Spec.Depots
	s.Spec.Rate = max(1, b.rate/s.Spec.Depots)
	s.Spec.Varied = true
	s.ImportBytes = b.importMB << 20

	b.all = []bench.Scenario{*s}
	for _, words := range b.then {
		next, err := laterHeal(*s, words)
		if err != nil {
			return fmt.Errorf("--then %s: %w", words, err)
		}
		b.all = append(b.all, next)
	}
	return nil
}

func laterHeal(s bench.Scenario, words string) (_ bench.Scenario, err error) {
	s.Flap, s.Kill, s.Stopped, s.HalfCore = false, false, false, false
	var outage []string
	for word := range strings.SplitSeq(words, ",") {
		if moment, ok := strings.CutPrefix(word, "moment="); !ok {
			outage = append(outage, word)
		} else if s.Moment, err = strconv.ParseFloat(moment, 64); err != nil {
			return s, err
		}
	}
	err = setOutage(&s, outage)
	return s, err
}

func setLink(s *bench.Scenario, words []string) error {
	var known bool
	if len(words) > 0 {
		s.Link, known = link.Named[words[0]]
	}
	if !known {
		return fmt.Errorf("--link begins with none, leo or geo, and is not %q", strings.Join(words, ","))
	}
	if words[0] == "none" && len(words) > 1 {
		return errors.New("--link none takes no other words")
	}
	for _, word := range words[1:] {
		switch word {
		case "bursts":
			s.Link.Burst = 50 * time.Millisecond
		case "handovers":
			s.Link.Handovers = true
		case "deep":
			s.Link.Buffer = s.Link.RoundTrip + time.Second
		case "download":
			s.Download = true
		case "untold":
			s.Untold = true
		default:
			return fmt.Errorf("a link does not take %q", word)
		}
	}
	return nil
}

func setOutage(s *bench.Scenario, words []string) error {
	s.Outage = bench.Alone
	options := map[string]*bool{
		"flap": &s.Flap, "kill": &s.Kill, "wipe": &s.Wipe, "clocks": &s.WrongClocks, "replies": &s.Replies,
		"takeover": &s.Takeover, "stopped": &s.Stopped, "behind": &s.Behind, "half-core": &s.HalfCore,
	}
	for _, word := range words {
		switch {
		case options[word] != nil:
			*options[word] = true
		case slices.Contains(bench.Outages, bench.Outage(word)):
			s.Outage = bench.Outage(word)
		default:
			return fmt.Errorf("an outage does not take %q", word)
		}
	}
	return nil
}

func (b *benchFlags) completeMachine() (err error) {
	m := &b.machine
	if b.scenario.WrongClocks && m.SkewedBinary == "" {
		return errors.New("the outage clocks needs --skewed-binary")
	}
	if m.WindUp <= 0 || b.deadline != 0 && b.deadline <= m.WindUp {
		return fmt.Errorf("--wind-up, now %v, must be positive, and any --deadline longer than it", m.WindUp)
	}
	if b.deadline != 0 {
		m.Deadline = time.Now().Add(b.deadline)
	}
	if m.Binary == "" {
		m.Binary, err = productBinary()
	}
	if err == nil && !b.unpinned {
		err = m.DivideCPUs(&b.scenario)
	}
	return err
}

func (b *benchFlags) run(cmd *cobra.Command) (err error) {
	m := &b.machine
	m.Progress = cmd.ErrOrStderr()
	told, release := stopSignal()
	defer release()
	m.Stop = told.Done()
	debug.SetGCPercent(300) // the collector holds up requests and packets alike
	if m.OutDir == "" {
		if m.OutDir, err = os.MkdirTemp("", "tideline-report-"); err != nil {
			return err
		}
	}
	if m.DataDir, err = os.MkdirTemp(b.scratch, "tideline-bench-"); err != nil {
		return err
	}
	if b.keep {
		cmd.PrintErrln("the nodes' data is in", m.DataDir)
	} else {
		defer os.RemoveAll(m.DataDir)
	}
	cmd.PrintErrf("%s, seed %d; the logs and the report go to %s\n", b.scenario.Describe(), b.scenario.Spec.Seed, m.OutDir)

	var failed error
	err = bench.Run(cmd.Context(), b.all, *m, func(result *bench.Result) { failed = errors.Join(failed, report(cmd, result, m.OutDir)) })
	cmd.SilenceErrors = cmd.SilenceErrors && err == nil
	return errors.Join(err, failed)
}

func benchReportCommand() *cobra.Command {
	var heal int
	cmd := &cobra.Command{
		Use:   "report FOLDER...",
		Short: "Make a run's report from the records that its machines saved as it went",
		Long: "Make a run's report from the records that its machines saved as it went.\n\n" +
			"Give it the machines' --out folders, or one that holds them all. The report's files go to the first.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			result, err := bench.Load(heal, dirs...)
			if err != nil {
				return err
			}
			return report(cmd, result, dirs[0])
		},
	}
	cmd.Flags().IntVar(&heal, "heal", 1, "which of the run's heals, if it had --then")
	return cmd
}

func report(cmd *cobra.Command, result *bench.Result, dir string) error {
	fmt.Fprint(cmd.OutOrStdout(), result.Report())
	err := result.Save(result.Scenario.OutDirIn(dir))
	if !result.Sound() {
		cmd.SilenceErrors = err == nil // the report has said it, and ends with the line for scripts
		return errors.Join(err, errors.New("the run halted, some node did not converge or was not audited, or the swarm broke a rule"))
	}
	return err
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
	spec.Name, spec.Rate = "freight", workload.FullRate
	cmd.Flags().Uint64Var(&spec.Seed, "seed", 0, "picks the documents")
	cmd.Flags().IntVar(&spec.Depots, "depots", 5, "how many depots own documents")
	cmd.Flags().IntVar(&spec.Docs, "docs", workload.FullDocs, "how many documents each depot owns")
	return cmd
}
