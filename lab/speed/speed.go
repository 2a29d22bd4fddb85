// Package speed times each feature of one node, beside the same work done by SQLite, PostgreSQL, etcd or Redis on the same core.
// It knows the node only by its command line and its API, so it can time any version. It checks the answers that it times.
//
// docs/speed.md has the figures, and says what each measures.
package speed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Config describes a run at one size.
type Config struct {
	Binary  string // the tideline program
	Scratch string // a folder on the disk to be measured
	Seed    uint64
	Docs    int // a multiple of 5,000
	// Core is where each server runs, and FourCores where it does for batches. Clients run wherever this process does.
	Core, FourCores string
	Load            time.Duration // how long each rate is measured for
	Watchers        int
	Only            []string // some of [Parts], or none for all
	Alone           bool     // leaves the peers out
	Report          func(Row)
}

// Row is one measurement, and the peer's.
type Row struct {
	What string
	Ours Figure
	// Peer is empty if there is none, or it is not installed.
	Peer   string
	Theirs Figure
}

// Figure is a number with a unit, such as "s" or "a second".
type Figure struct {
	Value float64
	Unit  string
	// Processor is what the server and its command used in all, if that was measured.
	Processor time.Duration
}

func (f Figure) String() string {
	format := "%.3g %s"
	if f.Value >= 1000 {
		format = "%.0f %s"
	}
	text := fmt.Sprintf(format, f.Value, f.Unit)
	if f.Processor > 0 {
		text += fmt.Sprintf(" (%.2f s of processor)", f.Processor.Seconds())
	}
	return text
}

const perSecond = "a second"

// Header starts a table in Markdown, whose lines are [Row.String].
const Header = "| | Tideline | Peer | Times as slow |\n|---|---|---|--:|"

func (r Row) String() string {
	if r.Peer == "" {
		return fmt.Sprintf("| %s | %v | | |", r.What, r.Ours)
	}
	ratio := r.Ours.Value / r.Theirs.Value
	if r.Ours.Unit == perSecond {
		ratio = 1 / ratio
	}
	return fmt.Sprintf("| %s | %v | %s: %v | %.1f |", r.What, r.Ours, r.Peer, r.Theirs, ratio)
}

type part struct {
	name    string
	measure func(*run) error
}

// parts are in the order of a run. Those that write come last, so that the others find the documents as they were imported.
var parts = []part{
	{"init", (*run).founding}, {"export", (*run).export}, {"feed", (*run).feed}, {"sink", (*run).sink}, {"import", (*run).liveImport},
	{"query", (*run).query}, {"totals", (*run).totals}, {"sort", (*run).sort}, {"reads", (*run).reads},
	{"disk", (*run).diskWrites}, {"watchers", (*run).watchers},
	{"edited", (*run).edited}, {"patches", (*run).patches}, {"rule", (*run).rule}, {"floor", (*run).floor},
	{"batches", (*run).batches},
}

// Parts names what can be measured.
func Parts() (names []string) {
	for _, p := range parts {
		names = append(names, p.name)
	}
	return names
}

// run has what the parts share. A peer is set up when it is first needed.
type run struct {
	Config
	ctx      context.Context
	dir      string
	data     *data
	node     *node
	founded  Figure
	closers  []io.Closer
	lastPort int

	sqliteOnce   *sqlite
	postgresOnce *postgres
}

// Run stops at the first failure or wrong answer. It leaves nothing behind.
func Run(ctx context.Context, cfg Config) (err error) {
	for _, name := range cfg.Only {
		if !slices.Contains(Parts(), name) {
			return fmt.Errorf("no part is named %q; there are %q", name, Parts())
		}
	}
	r := &run{Config: cfg, ctx: ctx, lastPort: rand.IntN(ports)}
	scratch, err := filepath.Abs(cmp.Or(cfg.Scratch, os.TempDir()))
	if err != nil {
		return err
	}
	if r.dir, err = os.MkdirTemp(scratch, "speed-"); err != nil {
		return err
	}
	defer func() {
		for _, c := range r.closers {
			err = errors.Join(err, c.Close())
		}
		err = errors.Join(err, os.RemoveAll(r.dir))
	}()
	if err := r.setUp(); err != nil {
		return err
	}
	for _, p := range parts {
		if len(cfg.Only) == 0 || slices.Contains(cfg.Only, p.name) {
			r.node.awaitIdle()
			if err := p.measure(r); err != nil {
				return fmt.Errorf("%s: %w", p.name, err)
			}
		}
	}
	return nil
}

func (r *run) setUp() (err error) {
	if err := os.Chmod(r.dir, 0o755); err != nil { // PostgreSQL may run as another user
		return err
	}
	if r.data, err = makeData(r.path("docs.json"), r.Seed, r.Docs); err != nil {
		return err
	}
	if _, err := r.time(nil, nil, r.Binary, "swarm", "new", r.path("swarm")); err != nil {
		return err
	}
	if r.node, r.founded, err = r.found("full", "--import", r.data.file); err != nil {
		return err
	}
	r.closers = append(r.closers, r.node)
	return r.node.start(r.Core)
}

func (r *run) path(name string) string { return filepath.Join(r.dir, name) }

// peer is another system's way to do the same work.
type peer struct {
	name    string
	needs   string // a program
	measure func() (Figure, error)
}

// report measures the peer, if it is installed.
func (r *run) report(what string, ours Figure, p peer) (err error) {
	row := Row{What: what, Ours: ours}
	if !r.Alone && program(p.needs) != "" {
		row.Peer = p.name
		if row.Theirs, err = p.measure(); err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
	}
	r.Report(row)
	return nil
}

// expect makes an error of a wrong answer.
func expect[T comparable](what string, got, want T) error {
	if got != want {
		return fmt.Errorf("wrong answer: %s is %.300s, and should be %.300s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
	return nil
}
