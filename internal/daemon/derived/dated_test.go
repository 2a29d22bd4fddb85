package derived_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestADatedFeedNamesADocumentWhoseCreationAloneHasChanged(t *testing.T) {
	t.Parallel()
	d := newDepot(t, nodetest.Found(t))
	pull := func() (changes []api.Change) {
		for more := true; more; {
			page, err := d.Client.DatedChanges(t.Context(), "m/", d.cursor, api.MaxPageLimit)
			d.must(nil, err)
			changes, d.cursor, more = append(changes, page.Changes...), page.Next, page.More
		}
		return changes
	}
	d.put("m/hold", `{}`)
	first := pull()
	d.must(d.Client.Compact(t.Context()))
	if named := pull(); len(named) > 0 {
		t.Errorf("a compaction named %v", named)
	}
	d.must(d.Client.Delete(t.Context(), "m/hold"))
	d.put("m/hold", `{}`)
	if second := pull(); len(first) != 1 || len(second) != 1 || !second[0].Created.After(first[0].Created) {
		t.Errorf("it named %v, and then %v", first, second)
	}
}
