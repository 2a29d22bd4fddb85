package bugs

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

const root = "../.."

var (
	wanted = flag.Bool("bugs", false, "run the reproductions")
	heavy  = flag.Bool("heavy", false, "run the heavy reproductions at full size; give -parallel 2 as well")
)

// A reproduction is a folder of testdata.
type reproduction string

func reproductions(t *testing.T) (all []reproduction) {
	scripts, err := filepath.Glob("testdata/*/run")
	must(t, err)
	for _, script := range scripts {
		all = append(all, reproduction(filepath.Base(filepath.Dir(script))))
	}
	return all
}

// file returns the text of one of its files, or "" if there is none.
func (r reproduction) file(name string) string {
	text, _ := os.ReadFile(filepath.Join("testdata", string(r), name))
	return strings.TrimSpace(string(text))
}

var makesNamespaces = regexp.MustCompile(`(?m)^from (swarm|browser|clients|disks|documents|erasure|homes|leaves|links|runbooks|sites|upgrade) import|unshare -m`)

func (r reproduction) needsRoot() bool { return makesNamespaces.MatchString(r.file("run")) }

// shows reports whether the output is that of this bug, and not of some other failure.
func (r reproduction) shows(output string) bool {
	return regexp.MustCompile(cmp.Or(r.file("shows"), `(?m)^FAULT: `)).MatchString(output)
}

func (r reproduction) isOnlyHeavy() bool {
	return r.file("heavy") != "" && !strings.Contains(r.file("run"), "SMALL")
}

func (r reproduction) isAGoTest() bool { return strings.Contains(r.file("run"), "lib/gotest") }

// turn says how soon it starts. The slow ones would otherwise end the run alone, and those that
// compile into another package break whenever something is renamed there.
func (r reproduction) turn() int {
	switch {
	case r.file("slow") != "":
		return 0
	case r.isAGoTest():
		return 1
	}
	return 2
}

// niceness makes all others give way to a script whose verdict is by the clock, and
// Go tests, which mostly compute by a simulated one, give way to real nodes.
func (r reproduction) niceness() int {
	switch {
	case r.file("timed") != "":
		return 0
	case r.isAGoTest():
		return 16
	}
	return 8
}

// TestBugs runs the reproductions. That of a fixed bug must pass, and that of an open one is expected to show it.
func TestBugs(t *testing.T) {
	if !*wanted {
		t.Skip("give -bugs")
	}
	fixed, _ := readAll(t)
	programs := []string{
		program(t, "TIDELINE", `go build -o "$0" ./cmd/tideline`),
		program(t, "TIDELINE_SKEWED", `scripts/build-skewed "$0"`),
		program(t, "PREVIOUS_TIDELINE", `scripts/build-previous "$0" 450e2491`),
		program(t, "FORMAT9_TIDELINE", `scripts/build-previous "$0" f4a07a2b`),
		program(t, "RELEASED_TIDELINE", `scripts/build-previous "$0" 507aa630`),
	}
	all := reproductions(t)
	slices.SortStableFunc(all, func(a, b reproduction) int { return a.turn() - b.turn() })
	// Subtests that call t.Parallel would start in any order.
	var running errgroup.Group
	running.SetLimit(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))
	for _, r := range all {
		running.Go(func() error {
			t.Run(string(r), func(t *testing.T) { r.test(t, has(fixed, string(r)), programs) })
			return nil
		})
	}
	must(t, running.Wait())
}

func (r reproduction) test(t *testing.T, fixed bool, programs []string) {
	if r.isOnlyHeavy() && !*heavy {
		t.Skip("SKIPPED: it is heavy; give -heavy")
	}
	if r.needsRoot() && !canMakeNamespaces() {
		t.Skip("SKIPPED: it needs root, to make network namespaces")
	}
	last, missed := stage(t, filepath.Join("testdata", string(r), "run"), r.niceness(), programs)
	for i, a := range missed {
		t.Logf("STAGED AGAIN (%d of %d): %s; see %s", i+1, restagings, lastLines(a.output, 1), a.logs)
	}
	switch {
	case fixed:
		if last.code != rightBehaviourHolds {
			t.Errorf("the journal has it as fixed, but it exited with %d:\n%s", last.code, last.report())
		}
	case last.code == rightBehaviourHolds:
		t.Logf("PASSES, though the journal has it as open. If it is fixed, say so there.\n%s", lastLines(last.output, 3))
	case last.code == bugShows && r.shows(last.output):
		t.Logf("fails, as expected: %s", lastLines(last.output, 1))
	default:
		t.Errorf("it exited with %d, and did not show its bug:\n%s", last.code, last.report())
	}
	if !t.Failed() {
		must(t, os.RemoveAll(last.logs))
	}
}

// program returns the setting of a variable that names a build of tideline. Unless it is set already, the command builds one.
func program(t *testing.T, variable, command string) string {
	path := os.Getenv(variable)
	if path == "" {
		path = filepath.Join(t.TempDir(), "tideline")
		build := exec.CommandContext(t.Context(), "sh", "-c", command, path)
		build.Dir = root
		if out, err := build.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, out)
		}
	}
	return variable + "=" + path
}

func canMakeNamespaces() bool {
	return os.Geteuid() == 0 && exec.Command("unshare", "--net", "--mount", "ip", "link", "add", "probe", "type", "bridge").Run() == nil
}

func lastLines(text string, n int) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.Join(lines[max(0, len(lines)-n):], "\n")
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
