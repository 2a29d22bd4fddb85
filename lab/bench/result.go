package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// Links are the satellite links that the target is stated for.
var Links = map[string]swarm.Link{
	"none": {},
	"leo":  {DownBytesPerSec: 100e6 / 8, UpBytesPerSec: 15e6 / 8, RoundTrip: 90 * time.Millisecond},
	"geo":  {DownBytesPerSec: 20e6 / 8, UpBytesPerSec: 3e6 / 8, RoundTrip: 1260 * time.Millisecond},
}

// A Result is what a whole swarm's Parts say.
type Result struct {
	Spec   workload.Spec `json:"spec"`
	Link   swarm.Link    `json:"link"`
	Notes  []string      `json:"notes"` // how this differs from the real thing
	Rounds []*Round      `json:"rounds"`
	// Refused and Wrong cover every phase.
	Refused Faults `json:"refused"`
	Wrong   Faults `json:"wrong"`
}

// MergeConfig says what the Parts do not.
type MergeConfig struct {
	Link swarm.Link // for the floor
	// HealAt, if set, is when the links healed in the run that spans it,
	// whatever the depots were told.
	HealAt time.Time
}

// Merge combines the Parts of one swarm. Runs with the same start are a Round.
// Missing Parts are not an error, but a Result that lacks any is not sound.
func Merge(parts []*Part, cfg MergeConfig) (*Result, error) {
	result := &Result{Spec: parts[0].Spec, Link: cfg.Link}
	work, err := workload.New(result.Spec)
	if err != nil {
		return nil, err
	}
	type position struct {
		depot  int
		writes int64
	}
	runs, audits, notes := map[int64]map[int]*Run{}, map[position]*Audited{}, map[string]bool{}
	for _, p := range parts {
		if p.Spec != result.Spec {
			return nil, fmt.Errorf("the records are of two benchmarks: %+v and %+v", result.Spec, p.Spec)
		}
		result.Refused.merge(p.Depot, p.Refused)
		result.Wrong.merge(p.Depot, p.Wrong)
		if p.Run != nil && p.Run.Batch > 1 {
			notes[fmt.Sprintf("The load sent %d writes to a request, and one read for each request.", p.Run.Batch)] = true
		}
		switch {
		case p.Played != nil:
			notes[p.Played.describe()] = true
		case p.Audited != nil:
			audits[position{p.Depot, p.Audited.Writes}] = p.Audited
		case p.Run != nil && runs[p.Run.Start] == nil:
			runs[p.Run.Start] = map[int]*Run{p.Depot: p.Run}
		case p.Run != nil:
			runs[p.Run.Start][p.Depot] = p.Run
		}
	}
	result.Notes = slices.Sorted(maps.Keys(notes))
	for _, start := range slices.Sorted(maps.Keys(runs)) {
		round := newRound(work, runs[start], cfg)
		for depot, run := range runs[start] {
			if a := audits[position{depot, run.To}]; a != nil {
				round.Audit.add(a)
			}
		}
		result.Rounds = append(result.Rounds, round)
	}
	if len(result.Rounds) == 0 {
		return nil, fmt.Errorf("none of the %d records is of a run", len(parts))
	}
	return result, nil
}

func (p *Played) describe() string {
	what := "every write"
	if p.NetEffect {
		what = "only each hour's net effect"
	}
	return fmt.Sprintf("The outage was played faster than real time, sending %s, up to %d writes to a change.", what, p.Batch)
}

// Seconds is the number: the longest that any Round took to converge.
func (r *Result) Seconds() (seconds float64) {
	for _, round := range r.Rounds {
		seconds = max(seconds, round.Seconds)
	}
	return seconds
}

// Failures lists the ways in which the swarm broke a promise, or in which the
// records cannot show that it did not. Being slow is not among them.
func (r *Result) Failures() []string {
	var failures []string
	fail := func(broken bool, format string, args ...any) {
		if broken {
			failures = append(failures, fmt.Sprintf(format, args...))
		}
	}
	fail(r.Refused.Count > 0, "%d requests were refused, such as %q", r.Refused.Count, r.Refused.Examples)
	fail(r.Wrong.Count > 0, "%d answers were wrong, such as %q", r.Wrong.Count, r.Wrong.Examples)
	for _, round := range r.Rounds {
		a, depots := round.Audit, r.Spec.Depots
		fail(len(round.Converged) < depots, "%s: only %d of %d depots were seen to converge", round.Name, len(round.Converged), depots)
		fail(a.Depots < depots, "%s: only %d of %d depots were audited", round.Name, a.Depots, depots)
		fail(a.Depots == depots && !a.balanced(), "%s: increments were lost or doubled: sent %+v, of which %d are in doubt; found %+v", round.Name, a.Sent, a.Doubtful, a.Found)
		fail(a.Quarantined > 0, "%s: %d writes were quarantined, though none raced a delete", round.Name, a.Quarantined)
		fail(len(a.Digests) > 1, "%s: the depots ended in %d different states", round.Name, len(a.Digests))
	}
	return failures
}

// SwarmAudit sums the audits that followed a Round.
type SwarmAudit struct {
	Depots      int            `json:"depots"`
	Writes      int64          `json:"writes"`
	Sent        Tally          `json:"sent"`
	Doubtful    int64          `json:"doubtful"`
	Found       Tally          `json:"found"`
	Quarantined int64          `json:"quarantined"` // the most on any node
	Digests     map[string]int `json:"digests"`     // how many nodes ended on each epoch and digest
	Peak        Usage          `json:"peak"`        // the most of each by any node
}

func (s *SwarmAudit) add(a *Audited) {
	if s.Depots++; s.Digests == nil {
		s.Digests = map[string]int{}
	}
	s.Writes += a.Writes
	s.Sent.merge(a.Sent)
	s.Doubtful += a.Doubtful
	s.Found.merge(a.Found)
	s.Quarantined = max(s.Quarantined, a.Quarantined)
	s.Digests[fmt.Sprint(a.Epoch, "/", a.Digest)]++
	s.Peak = Usage{
		PeakRSSBytes: max(s.Peak.PeakRSSBytes, a.Usage.PeakRSSBytes),
		CPUSeconds:   max(s.Peak.CPUSeconds, a.Usage.CPUSeconds),
		SwapPauseMs:  max(s.Peak.SwapPauseMs, a.Usage.SwapPauseMs),
	}
}

// balanced reports whether each increment counted exactly once, or at most
// once if it was never acknowledged.
func (s *SwarmAudit) balanced() bool {
	if s.Doubtful > 0 {
		return s.Sent.Count-s.Doubtful <= s.Found.Count && s.Found.Count <= s.Sent.Count
	}
	return s.Sent == s.Found
}
