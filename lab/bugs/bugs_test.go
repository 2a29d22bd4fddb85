package bugs

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const root = "../.."

var (
	wanted = flag.Bool("bugs", false, "run the reproductions")
	heavy  = flag.Bool("heavy", false, "run the heavy reproductions at full size; give -parallel 2 as well")
)

// What a reproduction's exit code means. Any other says that it could not stage its fault.
const (
	rightBehaviourHolds = 0
	bugShows            = 1
)

// patience only ends a reproduction that hangs.
const patience = 20 * time.Minute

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

func (r reproduction) needsRoot() bool {
	return strings.Contains(r.file("run"), "lib.swarm") || strings.Contains(r.file("run"), "unshare -m")
}

func (r reproduction) isOnlyHeavy() bool {
	return r.file("heavy") != "" && !strings.Contains(r.file("run"), "SMALL")
}

func (r reproduction) run(t *testing.T) (code int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	script, err := filepath.Abs(filepath.Join("testdata", string(r), "run"))
	must(t, err)
	cmd := exec.CommandContext(ctx, script)
	cmd.Dir = root
	if !*heavy {
		cmd.Env = append(os.Environ(), "SMALL=1")
	}
	// An interrupt lets the script stop its nodes and remove its namespaces.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	cmd.WaitDelay = time.Minute
	out, err := cmd.CombinedOutput()
	if exit := new(exec.ExitError); !errors.As(err, &exit) {
		must(t, err)
	}
	return cmd.ProcessState.ExitCode(), string(out)
}

// TestBugs runs the reproductions. Each is expected to fail, and for the reason that its file `shows` gives.
func TestBugs(t *testing.T) {
	if !*wanted {
		t.Skip("give -bugs")
	}
	for _, r := range reproductions(t) {
		t.Run(string(r), func(t *testing.T) {
			t.Parallel()
			if r.isOnlyHeavy() && !*heavy {
				t.Skip("SKIPPED: it is heavy; give -heavy")
			}
			if r.needsRoot() && !canMakeNamespaces() {
				t.Skip("SKIPPED: it needs root, to make network namespaces")
			}
			code, output := r.run(t)
			switch {
			case code == rightBehaviourHolds:
				t.Logf("PASSES, though the journal has it as open. If it is fixed, say so there.\n%s", lastLines(output, 3))
			case code == bugShows && regexp.MustCompile(r.file("shows")).MatchString(output):
				t.Logf("fails, as expected: %s", lastLines(output, 1))
			default:
				t.Errorf("it exited with %d, and did not show its bug:\n%s", code, lastLines(output, 40))
			}
		})
	}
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
