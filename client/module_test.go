package client_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// TestAnotherModuleCanUseTheClient builds a program the way the documents say
// to, against a checkout, and runs it against a real node.
func TestAnotherModuleCanUseTheClient(t *testing.T) {
	const module = "github.com/tidewater-freight/tideline"
	checkout, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/program")); err != nil {
		t.Fatal(err)
	}
	goTool := func(args ...string) string {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Dir = dir
		// With no proxy, the build fails if the client needs anything that it has to download.
		cmd.Env = append(os.Environ(), "GOWORK=off", "GOPROXY=off", "GOFLAGS=-mod=mod")
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("go %s: %v\n%s", strings.Join(args, " "), err, out)
		}
		return string(out)
	}
	goTool("mod", "init", "example.com/yard")
	goTool("mod", "edit", "-require="+module+"@v0.0.0", "-replace="+module+"="+checkout)
	if out := goTool("run", ".", nodeURL); !strings.HasSuffix(out, `{"ship":"Ada"}`+"\n") {
		t.Errorf("the program printed %q", out)
	}
}
