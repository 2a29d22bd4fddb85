package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// report is a table with a column for each group, and lines of text around it.
type report struct {
	*Result
	table   *tabwriter.Writer
	timed   []Record // all but the dead hub's
	columns [][]Record
}

// Report says where the time went. Its last line is for scripts.
func (r *Result) Report() string {
	var text strings.Builder
	s := &r.Scenario
	p := &report{Result: r, table: tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
	p.timed = slices.DeleteFunc(slices.Clone(r.Records), func(c Record) bool { return c.Site == victim })
	p.line("%d hubs, %d depots and %d ships on %s, with %d documents and %.1f edits a second each, and %d idle sites. The past of %d writers for %d days. Seed %d.",
		s.Hubs, s.Depots, s.Ships, s.ShipLink, s.Docs, s.Rate, s.IdleSites, s.Writers, s.AgeDays, s.Seed)
	p.line("A third were away for %d minutes. The last compaction had %d voters. %d full nodes had cores of their own: %d for a hub, and %d for a depot.", r.MinutesAway, r.Voters,
		len(slices.DeleteFunc(slices.Clone(r.Records), func(c Record) bool { return !c.HasOwnCores })), s.HubCores, s.DepotCores)
	done := valuesOf(p.timed, func(c Record) float64 { return seconds(c.done()) })
	p.line("Half, 90%% and all of the sites were done after %s s.", spread(done, 1))
	p.limit()
	ships := map[string]float64{}
	for _, c := range p.timed {
		ships[c.Upstream]++
	}
	delete(ships, "")
	p.line("At the heal the dead hub had %.0f ships, and %d hubs had any: %s.", ships[s.nameOf(victim)], len(ships), spread(slices.Collect(maps.Values(ships)), 0))
	head := "\nhalf / 90% / all"
	for _, g := range groups {
		if members := slices.DeleteFunc(slices.Clone(p.timed), func(c Record) bool { return s.groupOf(c.Site) != g }); len(members) > 0 {
			p.columns, head = append(p.columns, members), fmt.Sprintf("%s\t%d %v", head, len(members), g)
		}
	}
	p.line("%s", head)
	p.phases()
	p.shares()
	p.costs()
	p.last()
	late, audited := []string{}, 0
	for _, c := range r.Records {
		late, audited = append(late, c.Late...), audited+c.Audited
	}
	violations := r.Violations()
	p.some("LATE", late)
	p.some("WRONG", violations)
	p.line("\nreturn_seconds=%.1f audited=%d late=%d violations=%d", quantile(done, 1), audited, len(late), len(violations))
	_ = p.table.Flush() // a builder cannot fail
	return text.String()
}

func (p *report) line(format string, args ...any) { fmt.Fprintf(p.table, format+"\n", args...) }

func (p *report) some(label string, lines []string) {
	const most = 30
	for _, text := range lines[:min(len(lines), most)] {
		p.line("%s: %s", label, text)
	}
}

func (p *report) row(name string, cell func(members []Record) string) {
	for _, members := range p.columns {
		name += "\t" + cell(members)
	}
	p.line("%s", name)
}

func (p *report) spreadRow(name string, digits int, of func(Record) float64) {
	p.row(name, func(members []Record) string { return spread(valuesOf(members, of), digits) })
}

func valuesOf(records []Record, of func(Record) float64) (values []float64) {
	for _, c := range records {
		values = append(values, of(c))
	}
	return values
}

func spread(values []float64, digits int) string {
	text := fmt.Sprintf("%.*f / %.*f / %.*f", digits, quantile(values, 0.5), digits, quantile(values, 0.9), digits, quantile(values, 1))
	return strings.ReplaceAll(text, "+Inf", "never")
}

func seconds(d time.Duration) float64 {
	if d == 0 || d == never {
		return math.Inf(1)
	}
	return d.Seconds()
}

// limit leaves out round trips, and the live load.
func (p *report) limit() {
	var all, ofShip float64
	for _, c := range p.Records {
		if all += float64(c.NetChangeBytes); p.Scenario.groupOf(c.Site) == (group{ship, true}) {
			ofShip = max(ofShip, float64(c.NetChangeBytes))
		}
	}
	p.line("The limit is the compressed net change over a link: %.1f MB, or %.1f s of a returning depot's downlink; and %.0f kB, or %.1f s of a returning ship's uplink.",
		all/1e6, all/float64(link.Named["leo"].DownBytesPerSec), ofShip/1e3, ofShip/float64(ShipLinks[p.Scenario.ShipLink].UpBytesPerSec))
}

func (p *report) phases() {
	for ph := range phases {
		p.spreadRow("s until "+phaseNames[ph], 1, func(c Record) float64 { return seconds(c.Reached[ph]) })
	}
	p.spreadRow("s until done", 1, func(c Record) float64 { return seconds(c.done()) })
	for _, name := range []string{"read", "write"} {
		p.row("a "+name+": typical / slowest 1% / 0.1%, ms", func(members []Record) string {
			var all bench.Histogram
			for _, c := range members {
				all.Merge(map[string]bench.Histogram{"read": c.Reads, "write": c.Writes}[name])
			}
			return fmt.Sprintf("%.1f / %.0f / %.0f", all.Quantile(0.5), all.Quantile(0.99), all.Quantile(0.999))
		})
	}
}

func (p *report) shares() {
	share := func(name string, of func(Shares) float64) {
		p.row(name, func(members []Record) string {
			var early, own Shares
			for _, c := range members {
				early.add(c.UpToNinety)
				own.add(c.UntilDone)
			}
			return fmt.Sprintf("%.0f%%; %.0f%%", 100*of(early)/early.Seconds, 100*of(own)/own.Seconds)
		})
	}
	p.row("up to the 90%; until each was done:", func([]Record) string { return "" })
	share("  computing, of one core", func(s Shares) float64 { return s.Computing })
	share("  threads queued for a core", func(s Shares) float64 { return s.Queued })
	share("  sending, of the uplink", func(s Shares) float64 { return s.Sending })
	share("  receiving, of the downlink", func(s Shares) float64 { return s.Receiving })
	share("  blocked on the disk", func(s Shares) float64 { return s.Disk })
	for ph, name := range phaseNames {
		share("  waiting for "+name, func(s Shares) float64 { return s.Waiting[ph] })
	}
}

func (p *report) costs() {
	p.spreadRow("computing just before the heal, % of a core", 0, func(c Record) float64 { return 100 * c.ComputingBefore / p.Scenario.Margin.Seconds() })
	p.spreadRow("until all were done: processor, s", 1, func(c Record) float64 { return c.Return.Processor.Seconds() })
	p.spreadRow("  received, kB", 0, func(c Record) float64 { return float64(c.Return.ReceivedBytes) / 1e3 })
	p.spreadRow("  sent, kB", 0, func(c Record) float64 { return float64(c.Return.SentBytes) / 1e3 })
	p.spreadRow("its own net change, kB", 0, func(c Record) float64 { return float64(c.NetChangeBytes) / 1e3 })
	p.spreadRow("peak memory, MiB", 0, func(c Record) float64 { return float64(c.PeakBytes >> 20) })
	if len(p.timed) == 0 {
		return
	}
	for _, first := range p.timed[0].Epochs {
		of := func(c Record) (e Epoch) {
			if i := slices.IndexFunc(c.Epochs, func(e Epoch) bool { return e.Why == first.Why }); i >= 0 {
				e = c.Epochs[i]
			}
			return e
		}
		p.spreadRow("the epoch to "+first.Why+", s", 0, func(c Record) float64 { return of(c).Took.Seconds() })
		p.spreadRow("  processor, s", 1, func(c Record) float64 { return of(c).Processor.Seconds() })
		p.spreadRow("  received, kB", 0, func(c Record) float64 { return float64(of(c).ReceivedBytes) / 1e3 })
	}
}

// last explains the last three of each group.
func (p *report) last() {
	p.line("\nThe last of each kind:")
	usual := quantile(valuesOf(p.Records, func(c Record) float64 { return c.FixedWork.Seconds() }), 0.5)
	for _, members := range p.columns {
		slices.SortStableFunc(members, func(a, b Record) int { return cmp.Compare(b.done(), a.done()) })
		for _, c := range members[:min(len(members), 3)] {
			s, note := c.UntilDone, ""
			if c.Upstream == p.Scenario.nameOf(victim) {
				note = "; its upstream was the dead hub"
			}
			p.line("%s at %.1f s, on machine %d of slowness %.1f: computing %.0f%%, queued %.0f%%, sending %.0f%%, disk %.0f%%; it last lacked %s%s",
				p.Scenario.nameOf(c.Site), seconds(c.done()), c.Machine, c.FixedWork.Seconds()/usual,
				100*s.Computing/s.Seconds, 100*s.Queued/s.Seconds, 100*s.Sending/s.Seconds, 100*s.Disk/s.Seconds, c.LastLacked, note)
		}
	}
}
