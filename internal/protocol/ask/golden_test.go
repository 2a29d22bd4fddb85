package ask

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// A depot is handed a request for its neighbour, and passes the answer back.
func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(t *testing.T, file *golden.File, _ host.Version) {
		s := newRing(t, 3)
		s.Alter = func(from, to *simnet.Node, f host.Frame) host.Frame {
			file.Add(from.Name+" to "+to.Name, f.Body)
			return f
		}
		first := s.Members[0].protocol
		if err := first.Receive(first.routes.direct("depot-2"), []byte("\x03request-\x07depot-1\x05hello")); err != nil {
			t.Fatal(err)
		}
		s.Run(5 * time.Second)
	})
}
