package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// A program in a module of its own must be able to use the public packages from a checkout.
func TestAnotherModuleCanUseTheClient(t *testing.T) {
	t.Parallel()
	checkout, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	const program = `package main

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func main() { _, _ = client.New("127.0.0.1:7400"), api.Put }
`
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(program), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{
		{"mod", "init", "example.com/gate"},
		{"mod", "edit", "-replace", "github.com/tidewater-freight/tideline=" + checkout},
		{"run", "-mod=mod", "."},
	} {
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("go %v: %v\n%s", args, err, out)
		}
	}
}
