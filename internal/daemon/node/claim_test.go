package node_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAClaimThatLosesLeavesSupersededValuesListed(t *testing.T) {
	depots := newSwarm(t, 2)
	a, b := depots[0], depots[1]
	// apart has each depot write while the other is stopped.
	apart := func(first, second *depot, write func(*depot)) {
		second.stop()
		write(first)
		first.stop()
		write(second.start())
		converge(first.start(), second)
	}
	listed := func() int {
		page, err := a.Quarantine(t.Context(), api.Query{Reason: api.ReasonSuperseded, Limit: 10})
		must(t, err)
		return len(page.Entries)
	}
	a.write(api.Put, "crane", `{}`)
	converge(a, b)
	apart(a, b, func(d *depot) {
		d.write(api.Patch, "crane", map[*depot]string{a: `{"state":"unsafe"}`, b: `{"state":"held"}`}[d])
	})
	vouch(a, b)
	nodetest.Eventually(t, "the beaten value is on its depot's list", func() bool { return listed() == 1 })

	apart(b, a, func(d *depot) {
		edit := api.Edit{Op: api.Delete, Key: "crane", IfMatch: "*"}
		if d == b {
			edit.Op, edit.Doc = api.Patch, []byte(`{"bay":2}`)
		}
		_, err := d.Write(t.Context(), []api.Edit{edit}, "")
		must(t, err)
	})
	a.has("crane", `{"bay":2,"state":"held"}`)
	if n := listed(); n != 1 {
		t.Errorf("%d superseded values are listed, though the delete lost", n)
	}
}
