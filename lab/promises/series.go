package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// briefly returns a scenario with a third of its load, and the seconds that it needs to meet its own fault.
func (sc scenario) briefly() (scenario, float64) {
	sc.pace = 3 * cmp.Or(sc.pace, 1)
	if len(sc.faults) < len(usual) {
		sc.opening = sc.faults[0]
	}
	return sc, cmp.Or(sc.needs, 15)
}

func ownCores() (cores chan string) {
	var set unix.CPUSet
	must(unix.SchedGetaffinity(0, &set))
	cores = make(chan string, set.Count())
	for core := 0; len(cores) < cap(cores); core++ {
		if set.IsSet(core) {
			cores <- strconv.Itoa(core)
		}
	}
	return cores
}

// lacks says what a scenario needs that this machine does not allow, if anything.
func (sc scenario) lacks() string {
	switch {
	case sc.images && exec.Command("unshare", "--mount", "losetup", "--find").Run() != nil:
		return "root and loop devices"
	case sc.smallDisks && exec.Command("unshare", "--map-root-user", "--mount", "true").Run() != nil:
		return "user namespaces"
	}
	return ""
}

// playSeries plays scenarios side by side, and says whether all passed. Each has cores of its own,
// since some promises are about time: one that floods its nodes must not slow another's.
// A scenario's seed is the given one plus its place in the list of all.
func playSeries(chosen []scenario, seed int64, out string, flags []string) bool {
	self, err := os.Executable()
	must(err)
	lateness := func(sc scenario) int { return map[bool]int{false: 1}[sc.slow] }
	slices.SortStableFunc(chosen, func(a, b scenario) int { return cmp.Or(lateness(a)-lateness(b), b.cores-a.cores) })
	free := ownCores()
	var all sync.WaitGroup
	var mu sync.Mutex
	var failed, reports []string
	for _, sc := range chosen {
		if need := sc.lacks(); need != "" {
			fmt.Printf("SKIPPED %s: it needs %s\n", sc.name, need)
			continue
		}
		var cores []string
		for range min(cmp.Or(sc.cores, 2), cap(free)) {
			cores = append(cores, <-free)
		}
		words := slices.Concat([]string{"-c", strings.Join(cores, ","), "scripts/isolate", self}, flags, []string{"--scenario", sc.name, "--seed", fmt.Sprint(seed + int64(placeOfScenario(sc.name)))})
		if out != "" {
			words = append(words, "--out", filepath.Join(out, sc.name))
		}
		all.Go(func() {
			report, passed := playApart(words)
			for _, core := range cores {
				free <- core
			}
			mu.Lock()
			defer mu.Unlock()
			if !passed {
				failed, reports = append(failed, sc.name), append(reports, "=== FAIL: "+sc.name+"\n"+report)
				report = "FAILED " + sc.name
			}
			fmt.Println(report)
		})
	}
	if all.Wait(); len(failed) > 0 {
		fmt.Println(strings.Join(reports, "\n")) // last, since a log's tail may be all that is kept
		fmt.Println("these scenarios failed:", strings.Join(failed, ","))
	}
	return len(failed) == 0
}

// playApart runs one scenario under taskset and in namespaces of its own, and returns what it printed, without the verdict on each promise.
func playApart(words []string) (report string, passed bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Minute) // only for one that hangs
	defer cancel()
	cmd, began := exec.CommandContext(ctx, "taskset", words...), time.Now()
	cmd.WaitDelay = time.Second
	text, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		must(err)
	}
	lines := slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool {
		return line == "" || line[0] == 'P' || strings.HasPrefix(line, "not covered")
	})
	used := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	return fmt.Sprintf("%s (took %.0f s, and %.0f of processor time)", strings.Join(lines, "\n"), time.Since(began).Seconds(), used.Seconds()), err == nil
}
