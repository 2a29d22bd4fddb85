package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Of two clocks, nothing says which is wrong.
func TestBugASmallClockErrorShortensNoTimeToLive(t *testing.T) {
	s := newSwarm(t, "a", "c")
	a, c := s[0], s[1]
	c.skew = -5 * time.Second
	a.world.Run(10 * time.Second)
	_, err := c.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: "pass", Doc: []byte(`{}`), TTL: "4s"}}, "")
	must(t, err)
	a.world.Run(time.Second)
	if _, _, err := a.Front().Get(t.Context(), "pass"); err != nil {
		t.Errorf("a pass for 4 s is absent before its deadline: %v", err)
	}
}
