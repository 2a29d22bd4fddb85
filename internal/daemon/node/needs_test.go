package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The put rests on a batch, which rests on a claim of another key. Each was made in another start.
func TestACopyMustHaveWhatAnEarlierStartsWriteRestsOn(t *testing.T) {
	a := newSwarm(t, 1)[0]
	write := func(edits ...api.Edit) api.Receipt {
		a.stop()
		receipt, err := a.start().Write(t.Context(), edits, "")
		must(t, err)
		return receipt
	}
	claim := write(api.Edit{Op: api.Put, Key: "lock", Doc: []byte(`{}`), IfAbsent: true})
	write(api.Edit{Op: api.Patch, Key: "lock", Doc: []byte(`{"n":1}`), IfMatch: api.Matching(claim.Version)}, api.Edit{Op: api.Put, Key: "job", Doc: []byte(`{"state":"held"}`)})
	put := write(api.Edit{Op: api.Put, Key: "job", Doc: []byte(`{"state":"held","by":"ada"}`)})
	first, err := front.ParseChange(claim.Change)
	must(t, err)
	for name, change := range map[string]string{"?copies=": put.Change, "WAIT": ""} {
		needs, err := a.NeedsOf(change)
		must(t, err)
		if !slices.ContainsFunc(needs.Changes, func(d clock.Dot) bool { return d.Writer == first[0].Writer && d.Seq >= first[0].Seq }) {
			t.Errorf("%s asks only for %v, and not for %v", name, needs.Changes, first[0])
		}
	}
}

// The cause of a third depot's transaction has gone with that depot, so the transaction waits everywhere.
func TestATransactionThatWaitsEverywhereHoldsUpNoConfirmation(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	a.write(api.Put, "crane", `{}`)
	stopAll(s[:2])
	c.write(api.Put, "lock", `{}`)
	c.stop()
	_, err := c.start().Write(t.Context(), []api.Edit{{Op: api.Delete, Key: "lock", IfMatch: "*"}}, "")
	must(t, err)
	runs, err := c.Store().Runs(t.Context(), []clock.Dot{{Writer: c.Store().Writer()}})
	must(t, err)
	c.stop()
	must(t, a.start().Store().Apply(runs))
	a.stop()
	converge(a.start(), b.start())
	if a.Store().HasWhole(a.Store().Clock().Dots()) {
		t.Fatal("nothing waits")
	}
	if count, err := a.AwaitCopies(t.Context(), "", 2, time.Minute); count != 2 || !a.confirms(time.Minute) {
		t.Errorf("it counts %d copies of its writes (%v), or confirms no handover", count, err)
	}
}

// The list is on two disks of three, and so are the values that a sift has put there.
func TestAWriteWhoseValuesWereSiftedHasOnlyTheCopiesOfItsList(t *testing.T) {
	s := newSwarmWith(t, 3, aside.Options{Keepers: 1})
	before := store.WithWritesSince(t.Context(), time.Now())
	s[2].write(api.Put, "k", `{}`)
	s[2].listValues("k/", 3)
	s[2].keepers(s)
	if count, _ := s[2].AwaitCopies(before, "", 3, 4*time.Second); count > 2 {
		t.Errorf("%d copies are counted", count)
	}
	for want, client := range map[int]context.Context{2: before, 3: store.WithWritesSince(t.Context(), time.Now())} {
		if count, err := s[2].AwaitCopies(client, "", want, time.Minute); count != want {
			t.Errorf("%d copies are counted, and not %d: %v", count, want, err)
		}
	}
}
