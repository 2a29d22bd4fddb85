package check_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/check"
	"github.com/tidewater-freight/tideline/lab/check/history"
)

func TestRealNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	binary := filepath.Join(t.TempDir(), "tideline")
	if out, err := exec.Command("go", "build", "-o", binary, "github.com/tidewater-freight/tideline/cmd/tideline").CombinedOutput(); err != nil {
		t.Fatalf("build the program: %v\n%s", err, out)
	}
	t.Run("documented cases", func(t *testing.T) {
		var verdicts bytes.Buffer
		if err := check.Tables(t.Context(), newSite(t, binary), &verdicts); err != nil {
			t.Errorf("%v\n%s", err, &verdicts)
		}
	})
	t.Run("orphans", func(t *testing.T) {
		var verdicts bytes.Buffer
		if err := check.Orphans(t.Context(), newSite(t, binary), &verdicts); err != nil {
			t.Errorf("%v\n%s", err, &verdicts)
		}
	})
	// Consecutive seeds take the disk's faults in turn.
	for seed, fault := range []history.FaultKind{history.Wipe, history.Restore} {
		t.Run("load with a "+string(fault), func(t *testing.T) {
			report := playRound(t, newSite(t, binary), check.Options{Seed: uint64(100 + seed), Length: 10 * time.Second})
			requireHeld(t, report, "faults: "+string(fault), "faults: cut", "writes acknowledged", "final reads", "changes that a watch had to name")
		})
	}
	t.Run("a crowd, with a rotten log", func(t *testing.T) {
		site := newSite(t, binary)
		site.Rot = true
		report := playRound(t, site, check.Options{Seed: 102, Length: 6 * time.Second, Crowd: true})
		requireHeld(t, report, "faults: rot", "conflicts read on a crowded field", "entries left by churn: deleted")
	})
	t.Run("Redis clients", func(t *testing.T) {
		report := playRound(t, newSite(t, binary), check.Options{Seed: 104, Length: 10 * time.Second, Redis: true})
		requireHeld(t, report, "faults: cut", "requests answered by Redis commands")
	})
	t.Run("a convoy, with tallies", func(t *testing.T) {
		site := newSite(t, binary)
		site.Story = "convoy"
		report := playRound(t, site, check.Options{Seed: 103, Length: 14 * time.Second, Tally: true})
		requireHeld(t, report, "faults: kill", "scrapes with writes that no other node had", "entries left by tallies")
	})
}

// requireHeld also requires that the round reached the given situations.
func requireHeld(t *testing.T, report *history.Report, situations ...string) {
	t.Helper()
	if !report.OK() {
		t.Error(report)
	}
	for _, situation := range situations {
		if report.Seen[situation] == 0 {
			t.Errorf("the round had no %s", situation)
		}
	}
}

// newSite makes a folder that outlives the test only if that fails.
func newSite(t *testing.T, binary string) check.Site {
	dir, err := os.MkdirTemp("", "tideline-check-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the record and the nodes' logs are in", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return check.Site{Binary: binary, Dir: dir, Nodes: 3}
}

func playRound(t *testing.T, site check.Site, opts check.Options) *history.Report {
	var lines bytes.Buffer
	opts.Pause, opts.Record = 20*time.Millisecond, &lines
	if err := check.Local(t.Context(), site, opts); err != nil {
		t.Error(err)
	}
	if err := os.WriteFile(filepath.Join(site.Dir, "record.jsonl"), lines.Bytes(), 0o600); err != nil {
		t.Error(err)
	}
	record, err := history.Read(&lines)
	if err != nil {
		t.Fatal(err)
	}
	return history.Check(record)
}
