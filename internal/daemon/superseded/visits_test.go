package superseded

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestAConfirmationAsksItsKeepersDespiteABacklog(t *testing.T) {
	k := &keeperVisits{List: &List{cfg: Config{Name: "bergen", CopyEvery: time.Hour}}, visitedAt: time.Now()}
	k.node.SendingBacklog = func(context.Context) bool { return true }
	s := state{ID: "edition", Keepers: []string{"oslo"}, Serial: 5, Spooled: 5, Sent: 5}
	sv := survey{members: map[string]api.Member{"oslo": {InTouch: true}}, settings: map[string]string{"bergen edition oslo": "5"}}
	if k.due(t.Context(), sv, s) {
		t.Error("it does not let the backlog go first, though nobody waits")
	}
	if sv.since, _ = k.heard.doubt(); !k.due(t.Context(), sv, s) {
		t.Error("a mere question waits for the backlog")
	}
	if s.Serial, s.Spooled = 6, 6; k.due(t.Context(), sv, s) {
		t.Error("values go ahead of the backlog")
	}
}
