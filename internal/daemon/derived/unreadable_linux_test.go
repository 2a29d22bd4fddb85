package derived_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAFeedIsBuiltAgainIfTheDiskWillNotReadIt(t *testing.T) {
	d := newDepot(t, nodetest.Found(t))
	d.fill(3, func(int) string { return `{}` })
	feedWorks := func() bool {
		page, err := d.Client.Changes(t.Context(), "m/", "", 0)
		return err == nil && len(page.Changes) == 3
	}
	nodetest.Eventually(t, "the feed has every document", feedWorks)
	d.Stop()
	d.Start()
	nodetest.Eventually(t, "the database is open, and its log has become a table", feedWorks)
	d.Stop()
	tables, _ := filepath.Glob(filepath.Join(d.DataDir(), "derived", "*.ldb"))
	nodetest.MakeUnreadable(t, tables[0])
	d.Start()
	nodetest.Eventually(t, "the feed has every document again", feedWorks)
	status, err := d.Client.Status(t.Context())
	if err != nil || !slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.Contains(alarm, "change feeds") }) {
		t.Errorf("the alarms are %q, %v", status.Alarms, err)
	}
}
