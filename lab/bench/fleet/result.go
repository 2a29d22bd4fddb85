package fleet

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// Usage is what a node has spent. Bytes are whole packets.
type Usage struct {
	Processor                time.Duration
	ReceivedBytes, SentBytes int64
}

func (u Usage) since(before Usage) Usage {
	return Usage{max(u.Processor-before.Processor, 0), u.ReceivedBytes - before.ReceivedBytes, u.SentBytes - before.SentBytes}
}

// Record is one site's figures.
type Record struct {
	Site int
	// Converged is how long after the heal it was current, with the newest epoch and every backlog of its keys. Return is what it spent until the last site was done.
	Converged time.Duration
	Return    Usage
	// Moved is how long after the heal it showed the marks that its ships and their offices wrote a second after the heal.
	Moved time.Duration
	// NetChangeBytes is that of its own documents during the outage.
	NetChangeBytes int
	// Epoch is what it spent on the last one.
	Epoch        Usage
	PeakBytes    uint64
	SlowestWrite time.Duration
	// Audited counts documents. A ship has no Digest.
	Audited int
	Digest  string
	Wrong   []string
}

// Result has a record for each site, in order.
type Result struct {
	Scenario Scenario
	Records  []Record
}

// Violations lists what the audit found wrong.
func (r *Result) Violations() (all []string) {
	for _, record := range r.Records {
		if all = append(all, record.Wrong...); record.Digest != "" && record.Digest != r.Records[0].Digest {
			all = append(all, r.Scenario.nameOf(record.Site)+" has another digest than the first hub")
		}
	}
	return all
}

// Report gives each figure for the site at the middle, at nine tenths and at the end. Its last line is for scripts.
func (r *Result) Report() string {
	s := &r.Scenario
	var text strings.Builder
	fmt.Fprintf(&text, "%d hubs, %d depots and %d ships on %s, with %d documents and %.1f edits a second each. The past of %d writers for %d days. Seed %d.\n\n",
		s.Hubs, s.Depots, s.Ships, s.ShipLink, s.Docs, s.Rate, s.Writers, s.AgeDays, s.Seed)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "half / 90% / all\tsites\tconverged, s\tmoved, s\treceived, kB\tsent, kB\tnet change, kB\tprocessor, s\tan epoch, s\tan epoch, kB\tpeak, MiB\tslowest write, s\t")
	for _, k := range []kind{hub, depot, ship} {
		for _, isAway := range []bool{false, true} {
			group := slices.DeleteFunc(slices.Clone(r.Records), func(c Record) bool { return s.kindOf(c.Site) != k || s.isAway(c.Site) != isAway || c.Site == victim })
			if len(group) == 0 {
				continue
			}
			fmt.Fprintf(table, "%ss that %s\t%d\t", k, map[bool]string{false: "stayed", true: "returned"}[isAway], len(group))
			for _, c := range columns {
				values := make([]float64, len(group))
				for i := range group {
					values[i] = c.of(&group[i])
				}
				slices.Sort(values)
				fmt.Fprintf(table, "%.*f / %.*f / %.*f\t", c.digits, values[(len(values)-1)/2], c.digits, values[(len(values)*9-1)/10], c.digits, values[len(values)-1])
			}
			fmt.Fprintln(table)
		}
	}
	_ = table.Flush() // a builder cannot fail
	var slowest time.Duration
	audited, violations := 0, r.Violations()
	for _, c := range r.Records {
		slowest, audited = max(slowest, c.Converged, c.Moved), audited+c.Audited
	}
	for _, v := range violations {
		fmt.Fprintln(&text, "WRONG:", v)
	}
	fmt.Fprintf(&text, "\nreturn_seconds=%.1f audited=%d violations=%d\n", slowest.Seconds(), audited, len(violations))
	return text.String()
}

var columns = []struct {
	digits int
	of     func(*Record) float64
}{
	{1, func(c *Record) float64 { return c.Converged.Seconds() }},
	{1, func(c *Record) float64 { return c.Moved.Seconds() }},
	{0, func(c *Record) float64 { return float64(c.Return.ReceivedBytes) / 1e3 }},
	{0, func(c *Record) float64 { return float64(c.Return.SentBytes) / 1e3 }},
	{0, func(c *Record) float64 { return float64(c.NetChangeBytes) / 1e3 }},
	{1, func(c *Record) float64 { return c.Return.Processor.Seconds() }},
	{2, func(c *Record) float64 { return c.Epoch.Processor.Seconds() }},
	{0, func(c *Record) float64 { return float64(c.Epoch.ReceivedBytes) / 1e3 }},
	{0, func(c *Record) float64 { return float64(c.PeakBytes >> 20) }},
	{2, func(c *Record) float64 { return c.SlowestWrite.Seconds() }},
}
