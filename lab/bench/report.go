package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// The bounds that a run is held to. Missing one is reported, but breaks no rule.
const (
	convergeBound       = time.Minute
	convergeBoundBytes  = 100e6 // of net change, on leo at its full speed
	clientWaitBoundMs   = 50
	swapPauseBoundMs    = 5
	visibleWithinBoundS = 5
)

// bound returns the seconds within which the swarm should converge.
func (r *Result) bound() float64 {
	leo, used := link.Named["leo"], r.Scenario.Link
	speed := float64(used.UpBytesPerSec) / float64(leo.UpBytesPerSec)
	if r.FloorSeconds == 0 || used.RoundTrip == leo.RoundTrip && float64(r.NetChangeBytes) <= speed*convergeBoundBytes {
		return convergeBound.Seconds()
	}
	return 2 * r.FloorSeconds
}

// Describe names the scenario in a few words.
func (s *Scenario) Describe() string {
	words := []string{s.Spec.Name, string(s.Outage)}
	for word, applies := range map[string]bool{
		"flap": s.Flap, "kill": s.Kill, "wipe": s.Wipe, "clocks": s.WrongClocks, "replies": s.Replies, "takeover": s.Takeover,
		"hubs": s.Hubs > 0, "leaves": s.Leaves > 0, "behind": s.Behind, "stopped": s.Stopped, "half-core": s.HalfCore, "apps": s.Apps,
		"bursts": s.Link.Burst > 0, "handovers": s.Link.Handovers, "deep": s.Link.Buffer > 0, "download": s.Download, "untold": s.Untold,
	} {
		if applies {
			words = append(words, word)
		}
	}
	slices.Sort(words[2:])
	return strings.Join(words, " ")
}

