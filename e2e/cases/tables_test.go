// Package cases tries each row of the documents' tables of requests and of concurrent writes, on real nodes with no load.
//
// It was written from the documents, without sight of the store's code, and speaks plain net/http so that it shares none with the Go client.
package cases

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

const (
	startWithin     = 3 * time.Minute
	convergeWithin  = 60 * time.Second // as promised, from the heal
	noticeCutWithin = 30 * time.Second
	longWait        = 20 * time.Second // enough to expose a timer in a change's wait for those that it builds on
	ballastDocs     = 3000             // so that snapshots have many blocks
)

func TestEachDocumentedCase(t *testing.T) {
	c := newTables(t, 3)
	for _, play := range []func(){c.requests, c.badInput, c.pages, c.watches, c.merges, c.finality,
		c.applications, c.redis, c.emptyDisk, c.ties, c.crowdedField, c.rottenLog} {
		play()
	}
}

// tables is one pass through the documented cases.
type tables struct {
	session
	test  *testing.T
	ctx   context.Context
	swarm *swarm.Swarm
	place string // the row that is being tried
}

func newTables(t *testing.T, nodes int) *tables {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "tideline")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/tideline").CombinedOutput(); err != nil {
		t.Fatalf("build the program: %v\n%s", err, out)
	}
	var ballast bytes.Buffer
	rnd := rand.New(rand.NewPCG(0, 0))
	for i := range ballastDocs {
		fmt.Fprintf(&ballast, `{"key":"ballast/%d","doc":{"seal":"%x%x","weight":%d}}`+"\n", i, rnd.Uint64(), rnd.Uint64(), i)
	}
	ctx, cancel := context.WithTimeout(t.Context(), startWithin)
	defer cancel()
	s, err := swarm.Start(ctx, swarm.Config{Binary: binary, Dir: t.TempDir(), Nodes: nodes, Import: &ballast, Redis: true, Args: []string{"--compact-every", "0"}})
	if err != nil {
		t.Fatal(err)
	}
	c := &tables{test: t, ctx: t.Context(), swarm: s}
	c.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}
	for _, n := range s.Nodes() {
		c.urls = append(c.urls, n.URL)
	}
	t.Cleanup(func() {
		for _, n := range s.Nodes() {
			if t.Failed() {
				t.Logf("%s logged:\n%s", n.Name, n.LogTail())
			}
		}
		s.Close()
	})
	return c
}

// row tries one case. It is no subtest, since each builds on those before it.
func (t *tables) row(name string, try func()) {
	t.place = name
	try()
	t.place = "after " + name
}

func (t *tables) expect(ok bool, format string, args ...any) {
	if !ok {
		t.test.Errorf("%s: %.1500s", t.place, fmt.Sprintf(format, args...))
	}
}

func (t *tables) must(err error) { t.expect(err == nil, "%v", err) }

// ask sends a request whose body need not be JSON. header is names and values in turn.
func (t *tables) ask(node int, method, path, body string, header ...string) reply {
	c := Call{Node: node, Method: method, Path: path, Body: []byte(body), Header: map[string]string{}}
	for pair := range slices.Chunk(header, 2) {
		c.Header[pair[0]] = pair[1]
	}
	return t.send(t.ctx, c)
}

// ok is ask, for a request that must succeed.
func (t *tables) ok(node int, method, path, body string, header ...string) reply {
	r := t.ask(node, method, path, body, header...)
	t.expect(r.ok(), "want 200 from %v", r.Call)
	return r
}

func (t *tables) refused(r reply, status int, code string) {
	t.expect(r.Status == status && r.Code == code, "want %d %s from %v", status, code, r.Call)
}

// holds reads key and compares it with want, which is null for no document.
func (t *tables) holds(node int, key, want string) reply {
	r := t.ask(node, http.MethodGet, "/v1/docs/"+key, "")
	var doc object
	t.must(decode([]byte(want), &doc))
	t.expect(canonical(r.Value) == canonical(doc) && r.ok() == (doc != nil) && r.Epoch != nil && r.Stale != nil,
		"want %s and its view from %v", want, r.Call)
	return r
}

// list returns all the pages at path as one.
func (t *tables) list(node int, path string) (all Answer) {
	for _, page := range t.listing(t.ctx, node, path) {
		t.expect(page.ok(), "want 200 from %v", page.Call)
		all.Docs, all.Entries = append(all.Docs, page.Docs...), append(all.Entries, page.Entries...)
	}
	return all
}

func (t *tables) converge() {
	t.must(until(t.ctx, convergeWithin, func() error { return t.alike(t.ctx) }))
	first := t.ok(0, http.MethodGet, "/v1/digest", "")
	for node := range t.urls {
		r := t.ok(node, http.MethodGet, "/v1/digest", "")
		t.expect(r.Digest == first.Digest, "the digests differ: %v and %v", first.Call, r.Call)
	}
}

func (t *tables) compacted() { t.must(t.compact(t.ctx, convergeWithin)) }

// await asks for path until the node answers 200.
func (t *tables) await(node int, path string) {
	t.must(until(t.ctx, convergeWithin, func() error {
		if r := t.ask(node, http.MethodGet, path, ""); !r.ok() {
			return errors.New(r.String())
		}
		return nil
	}))
}

// convergeAmong is converge, for nodes that are cut off from the rest.
func (t *tables) convergeAmong(nodes []*swarm.Node) {
	ctx, cancel := context.WithTimeout(t.ctx, convergeWithin)
	defer cancel()
	t.must(swarm.Converge(ctx, nodes))
}

func (t *tables) emptyDisk() {
	t.row("an empty disk answers 503 joining until it has caught up", func() {
		last := len(t.urls) - 1
		node := t.swarm.Nodes()[last]
		t.swarm.Cut(node)
		t.must(errors.Join(node.Wipe(), node.Launch()))
		t.await(last, "/healthz")
		t.expect(t.ok(last, http.MethodGet, "/v1/status", "").State == "joining", "want the state joining")
		for _, path := range []string{"/readyz", "/v1/docs/ballast/1", "/v1/docs", "/v1/conflicts", "/v1/quarantine", "/v1/digest"} {
			t.refused(t.ask(last, http.MethodGet, path, ""), http.StatusServiceUnavailable, "joining")
		}
		t.refused(t.ask(last, http.MethodPut, "/v1/docs/early", "{}"), http.StatusServiceUnavailable, "joining")
		t.swarm.Heal(node)
		t.await(last, "/readyz")
		t.ok(last, http.MethodGet, "/v1/docs/ballast/1", "")
		t.converge()
		t.holds(last, "early", "null")
	})
}
