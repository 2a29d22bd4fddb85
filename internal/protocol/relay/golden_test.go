package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// TestGoldenFrames pins the first frame of each kind that two nodes exchange.
// Reports carry times, so changing a timer may change this file without changing the format.
func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(t *testing.T, frames *golden.File, version host.Version) {
		s := newSwarm(t, 1, 2, simnet.Path{}, sizes{TailBytes: 512, SmallGap: 2})
		for _, n := range s.nodes {
			n.NewestVersion = version
		}
		seen := map[byte]bool{}
		s.Alter = func(_, _ *simnet.Node, f host.Frame) host.Frame {
			if kind := f.Body[0]; !seen[kind] {
				seen[kind] = true
				frames.Add(fmt.Sprint("kind ", kind), f.Body)
			}
			return f
		}
		for range 100 {
			s.nodes[0].write()
		}
		s.nodes[0].join(s.nodes[1])
		s.await(s.nodes, time.Minute)
		s.nodes[0].write()
		s.await(s.nodes, time.Minute)
	})
}

func TestGoldenFramesOfAStraggler(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.Path{}, sizes{})
	ahead, behind := s.nodes[0], s.nodes[1]
	behind.join(ahead)
	s.Run(time.Second)
	var frames golden.File
	s.Alter = func(_, _ *simnet.Node, f host.Frame) host.Frame {
		if kind := f.Body[0]; f.Topic == host.TopicRelay && kind >= frameStraggling {
			frames.Add(fmt.Sprint("kind ", kind), f.Body)
		}
		return f
	}
	behind.SetStraggling(true)
	s.Run(time.Second)
	cut := clock.Vector{ahead.writer: 1}
	ahead.swap(2, cut) // and keeps nothing
	s.AwaitThat("it is refused", 5*time.Second, func() bool { return !behind.SeekRemainder(epochOf(2), cut) })
	frames.CheckProtocol(t, "straggler", host.Version12)
}
