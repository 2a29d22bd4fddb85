package bench

import (
	"maps"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// A Round is one heal, and what came of it. Times are seconds after the heal.
type Round struct {
	Name string `json:"name"` // "writes stopped" or "load running"
	Away int    `json:"away"` // how many depots returned
	// HealGuessed says that nobody gave the time of the heal, so it is taken to
	// be just before the first contact. Seconds then omits the time to reconnect.
	HealGuessed bool `json:"heal_guessed"`
	// Seconds is when the slowest node had the newest epoch and every write made
	// before the heal. If some node never did, it is how long that was awaited.
	Seconds   float64   `json:"seconds"`
	Converged []float64 `json:"converged"` // when each node did, in order

	NetChange    workload.NetChange `json:"net_change"`
	FloorSeconds float64            `json:"floor_seconds"` // 0 on unshaped links
	// Bytes exchanged by a depot from the heal until Seconds, live sync included.
	ReturnedReceived Spread `json:"returned_received"`
	ReturnedSent     Spread `json:"returned_sent"`
	StayedReceived   Spread `json:"stayed_received"`
	StayedSent       Spread `json:"stayed_sent"`

	Rejoining Waits      `json:"rejoining"` // on returning depots, until each converged
	Overall   Waits      `json:"overall"`   // on all depots, for the whole run
	Timeline  []Moment   `json:"timeline"`
	Audit     SwarmAudit `json:"audit"`
}

// Spread summarises one figure for each depot.
type Spread struct {
	Median int64 `json:"median"`
	Max    int64 `json:"max"`
}

func spreadOf(values []int64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	return Spread{values[len(values)/2], values[len(values)-1]}
}

// Waits summarises a Window, in milliseconds.
type Waits struct {
	Requests  int64   `json:"requests"`
	Refused   int64   `json:"refused"`
	ReadP999  float64 `json:"read_p999"`
	WriteP999 float64 `json:"write_p999"`
	Longest   float64 `json:"longest"`
	LagP99    float64 `json:"lag_p99"`
}

func (w *Window) waits() Waits {
	return Waits{
		Requests: w.Reads.count() + w.Writes.count(), Refused: w.Refused,
		ReadP999: w.Reads.quantile(0.999), WriteP999: w.Writes.quantile(0.999),
		Longest: max(w.Reads.quantile(1), w.Writes.quantile(1)), LagP99: w.Lag.quantile(0.99),
	}
}

// A Moment is one window of a Round.
type Moment struct {
	At       float64 `json:"at"`
	Returned Waits   `json:"returned"`
	Stayed   Waits   `json:"stayed"`
}

func newRound(work *workload.Workload, byDepot map[int]*Run, cfg MergeConfig) *Round {
	runs := slices.Collect(maps.Values(byDepot))
	r := &Round{Name: "writes stopped"}
	heal := r.findHeal(runs, cfg)
	var newest int64
	for _, run := range runs {
		newest = max(newest, run.sampleBy(heal).Epoch)
		if run.Away {
			r.Away++
		}
		if run.QuietMs == 0 || run.QuietMs > heal {
			r.Name = "load running"
		}
	}

	var rejoining Window
	end := heal
	for _, run := range runs {
		done := run.lastMs()
		if i := slices.IndexFunc(run.Samples, func(s Sample) bool { return s.AtMs >= heal && s.Holds(newest, heal) }); i >= 0 {
			done = run.Samples[i].AtMs
			r.Converged = append(r.Converged, float64(done-heal)/1000)
		}
		end = max(end, done)
		for i, w := range run.Windows {
			if from := int64(i) * run.WindowMs; run.Away && from+run.WindowMs > heal && from <= done {
				rejoining.merge(w)
			}
		}
	}
	slices.Sort(r.Converged)
	r.Seconds, r.Rejoining = float64(end-heal)/1000, rejoining.waits()
	r.ReturnedReceived, r.ReturnedSent = traffic(runs, true, heal, end)
	r.StayedReceived, r.StayedSent = traffic(runs, false, heal, end)
	r.chart(runs, heal)
	r.floor(work, byDepot, heal, cfg)
	return r
}

// findHeal returns the time of the heal in milliseconds after the runs' start.
func (r *Round) findHeal(runs []*Run, cfg MergeConfig) int64 {
	guess := int64(math.MaxInt64)
	for _, run := range runs {
		if given := cfg.HealAt.UnixMilli() - run.Start; given >= 0 && given <= run.lastMs() {
			return given
		}
	}
	for _, run := range runs {
		if run.HealMs != 0 {
			return run.HealMs
		}
		for i := 1; run.Away && i < len(run.Samples); i++ {
			if before, s := run.Samples[i-1], run.Samples[i]; max(s.Epoch, s.PeerEpoch) > before.Epoch {
				guess = min(guess, before.AtMs)
			}
		}
	}
	if r.HealGuessed = true; guess == math.MaxInt64 {
		return 0
	}
	return guess
}

func (r *Run) lastMs() int64 { return r.sampleBy(math.MaxInt64).AtMs }

// sampleBy returns the last sample taken by ms, or failing that the first.
func (r *Run) sampleBy(ms int64) (found Sample) {
	for i, s := range r.Samples {
		if i == 0 || s.AtMs <= ms {
			found = s
		}
	}
	return found
}

func traffic(runs []*Run, away bool, from, to int64) (received, sent Spread) {
	var in, out []int64
	for _, run := range runs {
		if run.Away != away {
			continue
		}
		before, after := run.sampleBy(from), run.sampleBy(to)
		in, out = append(in, after.Received-before.Received), append(out, after.Sent-before.Sent)
	}
	return spreadOf(in), spreadOf(out)
}

// chart fills in the timeline, at the detail of the coarsest run.
func (r *Round) chart(runs []*Run, heal int64) {
	var step int64
	for _, run := range runs {
		step = max(step, run.WindowMs)
	}
	var overall Window
	var steps []struct{ returned, stayed Window }
	for _, run := range runs {
		for i, w := range run.Windows {
			at := int(int64(i) * run.WindowMs / step)
			for len(steps) <= at {
				steps = append(steps, struct{ returned, stayed Window }{})
			}
			if overall.merge(w); run.Away {
				steps[at].returned.merge(w)
			} else {
				steps[at].stayed.merge(w)
			}
		}
	}
	r.Overall = overall.waits()
	for i, s := range steps {
		r.Timeline = append(r.Timeline, Moment{float64(int64(i)*step+step/2-heal) / 1000, s.returned.waits(), s.stayed.waits()})
	}
}

// floor works out the least time in which the links could carry the outage's
// net change: everyone else's to each returning depot, and theirs to the rest.
func (r *Round) floor(work *workload.Workload, byDepot map[int]*Run, heal int64, cfg MergeConfig) {
	var all, away []workload.Stretch
	for depot, run := range byDepot {
		stretch := workload.Stretch{Depot: depot, From: run.Since, To: min(run.To, run.From+heal*int64(work.Rate)/1000)}
		if all = append(all, stretch); run.Away {
			away = append(away, stretch)
		}
	}
	depots := int64(len(all))
	whole := work.NetChange(all)
	r.NetChange = workload.NetChange{Values: whole.Values * (depots - 1) / depots, Stamped: whole.Stamped * (depots - 1) / depots}
	if link := cfg.Link; link.DownBytesPerSec > 0 && link.UpBytesPerSec > 0 {
		moved := int64(r.Away)*r.NetChange.Stamped + (depots-int64(r.Away))*work.NetChange(away).Stamped
		r.FloorSeconds = max(float64(r.NetChange.Stamped)/float64(link.DownBytesPerSec), float64(moved)/float64(depots*link.UpBytesPerSec))
	}
}
