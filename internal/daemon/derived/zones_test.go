package derived_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAFeedHasAGrantWhoseCopyAnEpochHasDropped(t *testing.T) {
	t.Parallel()
	home, beta, _ := nodetest.Three(t)
	d, ctx := newDepot(t, beta), t.Context()
	const crane = "@home/alpha/crane"
	d.must(home.Client.OpenHome(ctx, "alpha"))
	d.must(home.Node.Write(ctx, []api.Edit{{Op: api.Put, Key: crane, Doc: []byte(`{}`)}}, ""))
	nodetest.Converge(t, home, beta)
	home.Stop()
	d.must(beta.Node.Front.Write(ctx, []api.Edit{{Op: api.Delete, Key: crane}}, "")) // as an older release would
	for range 2 {
		nodetest.Eventually(t, "an epoch follows", func() bool { _, err := beta.Node.Compact(ctx); return err == nil })
	}
	if page, err := beta.Node.Changes(ctx, api.Query{Prefix: crane, Limit: 10}); err != nil || len(page.Changes) != 1 {
		t.Errorf("the feed has %+v: %v", page, err)
	}
}
