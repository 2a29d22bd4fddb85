package bugs

import (
	"context"
	"errors"
	"flag"
	"fmt"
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

var logs = flag.String("logs", "", "keep the logs of scripts that fail or miss their set-up here, and not among temporary files")

// What a script's exit code means.
const (
	rightBehaviourHolds = 0
	bugShows            = 1
	setUpMissed         = 2
)

const (
	patience   = 20 * time.Minute // only ends a script that hangs
	restagings = 3
)

// An attempt is one run of a script.
type attempt struct {
	code   int
	output string
	logs   string // a folder with its output, and its nodes' logs
	hung   bool
}

// stage runs a script, and again while its set-up misses. It returns the last attempt, and those before it.
func stage(t *testing.T, script string, niceness int, env []string) (last attempt, missed []attempt) {
	for {
		last = try(t, script, niceness, env)
		if last.code != setUpMissed || last.hung || len(missed) == restagings || last.crashed() {
			return last, missed
		}
		missed = append(missed, last)
	}
}

func try(t *testing.T, script string, niceness int, env []string) attempt {
	script, err := filepath.Abs(script)
	must(t, err)
	folder, err := os.MkdirTemp(*logs, filepath.Base(filepath.Dir(script))+".")
	must(t, err)
	folder, err = filepath.Abs(folder)
	must(t, err)
	out, err := os.Create(filepath.Join(folder, "output"))
	must(t, err)
	defer out.Close()

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "nice", "-n", strconv.Itoa(niceness), "scripts/isolate", script)
	cmd.Dir, cmd.Stdout, cmd.Stderr = root, out, out
	cmd.Env = slices.Concat(os.Environ(), env, []string{"PYTHONDONTWRITEBYTECODE=1", "PYTHONUNBUFFERED=1", "NODE_LOGS=" + folder})
	if !*heavy {
		cmd.Env = append(cmd.Env, "SMALL=1")
	}
	// An interrupt lets the script stop its nodes and keep their logs.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	cmd.WaitDelay = time.Minute
	if err := cmd.Run(); !errors.As(err, new(*exec.ExitError)) {
		must(t, err)
	}
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // any node that it left behind
	t.Logf("%.0f s of processor time", (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds())

	output, err := os.ReadFile(out.Name())
	must(t, err)
	return attempt{code: cmd.ProcessState.ExitCode(), output: string(output), logs: folder, hung: ctx.Err() != nil}
}

var crash = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// crashed reports whether a node panicked, which a script may take for a set-up that missed.
func (a attempt) crashed() bool {
	paths, _ := filepath.Glob(filepath.Join(a.logs, "*", "*.log"))
	return slices.ContainsFunc(paths, func(path string) bool {
		text, _ := os.ReadFile(path)
		return crash.Match(text)
	})
}

func (a attempt) report() string {
	return fmt.Sprintf("%s\nits output and its nodes' logs are in %s", lastLines(a.output, 36), a.logs)
}

func TestOnlyASetUpThatMissedIsStagedAgain(t *testing.T) {
	defer func(was string) { *logs = was }(*logs)
	*logs = t.TempDir()
	for _, c := range []struct {
		name, script string
		runs, code   int
	}{
		{"a pass", "exit 0", 1, rightBehaviourHolds},
		{"a failure", "exit 1", 1, bugShows},
		{"a miss each time", "exit 2", 1 + restagings, setUpMissed},
		{"a miss and then a failure", `exit $((3 - $(wc -l <"$0.runs")))`, 2, bugShows},
		{"a node's crash", `mkdir "$NODE_LOGS/a"; echo "panic: no" >"$NODE_LOGS/a/depot0.log"; exit 2`, 1, setUpMissed},
	} {
		script := filepath.Join(t.TempDir(), "run")
		must(t, os.WriteFile(script, []byte("#!/bin/sh\necho >>\"$0.runs\"\n"+c.script), 0o700))
		last, _ := stage(t, script, 0, nil)
		runs, err := os.ReadFile(script + ".runs")
		must(t, err)
		if n := strings.Count(string(runs), "\n"); n != c.runs || last.code != c.code {
			t.Errorf("%s: it ran %d times and exited with %d, and not %d and %d", c.name, n, last.code, c.runs, c.code)
		}
	}
}
