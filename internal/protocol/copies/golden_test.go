package copies

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The middle one of three depots is asked a question, and passes it on.
func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(t *testing.T, file *golden.File, version host.Version) {
		s := newSwarm(t, 3)
		for _, n := range s.Members {
			n.NewestVersion = version
		}
		s.Link(s.Members[0], s.Members[1])
		s.Run(time.Second)
		s.Link(s.Members[1], s.Members[2])
		s.Run(time.Second)
		s.Alter = func(from, to *simnet.Node, f host.Frame) host.Frame {
			file.Add(from.Name+" to "+to.Name, f.Body)
			return f
		}
		middle := s.Members[1].protocol
		question := append(Needs{Epoch: 1, Changes: []clock.Dot{change}}.append([]byte("\x01question")), 2)
		if err := middle.Receive(middle.neighbours[0], question); err != nil {
			t.Fatal(err)
		}
		s.Run(5 * time.Second)
	})
}
