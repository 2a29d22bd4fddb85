// Package steps lets a test count the work that code does, where it could otherwise only time it.
//
// It builds the test's package again with the compiler's coverage counters, which say how often each
// statement ran. So the code under test needs no hooks, and the counts are the same on any machine.
package steps

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const (
	// sizeVariable tells the rebuilt test to do the work, and at what size.
	sizeVariable = "TIDELINE_STEPS_SIZE"
	counted      = "github.com/tidewater-freight/tideline/internal/...,slices"

	// With four times the input, linear work is 4 times as much, a sort about 5, and quadratic work 16.
	growth, mostGrowth = 4, 10
	// A statement that runs less often than this for each unit of input is no burden, however it grows.
	leastPerUnit = 50
)

// Linear fails a test if any statement's share of the work grows with the square of its size.
// Work runs in other processes, once at the size given and once at four times that.
// The size should be over a hundred, and the caller must not be a subtest.
func Linear(t *testing.T, size int, work func(size int)) {
	t.Helper()
	LinearIn(t, "", size, work)
}

// LinearIn is [Linear], for just the files whose paths contain some text. It is for work that
// also fills a tree, whose cost rises in steps with its height.
func LinearIn(t *testing.T, files string, size int, work func(size int)) {
	t.Helper()
	if given, err := strconv.Atoi(os.Getenv(sizeVariable)); err == nil {
		work(given)
		return
	}
	program := filepath.Join(t.TempDir(), "counting.test")
	run(t, exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-covermode=atomic", "-coverpkg="+counted, "-o", program))
	small, large := count(t, program, size), count(t, program, growth*size)
	if len(large) == 0 {
		t.Fatal("no statement was counted")
	}
	for place, n := range large {
		// A sort's inner loops grow unevenly. One that is repeated still shows, in the function that compares.
		isSort := strings.HasPrefix(place, "slices/zsort")
		if n > mostGrowth*small[place] && n > leastPerUnit*growth*size && !isSort && strings.Contains(place, files) {
			t.Errorf("%s ran %d times at size %d, and %d times at size %d", place, small[place], size, n, growth*size)
		}
	}
}

// count returns how often each statement ran, by its place in the source.
func count(t *testing.T, program string, size int) map[string]int {
	t.Helper()
	profile := fmt.Sprint(program, ".", size)
	cmd := exec.CommandContext(t.Context(), program, "-test.run=^"+t.Name()+"$", "-test.coverprofile="+profile)
	cmd.Env = append(os.Environ(), fmt.Sprint(sizeVariable, "=", size))
	run(t, cmd)
	text, err := os.ReadFile(profile)
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]int{}
	for line := range strings.Lines(string(text)) {
		var place string
		var statements, n int
		if _, err := fmt.Sscan(line, &place, &statements, &n); err == nil && n > 0 {
			counts[place] += n
		}
	}
	return counts
}

func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
}
