// Package busy measures one node under the live traffic of hundreds of writers. docs/bench.md is the user's guide.
//
// A document that many depots write gets dearer with their number, with how far they lag, and with the age of the epoch.
// A small swarm hides that, and so does one whose hours are played. So the other writers are made up here (fleet.go),
// and every change of theirs is played at its own moment. Package rig, which measures a return, has only their net effect.
//
// [Bench.Prepare] plays an epoch up to some minute into a folder, and saves the changes that follow as a tape.
// [Bench.Parts] plays the tape to a store, and times each part of its work. [Bench.Whole] plays it to a real
// node, through neighbours that have no documents (neighbour.go), and takes the processor time of the process.
// [Bench.Recover] needs no tape. It plays the writers to a swarm of real nodes that has been made to lag (swarm.go).
package busy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// Workloads are those that can be played. In counter, all depots increment the document whose field they set in hotfield.
var Workloads = []string{"scatter", "freight", "hotfield", "counter"}

// A Spec says what is played.
type Spec struct {
	Workload string
	Seed     uint64
	// Writers is how many depots are made up. Rate is their writes a second, and Docs the documents, in all.
	Writers, Rate, Docs int
	// Each writer hears each other after half of Lag to all of it.
	Lag time.Duration
	// Returned is how many writers' changes, up to the tape, come as runs. So do those of depots that have been away.
	Returned int
	// Minute is the epoch's age when the tape starts.
	Minute int
	// Warm and then Measured make up the tape, in seconds.
	Warm, Measured int
}

// A Bench is a Spec made ready to use, in a folder.
type Bench struct {
	Spec
	ctx      context.Context
	dir      string
	progress io.Writer
	work     *workload.Workload
}

const maxWriters, maxWrites = 5000, 1 << 31

// New checks a Spec. It does not touch the folder.
func New(ctx context.Context, spec Spec, dir string, progress io.Writer) (*Bench, error) {
	switch {
	case !slices.Contains(Workloads, spec.Workload):
		return nil, fmt.Errorf("the workload is one of %v, not %q", Workloads, spec.Workload)
	case spec.Writers < neighbours || spec.Writers > maxWriters:
		return nil, fmt.Errorf("there are %d to %d writers, not %d", neighbours, maxWriters, spec.Writers)
	case spec.Rate < spec.Writers || spec.Rate%spec.Writers != 0:
		return nil, fmt.Errorf("each writer makes a whole number of writes a second, so the rate must be a multiple of %d", spec.Writers)
	case spec.Returned < 0 || spec.Returned > spec.Writers:
		return nil, fmt.Errorf("up to %d writers can have returned, not %d", spec.Writers, spec.Returned)
	case spec.Lag < 100*time.Millisecond || spec.Lag > 10*time.Minute:
		return nil, fmt.Errorf("the lag is from 100ms to 10m, not %v", spec.Lag)
	case spec.Minute < 0 || spec.Warm < 0 || spec.Measured < 1:
		return nil, errors.New("the minute and the warming cannot be negative, and at least a second is measured")
	case float64(spec.Rate)*(60*float64(spec.Minute)+float64(spec.Warm)+float64(spec.Measured)) > maxWrites:
		return nil, fmt.Errorf("that is over %d writes", maxWrites)
	}
	name := spec.Workload
	if name == "counter" {
		name = "hotfield"
	}
	work, err := workload.New(workload.Spec{
		Name: name, Seed: spec.Seed, Depots: spec.Writers + 1, Docs: spec.Docs / spec.Writers, Rate: spec.Rate / spec.Writers,
	})
	return &Bench{spec, ctx, dir, cmp.Or(progress, io.Discard), work}, err
}

// Describe is the Spec in a line.
func (s Spec) Describe() string {
	return fmt.Sprintf("%s, seed %d: %d writers (%d returned) that lag by up to %v, %d documents, %d writes a second, minute %d",
		s.Workload, s.Seed, s.Writers, s.Returned, s.Lag, s.Docs, s.Rate, s.Minute)
}

func (b *Bench) path(name string) string { return filepath.Join(b.dir, name) }

func (b *Bench) say(format string, args ...any) { fmt.Fprintf(b.progress, format+"\n", args...) }

// self is the real depot. It owns documents, and makes requests, as each of the others does.
func (b *Bench) self() int { return b.Writers }

// write is [workload.Workload.Write], in any of the [Workloads].
func (b *Bench) write(depot int, index int64) workload.Write {
	w := b.work.Write(depot, index)
	if b.Workload == "counter" && w.Doc == workload.Board {
		return workload.Write{Op: workload.Increment, Doc: w.Doc, By: 1}
	}
	return w
}

// busiest is the document that the real depot reads most.
func (b *Bench) busiest() (doc workload.Doc) {
	const sample = 20_000
	reads := map[workload.Doc]int{}
	for index := range int64(sample) {
		read := b.work.Read(b.self(), b.firstRequest()+index%int64(b.work.Rate*b.Measured))
		if reads[read]++; reads[read] > reads[doc] {
			doc = read
		}
	}
	return doc
}
