package compact

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func (s *swarm) refused(d *depot) {
	s.t.Helper()
	a := d.request()
	if s.AwaitThat("a refusal", 10*time.Second, a.given); !errors.Is(a.err, ErrNoQuorum) {
		s.t.Fatalf("got %+v, want no quorum", a)
	}
}

func TestVotesAreDurableBeforeTheyAreHeard(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LAN, 0)
	checked := 0
	s.Alter = func(from, _ *simnet.Node, f host.Frame) host.Frame {
		d := s.Members[slices.Index(s.Nodes(), from)]
		m, err := decode(f.Body, s.chain[0], 3)
		if f.Topic != host.TopicCompact || err != nil {
			return f
		}
		after := d.fs.Clone()
		after.Crash()
		var found voteFile
		if err := found.load(after); err != nil {
			t.Fatal(err)
		}
		mine := paxos.Single(d.index, true)
		if m.gossip.Promises.Includes(mine) && found.record.Promised != m.gossip.Ballot {
			t.Errorf("%s sent a promise that a crash would lose", d.Name)
		}
		if m.gossip.Accepts.Includes(mine) {
			if checked++; found.record.Accepted != m.gossip.Proposal || !d.shelf[d.compact.candidate(m.gossip.Proposal.Hash)] {
				t.Errorf("%s sent an accept that a crash would lose, or of a snapshot that it lacks", d.Name)
			}
		}
		return f
	}
	s.Members[0].request()
	if s.awaitEpoch(2, time.Second); checked == 0 {
		t.Error("no accept was seen")
	}
}

func TestFailedSaveIsNoVote(t *testing.T) {
	s := newSwarm(t, 2, 2, simnet.LAN, 0)
	s.Members[1].fs.FailSyncs()
	s.refused(s.Members[0])
	if got := s.Members[1].compact.Status(); got.Promised != 1 || len(got.Alarms) != 1 {
		t.Errorf("status %+v", got)
	}
	s.Members[1].fs.Heal()
	s.Members[0].request()
	s.awaitEpoch(2, 5*time.Second)
}

func TestTheAlarmOfAFailedSaveEndsOnceTheDiskWorks(t *testing.T) {
	s := newSwarm(t, 2, 3, simnet.LAN, 0)
	failing := s.Members[2]
	failing.fs.FailSyncs()
	s.Members[0].request()
	s.awaitEpoch(2, time.Minute)
	if s.Run(5 * errorPause); len(failing.compact.Status().Alarms) != 1 {
		t.Fatalf("the status is %+v", failing.compact.Status())
	}
	failing.fs.Heal()
	if s.Run(2 * errorPause); len(failing.compact.Status().Alarms) > 0 {
		t.Errorf("with no vote due, the alarms are still %q", failing.compact.Status().Alarms)
	}
}

func TestRestartedVoterCountsOnceVouchedFor(t *testing.T) {
	s := newSwarm(t, 3, 3, simnet.LAN, 0)
	s.Members[2].powerOff()
	s.Members[1].restart()
	s.refused(s.Members[0])
	if got := s.Members[0].compact.Status(); got.Needed != 3 || !slices.Equal(got.Unsure, []string{"depot-001"}) {
		t.Errorf("status %+v", got)
	}
	s.Members[1].compact.SetTrust(Vouched)
	s.Members[0].request()
	s.awaitEpoch(2, time.Second)

	s.Members[1].compact.SetTrust(Abstain)
	s.refused(s.Members[0])
	s.Members[1].compact.SetTrust(Normal) // epoch 2 names its writer
	s.Members[0].request()
	s.awaitEpoch(3, time.Second)
}

func TestAcceptedCandidateOutlivesEveryNode(t *testing.T) {
	s := newSwarm(t, 4, 3, simnet.LAN, 0)
	s.Members[2].foldTime = time.Minute
	s.Members[0].request()
	s.AwaitThat("a decision", time.Second, func() bool { return s.Members[0].compact.Status().Phase == Decided })
	chosen := s.Members[0].compact.Status()
	decided, _ := s.Members[0].compact.node.Decided()
	for _, d := range s.Members {
		d.restart()
		d.write()
	}
	s.Members[2].foldTime = time.Millisecond
	s.sync()
	a := s.Members[2].request()
	if s.AwaitThat("an answer", 10*time.Second, a.given); s.chain[1].Hash != decided.Hash || a.id.Number != 3 {
		t.Errorf("chain %v and answer %+v after %+v", s.chain, a, chosen)
	}
	if s.sum(fetches) != 0 {
		t.Error("the value was not kept with the vote")
	}
}

