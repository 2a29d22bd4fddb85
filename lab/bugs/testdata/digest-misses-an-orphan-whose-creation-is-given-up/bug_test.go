package sim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestBugADigestFollowsAnOrphan(t *testing.T) {
	script(t, func(s *swarm) {
		const key = contested + "new"
		a, b, c := s.orphan(api.Edit{Op: api.Put, Key: key, Doc: []byte(`{}`)}, api.Edit{Op: api.Patch, Key: key, Doc: []byte(`{"a":"v2"}`)})
		c.mustListOrphan(`{"a":"v2"}`)
		creation := a.disk.writes[len(a.disk.writes)-1]
		a.writeNotes(1)
		s.destroy(b)
		a.stop(true, forGood)
		s.erase(a, creation, true)
		a.start()
		s.world.Heal()
		s.world.RunUntil(func() bool {
			c.observe()
			c.digest()
			return false
		}, time.Minute)
	})
}
