package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
)

// A row is one line of a report: a figure for each Round, and its bound if any.
type row struct {
	name  string
	bound string
	cell  func(*Round) string
}

var rows = []row{
	{"seconds to converge", "", func(r *Round) string {
		if r.HealGuessed {
			return fmt.Sprintf("%.2f from first contact", r.Seconds)
		}
		return fmt.Sprintf("%.2f", r.Seconds)
	}},
	{"floor, seconds", "", func(r *Round) string { return figure(r.FloorSeconds) }},
	{"depots returning", "", func(r *Round) string { return fmt.Sprint(r.Away) }},
	{"depots converged", "all", func(r *Round) string { return fmt.Sprint(len(r.Converged)) }},
	{"net change for each, MB", "", func(r *Round) string { return megabytes(r.NetChange.Stamped) }},
	{"... without writers and times, MB", "", func(r *Round) string { return megabytes(r.NetChange.Values) }},
	{"a returning depot received, MB", "", func(r *Round) string { return r.ReturnedReceived.megabytes() }},
	{"a returning depot sent, MB", "", func(r *Round) string { return r.ReturnedSent.megabytes() }},
	{"a depot that stayed received, MB", "", func(r *Round) string { return r.StayedReceived.megabytes() }},
	{"a depot that stayed sent, MB", "", func(r *Round) string { return r.StayedSent.megabytes() }},
	{"peak memory, MB", "", func(r *Round) string { return megabytes(r.Audit.Peak.PeakRSSBytes) }},
	{"most CPU since start, seconds", "", func(r *Round) string { return figure(r.Audit.Peak.CPUSeconds) }},
	{"writes audited", "", func(r *Round) string { return fmt.Sprint(r.Audit.Writes) }},
	{"increments found less sent", "0", func(r *Round) string { return fmt.Sprint(r.Audit.Found.Count - r.Audit.Sent.Count) }},
	{"writes quarantined", "0", func(r *Round) string { return fmt.Sprint(r.Audit.Quarantined) }},
	{"different digests at the end", "1", func(r *Round) string { return fmt.Sprint(len(r.Audit.Digests)) }},
	{"requests refused", "0", func(r *Round) string { return fmt.Sprintf("%d of %d", r.Overall.Refused, r.Overall.Requests) }},
	guard("read while rejoining, p99.9 ms", 50, func(r *Round) float64 { return r.Rejoining.ReadP999 }),
	guard("write while rejoining, p99.9 ms", 50, func(r *Round) float64 { return r.Rejoining.WriteP999 }),
	guard("read on any depot, p99.9 ms", 50, func(r *Round) float64 { return r.Overall.ReadP999 }),
	guard("write on any depot, p99.9 ms", 50, func(r *Round) float64 { return r.Overall.WriteP999 }),
	{"longest wait, ms", "", func(r *Round) string { return figure(r.Overall.Longest) }},
	guard("writers paused by a swap, ms", 5, func(r *Round) float64 { return r.Audit.Peak.SwapPauseMs }),
	guard("write to visible elsewhere, p99 ms", 5000, func(r *Round) float64 { return r.Overall.LagP99 }),
}

func guard(name string, bound float64, value func(*Round) float64) row {
	return row{name, figure(bound), func(r *Round) string {
		if value(r) > bound {
			return figure(value(r)) + " MISSED"
		}
		return figure(value(r))
	}}
}

// figure shows three digits, or a dash for what was not measured.
func figure(x float64) string {
	switch {
	case x == 0:
		return "-"
	case x >= 100:
		return fmt.Sprintf("%.0f", x)
	}
	return fmt.Sprintf("%.3g", x)
}

func megabytes(n int64) string { return figure(float64(n) / 1e6) }

func (s Spread) megabytes() string { return megabytes(s.Median) + " (most " + megabytes(s.Max) + ")" }

func (r *Result) headline() string {
	link := "unshaped links"
	if r.Link.DownBytesPerSec > 0 {
		link = fmt.Sprintf("links of %.3g/%.3g Mbit/s and %v", float64(r.Link.DownBytesPerSec)*8/1e6, float64(r.Link.UpBytesPerSec)*8/1e6, r.Link.RoundTrip)
	}
	return fmt.Sprintf("%s, seed %d: %d depots with %d documents and %d writes/s each, on %s.", r.Spec.Name, r.Spec.Seed, r.Spec.Depots, r.Spec.Docs, r.Spec.Rate, link)
}

