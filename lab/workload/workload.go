// Package workload generates the documents and the requests that Tideline is
// measured with.
//
// Everything is a pure function of a Spec: write number i of depot d is the
// same on any machine, and can be computed without those before it. So any
// depot can work out what the others send, and how many bytes that must cost.
//
// Two choices make every write accountable. Deletes take only finished
// documents, which nobody edits, so nothing may ever be quarantined. And a
// field's value shows whether the document's owner or a visitor wrote it.
package workload

import (
	"fmt"
	"math"
	"slices"
)

// The full-size depot.
const (
	FullDocs = 5000
	FullRate = 50
)

// Names lists the workloads.
var Names = []string{"freight", "scatter", "hotfield", "large", "churn", "contend", "homed"}

// A Spec names a workload at one scale.
type Spec struct {
	Name   string `json:"name"`
	Seed   uint64 `json:"seed"`
	Depots int    `json:"depots"`
	Docs   int    `json:"docs"` // owned by each depot
	Rate   int    `json:"rate"` // writes a second by each depot, and as many reads
	// Varied draws the shape of keys and the sizes of documents from the seed too.
	Varied bool `json:"varied"`
}

// RateShare returns the share of the full rate that a workload is run at. Live
// sync could not carry more of the heavier ones on a satellite link.
func RateShare(name string) float64 {
	switch name {
	case "large":
		return 0.01
	case "churn", "contend", "homed":
		return 0.1
	}
	return 1
}

const (
	maxDepots = 10_000
	maxDocs   = 1_000_000
	// finishedEvery makes one document in so many finished: enough for five
	// hours of deletes at full size. After that a depot deletes what it created.
	finishedEvery = 50
	// A depot works on one in busyEvery of its documents at a time.
	busyEvery    = 10
	zipfExponent = 0.99
)

// A Workload is a Spec made ready to use. It is safe for concurrent use.
type Workload struct {
	Spec
	anywhere   bool    // any depot writes any key
	turnover   int64   // one write in so many creates, and as many delete
	boardShare float64 // of edits that go to the field that all depots write
	largeShare float64 // of edits that set a large value
	queued     bool    // created documents have neighbouring keys, as in a queue of jobs
	shape      shape

	live     []int32   // a depot's unfinished documents, shuffled
	finished []int32   // the others, in the order they are deleted
	doomable []bool    // by number, whether it is among finished
	popular  []float64 // cumulative Zipf weights of the first ranks
	guide    []uint16  // for each step of weight, the first rank that reaches it
	ranks    int       // how many documents the Zipf law ranges over
	total    float64   // the weight of all ranks
	prose    *prose

	shared *sharedTurns
}

// New checks spec and prepares its workload.
func New(spec Spec) (*Workload, error) {
	switch {
	case !slices.Contains(Names, spec.Name):
		return nil, fmt.Errorf("unknown workload %q: choose from %v", spec.Name, Names)
	case spec.Depots < 1 || spec.Depots > maxDepots:
		return nil, fmt.Errorf("a workload has 1 to %d depots, not %d", maxDepots, spec.Depots)
	case spec.Docs < finishedEvery || spec.Docs > maxDocs:
		return nil, fmt.Errorf("a depot has %d to %d documents, not %d", finishedEvery, maxDocs, spec.Docs)
	case spec.Rate < 1:
		return nil, fmt.Errorf("a depot makes at least one write a second, not %d", spec.Rate)
	}
	w := &Workload{Spec: spec, turnover: 10_000, prose: newProse(), shared: new(sharedTurns)}

	order := make([]int32, spec.Docs)
	r := w.dice(forLayout, 0, 0)
	for i := range order {
		j := r.intN(i + 1)
		order[i], order[j] = order[j], int32(i)
	}
	w.finished, w.live = order[:spec.Docs/finishedEvery], order[spec.Docs/finishedEvery:]
	w.doomable = make([]bool, spec.Docs)
	for _, number := range w.finished {
		w.doomable[number] = true
	}
	w.shape = w.drawShape()

	ranks := spec.Docs / busyEvery
	switch spec.Name {
	case "scatter":
		w.anywhere = true
		ranks = len(w.live) * spec.Depots
	case "hotfield":
		w.boardShare = 0.1
	case "large":
		w.largeShare = 0.01
	case "churn":
		w.turnover = 4
		w.queued = true
	}
	w.weighRanks(ranks)
	return w, nil
}

// SharesKeys reports whether any depot writes any key.
func (w *Workload) SharesKeys() bool { return w.anywhere }

// WritesPerHour returns how many writes one depot makes in an hour.
func (w *Workload) WritesPerHour() int64 { return int64(w.Rate) * 3600 }

// tabledRanks bounds the table of exact Zipf weights. Beyond it the sum is
// replaced by its integral, which there is right to seven digits.
const tabledRanks = 1024

// guideSteps to a unit of weight are so many that few hold a second rank.
const guideSteps = 2048

func (w *Workload) weighRanks(ranks int) {
	w.ranks = ranks
	w.popular = nil
	w.total = 0
	for rank := range min(w.ranks, tabledRanks) {
		w.total += math.Pow(float64(rank+1), -zipfExponent)
		w.popular = append(w.popular, w.total)
	}
	w.guide = make([]uint16, int(w.total*guideSteps)+1)
	for step := range w.guide {
		rank, _ := slices.BinarySearch(w.popular, float64(step)/guideSteps)
		w.guide[step] = uint16(rank)
	}
	if w.ranks > tabledRanks {
		w.total += zipfIntegral(float64(w.ranks)) - tailStart
	}
}

var tailStart = zipfIntegral(tabledRanks)

func zipfIntegral(rank float64) float64 {
	return math.Pow(rank+0.5, 1-zipfExponent) / (1 - zipfExponent)
}

// rank draws a popularity rank, 0 being the most popular.
func (w *Workload) rank(r *dice) int {
	weight := r.float() * w.total
	if beyond := weight - w.popular[len(w.popular)-1]; beyond > 0 {
		return min(w.ranks-1, int(math.Pow((beyond+tailStart)*(1-zipfExponent), 1/(1-zipfExponent))-0.5))
	}
	rank := int(w.guide[int(weight*guideSteps)])
	for w.popular[rank] < weight {
		rank++
	}
	return rank
}
