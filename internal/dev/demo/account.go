package demo

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// fields has those of all the story's documents.
type fields struct {
	Slot, Status string
	Moves, Berth int
}

func read(ctx context.Context, n *swarm.Node, key string) (f fields, doc api.Doc, view api.View, err error) {
	doc, view, err = n.Client.Get(ctx, key)
	if err != nil {
		return f, doc, view, fmt.Errorf("read %s at %s: %w", key, n.Name, err)
	}
	return f, doc, view, json.Unmarshal(doc.Doc, &f)
}

// stacked checks that a node shows the ith move.
func stacked(ctx context.Context, n *swarm.Node, i int) (api.View, error) {
	f, _, view, err := read(ctx, n, container(i))
	if err == nil && f.Slot != fmt.Sprint("stack-", i) {
		err = fmt.Errorf("%s shows %s in slot %q, though it was stacked", n.Name, container(i), f.Slot)
	}
	return view, err
}

// account checks one node. The digests are equal, so that speaks for all.
func (s *story) account(ctx context.Context) error {
	s.say("6. Check every write, at %s.", s.home.Name)
	for i := range s.moves {
		if _, err := stacked(ctx, s.home, i); err != nil {
			return err
		}
	}
	yard, _, _, err := read(ctx, s.home, "yard")
	if err != nil {
		return err
	}
	if yard.Moves != s.moves {
		return fmt.Errorf("the counter says %d after %d moves", yard.Moves, s.moves)
	}
	s.say("   Kept:        all %d moves, and the counter says %d.", s.moves, yard.Moves)

	crane, doc, _, err := read(ctx, s.home, "crane/7")
	if err != nil {
		return err
	}
	lost := doc.Conflicts["/status"]
	if crane.Status != "repairs" || len(lost) != 1 || string(lost[0].Value) != `"loading"` {
		return fmt.Errorf("crane/7 is %s with conflicts %s", doc.Doc, doc.Conflicts)
	}
	s.say("   In conflict: crane/7 shows the later %q, and lists %s's %s.", crane.Status, lost[0].Node, lost[0].Value)
	return s.accountQuarantine(ctx)
}

func (s *story) accountQuarantine(ctx context.Context) error {
	if _, _, err := s.home.Client.Get(ctx, "booking/42"); api.CodeOf(err) != api.CodeNotFound {
		return fmt.Errorf("booking/42 was deleted, but reading it gives: %v", err)
	}
	page, err := s.home.Client.QuarantinePage(ctx, api.Query{})
	if err != nil {
		return err
	}
	var held fields
	if len(page.Entries) != 1 || json.Unmarshal(page.Entries[0].Doc, &held) != nil || held.Berth != 9 {
		return fmt.Errorf("the quarantine should hold just the new berth, but holds %+v", page.Entries)
	}
	e := page.Entries[0]
	s.say("   Quarantined: %s's %s for %s, which stays %s. Nothing else.", e.Node, e.Doc, e.Key, e.Reason)
	s.say("                To bring it back: curl -X POST %s/v1/quarantine/%s/retry", s.home.URL, e.ID)
	return nil
}
