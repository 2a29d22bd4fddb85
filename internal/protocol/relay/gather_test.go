package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// modest is a line of four nodes, with that delay on each link. The first makes 600 changes a second.
func modest(t *testing.T, delay time.Duration) *swarm {
	s := line(t, 4, simnet.Path{Delay: delay}, sizes{})
	s.load(s.nodes[:1], 600)
	s.Run(5 * time.Second)
	return s
}

func TestAModestLoadTakesFewPacketsOnALongPath(t *testing.T) {
	s := modest(t, scriptDelay)
	packets := map[time.Duration]bool{} // frames that leave together share one
	s.Alter = func(from, to *simnet.Node, f host.Frame) host.Frame {
		if from == s.nodes[1].Node && to == s.nodes[2].Node {
			packets[s.Elapsed()] = true
		}
		return f
	}
	if s.Run(10 * time.Second); len(packets) > 42 {
		t.Errorf("a link carried %d packets in ten seconds", len(packets))
	}
}

func TestAShortPathIsNotHeldUp(t *testing.T) {
	s := modest(t, time.Millisecond)
	s.watchLag(s.nodes)
	if s.Run(5 * time.Second); s.lag(1) > 150*time.Millisecond {
		t.Errorf("three hops took up to %v", s.lag(1))
	}
}

func TestLoneAndAwaitedWritesDoNotWaitForCompany(t *testing.T) {
	const hop = scriptDelay + 2*host.TickEvery
	s := modest(t, scriptDelay)
	writer := s.nodes[1]
	reaches := func(n *node) func() bool {
		return func() bool { return n.clock[writer.writer] == writer.clock[writer.writer] }
	}
	writer.write()
	for range 10 {
		s.Run(loneAfter + 70*time.Millisecond)
		writer.write()
		s.AwaitThat("a lone write", hop, reaches(s.nodes[2]))

		writer.write()
		for _, n := range s.nodes {
			n.Hurry([]clock.Dot{{Writer: writer.writer, Seq: writer.clock[writer.writer]}})
		}
		s.AwaitThat("an awaited write", 2*hop, reaches(s.nodes[3]))
	}
}

func TestANewcomersLongGapDoesNotEndTheOthersStreams(t *testing.T) {
	s := newSwarm(t, 1, 4, simnet.Path{UplinkBytesPerSec: 50_000, Delay: scriptDelay}, sizes{})
	writer, newcomer := s.nodes[0], s.nodes[3]
	s.nodes[1].join(writer)
	s.nodes[2].join(writer)
	s.load(s.nodes[:1], 100)
	s.Run(time.Minute)
	writer.out.burst.runsUpTo = clock.Dot{Writer: writer.writer, Seq: 1} // it had a burst long ago
	newcomer.join(writer)
	s.Run(5 * time.Second)
	s.await(s.nodes, 5*time.Second)
	if runs := s.nodes[1].Stats().RunsIn + s.nodes[2].Stats().RunsIn; runs > 0 {
		t.Errorf("those that were level were sent %d runs", runs)
	}
}

func TestChangesThatALinkHeldUpAreNotHeldAgain(t *testing.T) {
	s := modest(t, scriptDelay)
	writer, middle, next := s.nodes[0].writer, s.nodes[1], s.nodes[2]
	s.load(s.nodes[1:2], 600)
	for i := range time.Duration(5) {
		s.CutOff(s.nodes[0])
		s.Run(time.Second + 50*i*time.Millisecond)
		had := middle.clock[writer]
		s.Heal()
		s.RunUntil(func() bool { return middle.clock[writer] > had }, time.Minute)
		if !s.RunUntil(func() bool { return next.clock[writer] > had }, scriptDelay+2*host.TickEvery) {
			t.Errorf("try %d: they waited for company", i)
		}
		s.Run(3 * time.Second)
	}
}