// Report returns the Result as text. Its last line sums it up for scripts.
func (r *Result) Report() string {
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
	s, worst := &r.Scenario, r.Worst()
	mbit := func(bytesPerSec int64) float64 { return float64(bytesPerSec) * 8 / 1e6 }

	line("%s, seed %d: %d depots, %d documents, %d writes a second", s.Describe(), s.Spec.Seed, s.Spec.Depots, s.Spec.Depots*s.Spec.Docs, s.Spec.Depots*s.Spec.Rate)
	line("%d hours old; %d depots away for %d hours; healed %.0f minutes into an epoch", s.AgeHours, s.Spec.Depots-s.firstAway(), s.Hours, 60*s.Moment)
	if s.Leaves > 0 {
		line("%d of the depots are leaves, at a pace of %v", s.Leaves, s.Pace)
	}
	line("links of %.4g/%.4g Mbit/s, %v, %g%% loss", mbit(s.Link.DownBytesPerSec), mbit(s.Link.UpBytesPerSec), s.Link.RoundTrip, 100*s.Link.Loss)
	if s.Hubs > 0 {
		line("%d of the depots are hubs, with %.4g Mbit/s each", s.Hubs, mbit(s.linkOf(0).UpBytesPerSec))
	}
	if r.Link != (LinkCheck{}) {
		line("plain transfers carried %.3g/%.3g Mbit/s", mbit(r.Link.DownBytesPerSec), mbit(r.Link.UpBytesPerSec))
	}
	line("the hours were played faster than real time, and the age before the links were shaped")
	if r.SecondsToHeal > 0 {
		line("the heal came %.0f s into the run; only the last %.0f s, and %.0f s of a compaction, had the live writes that make busy documents grow",
			r.SecondsToHeal, s.Margin.Seconds(), r.RolloutSeconds)
	}
	if s.Condense {
		line("condensed: the age took one epoch, with one writer to a counter; the stayers' hours before the last left out what later ones replace;")
		line("    any bookings of lone depots were played through the others' compactions")
	}
	if s.Spec.Name == "scatter" {
		line("the stretch before the heal was played in %d slices, in each of which the depots' values raced", max(s.Slices, 1))
	}
	if s.RealRateFor > 0 {
		line("for %v after the cut, bookings came at their real rate", s.RealRateFor)
	}
	if s.Earlier > 0 {
		line("this is the swarm's heal number %d, so it is %d hours older than that, and the same depots have returned before", s.Earlier+1, s.FirstHour)
	}
	if s.HalfCore {
		line("from just before the heal, each depot's node was paused for %v in every %v", halfCoreSlice, 2*halfCoreSlice)
	}
	if takers := s.batchTakers(); takers > 0 {
		line("each node stands for several depots; waits are judged on the %d that take only one depot's load", s.Spec.Depots-takers)
	}
	if s.Flap || s.Kill {
		line("the faults went on for up to %v after the heal, which counts toward the time", s.FaultsFor)
	}
	line("")
	r.reportWhere(line)

	if r.Seconds == 0 {
		line("seconds to converge\tonly %d of %d did in %v\tMISSED", len(r.Converged), s.Spec.Depots-len(r.Losses), r.watched())
	} else {
		line("seconds to converge\t%.1f\t%s", r.Seconds, verdict(r.Seconds, r.bound()))
	}
	line("read, p99.9 ms\t%.1f\t%s", worst.ReadP999, verdict(worst.ReadP999, clientWaitBoundMs))
	line("write, p99.9 ms\t%.1f\t%s", worst.WriteP999, verdict(worst.WriteP999, clientWaitBoundMs))
	line("either, on the worst node, p99.9 ms\t%.1f\t%s", worst.OneNodeP999, verdict(worst.OneNodeP999, clientWaitBoundMs))
	line("write to visible, p99 s\t%.2f\t%s", worst.LagP99/1000, verdict(worst.LagP99/1000, visibleWithinBoundS))
	line("writers paused by a swap, ms\t%.2f\t%s", r.SwapPauseMs, verdict(r.SwapPauseMs, swapPauseBoundMs))
	line("peak memory, MiB\t%d\t", worst.MemoryBytes>>20)
	if len(r.Unaudited) == 0 && r.Halted == "" {
		line("from the last write until all had it, seconds\t%.1f\t%s", r.DrainSeconds, verdict(r.DrainSeconds, convergeBound.Seconds()))
	}
	line("a compaction under load, seconds\t%.1f\t", r.RolloutSeconds)
	if r.LastCompactionSeconds > 0 {
		line("another, with all depots writing\t%.1f\t%v after they had converged", r.LastCompactionSeconds, s.CompactAfter)
	} else if s.CompactAfter > 0 {
		line("another, with all depots writing\tnot finished\tMISSED")
	}
	if r.Documents > 0 {
		line("documents that end with conflicts\t%d\tof %d", r.Conflicted, r.Documents)
	}
	if s.Join || s.Wipe {
		line("an empty disk joined in, seconds\t%.1f\ttaking %.0f MB, with %d MiB of memory", r.Join.Seconds, float64(r.Join.ReceivedBytes)/1e6, r.Join.MemoryBytes>>20)
	}
	line("")

	sides := []struct {
		name string
		Side
	}{{"stayed", r.Stayed}, {"returned", r.Returned}}
	r.reportAccounts(line)
	line("p99.9, ms\t\tread\twrite\tscan\tbatch\tlongest\tlag, p99\tMiB")
	for _, side := range sides {
		for _, g := range side.Phases {
			line("%s\t%v\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f\t%d", side.name, g.Phase, g.ReadP999, g.WriteP999, g.ScanP999, g.BatchP999, g.Longest, g.LagP99, g.MemoryBytes>>20)
		}
	}
	line("")

	r.reportStrains(line)
	line("")

	line("%d writes were made, and %d played requests were shed. Traced: %d documents with %d beaten values; %d bookings with %d berths lost and %d final.",
		r.Acknowledged, r.Shed, r.TracedDocs, r.BeatenValues, r.TracedBookings, r.LostClaims, r.FinalClaims)
	r.reportAudit(line)
	_ = w.Flush() // a Builder never fails
	saturated := strings.Join(r.Saturated(), ",")
	if saturated != "" {
		fmt.Fprintf(&out, "SATURATED %s: the times and waits are partly the machine's\n", saturated)
	}
	for _, loss := range r.Losses {
		fmt.Fprintf(&out, "LOST depot %d, on %s, at %q (%v)\n", loss.Depot, cmp.Or(loss.Host, "its machine"), loss.Step, loss.Phase)
	}
	if len(r.Losses) > 0 {
		out.WriteString("    The figures are those of the rest. Doubled increments and traced fields could not be judged.\n")
	}
	if r.Halted != "" {
		fmt.Fprintf(&out, "HALTED at %s\n", r.Halted)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&out, "BROKEN %s, %d times, such as:\n", rule, r.Broken[rule].Count)
		for _, example := range r.Broken[rule].Examples {
			fmt.Fprintf(&out, "    %.400s\n", example)
		}
	}
	fmt.Fprintf(&out, "rejoin_seconds=%.1f floor=%.1f read_ms=%.1f write_ms=%.1f lag_s=%.2f memory_mib=%d sound=%t lost=%d saturated=%s\n",
		r.Seconds, r.FloorSeconds, worst.ReadP999, worst.WriteP999, worst.LagP99/1000, worst.MemoryBytes>>20, r.Sound(), len(r.Losses), cmp.Or(saturated, "no"))
	return out.String()
}

