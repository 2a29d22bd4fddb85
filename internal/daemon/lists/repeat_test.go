package lists_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestADiscardThatIsSentAgainTakesEffectOnce(t *testing.T) {
	s, ctx, once := newSwarm(t), t.Context(), client.IdempotencyKey("once")
	held := segment.Value{Key: "k", Field: "/status", Value: `"held"`, Change: nodetest.Change(1, 1), Time: 1}
	nodetest.Supersede(s, s.gamma.Node, held)
	id := s.awaitListed(s.gamma, 1)[0].ID
	s.must(s.gamma.Client.Discard(ctx, id, once))
	s.must(s.gamma.Client.Discard(ctx, id, once))
	s.converge()
	s.must(s.alpha.Client.Compact(ctx))
	s.gamma.Stop()
	s.gamma.Start()
	s.must(s.gamma.Client.Discard(ctx, id, once))
	if _, err := s.gamma.Client.Discard(ctx, id); api.CodeOf(err) != api.CodeNotFound {
		t.Errorf("a discard with another key got %v", err)
	}

	held.Change, held.Time = nodetest.Change(1, 2), 2
	nodetest.Supersede(s, s.gamma.Node, held)
	s.awaitListed(s.gamma, 1)
	s.must(s.gamma.Client.Discard(ctx, id, once))
	s.awaitListed(s.gamma, 1) // the value has lost anew
}

func TestAKeySettlesOnlyOneSupersededValue(t *testing.T) {
	s, ctx := newSwarm(t), t.Context()
	s.list("k/", 3)
	entries, node := s.awaitListed(s.gamma, 3), s.gamma.Client
	s.must(node.Retry(ctx, entries[0].ID, client.IdempotencyKey("retry")))
	s.must(node.Discard(ctx, entries[1].ID, client.IdempotencyKey("discard")))
	s.patch(s.gamma, "other", `{}`, client.IdempotencyKey("patch"))
	for _, key := range []string{"retry", "discard", "patch"} {
		_, retry := node.Retry(ctx, entries[2].ID, client.IdempotencyKey(key))
		_, discard := node.Discard(ctx, entries[2].ID, client.IdempotencyKey(key))
		_, write := node.Delete(ctx, "other", client.IdempotencyKey(key))
		for _, err := range []error{retry, discard, write} {
			if api.CodeOf(err) != api.CodeIdempotencyMismatch {
				t.Fatalf("with the key of a %s: %v; %v; %v", key, retry, discard, write)
			}
		}
	}
	s.awaitListed(s.gamma, 1)
}
