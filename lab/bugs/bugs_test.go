package bugs

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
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

var makesNamespaces = regexp.MustCompile(`(?m)^from (lib\.)?(swarm|browser|clients|disks|documents|erasure|homes|leaves|links|runbooks|sites|upgrade) import|unshare -m`)

func (r reproduction) needsRoot() bool { return makesNamespaces.MatchString(r.file("run")) }

// shows reports whether the output is that of this bug, and not of some other failure.
func (r reproduction) shows(output string) bool {
	return regexp.MustCompile(cmp.Or(r.file("shows"), `(?m)^FAULT: `)).MatchString(output)
}

func (r reproduction) isOnlyHeavy() bool {
	return r.file("heavy") != "" && !strings.Contains(r.file("run"), "SMALL")
}

func (r reproduction) run(t *testing.T, programs []string) (code int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	script, err := filepath.Abs(filepath.Join("testdata", string(r), "run"))
	must(t, err)
	cmd := exec.CommandContext(ctx, script)
	cmd.Dir = root
	cmd.Env = slices.Concat(os.Environ(), programs, []string{"PYTHONDONTWRITEBYTECODE=1", "PORT=" + freePort(t)})
	if !*heavy {
		cmd.Env = append(cmd.Env, "SMALL=1")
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
			code, output := r.run(t, programs)
			switch {
			case has(fixed, string(r)):
				if code != rightBehaviourHolds {
					t.Errorf("the journal has it as fixed, but it exited with %d:\n%s", code, lastLines(output, 40))
				}
			case code == rightBehaviourHolds:
				t.Logf("PASSES, though the journal has it as open. If it is fixed, say so there.\n%s", lastLines(output, 3))
			case code == bugShows && r.shows(output):
				t.Logf("fails, as expected: %s", lastLines(output, 1))
			default:
				t.Errorf("it exited with %d, and did not show its bug:\n%s", code, lastLines(output, 40))
			}
		})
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

func freePort(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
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
