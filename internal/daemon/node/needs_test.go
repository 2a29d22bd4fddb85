package node_test

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/front"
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
	write(api.Edit{Op: api.Patch, Key: "lock", Doc: []byte(`{"n":1}`), IfMatch: claim.Version}, api.Edit{Op: api.Put, Key: "job", Doc: []byte(`{"state":"held"}`)})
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
