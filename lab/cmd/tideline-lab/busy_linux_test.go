package main

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// It judges no time. The command holds its process to some processors, so it has one of its own.
func TestBenchBusyPlaysEachWorkloadToANode(t *testing.T) {
	if _, err := exec.LookPath("taskset"); err != nil || runtime.NumCPU() < 2 {
		t.Skip("needs taskset and two processors")
	}
	bin := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", bin, ".", "../../../cmd/tideline").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	lastLine := regexp.MustCompile(`\nanswers=\w+ .* fold_s=[\d.]+ .* failed=0 behind_s=[\d.]+ peak_mib=\d+ core=[\d.]+\n$`)
	for _, name := range []string{"scatter", "freight", "hotfield", "counter"} {
		out, err := exec.CommandContext(t.Context(), filepath.Join(bin, "tideline-lab"), "bench", "busy", "--workload", name, "--seed", "3",
			"--writers", "40", "--returned", "10", "--rate", "400", "--docs", "2000", "--minute", "1", "--warm", "1", "--seconds", "2",
			"--measure", "store,fold,node", "--port", strconv.Itoa(nodetest.FreePorts(t, 2))).CombinedOutput()
		if err != nil || !lastLine.Match(out) {
			t.Errorf("%s: %v\n%s", name, err, out)
		}
	}
}
