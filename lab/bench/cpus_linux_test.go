package bench

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANodeHasOnlyItsOwnCoreUnderLiveLoad(t *testing.T) {
	s := small("freight", Alone)
	machine := Machine{Binary: binary(t), DataDir: t.TempDir(), OutDir: t.ArtifactDir()}
	allowed, err := allowedCPUs()
	if err != nil || len(allowed) < 2 {
		t.Skip("needs two processors")
	}
	machine.CPUs = allowed[len(allowed)-2:]
	var played, live []int
	machine.Progress = tripwire{
		tripwire{t.Output(), "playing hour 1", func() { played = cpusOfThreads(t, machine.DataDir) }},
		"healing", func() { live = cpusOfThreads(t, machine.DataDir) },
	}
	if err := Run(t.Context(), []Scenario{s}, machine, func(r *Result) { requireSound(t, r) }); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(played, []int{2}) || !slices.Equal(live, []int{1}) {
		t.Errorf("the nodes' threads could use %v processors in the played hours, and %v at the heal", played, live)
	}
}

// cpusOfThreads returns each number of processors that some thread may use, of the nodes with data in a folder.
func cpusOfThreads(t *testing.T, dataDir string) (counts []int) {
	threads, err := filepath.Glob("/proc/[0-9]*/task/*")
	if err != nil {
		t.Error(err)
	}
	for _, thread := range threads {
		command, _ := os.ReadFile(filepath.Join(thread, "cmdline")) // it may have ended
		id, _ := strconv.Atoi(filepath.Base(thread))
		var set unix.CPUSet
		if strings.Contains(string(command), dataDir) && unix.SchedGetaffinity(id, &set) == nil {
			counts = append(counts, set.Count())
		}
	}
	slices.Sort(counts)
	return slices.Compact(counts)
}
