package leafsim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestBugAPutLeavesALostCounterAlone(t *testing.T) {
	const key, put = "in/berth", `{"moves":5,"state":"moored"}`
	s, ship := withPartialShip(t, 0, in, in)
	port := s.hubs[0]
	port.write(api.Put, key, `{}`)
	s.converge()
	s.Partition(simnet.Machines(port), simnet.Machines(s.hubs[1:]...))
	port.write(api.Increment, key, `{"moves":5}`)
	port.write(api.Put, "in/last", `{}`)
	s.awaitKey(ship, "in/last", 2*time.Second)
	ship.write(api.Put, key, put)
	port.stop(false)
	if s.Run(2 * time.Minute); string(ship.get(key).Doc) != put {
		t.Errorf("the put has become %s", ship.get(key).Doc)
	}
}
