package bench

import (
	"encoding/json"
	"encoding/xml"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const testStart = 1_800_000_000_000

// story returns the records of three depots that heal at 10 s. The last is away.
// It reaches the newest epoch at 14 s, and its writes reach the others at 17 s.
func story(seconds int64) []*Part {
	var parts []*Part
	random := rand.New(rand.NewPCG(1, 2))
	for depot := range smallSpec.Depots {
		run := &Run{Start: testStart, Away: depot == 2, HealMs: 10_000, From: 1000, To: 1200, WindowMs: 1000}
		for second := range seconds {
			s := Sample{AtMs: second * 1000, State: api.StateCurrent, Epoch: 4, HorizonMs: second*1000 - 500, Received: second * 1e6}
			if run.Away && second < 14 {
				s.Epoch, s.HorizonMs = 1, horizonNone
			} else if !run.Away && second < 17 {
				s.HorizonMs = horizonNone
			}
			var w Window
			for range 50 {
				w.Reads.add(time.Duration(random.ExpFloat64() * 1e6))
				w.Writes.add(time.Duration(random.ExpFloat64() * 3e6))
			}
			if run.Away && second == 12 {
				w.Writes.add(80 * time.Millisecond)
			}
			run.Samples, run.Windows = append(run.Samples, s), append(run.Windows, w)
		}
		audit := &Audited{Writes: run.To, Digest: "same", Sent: Tally{5, 55}, Found: Tally{5, 55}}
		parts = append(parts,
			&Part{Version: partVersion, Spec: smallSpec, Depot: depot, Run: run},
			&Part{Version: partVersion, Spec: smallSpec, Depot: depot, Audited: audit})
	}
	return parts
}

func mustMerge(t *testing.T, parts []*Part, cfg MergeConfig) *Result {
	t.Helper()
	result, err := Merge(parts, cfg)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestTheNumberWaitsForTheSlowestDepot(t *testing.T) {
	result := mustMerge(t, story(30), MergeConfig{Link: Links["leo"]})
	round := result.Rounds[0]
	if result.Seconds() != 7 || round.Converged[0] != 4 || round.ReturnedReceived.Max != 7e6 || round.FloorSeconds <= 0 || len(result.Failures()) > 0 {
		t.Errorf("got %+v, with failures %q", round, result.Failures())
	}
	if got := round.Rejoining.WriteP999; got < 80 || got > 100 {
		t.Errorf("a wait of 80 ms shows as %v", got)
	}
	if got := mustMerge(t, story(30), MergeConfig{HealAt: time.UnixMilli(testStart + 8000)}).Seconds(); got != 9 {
		t.Errorf("with the heal 2 s earlier, the number is %v", got)
	}

	untold := story(30)
	for i := 0; i < len(untold); i += 2 {
		untold[i].Run.HealMs = 0
	}
	if round := mustMerge(t, untold, MergeConfig{}).Rounds[0]; !round.HealGuessed || round.Seconds != 4 {
		t.Errorf("from first contact, got %v s", round.Seconds)
	}
}

func TestABrokenPromiseWithholdsTheNumber(t *testing.T) {
	for complaint, spoil := range map[string]func([]*Part){
		"refused":          func(p []*Part) { p[0].Refused.Count = 1 },
		"wrong":            func(p []*Part) { p[1].Wrong.Count = 1 },
		"lost or doubled":  func(p []*Part) { p[1].Audited.Found.Checksum++ },
		"in doubt":         func(p []*Part) { p[1].Audited.Doubtful, p[1].Audited.Found.Count = 1, 3 },
		"quarantined":      func(p []*Part) { p[1].Audited.Quarantined = 1 },
		"different states": func(p []*Part) { p[1].Audited.Digest = "other" },
		"were audited":     func(p []*Part) { p[1].Audited.Writes-- },
		"seen to converge": func(p []*Part) { p[0].Run.Samples = p[0].Run.Samples[:16] },
	} {
		parts := story(30)
		spoil(parts)
		var out strings.Builder
		if err := mustMerge(t, parts, MergeConfig{}).Print(&out); err != nil {
			t.Fatal(err)
		}
		if _, failed, _ := strings.Cut(out.String(), "FAILED"); !strings.Contains(failed, complaint) || strings.Contains(out.String(), "rejoin_seconds") {
			t.Errorf("want a failure saying %q, got:\n%s", complaint, &out)
		}
	}
}

func TestLongRunsFitTheirFilesAndLoseNoRequest(t *testing.T) {
	const seconds = 3600
	dir := t.TempDir()
	for i, part := range story(seconds) {
		path := filepath.Join(dir, string(rune('a'+i))+".json")
		if err := part.Save(path); err != nil {
			t.Fatal(err)
		}
		if info, _ := os.Stat(path); info.Size() > maxPartBytes {
			t.Errorf("%s has %d bytes", path, info.Size())
		}
	}
	parts, err := LoadParts(dir)
	if err != nil {
		t.Fatal(err)
	}
	result := mustMerge(t, parts, MergeConfig{})
	if got := result.Rounds[0].Overall.Requests; got != 3*100*seconds+1 || result.Seconds() < 7 {
		t.Errorf("after saving there are %d requests, and the number is %v", got, result.Seconds())
	}

	if err := result.Save(dir); err != nil {
		t.Fatal(err)
	}
	if again, err := LoadParts(dir); err != nil || len(again) != len(parts) {
		t.Errorf("a report in the folder changed what it holds: %v", err)
	}
	plots, _ := filepath.Glob(filepath.Join(dir, "*.svg"))
	for _, path := range plots {
		svg, _ := os.ReadFile(path)
		if err := xml.Unmarshal(svg, new(struct{})); err != nil || strings.Contains(string(svg), "NaN") {
			t.Errorf("%s is not a drawing: %v", path, err)
		}
	}
	if len(plots) != 4 {
		t.Errorf("got plots %v", plots)
	}
}

func TestHistogramRoundsUpAndIsExactAtTheGuards(t *testing.T) {
	for wait, want := range map[time.Duration]float64{0: 0.05, 50 * time.Millisecond: 50, 50*time.Millisecond + time.Microsecond: 60.576, 5 * time.Second: 5000} {
		var h Histogram
		for range 998 {
			h.add(0)
		}
		h.add(wait)
		h.add(time.Hour)
		if got := h.quantile(0.999); got != want {
			t.Errorf("%v shows as %v ms, not %v", wait, got, want)
		}
	}
}

func FuzzRun(f *testing.F) {
	seed, _ := json.Marshal(story(2)[0].Run)
	f.Add(seed)
	f.Add([]byte(`{"windows": [{"r": [9223372036854775807, 1]}], "samples": [[0, 9]]}`))
	f.Fuzz(func(t *testing.T, b []byte) {
		var run Run
		if json.Unmarshal(b, &run) != nil {
			return
		}
		for _, w := range run.Windows {
			if w.waits(); len(w.Reads) > buckets {
				t.Errorf("a histogram has %d buckets", len(w.Reads))
			}
		}
		run.coarsen()
	})
}
