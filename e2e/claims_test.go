package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestAConditionalPatchSendsOnlyItsOwnFields(t *testing.T) {
	f := newFleet(t, 2)
	nodes := f.Nodes()
	const docs, fields = 500, 100 // 3 KB each, which will not compress
	var create, plain, conditional []api.Edit
	for i := range 2 * docs {
		doc := map[string]string{"status": "idle"}
		for j := range fields {
			doc[fmt.Sprint("note", j)] = rand.Text()
		}
		body, err := json.Marshal(doc)
		f.must(err)
		create = append(create, api.Edit{Op: api.Put, Key: fmt.Sprint("crane/", i), Doc: body})
		patch := api.Edit{Op: api.Patch, Key: create[i].Key, Doc: []byte(`{"status":"held"}`)}
		if i < docs {
			plain = append(plain, patch)
		} else {
			patch.IfMatch = "*"
			conditional = append(conditional, patch)
		}
	}
	cost := func(n *swarm.Node, edits []api.Edit) float64 {
		_, before := n.Traffic()
		_, err := n.Client.Batch(f.ctx, edits)
		f.must(err)
		f.must(swarm.Settle(f.ctx, nodes))
		_, after := n.Traffic()
		return float64(after-before) / float64(len(edits))
	}
	whole, patched, claimed := cost(nodes[0], create), cost(nodes[1], plain), cost(nodes[1], conditional)
	t.Logf("bytes sent for each: document %.0f, plain patch %.1f, conditional patch %.1f", whole, patched, claimed)
	if claimed > whole/20 {
		t.Errorf("a conditional patch of one field in %d took %.0f bytes, and the document %.0f", fields, claimed, whole)
	}
}

// Two depots claim one field in batches while apart. The loser then crashes,
// misses two epochs, and sends its batch again after rejoining.
func TestALostClaimAndItsReceiptSurviveACrashAndARejoin(t *testing.T) {
	f := newFleet(t, 3)
	nodes := f.Nodes()
	winner, loser := nodes[0], nodes[2]
	created, err := winner.Client.Put(f.ctx, "crane/7", map[string]any{"holder": nil, "bay": 4})
	f.must(err)
	f.must(swarm.Converge(f.ctx, nodes))
	claim := func(n *swarm.Node, bids string) (api.Receipt, error) {
		return n.Client.Batch(f.ctx, []api.Edit{
			{Op: api.Patch, Key: "crane/7", Doc: fmt.Appendf(nil, `{"holder":%q}`, n.Name), IfMatch: api.Matching(created.Version)},
			{Op: api.Increment, Key: "tally", Doc: []byte(`{"bids":` + bids + `}`)},
		}, client.IdempotencyKey("bid"))
	}

	f.isolate(loser)
	first, err := claim(loser, "1")
	f.must(err)
	_, err = claim(winner, "1")
	f.must(err)
	f.compact(nodes[:2]...)
	f.compact(nodes[:2]...)
	for range 2 { // before the rejoin, and after
		loser.Kill()
		f.must(loser.Start(f.ctx))
		f.Heal(loser)
		f.must(swarm.Converge(f.ctx, nodes))
		if again, err := claim(loser, "1"); err != nil || again.Change != first.Change {
			t.Errorf("sent again, it gave %v, %v; at first %v", again, err, first)
		}
		if _, err := claim(loser, "2"); api.CodeOf(err) != api.CodeIdempotencyMismatch {
			t.Errorf("the same key with another body gave %v", err)
		}
		f.compact(nodes...)
	}

	for _, n := range nodes {
		crane, _, err := n.Client.Get(f.ctx, "crane/7")
		f.must(err)
		tally, _, err := n.Client.Get(f.ctx, "tally")
		f.must(err)
		held, err := n.Client.QuarantinePage(f.ctx, api.Query{Prefix: "crane/"})
		f.must(err)
		got := fmt.Sprintf("%s final=%t %s", crane.Doc, crane.Final, tally.Doc)
		for _, e := range held.Entries {
			got += fmt.Sprintf(" %s %s %s final=%t", e.Reason, e.Node, e.Doc, e.Final)
		}
		// The loser's increment fell with its batch.
		const want = `{"bay":4,"holder":"depot-1"} final=true {"bids":1} lost-claim depot-3 {"holder":"depot-3"} final=true`
		if got != want {
			t.Errorf("%s shows %s\nwant %s", n.Name, got, want)
		}
		for _, prefix := range []string{"berth/", "crane/70"} {
			if other, err := n.Client.QuarantinePage(f.ctx, api.Query{Prefix: prefix}); err != nil || len(other.Entries) > 0 {
				t.Errorf("under %s: %v, %v", prefix, other.Entries, err)
			}
		}
	}
}
