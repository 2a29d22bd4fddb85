package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestAWrongClockDoesNotDecideWhenDocumentsExpire(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		s := newSwarm(t, "a", "b", "c")
		a, c := s[0], s[2]
		a.world.Run(5 * time.Second)
		hold := func(d *depot, key string) {
			_, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{}`), TTL: "20s"}}, "")
			must(t, err)
		}
		// No tick comes between a clock being set and the write that follows.
		hold(a, "right")
		c.skew = skew
		hold(c, "wrong")
		a.world.Run(5 * time.Second)
		c.skew = 0
		hold(c, "mended")
		c.skew = skew

		for _, want := range []bool{true, false} {
			a.world.Run(5 * time.Second)
			for _, d := range s {
				for _, key := range []string{"right", "wrong", "mended"} {
					if _, _, err := d.Front().Get(t.Context(), key); (err == nil) != want {
						t.Errorf("with c off by %v, should %s show %q? %v. It answered: %v", skew, d.node.Name, key, want, err)
					}
				}
			}
			a.world.Run(20 * time.Second)
		}
	}
}
