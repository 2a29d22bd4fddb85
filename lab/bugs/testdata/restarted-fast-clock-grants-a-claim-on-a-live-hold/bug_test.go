package node_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// No link is cut, and only c writes. The second claim comes as soon as c has started. The right clock is the control.
func TestBugARestartedDepotGrantsNoClaimOnItsLiveHold(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			c := newSwarm(t, 3)[2]
			claim := func(doc string) error {
				_, err := c.Write(t.Context(), []api.Edit{{Op: api.Put, Key: "crane", Doc: []byte(doc), IfAbsent: true, TTL: "10m"}}, "")
				return err
			}
			must(t, claim(`{"by":"Ada"}`))
			c.stop()
			c.cfg.Wall = func() time.Time { return time.Now().Add(skew) }
			c.start()
			if err := claim(`{"by":"Bea"}`); api.CodeOf(err) != api.CodePreconditionFailed {
				t.Errorf("with its clock off by %v, a claim on its own live hold was answered: %v", skew, err)
			}
			c.has("crane", `{"by":"Ada"}`)
		})
	}
}
