package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// Where says where a return's time went.
type Where struct {
	// All is when the nodes had everything.
	All Finish `json:"all"`
	// UpTo is the seconds that the shares cover: until 90% had everything, or else as long as the return was watched.
	UpTo     float64   `json:"up_to"`
	Returned SideTimes `json:"returned"`
	Stayed   SideTimes `json:"stayed"`
	// Reads and Writes are the waits of single requests, from the heal until all had everything.
	Reads  Waits `json:"reads"`
	Writes Waits `json:"writes"`
	// Last explains the last few nodes, and Awaited the depots whose writes the most nodes got last.
	Last    []Laggard `json:"last"`
	Awaited []Laggard `json:"awaited"`
}

// SideTimes are those of the nodes that stayed, or of those that returned.
type SideTimes struct {
	Phases []Finish `json:"phases"`
	Shares Shares   `json:"shares"`
	// Before is of the seconds before the heal, under the live load.
	Before Shares `json:"before"`
}

// Waits sum up one kind of request, in milliseconds.
type Waits struct {
	Typical float64 `json:"typical"`
	P99     float64 `json:"p99"`
}

// A Finish says when half, 90% and all of the nodes that went through a phase had finished it.
type Finish struct {
	Phase  string `json:"phase"`
	Nodes  int    `json:"nodes"`
	Half   Time   `json:"half"`
	Ninety Time   `json:"ninety"`
	Last   Time   `json:"last"`
}

// A Time is seconds after the heal, or never.
type Time float64

var never = Time(math.Inf(1))

func (t Time) String() string {
	if t == never {
		return "never"
	}
	return fmt.Sprintf("%.1f", float64(t))
}

// MarshalJSON writes never as null.
func (t Time) MarshalJSON() ([]byte, error) {
	if t == never {
		return []byte("null"), nil
	}
	return json.Marshal(float64(t))
}

func finishOf(phase string, times []Time) Finish {
	if len(times) == 0 {
		return Finish{phase, 0, never, never, never}
	}
	return Finish{phase, len(times), quantileOf(times, 0.5), quantileOf(times, 0.9), quantileOf(times, 1)}
}

// quantileOf returns the least of some values that the share q of them do not exceed.
func quantileOf[T cmp.Ordered](values []T, q float64) T {
	rank := int(math.Ceil(q*float64(len(values)) - 1e-9))
	return slices.Sorted(slices.Values(values))[max(1, rank)-1]
}

// timeOf returns the Time of a moment of the record's, which is 0 if it never came.
func (r *Record) timeOf(ms int64) Time {
	if ms == 0 {
		return never
	}
	return Time(r.sinceHeal(ms))
}

// timed lists the depots whose return counts. One that was wiped has all the data to fetch, and is timed as a join.
func (r *Result) timed() (depots []int) {
	for depot, record := range r.records {
		if !record.lost && !r.Scenario.isWiped(depot) {
			depots = append(depots, depot)
		}
	}
	return depots
}

// sideOf lists those of them that returned, or those that stayed.
func (r *Result) sideOf(returned bool) []int {
	return slices.DeleteFunc(r.timed(), func(depot int) bool { return r.Scenario.leaves(depot) != returned })
}

func (r *Result) convergence(depots []int) Finish {
	var times []Time
	for _, depot := range depots {
		times = append(times, r.records[depot].timeOf(r.records[depot].ConvergedMs))
	}
	return finishOf("have everything", times)
}

// orTheEnd returns a Time in seconds, or for never how long the return was watched.
func (r *Result) orTheEnd(t Time) float64 {
	if t == never {
		return r.watched().Seconds()
	}
	return float64(t)
}

// explain fills in [Result.Where], unless the run ended before the heal.
func (j *judge) explain() {
	if j.leader.Heal.UnixMs == 0 {
		return
	}
	w := &Where{All: j.convergence(j.timed())}
	j.Where, w.UpTo = w, j.orTheEnd(w.All.Ninety)
	w.Returned, w.Stayed = j.sideTimes(j.sideOf(true)), j.sideTimes(j.sideOf(false))
	w.Reads, w.Writes = j.waitsOf(Read), j.waitsOf(Write)
	w.Last, w.Awaited = j.lastNodes(), j.awaitedDepots()
}

func (j *judge) sideTimes(depots []int) (side SideTimes) {
	for _, depot := range depots {
		side.Shares.add(j.sharesOf(depot, 0, j.Where.UpTo))
		side.Before.add(j.sharesOf(depot, -j.Scenario.Margin.Seconds(), 0))
	}
	side.Phases = append(j.phasesOf(depots), j.convergence(depots))
	slices.SortFunc(side.Phases, func(a, b Finish) int { return cmp.Or(cmp.Compare(a.Half, b.Half), cmp.Compare(a.Phase, b.Phase)) })
	return side
}

// phasesOf times the stages that some nodes left during the return, and their first newer epoch.
func (j *judge) phasesOf(depots []int) (phases []Finish) {
	// A node may call itself level only some seconds after it shows everything.
	untilMs := j.leader.Heal.UnixMs + int64(1000*j.orTheEnd(j.Where.All.Last)) + j.Scenario.Margin.Milliseconds()
	times := map[string][]Time{}
	for _, depot := range depots {
		record := j.records[depot]
		ends, last := record.stageEnds(untilMs)
		if record.ConvergedMs == 0 && last != "" {
			ends[last] = never
		}
		for stage, at := range ends {
			if phase := fmt.Sprintf("are past %q", stage); !isAtRest(stage) {
				times[phase] = append(times[phase], at)
			}
		}
		if phase := "show a newer epoch"; record.SwappedMs != 0 || record.EpochAtHeal < record.NewestAtHeal {
			times[phase] = append(times[phase], record.timeOf(record.SwappedMs))
		}
	}
	for phase, all := range times {
		phases = append(phases, finishOf(phase, all))
	}
	return phases
}

func (j *judge) waitsOf(kind RequestKind) Waits {
	var all Histogram
	for depot, record := range j.records {
		if !j.Scenario.takesBatches(depot) {
			all.Merge(record.Waits[Return][kind])
		}
	}
	return Waits{all.Quantile(0.5), all.Quantile(0.99)}
}
