package node_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// The clock is set back, but not as far as the epoch's time.
func TestANodeRemembersWhenItLastRan(t *testing.T) {
	d := newSwarm(t, 1)[0]
	restart := func(ahead time.Duration) error {
		d.stop()
		d.cfg.Wall = func() time.Time { return time.Now().Add(ahead) }
		d.start()
		_, err := d.Write(t.Context(), []api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "1h"}}, "")
		return err
	}
	must(t, restart(3*time.Hour))
	for range 2 { // a start with a wrong clock must not make it forget
		if err := restart(time.Hour); api.CodeOf(err) != api.CodeUnavailable {
			t.Fatalf("with its clock set back by two hours, a write with a ttl is answered: %v", err)
		}
	}
	must(t, restart(4*time.Hour))
}
