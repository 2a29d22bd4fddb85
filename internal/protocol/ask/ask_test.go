package ask

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

type depot struct {
	*simnet.Node
	protocol *Ask
	uplink   *uplink.Uplink
	frames   int
}

func (d *depot) Tick()                              { d.uplink.Tick(); d.protocol.Tick(); d.uplink.Serve() }
func (d *depot) LinkUp(link host.Link, p host.Peer) { d.protocol.SetNeighbour(link, p.Name) }
func (d *depot) LinkDown(link host.Link)            { d.protocol.DropNeighbour(link) }

func (d *depot) Receive(link host.Link, f host.Frame) {
	d.frames++
	if err := d.protocol.Receive(link, f.Body); err != nil {
		panic(err)
	}
}

type swarm struct{ *simnet.Swarm[*depot] }

// newRing links each depot to the next, so that there are just two ways to any other.
func newRing(t simnet.Tester, size int) swarm {
	s := swarm{simnet.NewSwarm[*depot](t, 1, simnet.Config{Path: simnet.LEO})}
	for i := range size {
		name := fmt.Sprint("depot-", i)
		d := &depot{Node: s.AddNode(name, name)}
		d.uplink = uplink.New(d.Node, 0)
		d.protocol = New(d.Node, Config{Name: name, Uplink: d.uplink, Answer: func(_ context.Context, request []byte) []byte {
			return fmt.Appendf(nil, "%s heard %s", name, request)
		}})
		d.Start(d)
		s.Members = append(s.Members, d)
	}
	for i, d := range s.Members {
		s.Link(d, s.Members[(i+1)%size])
	}
	s.Run(5 * time.Second)
	return s
}

func (s swarm) ask(depot string) (answer string, err error) {
	ended := false
	s.Members[0].protocol.Ask(depot, []byte("hello"), 20*time.Second, func(b []byte, failure error) {
		answer = string(b)
		err = failure
		ended = true
	})
	s.AwaitThat("the call ends", time.Minute, func() bool { return ended })
	return answer, err
}

func TestRouteIsFoundKeptAndMended(t *testing.T) {
	s := newRing(t, 12)
	wantAnswer := func() {
		t.Helper()
		if answer, err := s.ask("depot-3"); answer != "depot-3 heard hello" || err != nil {
			t.Fatalf("got %q, %v", answer, err)
		}
	}
	wantAnswer()
	s.Run(5 * time.Second)
	bystander := s.Members[8]
	before := bystander.frames
	wantAnswer()
	if bystander.frames != before {
		t.Error("the second request did not follow the first one's route")
	}
	s.CutOff(s.Members[2]) // silently, so that the route still looks sound
	wantAnswer()
	if _, err := s.ask("depot-2"); !errors.Is(err, ErrNoAnswer) {
		t.Errorf("a depot that is cut off gave %v", err)
	}
	s.Run(2 * passageLife)
	if left := len(bystander.protocol.passed); left > 0 {
		t.Errorf("%d requests are still remembered", left)
	}
}

// Each depot of a large swarm keeps calling one that is dead, and one that lives.
func TestCallsToDeadDepotsDoNotSwampTheSwarm(t *testing.T) {
	const size, dead, lasts = 200, 20, time.Minute
	s := newRing(t, size)
	for i, d := range s.Members {
		s.Link(d, s.Members[(i+14)%size])
		d.protocol.routes.toward = func(name string) host.Link {
			to := slices.IndexFunc(s.Members, func(m *depot) bool { return m.Name == name })
			step := 1
			if to < 0 {
				return 0
			} else if (to-i+size)%size >= 14 {
				step = 14
			}
			return d.protocol.routes.direct(s.Members[(i+step)%size].Name)
		}
	}
	s.Run(5 * time.Second)
	failed, answered := 0, 0
	for round := range int(lasts / (20 * time.Second)) {
		for i, d := range s.Members {
			d.protocol.Ask(fmt.Sprint("gone-", i%dead), []byte("hello"), 20*time.Second, func([]byte, error) {})
			d.protocol.Ask(s.Members[(i+30+round)%size].Name, []byte("hello"), 20*time.Second, func(_ []byte, err error) {
				if answered++; err != nil {
					failed++
				}
			})
			s.Run(20 * time.Second / size)
		}
	}
	s.Run(20 * time.Second)
	if failed > 0 || answered != 3*size {
		t.Errorf("%d of %d calls to living depots failed", failed, answered)
	}
	// A search is three frames for each node. With one every three seconds for each call, that makes 14,000.
	if frames := s.Members[0].frames; frames > 4500 {
		t.Errorf("a node received %d frames", frames)
	}
}

func TestASlowNeighbourIsAskedAgainWithNoFlood(t *testing.T) {
	s := newRing(t, 6)
	s.Members[1].protocol.short.serving = maxServing
	if _, err := s.ask("depot-1"); !errors.Is(err, ErrNoAnswer) {
		t.Fatal(err)
	}
	if asked, bystander := s.Members[1].frames, s.Members[3].frames; asked < 3 || bystander > 0 {
		t.Errorf("the neighbour was asked %d times, and a bystander received %d frames", asked, bystander)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte("\x03request-\x07depot-0\x01x"))
	f.Add([]byte("\x04request-\x01x"))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := newRing(t, 3)
		first := s.Members[0].protocol
		_ = first.Receive(first.routes.neighbours[0].link, body)
		s.Run(time.Second)
	})
}