func (r *Result) table() [][]string {
	head := []string{"", "bound"}
	for _, round := range r.Rounds {
		head = append(head, round.Name)
	}
	table := [][]string{head}
	for _, row := range rows {
		cells := []string{row.name, row.bound}
		for _, round := range r.Rounds {
			cells = append(cells, row.cell(round))
		}
		table = append(table, cells)
	}
	return table
}

// Print writes the result for a terminal. If it is sound, the last line is
// "rejoin_seconds=" and the number, for scripts.
func (r *Result) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintf(w, "%s\n%s\n\n", r.headline(), strings.Join(r.Notes, "\n"))
	for _, cells := range r.table() {
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
	fmt.Fprintln(w)
	failures := r.Failures()
	for _, failure := range failures {
		fmt.Fprintln(w, "FAILED:", failure)
	}
	if len(failures) == 0 {
		fmt.Fprintf(w, "rejoin_seconds=%.3f\n", r.Seconds())
	}
	return w.Flush()
}

// Save writes result.json, report.md and the report's plots into dir.
func (r *Result) Save(dir string) error {
	var md strings.Builder
	fmt.Fprintf(&md, "# Rejoin benchmark\n\n%s\n%s\n\n", r.headline(), strings.Join(r.Notes, "\n"))
	for _, failure := range r.Failures() {
		fmt.Fprintf(&md, "**Failed:** %s\n\n", failure)
	}
	for i, cells := range r.table() {
		if fmt.Fprintf(&md, "| %s |\n", strings.Join(cells, " | ")); i == 0 {
			fmt.Fprintf(&md, "%s|\n", strings.Repeat("|---", len(cells)))
		}
	}
	result, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	files := map[string]string{"result.json": string(result) + "\n"}
	for i, round := range r.Rounds {
		fmt.Fprintf(&md, "\n## Round %d: %s\n\n", i+1, round.Name)
		for _, p := range round.plots() {
			name := fmt.Sprintf("%d-%s.svg", i+1, p.name)
			files[name] = p.svg
			fmt.Fprintf(&md, "![%s](%s)\n", p.name, name)
		}
	}
	files["report.md"] = md.String()

	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			return err
		}
	}
	return nil
}

type plot struct{ name, svg string }

func (r *Round) plots() []plot {
	over := func(name string, y func(Moment) float64) series {
		s := series{name: name}
		for _, m := range r.Timeline {
			if y(m) > 0 {
				s.points = append(s.points, point{m.At, y(m)})
			}
		}
		return s
	}
	converged := series{"depots", []point{{0, 0}}}
	for i, at := range r.Converged {
		converged.points = append(converged.points, point{at, float64(i)}, point{at, float64(i + 1)})
	}
	return []plot{
		{"converged", lineChart("Depots that hold the newest epoch and every write made before the heal", converged)},
		{"latency", lineChart("A client's wait, p99.9, in ms",
			over("returning: write", func(m Moment) float64 { return m.Returned.WriteP999 }),
			over("returning: read", func(m Moment) float64 { return m.Returned.ReadP999 }),
			over("stayed: write", func(m Moment) float64 { return m.Stayed.WriteP999 }),
			over("stayed: read", func(m Moment) float64 { return m.Stayed.ReadP999 }))},
		{"lag", lineChart("Write to visible elsewhere, p99, in ms",
			over("among depots that stayed", func(m Moment) float64 { return m.Stayed.LagP99 }))},
		{"bytes", barChart("MB for a returning depot, from the heal until all converged",
			bar{"net change: values alone", float64(r.NetChange.Values) / 1e6},
			bar{"net change: the floor", float64(r.NetChange.Stamped) / 1e6},
			bar{"received, median", float64(r.ReturnedReceived.Median) / 1e6},
			bar{"received, most", float64(r.ReturnedReceived.Max) / 1e6})},
	}
}
