package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// No link is cut, and only c writes. The second claim comes before c has heard a neighbour's time. The right clock is the control.
func TestBugARestartedDepotGrantsNoClaimOnItsLiveHold(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour} {
		c := newSwarm(t, "a", "b", "c")[2]
		claim := func(doc string) error {
			_, err := c.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: "crane", Doc: []byte(doc), IfAbsent: true, TTL: "10m"}}, "")
			return err
		}
		c.world.Run(10 * time.Second)
		must(t, claim(`{"by":"Ada"}`))
		c.world.Run(time.Second)
		c.node.Crash()
		c.skew = skew
		c.start()
		granted := claim(`{"by":"Bea"}`) == nil

		c.world.Run(time.Minute)
		doc, _, err := c.Front().Get(t.Context(), "crane")
		must(t, err)
		if string(doc.Doc) != `{"by":"Ada"}` {
			t.Fatalf("the hold is now %s", doc.Doc)
		}
		if granted && len(doc.Quarantined) > 0 {
			t.Errorf("with its clock off by %v, a claim on its own live hold was acknowledged, and then listed", skew)
		} else if granted {
			t.Errorf("with its clock off by %v, an acknowledged claim is lost", skew)
		}
	}
}
