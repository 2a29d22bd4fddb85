package derived_test

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// Every scan at the node waits while a page is made.
func TestACostlySelectorEndsItsPageEarlyAndMissesNothing(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	d.fill(100, func(int) string { return `{"note":"` + strings.Repeat("lorem ipsum ", 100) + `"}` })
	q := api.Search{Prefix: "m/", Where: []byte(`{"note":{"$regex":"(#.?){1000}|m $"}}`), Limit: api.MaxPageLimit}
	for found, pages := 0, 1; ; pages++ {
		page, err := d.Node.Query(t.Context(), q)
		d.must(nil, err)
		if found += len(page.Docs); page.Next != nil {
			q.After = *page.Next
			continue
		}
		if found != 100 || pages < 5 {
			t.Errorf("found %d documents in %d pages", found, pages)
		}
		return
	}
}
