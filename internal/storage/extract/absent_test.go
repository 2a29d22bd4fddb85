package extract

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

func TestALeafVouchesOnlyForADeleteThatItHasBeenSent(t *testing.T) {
	depot, leaf := story(t)
	check(depot.write(put("in/deleted", `{}`)))
	check(leaf.pull(depot))
	check(depot.write(api.Edit{Op: api.Delete, Key: "in/deleted"}))
	check(leaf.pull(depot))
	leaf.look(func(v *view.View) {
		for key, want := range map[string]bool{"in/deleted": false, "in/dropped": true, "@home/a/dropped": true} {
			if got := v.MayReturn(key); got != want {
				t.Errorf("%s may return: %v", key, got)
			}
		}
	})
}
