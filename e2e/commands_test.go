package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/client"
)

func TestDevPlaysTheDemoAndStaysUp(t *testing.T) {
	ctx, binary := prepare(t)
	scratch := t.TempDir()
	cmd := exec.CommandContext(ctx, binary, "dev", "--demo", "--port", "0")
	cmd.Env, cmd.Stderr = append(os.Environ(), "TMPDIR="+scratch), t.Output()
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var told string
	for lines := bufio.NewScanner(stdout); !strings.Contains(told, "Ctrl-C"); told += lines.Text() + "\n" {
		if !lines.Scan() {
			t.Fatalf("dev ended with %v, after:\n%s", cmd.Wait(), told)
		}
	}

	node := client.New(regexp.MustCompile(`http://[0-9.:]+`).FindString(told), client.WithRetryFor(0))
	if doc, _, err := node.Get(ctx, "crane/7"); err != nil || len(doc.Conflicts) != 1 {
		t.Errorf("after the demo, crane/7 is %+v: %v", doc, err)
	}
	if err := cmd.Process.Signal(os.Interrupt); err != nil {
		t.Error(err)
	}
	if err := cmd.Wait(); err != nil {
		t.Errorf("dev ended with %v", err)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("dev left %v behind", left)
	}
}
