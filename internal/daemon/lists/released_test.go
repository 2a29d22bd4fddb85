package lists_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAReleasedClaimIsNamedByItsDepotsReadsAndFoundAtAnyNode(t *testing.T) {
	s := newSwarm(t)
	s.patch(s.alpha, "berth", `{"ship":2}`)
	lists := s.gamma.Node.Lists().Aside
	s.must(nil, lists.Add(lists.Own(api.ReasonReleased), []segment.Value{{Key: "berth", Value: `{"ship":1}`, Keep: lists.KeepFor}}))
	s.converge()
	var entry api.QuarantineEntry
	nodetest.Eventually(s, "another depot lists it", func() bool {
		for found := range s.beta.Client.QuarantineWhere(s.Context(), client.QuarantineFilter{Reason: api.ReasonReleased, Node: "gamma"}) {
			entry = found
		}
		return string(entry.Doc) == `{"ship":1}`
	})
	namedAt := func(d *nodetest.Depot) []string {
		doc, _, err := d.Client.Get(s.Context(), "berth")
		s.must(nil, err)
		return doc.Quarantined
	}
	if own, others := namedAt(s.gamma), namedAt(s.alpha); !slices.Equal(own, []string{entry.ID}) || len(others) > 0 {
		t.Errorf("a read names %q at its depot, and %q at another", own, others)
	}
	if _, err := s.beta.Client.Retry(s.Context(), entry.ID); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("a retry gives %v", err)
	}
	s.must(s.beta.Client.Discard(s.Context(), entry.ID))
	nodetest.Eventually(s, "its depot's reads no longer name it", func() bool { return len(namedAt(s.gamma)) == 0 })
}

func TestAWatchHearsOfAReleasedClaimThatAnotherDepotListsAndOfItsDiscard(t *testing.T) {
	s := newSwarm(t)
	s.patch(s.alpha, "berth", `{"ship":2}`)
	s.converge()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	added, discarded := false, false
	for _, err := range s.gamma.Client.Watch(ctx, client.WatchOptions{Prefix: "berth"}) {
		s.must(nil, err)
		doc, _, err := s.gamma.Client.Get(ctx, "berth")
		switch s.must(nil, err); {
		case !added:
			lists := s.alpha.Node.Lists().Aside
			added = true
			s.must(nil, lists.Add(s.gamma.Node.Lists().Aside.Own(api.ReasonReleased), []segment.Value{{Key: "berth", Value: `{"ship":1}`, Keep: lists.KeepFor}}))
		case len(doc.Quarantined) > 0 && !discarded:
			discarded = true
			s.must(s.gamma.Client.Discard(ctx, doc.Quarantined[0]))
		case len(doc.Quarantined) == 0 && discarded:
			return
		}
	}
	t.Errorf("the watch has ended, and the claim was discarded: %v", discarded)
}