// Seed 7706703 of the simulator. Some node may have shown the candidate as an epoch,
// so it must not wait for the next request, which may never come.
func TestAnAcceptedCandidateIsFinishedOnceAQuorumIsBack(t *testing.T) {
	s := newSwarm(t, 4, 3, simnet.LAN, 0)
	away := s.Members[2]
	away.foldTime = time.Minute
	s.Members[0].request()
	s.AwaitThat("a decision", time.Second, func() bool { return s.Members[0].compact.Status().Phase == Decided })
	decided, _ := s.Members[0].compact.node.Decided()
	away.powerOff()
	for _, d := range s.Members[:2] {
		d.restart() // so that a quorum takes all three
	}
	s.Run(time.Minute)
	s.refused(s.Members[0])
	s.Run(time.Minute)
	s.Members[0].restart()
	away.foldTime = time.Millisecond
	away.restart()
	if s.awaitEpoch(2, 10*time.Second); s.chain[1].Hash != decided.Hash {
		t.Errorf("chain %v, after %v was decided", s.chain, decided)
	}
}

func TestLostCandidateDoesNotBlockTheOthers(t *testing.T) {
	s := newSwarm(t, 5, 3, simnet.LAN, 0)
	unlucky := s.Members[0]
	unlucky.write()
	s.Members[1].inexact, s.Members[2].inexact = true, true
	unlucky.request()
	s.AwaitThat("an accept", 3*time.Second, func() bool { return unlucky.compact.Status().Accepted == 1 })
	clear(unlucky.shelf)
	unlucky.inexact, s.Members[1].inexact, s.Members[2].inexact = true, false, false
	s.awaitEpoch(2, 10*time.Second)
}

func TestVouchingNeverMakesALostVoteSure(t *testing.T) {
	s := newSwarm(t, 6, 3, simnet.LAN, 0)
	s.Members[1].powerOff()
	d := s.Members[2]
	d.powerOff()
	if err := errors.Join(vfs.Save(d.fs, voteName, voteVersion, encodeVote(paxos.Record{}, nil, 0, nil, epoch.Hash{})), d.fs.FlipBit(voteName, 20)); err != nil {
		t.Fatal(err)
	}
	d.restart()
	for range 2 { // the second time, a promise has replaced the damaged file
		d.compact.SetTrust(Normal)
		d.compact.SetTrust(Vouched)
		s.refused(s.Members[0])
	}
	d.restart() // on a file that is sound again
	d.compact.SetTrust(Vouched)
	s.refused(s.Members[0])
	s.Members[1].restart()
	s.Members[0].request()
	s.awaitEpoch(2, 10*time.Second) // which takes all three
}

// Voters that have since gone away may have accepted that candidate too, and so made it the successor.
func TestVouchingNeverMakesAVoterSureThatHasGivenUpItsAccept(t *testing.T) {
	s := newSwarm(t, 5, 3, simnet.LAN, 0)
	unlucky := s.Members[0]
	s.Members[1].inexact, s.Members[2].inexact = true, true
	unlucky.request()
	s.AwaitThat("an accept", 3*time.Second, func() bool { return unlucky.compact.Status().Accepted == 1 })
	clear(unlucky.shelf)
	unlucky.inexact = true
	unlucky.restart() // so that the others are no quorum without it
	s.Members[1].restart()
	s.AwaitThat("it has given up its accept", 5*time.Minute, func() bool { return unlucky.compact.disk.record.Accepted == paxos.Proposal{} })
	unlucky.restart()
	if unlucky.compact.SetTrust(Vouched); sure(unlucky) {
		t.Error("its votes are sure")
	}
}

func TestVotersThatAskForTheirSeatsDoNotKeepADeadCandidateAlive(t *testing.T) {
	s := newSwarm(t, 5, 3, simnet.LAN, 0)
	unlucky := s.Members[0]
	s.Members[1].inexact, s.Members[2].inexact = true, true
	unlucky.request()
	s.AwaitThat("an accept", 3*time.Second, func() bool { return unlucky.compact.Status().Accepted == 1 })
	clear(unlucky.shelf)
	unlucky.inexact = true
	for _, d := range s.Members {
		d.restart()
		d.compact.SetInTouch(true)
	}
	s.AwaitThat("it has given up its accept", 10*time.Minute, func() bool { return unlucky.compact.disk.record.Accepted == paxos.Proposal{} })
	// The first attempt made the accept, and the second shows that nobody can supply it.
	if attempt := unlucky.compact.seen.Ballot.Round / roundsPerAttempt; attempt > 3 {
		t.Errorf("it held on until attempt %d", attempt)
	}
}

