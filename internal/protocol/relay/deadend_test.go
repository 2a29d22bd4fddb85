package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The last node is getting one copy of a run through the middle one, which then loses its source.
func TestARunThatHasStoppedComingGivesWayToAWholeOne(t *testing.T) {
	s := newSwarm(t, 1, 5, simnet.Path{UplinkBytesPerSec: 1e6, Delay: scriptDelay}, sizes{})
	writer, packer, holder, middle, last := s.nodes[0], s.nodes[1], s.nodes[2], s.nodes[3], s.nodes[4]
	packer.clock[writer.writer] = writer.blob(100_000, 500_000).To
	packer.Reset()
	writer.edit(writer.depot)
	writer.Reset()
	holder.join(writer)
	s.await([]*node{holder}, 5*time.Second)

	middle.join(packer)
	last.join(middle)
	s.AwaitThat("the first piece", 5*time.Second, func() bool { return middle.Stats().RunBytesIn > 0 })
	packer.Crash()
	s.CutOff(packer)
	s.AwaitThat("its passing on", time.Second, func() bool { return last.Stats().RunBytesIn > 0 })
	last.join(holder)
	s.await([]*node{last}, 3*time.Second)
}

// besideASlowRun has a node wait for a run that comes a piece in several seconds. Two others, which it has yet to meet, hold the run's first change.
func besideASlowRun(t *testing.T) (s *swarm, waiting *node, holders []*node, first crdt.Span) {
	s = newSwarm(t, 1, 4, simnet.Path{Delay: scriptDelay}, sizes{})
	writer, waiting, holders := s.nodes[0], s.nodes[1], s.nodes[2:]
	writer.Path.UplinkBytesPerSec = 2000
	first = writer.edit(writer.depot)
	writer.blob(100_000, 2*shortcutRunBytes)
	writer.Reset()
	waiting.join(writer)
	s.Run(30 * time.Second)
	for _, holder := range holders {
		if err := holder.Take([]crdt.Span{first}); err != nil {
			t.Fatal(err)
		}
	}
	return s, waiting, holders, first
}

// Such a run soon stops shutting out its rivals, but is still being waited for.
func TestAShortcutIsTakenBesideARunThatHasTimedOut(t *testing.T) {
	s, waiting, holders, first := besideASlowRun(t)
	waiting.join(holders[0])
	s.AwaitThat("the change that a neighbour has", 2*time.Second, func() bool { return waiting.clock[first.Writer] == first.To })
}

func TestAShortcutThatFailsIsTriedAtAnotherNeighbour(t *testing.T) {
	s, waiting, holders, first := besideASlowRun(t)
	holders[0].Reset() // so its tail is empty
	waiting.join(holders[0])
	s.Run(2 * time.Second)
	waiting.join(holders[1])
	s.AwaitThat("the change that a neighbour has", 2*time.Second, func() bool { return waiting.clock[first.Writer] == first.To })
}

func TestAnotherOfferOfTheRunDoesNotEndAShortcut(t *testing.T) {
	s, waiting, holders, first := besideASlowRun(t)
	w := waiting.byWriter[first.Writer]
	waiting.join(holders[0])
	s.AwaitThat("a shortcut", 2*time.Second, func() bool { return w.state == streaming })
	if err := waiting.in.Joined(w.source.peer.link, w.runs[0].encode()); err != nil || w.state != streaming {
		t.Errorf("the writer is in state %d, with the error %v", w.state, err)
	}
}

func TestARunIsNotServedOnceAnEpochHoldsIt(t *testing.T) {
	s := line(t, 2, simnet.Path{UplinkBytesPerSec: 100_000, Delay: scriptDelay}, sizes{})
	writer, behind := s.nodes[0], s.nodes[1]
	writer.blob(100_000, 1_000_000)
	writer.Reset()
	s.Run(2 * time.Second)
	writer.swap(2, writer.Clock())
	if s.Run(time.Minute); behind.Stats().RunBytesIn > 300_000 {
		t.Errorf("it was sent %d bytes, and must still fetch the epoch", behind.Stats().RunBytesIn)
	}
}
