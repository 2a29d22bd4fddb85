package bench

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// SoloResult is what Solo measured.
type SoloResult struct {
	Config  SoloConfig `json:"config"`
	Figures []Figure   `json:"figures"`
	// Failures are wrong answers and refusals. A missed bar is not among them.
	Failures []string `json:"failures"`
}

// A Figure is one measurement, with its bar at full size if it has one. A name
// that starts with dots goes on from the figure before.
type Figure struct {
	Name    string  `json:"name"`
	Value   float64 `json:"value"`
	Unit    string  `json:"unit"`
	AtMost  float64 `json:"at_most,omitempty"`
	AtLeast float64 `json:"at_least,omitempty"`
}

func (f Figure) bar() (bar string, missed bool) {
	switch {
	case f.AtMost > 0:
		return "at most " + figure(f.AtMost), f.Value > f.AtMost
	case f.AtLeast > 0:
		return "at least " + figure(f.AtLeast), f.Value < f.AtLeast
	}
	return "", false
}

// Print writes the result for a terminal.
func (r *SoloResult) Print(out io.Writer) error {
	w, spec := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0), r.Config.Spec
	fmt.Fprintf(w, "%s, seed %d: one node of %d depots with %d documents and %d writes/s each.\n", spec.Name, spec.Seed, spec.Depots, spec.Docs, spec.Rate)
	how := "as their net effect"
	if r.Config.EveryChange {
		how = "change by change"
	}
	fmt.Fprintf(w, "Epochs of %v were played faster than real time, %s.\n\n", r.Config.Epoch, how)
	for _, f := range r.Figures {
		bar, missed := f.bar()
		if missed {
			bar += ": MISSED"
		}
		fmt.Fprintf(w, "%s\t%s %s\t%s\n", f.Name, figure(f.Value), f.Unit, bar)
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(w, "FAILED:", failure)
	}
	return w.Flush()
}

// Save writes the result as JSON.
func (r *SoloResult) Save(path string) error { return writeJSON(path, r) }
