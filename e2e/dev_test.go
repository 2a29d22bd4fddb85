package e2e

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

// startDev returns once the swarm is up, with what it has printed.
func startDev(ctx context.Context, t *testing.T, binary, scratch string, args ...string) (cmd *exec.Cmd, told string) {
	cmd = exec.CommandContext(ctx, binary, append([]string{"dev", "--port", "0"}, args...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "TMPDIR="+scratch), t.Output()
	stdout, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(stdout); !strings.Contains(told, "Ctrl-C"); told += lines.Text() + "\n" {
		if !lines.Scan() {
			t.Fatalf("dev ended with %v, after:\n%s", cmd.Wait(), told)
		}
	}
	return cmd, told
}

func TestDevRunsAPartialLeafOnASlowLink(t *testing.T) {
	ctx, binary := prepare(t)
	f := &fleet{t: t, ctx: ctx}
	cmd, told := startDev(ctx, t, binary, t.TempDir(), "--nodes", "1", "--partial-leaf", "ship/ada/,port/")
	defer func() { f.must(errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait())) }()
	url := regexp.MustCompile(`leaf-1  (http://\S+)`).FindStringSubmatch(told)[1]
	ship := client.New(url)
	if _, err := ship.Put(ctx, "ship/brage/1", object{}); api.CodeOf(err) != api.CodeOutsideShare {
		t.Fatalf("a write outside its prefixes got %v", err)
	}

	// A busy machine can only make these take longer.
	noise := make([]byte, 100_000)
	rand.Read(noise)
	for link, photo := range map[string][]byte{"--rate 0 --round-trip 2s": nil, "--rate 256kbit --round-trip 0": noise} {
		f.run(binary, append(strings.Fields("dev slow leaf-1 "+link), "--url", url)...)
		began := time.Now()
		r, err := ship.Put(ctx, "port/1", object{"photo": photo}, client.Copies(2, api.MaxWait))
		if took := time.Since(began); err != nil || r.Copies != 2 || took < 2*time.Second {
			t.Fatalf("with %s, a write had %d copies after %v: %v", link, r.Copies, took, err)
		}
	}
}
