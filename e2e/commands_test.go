package e2e

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/workload"
)

func run(ctx context.Context, binary, args string) (string, error) {
	out, err := exec.CommandContext(ctx, binary, strings.Fields(args)...).CombinedOutput()
	if err != nil {
		return string(out), fmt.Errorf("tideline %s: %w\n%s", args, err, out)
	}
	return string(out), nil
}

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

func TestBenchRejoin(t *testing.T) {
	ctx, binary := prepare(t)
	dir := t.TempDir()
	out, err := run(ctx, binary+"-lab", "bench rejoin --seed 1 --depots 3 --docs 200 --rate 10 --hours 0.5 --compactions 2 --link leo --scratch "+dir+" --out "+dir)
	if err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`\nrejoin_seconds=[0-9.]+\n$`).MatchString(out) {
		t.Errorf("the last line is not the number:\n%s", out)
	}
	if _, err := os.Stat(filepath.Join(dir, "2-latency.svg")); err != nil {
		t.Error(err)
	}
}

// This also shows that the audit bites: an increment that no depot made must fail it.
func TestBenchDepotsNeedNoCoordinator(t *testing.T) {
	ctx, binary := prepare(t)
	work, err := workload.New(workload.Spec{Name: "scatter", Seed: 2, Depots: 3, Docs: 200, Rate: 10})
	if err != nil {
		t.Fatal(err)
	}
	data := work.Data()
	defer data.Close()
	s, err := swarm.Start(ctx, swarm.Config{Binary: binary, Dir: t.ArtifactDir(), Nodes: work.Depots, Import: data})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	f, dir := &fleet{Swarm: s, t: t, ctx: ctx}, t.TempDir()
	phase := func(name, args string) {
		t.Helper()
		f.must(swarm.Each(ctx, s.Nodes(), func(ctx context.Context, n *swarm.Node) error {
			_, err := run(ctx, binary+"-lab", fmt.Sprintf("bench depot %s %s --workload scatter --seed 2 --depots 3 --docs 200 --rate 10 --depot %d --url %s --bookmark %s.bookmark --out %[5]s-%[1]s.json",
				name, args, slices.Index(s.Nodes(), n), n.URL, filepath.Join(dir, n.Name)))
			return err
		}))
		f.must(swarm.Converge(ctx, s.Nodes()))
	}
	phase("play", "--hours 2 --net-effect")
	now := time.Now().Unix()
	phase("run", fmt.Sprintf("--start %d --heal-at %d --until %d --poll 100ms", now, now+1, now+8))
	phase("audit", "")
	// Whether the run was long enough to see convergence depends on the machine.
	out, _ := run(ctx, binary+"-lab", "bench report "+dir)
	for _, line := range []string{`increments found less sent +0 +0\n`, `different digests at the end +1 +1\n`, `writes audited +2[0-9]{5}\n`} {
		if !regexp.MustCompile(line).MatchString(out) {
			t.Errorf("the report lacks %q:\n%s", line, out)
		}
	}

	_, err = s.Nodes()[0].Client.Increment(ctx, work.Key(work.Read(0, 0)), map[string]int{workload.Counter: 1})
	f.must(err)
	f.must(swarm.Converge(ctx, s.Nodes()))
	phase("audit", "")
	if out, err := run(ctx, binary+"-lab", "bench report "+dir); err == nil || !strings.Contains(out, "lost or doubled") {
		t.Errorf("the report passed over a doubled increment:\n%s", out)
	}
}

func TestBenchDepotAccountsForEveryWriteOfABatch(t *testing.T) {
	ctx, binary := prepare(t)
	dir := t.TempDir()
	// So few documents that most batches touch one twice, and share one with the last batch.
	work, err := workload.New(workload.Spec{Name: "freight", Seed: 3, Depots: 1, Docs: 200, Rate: 1000})
	if err != nil {
		t.Fatal(err)
	}
	data := work.Data()
	defer data.Close()
	s, err := swarm.Start(ctx, swarm.Config{Binary: binary, Dir: t.ArtifactDir(), Nodes: 1, Import: data})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	now := time.Now().Unix()
	for i, phase := range []string{fmt.Sprintf("run --batch 20 --start %d --heal-at %d --until %d", now, now+1, now+6), "audit"} {
		out, err := run(ctx, binary+"-lab", fmt.Sprintf("bench depot %s --seed 3 --depots 1 --docs 200 --rate 1000 --depot 0 --url %s --bookmark %s/bookmark --out %[3]s/%d.json",
			phase, s.Nodes()[0].URL, dir, i))
		if err != nil {
			t.Fatal(err, out)
		}
	}
	out, _ := run(ctx, binary+"-lab", "bench report "+dir)
	for _, line := range []string{`20 writes to a request`, `increments found less sent +0 +0\n`, `writes audited +[0-9]*[02468]0\n`} {
		if !regexp.MustCompile(line).MatchString(out) {
			t.Errorf("the report lacks %q:\n%s", line, out)
		}
	}
}
