// Package e2e tests the real binary: separate processes, real sockets and a
// real disk. Tests wait for states, never for times, so a slow machine only
// makes them slow.
package e2e

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// patience only turns a hang into a failure that says what was awaited.
const patience = 4 * time.Minute

var binDir string

func TestMain(m *testing.M) {
	var err error
	if binDir, err = os.MkdirTemp("", "tideline-e2e-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binDir)
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	// go test reuses a result unless a file that the test looked at has changed,
	// and it cannot see what go build looks at.
	for _, dir := range []string{"../cmd", "../internal", "../lab"} {
		err := filepath.Walk(dir, func(_ string, _ fs.FileInfo, err error) error { return err })
		if err != nil {
			return "", err
		}
	}
	path := filepath.Join(binDir, "tideline")
	if out, err := exec.Command("go", "build", "-o", binDir, "../cmd/tideline", "../lab/cmd/tideline-lab").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tideline: %w\n%s", err, out)
	}
	return path, nil
})

// prepare returns the binary, and a context for the whole test.
func prepare(t *testing.T) (context.Context, string) {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	t.Parallel()
	binary, err := build()
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx, binary
}

// A fleet is a swarm under test, and the clerks who have written to it.
type fleet struct {
	*swarm.Swarm
	t      *testing.T
	ctx    context.Context
	clerks []*clerk
	// reasons are those of the lists that [fleet.answersOf] reads.
	reasons []string
}

func newFleet(t *testing.T, nodes int) *fleet {
	t.Helper()
	ctx, binary := prepare(t)
	return newFleetOf(ctx, t, binary, nodes)
}

func newFleetOf(ctx context.Context, t *testing.T, binary string, nodes int) *fleet {
	t.Helper()
	return startFleet(ctx, t, swarm.Config{Binary: binary, Nodes: nodes})
}

func startFleet(ctx context.Context, t *testing.T, cfg swarm.Config) *fleet {
	t.Helper()
	cfg.Dir = t.ArtifactDir() // go test -artifacts keeps it
	cfg.Args = []string{"--compact-every", "0"}
	s, err := swarm.Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, n := range s.Nodes() {
			if err := n.Crashed(); err != nil {
				t.Error(err)
			} else if t.Failed() {
				t.Logf("%s's log ends:\n%s", n.Name, n.LogTail())
			}
		}
		s.Close()
	})
	return &fleet{Swarm: s, t: t, ctx: ctx}
}

func (f *fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) compact(nodes ...*swarm.Node) uint64 {
	f.t.Helper()
	epoch, err := swarm.Compact(f.ctx, nodes)
	f.must(err)
	return epoch.Number
}

func (f *fleet) status(n *swarm.Node) api.Status {
	f.t.Helper()
	status, err := n.Client.Status(f.ctx)
	f.must(err)
	return status
}

// isolate cuts nodes off as a group, and waits until they know it.
func (f *fleet) isolate(nodes ...*swarm.Node) {
	f.t.Helper()
	f.Cut(nodes...)
	f.must(swarm.Await(f.ctx, nodes, func(s api.Status) bool { return s.State == api.StateOffline }))
}
