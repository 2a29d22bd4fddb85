// The race detector adds to what is allocated, and would make these tests take an hour.

//go:build !race

package rig

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/tidewater-freight/tideline/lab/steps"
)

var update = flag.Bool("update", false, "record the present costs in testdata")

// A cost is what one unit of a phase takes. None of it depends on the machine.
type cost [3]float64

var (
	costNames = [...]string{"bytes sent", "statements", "bytes allocated"}
	// mostGrowth is how far each may rise above its record. Allocations vary most, with what the collector leaves in pools.
	mostGrowth = cost{1.05, 1.15, 1.5}
	// slack is for a phase that has next to nothing to do.
	slack = cost{0.01, 10, 50}
)

// mostGain is how far a cost may fall before it must be recorded anew. Otherwise a later change could give the gain back unseen.
const mostGain = 1.5

func TestTheCostsOfFreight(t *testing.T) { testCosts(t, "freight", Phases) }

// Claims do not depend on the workload.
func TestTheCostsOfScatter(t *testing.T) {
	testCosts(t, "scatter", slices.DeleteFunc(slices.Clone(Phases), func(p Phase) bool { return p.Unit == "claim" }))
}

// testCosts plays a swarm of 600 writers that is a day old, at the smallest scale, and holds each phase to its record.
// Allocations are counted for the whole process, so no other test may run beside it.
func testCosts(t *testing.T, name string, phases []Phase) {
	cfg := Config{Workload: name, Seed: 11, Scale: 0.02, AgeHours: 24, Moment: 0.5, Progress: io.Discard}
	if steps.Order() != "" {
		playPartly(t, cfg, steps.Order())
		return
	}
	if testing.Short() {
		t.Skip("plays a day of writes")
	}
	cfg.Dir = t.TempDir()
	r, err := New(t.Context(), cfg)
	if err == nil {
		err = r.Prepare()
	}
	if err != nil {
		t.Fatal(err)
	}
	counter := steps.Build(t, "github.com/tidwall/btree", "github.com/klauspost/compress/...")
	costs := map[string]cost{}
	for _, p := range phases {
		statements := counter.Statements(p.Name+" after "+cfg.Dir) - counter.Statements(p.Name+" before "+cfg.Dir)
		f, err := r.Measure(p)
		if err != nil {
			t.Fatal(err)
		}
		costs[p.Name] = cost{f.each(int64(f.Bytes)), f.each(int64(statements)), f.each(int64(f.AllocatedBytes))}
	}
	if err := r.Check(); err != nil {
		t.Error(err)
	}

	path, table := filepath.Join("testdata", name+".txt"), tabulate(phases, costs)
	t.Log("\n" + table)
	if *update {
		if err := os.WriteFile(path, []byte(table), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	records := readCosts(t, path)
	for _, p := range phases {
		for i, now := range costs[p.Name] {
			if was := records[p.Name][i]; now > was*mostGrowth[i]+slack[i] || now*mostGain+slack[i] < was {
				t.Errorf("%s: %.2f %s for each %s, and the record is %.2f. If that is meant, run go test ./lab/rig -update, and say why in the commit",
					p.Name, now, costNames[i], p.Unit, was)
			}
		}
	}
}

// playPartly plays a phase on a copy of its store, and stops before or after the work that is metered.
func playPartly(t *testing.T, cfg Config, order string) {
	words := strings.SplitN(order, " ", 3)
	p := Phases[slices.IndexFunc(Phases, func(p Phase) bool { return p.Name == words[0] })]
	cfg.Dir = words[2]
	r, err := New(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	stop := errors.New("far enough")
	_, err = r.play(p, scratch, func(work func() error) error {
		if words[1] == "after" {
			if err := work(); err != nil {
				return err
			}
		}
		return stop
	})
	if !errors.Is(err, stop) {
		t.Fatal(err)
	}
}

func tabulate(phases []Phase, costs map[string]cost) string {
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "phase\t%s\tfor each\n", strings.Join(costNames[:], "\t"))
	for _, p := range phases {
		c := costs[p.Name]
		fmt.Fprintf(w, "%s\t%.2f\t%.0f\t%.0f\t%s\n", p.Name, c[0], c[1], c[2], p.Unit)
	}
	w.Flush()
	return out.String()
}

func readCosts(t *testing.T, path string) map[string]cost {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	costs := map[string]cost{}
	_, rows, _ := strings.Cut(string(text), "\n")
	for line := range strings.Lines(rows) {
		var name string
		var c cost
		if _, err := fmt.Sscan(line, &name, &c[0], &c[1], &c[2]); err != nil {
			t.Fatalf("%s: %q: %v", path, line, err)
		}
		costs[name] = c
	}
	return costs
}

func TestABadConfigIsRefused(t *testing.T) {
	good := Config{Workload: "freight", Scale: 0.1, Moment: 0.5}
	for _, spoil := range []func(*Config){
		func(c *Config) { c.Workload = "churn" }, func(c *Config) { c.Scale = 0.001 }, func(c *Config) { c.Scale = 2 },
		func(c *Config) { c.AgeHours = -1 }, func(c *Config) { c.Moment = 1 },
	} {
		cfg := good
		spoil(&cfg)
		if _, err := New(t.Context(), cfg); err == nil {
			t.Errorf("%+v was taken", cfg)
		}
	}
}
