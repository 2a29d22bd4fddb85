// Package nodetest runs real nodes inside a test's own process, with real
// sockets and disks, for the packages that sit on top of a node.
package nodetest

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
)

// patience is how long a test waits for what should be prompt.
const patience = time.Minute

// Depot is one node and its API. It is stopped when the test ends.
type Depot struct {
	URL    string // the same after a restart
	Client *client.Client
	Node   *node.Node // nil while stopped
	// Options take effect at the next Start.
	Options httpapi.Options

	t    testing.TB
	dir  string // the swarm's authority, and every depot's data
	api  string
	cfg  node.Config
	stop func() error
	skew atomic.Int64
}

// Found starts a new swarm's first depot, named "alpha".
func Found(t testing.TB) *Depot {
	t.Helper()
	dir := t.TempDir()
	must(t, credential.NewSwarm(dir))
	d := enroll(t, dir, "alpha")
	_, err := node.Init(t.Context(), node.InitConfig{DataDir: d.cfg.DataDir, CredentialFile: d.cfg.CredentialFile})
	must(t, err)
	d.Start()
	return d
}

// Join starts another depot with an empty disk. It does not wait for it to catch up.
func (d *Depot) Join(name string) *Depot {
	d.t.Helper()
	joiner := enroll(d.t, d.dir, name)
	joiner.cfg.Seeds = []string{d.cfg.Listen}
	joiner.Start()
	return joiner
}

func enroll(t testing.TB, dir, name string) *Depot {
	t.Helper()
	must(t, credential.Enroll(dir, name))
	d := &Depot{t: t, dir: dir, api: FreeAddr(t), cfg: node.Config{
		DataDir:        filepath.Join(dir, name),
		CredentialFile: filepath.Join(dir, name+".pem"),
		Listen:         FreeAddr(t),
		Superseded:     aside.Options{Patience: 5 * time.Second, Linger: 2 * time.Second},
		Log:            slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
	}}
	d.cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(d.skew.Load())) }
	d.URL = "http://" + d.api
	d.Client = client.New(d.URL)
	t.Cleanup(d.Stop)
	return d
}

// SetKeepers says how many others keep a copy of the depot's superseded values, from its next start.
func (d *Depot) SetKeepers(n int) { d.cfg.Superseded.Keepers = n }

// SetClock puts the depot's wall clock so far ahead of the true time.
func (d *Depot) SetClock(ahead time.Duration) { d.skew.Store(int64(ahead)) }

// Start starts a stopped depot.
func (d *Depot) Start() {
	d.t.Helper()
	l, err := net.Listen("tcp", d.api)
	must(d.t, err)
	n, err := node.Start(d.cfg)
	must(d.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	server := httpapi.New(n, d.Options)
	go func() { served <- server.Serve(ctx, l) }()
	d.Node, d.stop = n, func() error {
		cancel()
		return errors.Join(<-served, n.Close())
	}
}

// Stop stops the depot cleanly, if it is running.
func (d *Depot) Stop() {
	d.t.Helper()
	if d.Node != nil {
		d.Node = nil
		must(d.t, d.stop())
	}
}

// Raced returns two converged depots that wrote while apart. They were left with
// a conflict on /status of "crane/1", and with a quarantine entry for each of
// "dock/1" and "dock/2", which alpha deleted while beta set {"ship":"Ada"}.
func Raced(t testing.TB) (alpha, beta *Depot) {
	t.Helper()
	check := func(_ any, err error) { t.Helper(); must(t, err) }
	ctx, docks := t.Context(), []string{"dock/1", "dock/2"}
	alpha = Found(t)
	for _, key := range append(docks, "crane/1") {
		check(alpha.Client.Put(ctx, key, json.RawMessage(`{"status":"idle"}`)))
	}
	beta = alpha.Join("beta")
	Converge(t, alpha, beta)

	beta.Stop()
	check(alpha.Client.Patch(ctx, "crane/1", json.RawMessage(`{"status":"held"}`)))
	for _, key := range docks {
		check(alpha.Client.Delete(ctx, key))
	}
	alpha.Stop()
	beta.Start()
	check(beta.Client.Patch(ctx, "crane/1", json.RawMessage(`{"status":"down"}`)))
	for _, key := range docks {
		check(beta.Client.Patch(ctx, key, json.RawMessage(`{"ship":"Ada"}`)))
	}
	alpha.Start()
	Converge(t, alpha, beta)
	return alpha, beta
}

// Converge waits until two depots are current, on one epoch with one digest.
func Converge(t testing.TB, a, b *Depot) {
	t.Helper()
	Eventually(t, "the depots converge", func() bool {
		da, errA := a.Node.Digest(t.Context())
		db, errB := b.Node.Digest(t.Context())
		return errA == nil && errB == nil && da == db && !da.Stale
	})
}

// Eventually waits until something holds.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// DataDir is the depot's data folder.
func (d *Depot) DataDir() string { return d.cfg.DataDir }

// CredentialFile is the path of the depot's credential.
func (d *Depot) CredentialFile() string { return d.cfg.CredentialFile }

// Three returns three converged depots, all of them voters, so that any two can compact.
func Three(t testing.TB) (alpha, beta, gamma *Depot) {
	t.Helper()
	alpha = Found(t)
	beta = alpha.Join("beta")
	gamma = alpha.Join("gamma")
	Converge(t, alpha, beta)
	Converge(t, alpha, gamma)
	Eventually(t, "all three vote", func() bool {
		_, err := alpha.Client.Compact(t.Context())
		must(t, err)
		status, err := alpha.Client.Status(t.Context())
		return err == nil && len(status.Voters) == 3
	})
	Converge(t, alpha, beta)
	Converge(t, alpha, gamma)
	return alpha, beta, gamma
}
