package node_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestHomes(t *testing.T) {
	t.Parallel()
	alpha, beta, gamma := nodetest.Three(t)
	ctx := t.Context()
	const crane = "@home/alpha/crane"
	expect := func(t *testing.T, want api.Code) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if api.CodeOf(err) != want || want == "" && err != nil {
				t.Fatalf("got %v, want %q", err, want)
			}
		}
	}
	ada := json.RawMessage(`{"ship":"<Ada>","tons":1.50}`)
	expect(t, api.CodeHomeClosed)(beta.Client.Put(ctx, crane, ada))
	expect(t, api.CodeHomeClosed)(beta.Client.Put(ctx, "@home/nobody/crane", ada))
	expect(t, api.CodeConflict)(beta.Client.OpenHome(ctx, "alpha"))
	expect(t, api.CodeBadRequest)(beta.Client.OpenHome(ctx, "a b"))
	expect(t, "")(alpha.Client.OpenHome(ctx, "alpha"))

	t.Run("one of many rivals is told yes, and its node shows that", func(t *testing.T) {
		for race := range 20 {
			key := fmt.Sprint("@home/alpha/race/", race)
			var winners atomic.Int32
			var rivals sync.WaitGroup
			for _, d := range []*nodetest.Depot{beta, gamma, beta, gamma, alpha}[:4+race%2] {
				rivals.Go(func() {
					r, err := d.Client.Put(ctx, key, ada, client.IfAbsent(), client.Wait(time.Minute))
					if api.CodeOf(err) == api.CodePreconditionFailed {
						return
					}
					winners.Add(1)
					if doc, _, _ := d.Client.Get(ctx, key); err != nil || !r.Final || !doc.Final || doc.Version != r.Version {
						t.Errorf("%+v (%v) reads as %+v", r, err, doc)
					}
				})
			}
			if rivals.Wait(); winners.Load() != 1 {
				t.Fatalf("%d were told yes", winners.Load())
			}
		}
	})

	t.Run("a forwarded write takes every option", func(t *testing.T) {
		r, err := beta.Client.Put(ctx, crane, ada, client.Copies(3, time.Minute), client.IdempotencyKey("once"))
		again, _ := alpha.Client.Put(ctx, crane, ada, client.IdempotencyKey("once"))
		if err != nil || r.Copies != 3 || again.Change != r.Change {
			t.Fatal(r, again, err)
		}
		expect(t, api.CodeIdempotencyMismatch)(gamma.Client.Delete(ctx, crane, client.IdempotencyKey("once")))
		expect(t, "")(gamma.Client.Increment(ctx, crane, json.RawMessage(`{"moves":2}`), client.IfMatch(r.Version), client.TTL(time.Hour)))
		if doc, _, err := beta.Client.GetAtHome(ctx, crane); string(doc.Doc) != `{"moves":2,"ship":"<Ada>","tons":1.50}` || doc.Expires == nil {
			t.Fatalf("%s, until %v: %v", doc.Doc, doc.Expires, err)
		}
		expect(t, "")(gamma.Client.Patch(ctx, crane, json.RawMessage(`{"moves":null}`), client.Persist()))
		if doc, _, err := gamma.Client.Get(ctx, crane); string(doc.Doc) != string(ada) || doc.Expires != nil {
			t.Fatalf("%s, until %v: %v", doc.Doc, doc.Expires, err)
		}
		expect(t, api.CodeNotACounter)(beta.Client.Increment(ctx, crane, json.RawMessage(`{"ship":1}`)))
		expect(t, api.CodeBadDocument)(beta.Client.Put(ctx, crane, json.RawMessage(`{"\u0040home/until":[1,1]}`)))
		large := map[string]string{"text": strings.Repeat("x", api.MaxDocBytes-100)}
		expect(t, api.CodeTooLarge)(beta.Client.Put(ctx, crane, large))
		expect(t, "")(alpha.Client.Put(ctx, crane, large))
		expect(t, "")(beta.Client.Delete(ctx, crane))
		_, _, err = beta.Client.GetAtHome(ctx, crane)
		expect(t, api.CodeNotFound)(nil, err)
	})

	t.Run("what expires is listed as lapsed, and is retried by way of the home", func(t *testing.T) {
		expect(t, "")(beta.Client.Put(ctx, crane, ada, client.TTL(200*time.Millisecond)))
		var page api.QuarantinePage
		nodetest.Eventually(t, "it is listed", func() bool {
			page, _ = gamma.Client.QuarantinePage(ctx, api.Query{Reason: api.ReasonLapsed, Node: "alpha"})
			return len(page.Entries) > 0
		})
		if e := page.Entries[0]; e.Key != crane || string(e.Doc) != string(ada) || e.TTL != "200ms" {
			t.Fatalf("%+v", e)
		}
		expect(t, "")(beta.Client.Put(ctx, crane, json.RawMessage(`{}`), client.IfAbsent()))
		for range 2 {
			expect(t, "")(gamma.Client.Retry(ctx, page.Entries[0].ID, client.IdempotencyKey("retry")))
		}
		if doc, _, err := alpha.Client.Get(ctx, crane); string(doc.Doc) != string(ada) {
			t.Fatalf("%s: %v", doc.Doc, err)
		}
	})

	t.Run("a change feed has the grants", func(t *testing.T) {
		changes, err := alpha.Node.Changes(ctx, api.Query{Prefix: crane, Limit: 10})
		if err != nil || len(changes.Changes) != 1 || string(changes.Changes[0].Doc) != string(ada) {
			t.Fatalf("%+v: %v", changes, err)
		}
	})

	t.Run("a zone moves, and is taken over", func(t *testing.T) {
		expect(t, api.CodeNotFound)(alpha.Client.MoveHome(ctx, "alpha", "nobody"))
		expect(t, api.CodeConflict)(beta.Client.MoveHome(ctx, "alpha", "gamma"))
		expect(t, "")(alpha.Client.MoveHome(ctx, "alpha", "gamma"))
		expect(t, api.CodePreconditionFailed)(beta.Client.Put(ctx, crane, ada, client.IfAbsent()))
		nodetest.Converge(t, beta, gamma)
		gamma.Stop()
		nodetest.Eventually(t, "the zone is unreachable", func() bool {
			zones, _ := beta.Client.Homes(ctx)
			return len(zones) == 1 && zones[0] == api.Zone{Name: "alpha", Home: "gamma", State: api.ZoneUnreachable, Term: 1}
		})
		expect(t, api.CodeHomeUnreachable)(beta.Client.Delete(ctx, crane))
		expect(t, api.CodeConflict)(beta.Client.TakeOverHome(ctx, "alpha"))
		expect(t, "")(nil, beta.Node.RemoveMember(ctx, "gamma", false))
		expect(t, "")(beta.Client.TakeOverHome(ctx, "alpha"))
		expect(t, api.CodePreconditionFailed)(beta.Client.Put(ctx, crane, ada, client.IfAbsent()))
	})
}

