package node_test

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// depot is a node whose folder and settings a test may change while it is stopped.
type depot struct {
	*node.Node
	t         *testing.T
	authority string
	cfg       node.Config
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func enroll(t *testing.T, authority, name string, peers ...string) *depot {
	must(t, credential.Enroll(authority, name))
	d := &depot{t: t, authority: authority, cfg: node.Config{
		DataDir: t.TempDir(), CredentialFile: filepath.Join(authority, name+".pem"), Listen: nodetest.FreeAddr(t), Seeds: peers,
		Log: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
	}}
	t.Cleanup(d.stop)
	return d
}

func newAuthority(t *testing.T) string {
	dir := t.TempDir()
	must(t, credential.NewSwarm(dir))
	return dir
}

func (d *depot) found(lines string) *depot {
	_, err := node.Init(d.t.Context(), node.InitConfig{DataDir: d.cfg.DataDir, CredentialFile: d.cfg.CredentialFile, Import: strings.NewReader(lines)})
	must(d.t, err)
	return d.start()
}

// newSwarm starts depots that are all voters, named a, b, c and so on.
func newSwarm(t *testing.T, size int) []*depot {
	return newSwarmWith(t, size, aside.Options{Keepers: 3})
}

func newSwarmWith(t *testing.T, size int, lists aside.Options) []*depot {
	t.Parallel()
	first := enroll(t, newAuthority(t), "a")
	first.cfg.Superseded = lists
	depots := []*depot{first.found("")}
	for i := 1; i < size; i++ {
		next := first.recruit(string(rune('a' + i)))
		next.cfg.Superseded = lists
		depots = append(depots, next.start())
	}
	converge(depots...)
	compact(depots...)
	if voters := depots[0].status().Voters; len(voters) != size {
		t.Fatalf("the voters are %v", voters)
	}
	return depots
}

// recruit enrolls a depot that will join through this one.
func (d *depot) recruit(name string) *depot { return enroll(d.t, d.authority, name, d.cfg.Listen) }

func (d *depot) start() *depot {
	d.t.Helper()
	var err error
	d.Node, err = node.Start(d.cfg)
	must(d.t, err)
	return d
}

func (d *depot) stop() {
	if n := d.Node; n != nil {
		d.Node = nil
		must(d.t, n.Close())
	}
}

func (d *depot) status() api.Status {
	s, err := d.Status(d.t.Context(), false)
	must(d.t, err)
	return s
}

func (d *depot) write(op api.Op, key, doc string) {
	d.t.Helper()
	_, err := d.Write(d.t.Context(), []api.Edit{{Op: op, Key: key, Doc: []byte(doc)}}, "")
	must(d.t, err)
}

// has requires a document, or with "" that there is none.
func (d *depot) has(key, want string) api.Doc {
	d.t.Helper()
	doc, _, err := d.Get(d.t.Context(), key)
	if string(doc.Doc) != want || err != nil && api.CodeOf(err) != api.CodeNotFound {
		d.t.Errorf("%s has %s = %s, %v; want %s", d.status().Node, key, doc.Doc, err, want)
	}
	return doc
}

func (d *depot) backup() *bytes.Buffer {
	var b bytes.Buffer
	must(d.t, d.Backup(d.t.Context(), &b))
	return &b
}

func (d *depot) restore(from *bytes.Buffer) *depot {
	_, err := node.Restore(d.t.Context(), d.cfg.DataDir, from)
	must(d.t, err)
	return d
}

func (d *depot) awaitServing() *depot {
	d.t.Helper()
	nodetest.Eventually(d.t, "it has joined", func() bool { return d.status().State != api.StateJoining })
	return d
}

func (d *depot) awaitAlarm(text string) {
	d.t.Helper()
	nodetest.Eventually(d.t, "there is an alarm that says "+text, func() bool {
		return slices.ContainsFunc(d.status().Alarms, func(alarm string) bool { return strings.Contains(alarm, text) })
	})
}

// converge waits until the depots are current, and hold the same changes.
func converge(depots ...*depot) {
	t := depots[0].t
	t.Helper()
	nodetest.Eventually(t, "the depots converge", func() bool {
		first := depots[0].status()
		want, _ := depots[0].Digest(t.Context())
		return !slices.ContainsFunc(depots, func(d *depot) bool {
			got, err := d.Digest(t.Context())
			return err != nil || got != want || got.Stale || d.status().Clock != first.Clock
		})
	})
}

func compact(depots ...*depot) {
	t := depots[0].t
	t.Helper()
	nodetest.Eventually(t, "an epoch is committed", func() bool {
		_, err := depots[0].Compact(t.Context())
		return err == nil
	})
	converge(depots...)
}

// vouch lets restarted depots vote in full, and compacts.
func vouch(depots ...*depot) {
	t := depots[0].t
	t.Helper()
	for _, d := range depots {
		must(t, d.Vouch(t.Context(), d.status().Node))
	}
	converge(depots...)
	_, err := depots[0].Compact(t.Context())
	must(t, err)
	converge(depots...)
}