func TestADeadCandidateIsGivenUpAfterOneBallotThatAllTookPartIn(t *testing.T) {
	s := newSwarm(t, 5, 3, simnet.LAN, 0)
	unlucky := s.Members[0]
	s.Members[1].inexact, s.Members[2].inexact = true, true
	unlucky.request()
	s.AwaitThat("an accept", 3*time.Second, func() bool { return unlucky.compact.Status().Accepted == 1 })
	accepted := unlucky.compact.seen.Ballot.Round
	clear(unlucky.shelf)
	unlucky.inexact = true
	for _, d := range s.Members {
		d.restart() // so that the quorum needs the voter that accepted
	}
	s.AwaitThat("it has given up its accept", time.Minute, func() bool { return unlucky.compact.disk.record.Accepted == paxos.Proposal{} })
	for _, d := range s.Members {
		d.inexact = false
	}
	if round := unlucky.compact.seen.Ballot.Round; round > accepted+2 {
		t.Errorf("it accepted in round %d, and held on until round %d", accepted, round)
	}
	s.awaitEpoch(2, time.Minute)
}

func TestTheVoterThatGivesUpACandidateOpensTheNextBallotAtOnce(t *testing.T) {
	s := newSwarm(t, 5, 3, simnet.LAN, 0)
	unlucky := s.Members[0]
	s.Members[1].inexact, s.Members[2].inexact = true, true
	unlucky.request()
	s.AwaitThat("an accept", 3*time.Second, func() bool { return unlucky.compact.Status().Accepted == 1 })
	clear(unlucky.shelf)
	unlucky.inexact = true
	for _, d := range s.Members {
		d.restart()
	}
	s.AwaitThat("it has given up its accept", time.Minute, func() bool { return unlucky.compact.disk.record.Accepted == paxos.Proposal{} })
	for _, d := range s.Members {
		d.inexact = false
	}
	s.awaitEpoch(2, unlucky.compact.ballotTimeout()) // which any other rescuer would wait, before it even began
}

func TestADamagedVoteCountsOnlyWithEveryOther(t *testing.T) {
	s := newSwarm(t, 6, 3, simnet.LAN, 0)
	d := s.Members[2]
	d.powerOff()
	if err := errors.Join(vfs.Save(d.fs, voteName, voteVersion, encodeVote(paxos.Record{}, nil, 0, nil, epoch.Hash{})), d.fs.FlipBit(voteName, 20)); err != nil {
		t.Fatal(err)
	}
	d.restart()
	if got := d.compact.Status(); len(got.Alarms) != 1 {
		t.Errorf("status %+v", got)
	}
	s.Members[1].powerOff()
	s.refused(s.Members[0])
	s.Members[1].restart()
	s.Members[0].request()
	s.awaitEpoch(2, 10*time.Second)
	s.Run(time.Second)
	d.restart()
	if got := d.compact.Status(); !got.Voting || len(got.Alarms) != 0 {
		t.Errorf("status in the next epoch %+v", got)
	}
}

// A hole that is filled gives a cut another content, so the first fold's hash is of no snapshot any more.
func TestAnOwnerNamesItsOwnFoldAndNotOneThatItHasLost(t *testing.T) {
	s := newSwarm(t, 5, 3, simnet.LAN, 0)
	d := s.Members[0]
	s.Members[1].inexact, s.Members[2].inexact = true, true
	d.request()
	s.AwaitThat("word of its fold", time.Second, func() bool {
		heard := s.Members[1].compact.current
		return heard != nil && len(heard.witnesses) > 0
	})
	d.powerOff()
	clear(d.shelf)
	d.faulty = true
	d.restart()
	s.AwaitThat("an epoch", time.Minute, func() bool {
		if alarms := d.compact.Status().Alarms; len(alarms) > 0 {
			t.Fatalf("it says %q", alarms)
		}
		return d.epoch.Number == 2
	})
}
