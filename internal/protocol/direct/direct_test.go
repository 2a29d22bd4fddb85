package direct

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const bytesPerSec = 100_000

// echo is a node that answers each request with itself.
type echo struct {
	*Direct
	node *simnet.Node
}

func newEcho(world *simnet.World, name string) echo {
	n := world.AddNode(name, name+":7300")
	e := echo{New(n, host.TopicHomecoming, name, uplink.New(n, bytesPerSec), func(request string, answer func([]byte)) { answer([]byte(request)) }), n}
	n.Start(e)
	return e
}

func (e echo) Tick() {
	e.uplink.Tick()
	e.Direct.Tick()
	e.uplink.Serve()
}

func (e echo) LinkUp(link host.Link, peer host.Peer) {
	if peer.Dialled {
		e.Direct.LinkUp(link, peer)
	} else {
		e.Welcome(link)
	}
}

func (e echo) Receive(link host.Link, f host.Frame) {
	if err := e.Direct.Receive(link, f.Body); err != nil {
		panic(err)
	}
}

func TestRequests(t *testing.T) {
	large := strings.Repeat("0123456789", bytesPerSec) // ten seconds' worth, which is longer than a link may be silent
	for name, c := range map[string]struct {
		to       Depot
		request  string
		paused   bool
		want     error
		from, by time.Duration
	}{
		"large ones keep to the uplink": {Depot{"b", "b:7300"}, large, false, nil, 19 * time.Second, 30 * time.Second},
		"to itself":                     {Depot{"a", "nowhere"}, large, false, nil, 0, time.Second},
		"another depot has the address": {Depot{"c", "b:7300"}, "x", false, ErrUnreachable, 0, time.Second},
		"the depot goes silent":         {Depot{"b", "b:7300"}, "x", true, ErrUnreachable, silentFor, silentFor + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			world := simnet.NewWorld(1, simnet.Config{Path: simnet.LEO})
			a, b := newEcho(world, "a"), newEcho(world, "b")
			if c.paused {
				b.node.Pause()
			}
			ends := 0
			a.Ask(c.to, []byte(c.request), func(answer string, err error) {
				if ends++; !errors.Is(err, c.want) || err == nil && answer != c.request || world.Elapsed() < c.from || world.Elapsed() > c.by {
					t.Errorf("%d bytes came after %v: %v", len(answer), world.Elapsed(), err)
				}
			})
			world.Run(2 * idleFor)
			if ends != 1 || a.node.Links() > 0 || a.partialBytes+b.partialBytes != 0 {
				t.Errorf("it ended %d times, and left %d links and %d bytes", ends, a.node.Links(), a.partialBytes+b.partialBytes)
			}
		})
	}
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{frameMore, 1, 'a'}, []byte{frameLast, 'b'})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		e := newEcho(simnet.NewWorld(1, simnet.Config{}), "a")
		e.Welcome(1)
		_, _ = e.Direct.Receive(1, first), e.Direct.Receive(1, second)
		if e.LinkDown(1); e.partialBytes != 0 {
			t.Errorf("%d bytes are still counted", e.partialBytes)
		}
	})
}

func TestLargeRequestsNeitherDelayASmallOneNorFailOneAnother(t *testing.T) {
	world := simnet.NewWorld(1, simnet.Config{Path: simnet.LEO})
	a, answered := newEcho(world, "a"), map[string]time.Duration{}
	for i, bytes := range []int{15 * bytesPerSec, 15 * bytesPerSec, 5000} {
		to := newEcho(world, string(rune('b'+i))).node
		a.Ask(Depot{to.Name, to.Addr}, make([]byte, bytes), func(_ string, err error) {
			if answered[to.Name] = world.Elapsed(); err != nil {
				t.Errorf("%s: %v", to.Name, err)
			}
		})
		world.Run(time.Second)
	}
	if world.Run(time.Minute); len(answered) != 3 || answered["d"] > 4*time.Second {
		t.Errorf("the answers came at %v", answered)
	}
}
