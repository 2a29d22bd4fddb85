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
	// orderVariable tells the rebuilt test what work to do.
	orderVariable = "TIDELINE_STEPS_ORDER"
	counted       = "github.com/tidewater-freight/tideline/internal/...,slices"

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
	if given, err := strconv.Atoi(Order()); err == nil {
		work(given)
		return
	}
	c := Build(t)
	small, large := c.count(strconv.Itoa(size)), c.count(strconv.Itoa(growth*size))
	for place, b := range large {
		n, before := b.runs, small[place].runs
		// A sort's inner loops grow unevenly. One that is repeated still shows, in the function that compares.
		isSort := strings.HasPrefix(place, "slices/zsort")
		if n > mostGrowth*before && n > leastPerUnit*growth*size && !isSort && strings.Contains(place, files) {
			t.Errorf("%s ran %d times at size %d, and %d times at size %d", place, before, size, n, growth*size)
		}
	}
}

// A Counter is the calling test, built again so that it counts its statements.
type Counter struct {
	t       *testing.T
	program string
}

// Build makes a Counter for Tideline's own packages, slices, and any others that are named.
// The caller must not be a subtest, and must first look at [Order].
func Build(t *testing.T, others ...string) Counter {
	t.Helper()
	c := Counter{t, filepath.Join(t.TempDir(), "counting.test")}
	packages := strings.Join(append([]string{counted}, others...), ",")
	run(t, exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-covermode=atomic", "-coverpkg="+packages, "-o", c.program))
	return c
}

// Order is empty, unless this process was started by a [Counter]. The test must then do that work, and no more.
func Order() string { return os.Getenv(orderVariable) }

// Statements runs the test with an order, and returns how many statements that took.
func (c Counter) Statements(order string) (total int) {
	c.t.Helper()
	for _, b := range c.count(order) {
		total += b.statements * b.runs
	}
	return total
}

// A block is some statements that run together.
type block struct{ statements, runs int }

// count returns the blocks that ran, by their place in the source.
func (c Counter) count(order string) map[string]block {
	t := c.t
	t.Helper()
	profile := c.program + ".profile"
	cmd := exec.CommandContext(t.Context(), c.program, "-test.run=^"+t.Name()+"$", "-test.coverprofile="+profile)
	cmd.Env = append(os.Environ(), orderVariable+"="+order)
	run(t, cmd)
	text, err := os.ReadFile(profile)
	if err != nil {
		t.Fatal(err)
	}
	blocks := map[string]block{}
	for line := range strings.Lines(string(text)) {
		var place string
		var statements, n int
		if _, err := fmt.Sscan(line, &place, &statements, &n); err == nil && n > 0 {
			blocks[place] = block{statements, blocks[place].runs + n}
		}
	}
	if len(blocks) == 0 {
		t.Fatal("no statement was counted")
	}
	return blocks
}

func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
}
