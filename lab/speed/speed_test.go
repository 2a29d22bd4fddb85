package speed

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

// The figures are not judged here. But a run fails if any answer is wrong.
func TestEveryPartRunsAndGetsTheRightAnswers(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it reads /proc")
	}
	binary := filepath.Join(t.TempDir(), "tideline")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../../cmd/tideline").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	rows := 0
	cfg := Config{Binary: binary, Seed: 1, Docs: 5000, Load: 200 * time.Millisecond, Watchers: 10, Alone: true}
	cfg.Report = func(row Row) { rows++; t.Log(row) }
	if err := Run(t.Context(), cfg); err != nil || rows < len(Parts()) {
		t.Errorf("%d rows, and then: %v", rows, err)
	}
}
