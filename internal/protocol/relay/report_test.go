package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The gate takes a change that a neighbour shows, and a need that it does not offer,
// for proof that the need is lost. So the one must never be known before the other.
func TestAChangeIsNotKnownToShowBeforeItsNeedIsOffered(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	listener, shower, editor := s.nodes[0], s.nodes[1], s.nodes[2]
	shower.withholds = editor.writer
	shower.write()
	editor.write()
	editor.join(shower)
	listener.join(shower)
	s.await(s.nodes, time.Minute)
	s.Run(time.Minute)

	// Just after a report of the clock, the need comes, and the change is announced, as after a run.
	shower.write()
	s.RunUntil(func() bool { return shower.peers[0].toldAdvances == shower.advances }, time.Minute)
	shower.write()
	shower.withholds = 0
	shower.NoteShown()
	shower.announce(shower.byWriter[editor.writer])
	if !s.RunUntil(func() bool { return listener.Shown(editor.writer) > 0 }, time.Minute) {
		t.Fatal("the change was never known to show")
	}
	if has := listener.byWriter[shower.writer].subscriptions[0].has; has != shower.clock[shower.writer] {
		t.Errorf("it was known to show when only %d of the %d changes before it were on offer", has, shower.clock[shower.writer])
	}
}

func TestANodeIsLevelOnceItShowsWhatItsNeighbourDoes(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
	joiner, source := s.nodes[0], s.nodes[1]
	level := func() bool { return len(joiner.peers) > 0 && joiner.LevelWith(joiner.peers[0].link) }
	source.write()
	joiner.withholds = source.writer
	joiner.join(source)
	if s.RunUntil(level, time.Minute) || joiner.clock[source.writer] == 0 {
		t.Fatalf("it holds %v and shows none of it; level is %v", joiner.clock, level())
	}
	source.withholds = source.writer
	source.NoteShown()
	source.write()
	if !s.RunUntil(level, time.Minute) {
		t.Error("it waits to show what its neighbour does not")
	}
}
