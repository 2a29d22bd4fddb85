package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	partVersion = 1
	// maxPartBytes keeps the files of a thousand machines easy to collect.
	maxPartBytes = 60_000
	// maxExamples and exampleBytes bound how much is said of faults.
	maxExamples  = 5
	exampleBytes = 300
)

// A Part is one depot's record of one phase. Just one of Played, Run and
// Audited is set.
type Part struct {
	Version int           `json:"bench_part"`
	Spec    workload.Spec `json:"spec"`
	Depot   int           `json:"depot"`
	Refused Faults        `json:"refused,omitzero"`
	Wrong   Faults        `json:"wrong,omitzero"`
	Played  *Played       `json:"played,omitempty"`
	Run     *Run          `json:"run,omitempty"`
	Audited *Audited      `json:"audited,omitempty"`
}

// Err describes what went wrong in the phase, if anything did.
func (p *Part) Err() error {
	if p.Refused.Count+p.Wrong.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d requests were refused and %d answers were wrong, such as %q", p.Refused.Count, p.Wrong.Count, slices.Concat(p.Wrong.Examples, p.Refused.Examples))
}

// Faults counts things that went wrong, and describes the first few.
type Faults struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

func (f *Faults) add(err error) {
	if f.Count++; len(f.Examples) < maxExamples {
		f.Examples = append(f.Examples, fmt.Sprintf("%.*s", exampleBytes, err.Error()))
	}
}

func (f *Faults) merge(depot int, other Faults) {
	f.Count += other.Count
	for _, example := range other.Examples {
		if len(f.Examples) < maxExamples {
			f.Examples = append(f.Examples, fmt.Sprintf("depot %d: %s", depot, example))
		}
	}
}

// Run is the record of a Load. Its times are in milliseconds after Start.
type Run struct {
	Start   int64 `json:"start"` // Unix milliseconds
	Away    bool  `json:"away"`
	Batch   int   `json:"batch"`              // writes in each request
	HealMs  int64 `json:"heal_ms,omitempty"`  // if the depot was told
	QuietMs int64 `json:"quiet_ms,omitempty"` // when its writes stopped, if they did
	// The outage began with write number Since; this run sent [From, To).
	Since    int64    `json:"since"`
	From     int64    `json:"from"`
	To       int64    `json:"to"`
	WindowMs int64    `json:"window_ms"`
	Windows  []Window `json:"windows"`
	Samples  []Sample `json:"samples"`
}

// A Window holds the requests that fell due in one stretch of time.
type Window struct {
	Reads   Histogram `json:"r,omitempty"`
	Writes  Histogram `json:"w,omitempty"`
	Lag     Histogram `json:"l,omitempty"` // the ages of beacons, among depots that stayed
	Refused int64     `json:"x,omitempty"`
}

func (w *Window) merge(other Window) {
	w.Reads.merge(other.Reads)
	w.Writes.merge(other.Writes)
	w.Lag.merge(other.Lag)
	w.Refused += other.Refused
}

// A Sample is a node's state at one moment.
type Sample struct {
	AtMs      int64
	State     string
	Epoch     int64
	PeerEpoch int64 // the newest among its neighbours
	// HorizonMs is the time up to which the node holds every depot's writes.
	HorizonMs      int64
	Fetched        int64 // by the rejoin under way, as the node reports it
	Received, Sent int64 // in all, as seen from outside
}

// Holds reports whether the node had reached epoch, and every write made by ms.
func (s Sample) Holds(epoch, ms int64) bool { return s.Epoch >= epoch && s.HorizonMs >= ms }

var states = []string{"", api.StateJoining, api.StateCurrent, api.StateOffline, api.StateRejoining}

// MarshalJSON writes a row of numbers, as names would be most of the file.
func (s Sample) MarshalJSON() ([]byte, error) {
	state := int64(max(0, slices.Index(states, s.State)))
	return json.Marshal([]int64{s.AtMs, state, s.Epoch, s.PeerEpoch, s.HorizonMs, s.Fetched, s.Received, s.Sent})
}

// UnmarshalJSON undoes MarshalJSON.
func (s *Sample) UnmarshalJSON(b []byte) error {
	var row [8]int64
	if err := json.Unmarshal(b, &row); err != nil {
		return err
	}
	if row[1] < 0 || row[1] >= int64(len(states)) {
		return fmt.Errorf("unknown state %d", row[1])
	}
	*s = Sample{row[0], states[row[1]], row[2], row[3], row[4], row[5], row[6], row[7]}
	return nil
}

// coarsen halves the detail of whichever timeline is the larger. Windows are
// merged, which loses no request; dropping samples can only make a node seem
// to have converged later.
func (r *Run) coarsen() {
	windows, _ := json.Marshal(r.Windows) // neither can fail
	samples, _ := json.Marshal(r.Samples)
	if len(windows) > len(samples) {
		merged := make([]Window, (len(r.Windows)+1)/2)
		for i, w := range r.Windows {
			merged[i/2].merge(w)
		}
		r.Windows, r.WindowMs = merged, 2*r.WindowMs
		return
	}
	var kept []Sample
	for i := (len(r.Samples) + 1) % 2; i < len(r.Samples); i += 2 {
		kept = append(kept, r.Samples[i])
	}
	r.Samples = kept
}

// Save writes the Part to a file, first coarsening a long Run until it fits.
func (p *Part) Save(path string) error {
	for p.Run != nil {
		if b, err := json.Marshal(p); err != nil || len(b) < maxPartBytes {
			break
		}
		p.Run.coarsen()
	}
	return writeJSON(path, p)
}

// LoadParts reads every Part under the given folders, passing over other files.
func LoadParts(dirs ...string) ([]*Part, error) {
	var parts []*Part
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) != ".json" {
			return err
		}
		part := new(Part)
		err = readJSON(path, part)
		switch {
		case part.Version == 0:
			return nil
		case part.Version != partVersion:
			return fmt.Errorf("%s has version %d, and this program reads %d", path, part.Version, partVersion)
		case err != nil:
			return err
		case part.Depot < 0 || part.Depot >= part.Spec.Depots || part.Run != nil && part.Run.WindowMs < 1000:
			return fmt.Errorf("%s is not a depot's record", path)
		}
		parts = append(parts, part)
		return nil
	}
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, visit); err != nil {
			return nil, err
		}
	}
	if len(parts) == 0 {
		return nil, errors.New("found no files written by bench depot")
	}
	return parts, nil
}

func readJSON(path string, v any) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(b, v); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// writeJSON replaces a file in one step, so that nobody collects half of it.
func writeJSON(path string, v any) error {
	b, err := json.Marshal(v)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := os.WriteFile(path+".tmp", append(b, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
