package main

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func build(t *testing.T) string {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	// go test reuses a result unless a file that the test looked at has changed,
	// and it cannot see what go build looks at.
	if err := filepath.Walk("../../internal", func(_ string, _ fs.FileInfo, err error) error { return err }); err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(t.TempDir(), "tideline")
	if out, err := exec.Command("go", "build", "-o", binary, "github.com/tidewater-freight/tideline/cmd/tideline").CombinedOutput(); err != nil {
		t.Fatalf("build tideline: %v\n%s", err, out)
	}
	return binary
}

// TestPrintsWhatTheGuideShows holds the guide to the program, and both to real nodes.
func TestPrintsWhatTheGuideShows(t *testing.T) {
	binary := build(t)
	var story strings.Builder
	if err := run(t.Context(), binary, &story); err != nil {
		t.Fatalf("%v, after:\n%s", err, &story)
	}
	guide, err := os.ReadFile("../../docs/applications.md")
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(guide), "```text\n"+story.String()+"```\n") {
		t.Errorf("docs/applications.md does not show what was printed:\n%s", &story)
	}
}
