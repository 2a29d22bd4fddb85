package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// recipe returns the first block of commands under a heading in the manual.
func (f *fleet) recipe(page, heading string) string {
	f.t.Helper()
	text, err := os.ReadFile(filepath.Join("../docs", page))
	f.must(err)
	_, section, _ := strings.Cut(string(text), heading+"\n")
	_, block, _ := strings.Cut(section, "```sh\n")
	script, _, found := strings.Cut(block, "```")
	if !found {
		f.t.Fatalf("%s has no commands under %q", page, heading)
	}
	return script
}

// shellCommand is for commands that must all succeed. Those of tideline go to the first node.
func (f *fleet) shellCommand(script string) *exec.Cmd {
	cmd := exec.CommandContext(f.ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Env = append(os.Environ(), "PATH="+binDir+":"+os.Getenv("PATH"), "TIDELINE_URL="+f.Nodes()[0].URL)
	return cmd
}

// shell runs such commands, and returns what they print.
func (f *fleet) shell(script string) string {
	f.t.Helper()
	out, err := f.shellCommand(script).CombinedOutput()
	if err != nil {
		f.t.Fatalf("%v, from:\n%s\nwhich printed:\n%s", err, script, out)
	}
	return string(out)
}
