package compact

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// restartInTouch restarts a depot that hears a majority at once.
func (d *depot) restartInTouch() {
	d.restart()
	d.compact.SetInTouch(true)
}

func sure(d *depot) bool { return d.compact.node.Sure() }

// A third are away, and the rest restart a few at a time, every other one with no vote on its disk.
func TestEveryVoterRestartsInTurnWhileAThirdAreAway(t *testing.T) {
	size := scale(60, 600)
	s := newSwarm(t, 1, size, simnet.LEO, 0)
	var present []*depot
	for i, d := range s.Members {
		if i%3 == 0 {
			d.powerOff()
		} else {
			present = append(present, d)
		}
	}
	for i, d := range present { // in place of the mesh, which would find them others
		d.peers = append(d.peers, present[(i+1)%len(present)])
		d.dial(d.peers[len(d.peers)-1].Addr)
	}
	began := s.Elapsed()
	for batch := range slices.Chunk(present, size/15) {
		for _, d := range batch {
			if d.powerOff(); d.index%2 == 0 {
				d.fs = memfs.New(1)
			}
			d.restartInTouch()
		}
		s.Await("they have recovered", time.Minute, batch, sure)
	}
	t.Logf("%d terms in %v, and %d bytes from each voter", present[0].compact.term.Number, s.Elapsed()-began, s.sum(bytesSent)/len(present))
	if s.sum(folds) != 0 || len(s.chain) != 1 {
		t.Errorf("recovering took %d folds, and left the chain %v", s.sum(folds), s.chain)
	}
	present[0].request()
	s.awaitEpoch(2, time.Minute)
}

func TestVotersThatMayHaveForgottenCannotRecoverOneAnother(t *testing.T) {
	s := newSwarm(t, 1, 5, simnet.LAN, 0)
	s.Members[4].powerOff()
	s.Members[0].restartInTouch()
	s.Members[1].restartInTouch()
	if s.Run(time.Minute); sure(s.Members[0]) || sure(s.Members[1]) || s.Members[0].compact.Recovering() {
		t.Fatal("two sure voters of five were enough")
	}
	s.refused(s.Members[2])
	s.Members[4].restartInTouch()
	s.Await("all have recovered", time.Minute, s.Members, sure)
}

func TestRecoveringNeverSetsAsideASuccessorThatWasChosen(t *testing.T) {
	s := newSwarm(t, 4, 3, simnet.LAN, 0)
	s.Members[2].foldTime = time.Minute
	s.Members[0].request()
	s.AwaitThat("a decision", time.Second, func() bool { return s.Members[0].compact.Status().Phase == Decided })
	decided, _ := s.Members[0].compact.node.Decided()
	s.Members[2].foldTime = time.Millisecond
	s.Members[1].powerOff()
	s.Members[1].fs = memfs.New(1)
	for _, d := range s.Members {
		d.restartInTouch()
	}
	if s.awaitEpoch(2, time.Minute); s.chain[1].Hash != decided.Hash {
		t.Errorf("chain %v, after %v was decided", s.chain, decided)
	}
}

func TestATermOutlastsARestartOfEveryVoter(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LAN, 0)
	for range 3 {
		for _, d := range s.Members {
			d.restartInTouch()
		}
		s.Await("all have recovered", time.Minute, s.Members, sure)
	}
	s.Members[0].powerOff()
	s.Members[1].request()
	s.awaitEpoch(2, 10*time.Second)
}

func TestVotersThatRestartInTurnDuringAFoldDoNotUseUpTheQuorum(t *testing.T) {
	s := newSwarm(t, 1, 5, simnet.LAN, 0)
	s.Members[4].powerOff()
	s.slowFolds(2*time.Minute, 2*time.Minute)
	s.Members[0].request()
	s.Run(time.Second)
	for _, d := range s.Members[1:4] {
		d.restartInTouch()
		s.AwaitThat("it no longer asks to be waited for", maxFold, func() bool { return !d.compact.Recovering() })
	}
	s.awaitEpoch(2, 2*time.Minute)
}
