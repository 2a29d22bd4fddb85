// Package rig measures what one node does in a return, among 600 writers. docs/bench.md is the user's guide.
//
// A swarm of a few nodes has a few writers, and hides every cost that grows with their number. A swarm
// of 600 does not fit one machine. So the rig has two real stores, one that stayed and one that left,
// and makes up the changes of all the other depots (fleet.go).
//
// [Rig.Prepare] plays a day and an outage into a folder. Each of the [Phases] then does one part of
// the return on that folder, and leaves in it what later ones need. So they must run in order, but each
// may run in a process of its own, which is how the tests count their statements.
package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// The target's swarm and outage.
const (
	Depots    = 600
	awayHours = 3
	// self is the depot whose return is played. Its writes are made by a real store.
	self = 2
)

func leaves(depot int) bool { return depot%3 == self }

// A Config says what is played.
type Config struct {
	Workload string // freight or scatter
	Seed     uint64
	// Scale is each depot's share of its 5,000 documents and of its 50 writes a second. There are always 600 depots.
	Scale float64
	// AgeHours is how long the swarm has run when the epoch begins in which depots leave.
	AgeHours int
	// Moment is how far into an epoch they leave and return, from 0 to 1.
	Moment float64
	// Dir holds the stores, and what passes between them.
	Dir      string
	Progress io.Writer
}

// A Rig is a Config made ready to use.
type Rig struct {
	Config
	ctx   context.Context
	work  *workload.Workload
	began time.Time
	// closers end what the present phase has opened.
	closers []func() error
}

// New checks a Config. It does not touch the folder.
func New(ctx context.Context, cfg Config) (*Rig, error) {
	switch {
	case cfg.Workload != "freight" && cfg.Workload != "scatter":
		return nil, fmt.Errorf("the rig plays freight or scatter, not %q", cfg.Workload)
	case !(cfg.Scale >= 1.0/workload.FullRate && cfg.Scale <= 1):
		return nil, fmt.Errorf("the scale is from 0.02, which is one write a second, to 1, and not %g", cfg.Scale)
	case cfg.AgeHours < 0 || !(cfg.Moment >= 0.05 && cfg.Moment < 1):
		return nil, errors.New("the age cannot be negative, and the moment is at least 0.05 and under 1")
	}
	rate := int(math.Round(cfg.Scale * workload.FullRate))
	work, err := workload.New(workload.Spec{
		Name: cfg.Workload, Seed: cfg.Seed, Depots: Depots, Docs: rate * workload.FullDocs / workload.FullRate, Rate: rate, Varied: true,
	})
	return &Rig{Config: cfg, ctx: ctx, work: work, began: time.Now()}, err
}

// Run prepares the folder, and measures every phase.
func (r *Rig) Run() (*Result, error) {
	if err := r.Prepare(); err != nil {
		return nil, err
	}
	result := &Result{Config: r.Config, Spec: r.work.Spec}
	for _, phase := range Phases {
		r.say("%s", phase.Name)
		figure, err := r.Measure(phase)
		if err != nil {
			return nil, err
		}
		result.Figures = append(result.Figures, figure)
	}
	return result, r.Check()
}

func (r *Rig) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%6.1fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// closeAll ends what has been opened, last first.
func (r *Rig) closeAll() (err error) {
	for ; len(r.closers) > 0; r.closers = r.closers[:len(r.closers)-1] {
		err = errors.Join(err, r.closers[len(r.closers)-1]())
	}
	return err
}

// startMs is when write number 0 is made. The rig never reads the time of day.
const startMs = 1_750_000_000_000

// writeAt returns the number of each depot's write that is due some hours after the start.
func (r *Rig) writeAt(hours float64) int64 { return int64(hours * float64(r.work.WritesPerHour())) }

func (r *Rig) timeOf(write int64) int64 { return startMs + write*1000/int64(r.work.Rate) }

// leftAt and healedAt are the hours at which the outage begins and ends.
func (r *Rig) leftAt() float64   { return float64(r.AgeHours) + r.Moment }
func (r *Rig) healedAt() float64 { return r.leftAt() + awayHours }