// watched returns how long the return was followed, up to any stop of the load.
func (r *Result) watched() (longest time.Duration) {
	for _, record := range r.records {
		for _, s := range record.Samples {
			if s.Phase == Return && (record.StoppedMs == 0 || s.UnixMs <= record.StoppedMs) {
				longest = max(longest, time.Duration(s.UnixMs-record.Heal.UnixMs)*time.Millisecond)
			}
		}
	}
	return longest.Round(time.Second)
}

func verdict(value, bound float64) string {
	if value > bound {
		return fmt.Sprintf("MISSED %.0f", bound)
	}
	return fmt.Sprintf("within %.0f", bound)
}

func (s Spread) text(unit float64) string {
	return fmt.Sprintf("%.1f, %.1f", float64(s.Median)/unit, float64(s.Max)/unit)
}

// Save writes the report, the Result as JSON, each depot's and each machine's samples, and two plots.
func (r *Result) Save(dir string) error {
	encoded, err := json.MarshalIndent(r, "", " ")
	err = errors.Join(err, os.MkdirAll(dir, 0o755))
	converged := series{name: "depots"}
	for i, at := range r.Converged {
		converged.points = append(converged.points, point{at, float64(i)}, point{at, float64(i + 1)})
	}
	for name, content := range map[string][]byte{
		"report.txt":    []byte(r.Report()),
		"result.json":   encoded,
		"timeline.csv":  r.timeline(),
		"machines.csv":  r.machineTimeline(),
		"converged.svg": []byte(lineChart("Depots that hold the newest epoch and every write made before the heal", converged)),
		"lag.svg":       []byte(lineChart("Write to visible among depots that stayed up, in seconds", r.worstLags())),
	} {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o644))
	}
	return err
}

func (r *Result) timeline() []byte {
	var out bytes.Buffer
	out.WriteString("depot,seconds_after_heal,phase,state,epoch,lag_ms,received_kb,sent_kb,cpu_ms,memory_mib,longest_wait_ms,queued_ms,disk_ms,stolen_ms,stage\n")
	for depot, record := range r.records {
		for i := 1; i < len(record.Samples); i++ {
			before, s := record.Samples[i-1], record.Samples[i]
			fmt.Fprintf(&out, "%d,%.1f,%v,%s,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%s\n", depot, record.sinceHeal(s.UnixMs), s.Phase, s.State, s.Epoch,
				s.LagMs, (s.Received-before.Received)/1000, (s.Sent-before.Sent)/1000, max(0, s.CPUMs-before.CPUMs), s.MemoryBytes>>20, s.WaitMs, s.QueuedMs,
				s.DiskMs, s.StolenMs-before.StolenMs, record.stageAt(s.UnixMs))
		}
	}
	return out.Bytes()
}

// worstLags returns the worst lag of each second around the heal.
func (r *Result) worstLags() series {
	worst := map[int64]int64{}
	for _, record := range r.records {
		for _, s := range record.Samples {
			if second := (s.UnixMs - record.Heal.UnixMs) / 1000; s.Phase >= Offline && s.Phase <= After {
				worst[second] = max(worst[second], s.LagMs)
			}
		}
	}
	lags := series{name: "the worst"}
	for _, second := range slices.Sorted(maps.Keys(worst)) {
		lags.points = append(lags.points, point{float64(second), float64(worst[second]) / 1000})
	}
	return lags
}