func TestARetriedIncrementInAZoneAdds(t *testing.T) {
	t.Parallel()
	alpha, beta, _ := nodetest.Three(t)
	ctx := t.Context()
	const stock = "@home/alpha/stock"
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(alpha.Client.OpenHome(ctx, "alpha"))
	must(alpha.Client.Put(ctx, stock, json.RawMessage(`{"n":10}`)))
	nodetest.Converge(t, alpha, beta)
	must(beta.Node.Front.Write(ctx, []api.Edit{{Op: api.Increment, Key: stock, Doc: []byte(`{"n":-1}`)}}, "")) // as an older release would
	var doc api.Doc
	nodetest.Eventually(t, "it is quarantined", func() bool {
		doc, _, _ = alpha.Client.Get(ctx, stock)
		return len(doc.Quarantined) > 0
	})
	if entry, err := alpha.Node.Entry(ctx, doc.Quarantined[0]); err != nil || len(doc.Quarantined) != 1 || entry.Node != "beta" {
		t.Fatalf("the first of %d entries is %+v: %v", len(doc.Quarantined), entry, err)
	}
	var operators sync.WaitGroup
	for range 8 {
		operators.Go(func() { _, _ = alpha.Node.Retry(ctx, doc.Quarantined[0], "") }) // all but one may find it gone
	}
	operators.Wait()
	if doc, _, err := alpha.Client.Get(ctx, stock); string(doc.Doc) != `{"n":9}` {
		t.Errorf("the stock is %s: %v", doc.Doc, err)
	}
}

func TestACopyClosesItsZoneOnceEvenIfItIsRefounded(t *testing.T) {
	for _, refounded := range []bool{true, false} {
		t.Run(fmt.Sprint("refounded ", refounded), func(t *testing.T) {
			t.Parallel()
			d, ctx := nodetest.Found(t), t.Context()
			open := func() {
				nodetest.Eventually(t, "the zone opens", func() bool { _, err := d.Client.OpenHome(ctx, "alpha"); return err == nil })
			}
			grant := func() error { _, err := d.Client.Put(ctx, "@home/alpha/crane", json.RawMessage(`{}`)); return err }
			open()
			d.Stop()
			err := os.Remove(filepath.Join(d.DataDir(), "origin"))
			if refounded && err == nil {
				_, err = node.Refound(ctx, d.DataDir(), d.CredentialFile(), 0, nil)
			}
			if d.Start(); err != nil || api.CodeOf(grant()) != api.CodeHomeClosed {
				t.Fatal("the copy grants: ", err)
			}
			open()
			nodetest.Eventually(t, "the folder is marked", func() bool { _, err := os.Stat(filepath.Join(d.DataDir(), "origin")); return err == nil })
			d.Stop()
			d.Start()
			nodetest.Eventually(t, "it grants after a restart", func() bool { return grant() == nil })
		})
	}
}

func TestAScanAtTheHomeShowsNoHoldAfterItsDeadline(t *testing.T) {
	t.Parallel()
	d, ctx := nodetest.Found(t), t.Context()
	nodetest.Eventually(t, "the zone is held", func() bool {
		_, err := d.Client.OpenHome(ctx, "alpha")
		stats, _, _ := d.Node.Stats(ctx)
		return err == nil && stats.Homes.Held == 1
	})
	for range 20 {
		if _, err := d.Node.Write(ctx, []api.Edit{{Op: api.Put, Key: "@home/alpha/hold", Doc: []byte(`{}`), TTL: "30ms"}}, ""); err != nil {
			t.Fatal(err)
		}
		time.Sleep(31 * time.Millisecond)
		began := time.Now() // after a second it may give up on a slow disk
		if page, err := d.Node.Scan(ctx, api.Query{Limit: 1}); err != nil || len(page.Docs) > 0 && time.Since(began) < time.Second {
			t.Fatalf("it has %+v: %v", page.Docs, err)
		}
	}
}
