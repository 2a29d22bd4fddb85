package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/check/history"
)

// Tables starts a swarm, and tries each row of the documents' tables of
// requests and of concurrent writes, in a fixed order. It prints a line a row.
func Tables(ctx context.Context, site Site, out io.Writer) error {
	return playCases(ctx, site, out, (*tables).requests, (*tables).badInput, (*tables).pages, (*tables).watches,
		(*tables).merges, (*tables).finality, (*tables).applications, (*tables).redis, (*tables).emptyDisk, (*tables).ties, (*tables).crowdedField, (*tables).rottenLog)
}

func playCases(ctx context.Context, site Site, out io.Writer, cases ...func(*tables)) error {
	s, urls, err := site.start(ctx)
	if err != nil {
		return err
	}
	defer s.Close()
	record, err := os.Create(filepath.Join(site.Dir, "tables.jsonl"))
	if err != nil {
		return err
	}
	t := &tables{session: newSession(history.Run{Nodes: urls}, "", record), ctx: ctx, swarm: s, out: out}
	for _, play := range cases {
		play(t)
	}
	if t.failed > 0 {
		err = fmt.Errorf("%d documented cases did not hold", t.failed)
	}
	return errors.Join(err, t.close(), record.Close())
}

// tables is one pass through the documented cases.
type tables struct {
	*session
	ctx    context.Context
	swarm  *swarm.Swarm
	out    io.Writer
	failed int
}

// row runs one case, and prints its verdict.
func (t *tables) row(name string, try func()) {
	before := t.failed
	try()
	if t.failed == before {
		fmt.Fprintln(t.out, "    held", name)
	} else {
		fmt.Fprintln(t.out, "  BROKEN", name, "(above)")
	}
}

func (t *tables) expect(ok bool, format string, args ...any) {
	if !ok {
		t.failed++
		fmt.Fprintf(t.out, "         - %.1500s\n", fmt.Sprintf(format, args...))
	}
}

func (t *tables) must(err error) { t.expect(err == nil, "%v", err) }

// ask sends a request whose body need not be JSON, and so is left off the record. header is names and values in turn.
func (t *tables) ask(node int, method, path, body string, header ...string) reply {
	c := history.Call{Node: node, Method: method, Path: path, Body: []byte(body), Header: map[string]string{}}
	for pair := range slices.Chunk(header, 2) {
		c.Header[pair[0]] = pair[1]
	}
	r := t.send(t.ctx, c)
	r.Body = []byte(history.Canonical(fmt.Sprintf("%.200s", body)))
	t.record(history.Line{Call: r.Call})
	return r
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
	t.must(history.Decode([]byte(want), &doc))
	t.expect(history.Canonical(r.Value) == history.Canonical(doc) && r.ok() == (doc != nil) && r.Epoch != nil && r.Stale != nil,
		"want %s and its view from %v", want, r.Call)
	return r
}

// list returns all the pages at path as one.
func (t *tables) list(node int, path string) (all history.Answer) {
	for _, page := range t.listing(t.ctx, node, path) {
		t.expect(page.ok(), "want 200 from %v", page.Call)
		all.Docs, all.Entries = append(all.Docs, page.Docs...), append(all.Entries, page.Entries...)
	}
	return all
}

func (t *tables) converge() {
	t.must(until(t.ctx, history.ConvergeWithin, func() error { return t.alike(t.ctx) }))
	first := t.ok(0, http.MethodGet, "/v1/digest", "")
	for node := range t.run.Nodes {
		r := t.ok(node, http.MethodGet, "/v1/digest", "")
		t.expect(r.Digest == first.Digest, "the digests differ: %v and %v", first.Call, r.Call)
	}
}

func (t *tables) compacted() { t.must(t.compact(t.ctx, history.ConvergeWithin)) }

// await asks for path until the node answers 200.
func (t *tables) await(node int, path string) {
	t.must(until(t.ctx, history.ConvergeWithin, func() error {
		if r := t.ask(node, http.MethodGet, path, ""); !r.ok() {
			return errors.New(r.String())
		}
		return nil
	}))
}

// convergeAmong is converge, for nodes that are cut off from the rest.
func (t *tables) convergeAmong(nodes []*swarm.Node) {
	ctx, cancel := context.WithTimeout(t.ctx, history.ConvergeWithin)
	defer cancel()
	t.must(swarm.Converge(ctx, nodes))
}

func (t *tables) emptyDisk() {
	t.row("an empty disk answers 503 joining until it has caught up", func() {
		last := len(t.run.Nodes) - 1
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
