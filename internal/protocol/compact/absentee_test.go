package compact

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// acceptAsAbsentee leaves one of three depots on epoch 1, and has it complete the quorum for epoch 4.
func acceptAsAbsentee(t *testing.T) (s *swarm, absent *depot, accepted epoch.ID) {
	s = newSwarm(t, 3, 3, simnet.LAN, 0)
	owner, other, absent := s.Members[0], s.Members[1], s.Members[2]
	absent.powerOff()
	for range 2 {
		s.AwaitThat("an epoch", time.Minute, owner.request().given)
	}
	s.Run(time.Second)
	absent.stays = true
	absent.boot() // under the writer that has its seat
	absent.compact.SetTrust(Abstain)
	other.foldTime = time.Hour
	owner.request()
	s.AwaitThat("a draft", time.Minute, func() bool { return other.compact.folding != nil })
	other.powerOff()
	s.AwaitThat("a proposal", time.Minute, func() bool { return owner.compact.seen.Named() })
	parent, accepted := owner.epoch, owner.compact.candidate(owner.compact.seen.Proposal.Hash)
	absent.compact.Attend(parent, func() epoch.Plan { return s.snapshots[parent] }, Normal)
	if s.Run(200 * time.Millisecond); owner.epoch != parent || absent.compact.disk.record != (paxos.Record{}) {
		t.Fatal("it voted without the snapshot")
	}
	absent.fetchedAhead, absent.shelf[accepted] = accepted, true
	s.AwaitThat("the commit", 5*time.Second, func() bool { return owner.epoch == accepted })
	absent.fetchedAhead = epoch.ID{}
	owner.powerOff()
	return s, absent, accepted
}

func TestAnAbsenteeKeepsItsWordAndItsSnapshot(t *testing.T) {
	s, d, accepted := acceptAsAbsentee(t)
	record := d.compact.disk.record
	d.compact.SetTrust(Normal)
	for range 2 {
		d.request() // on its own epoch, whose ballot must not take the file
		s.Run(time.Minute)
		d.restart()
	}
	if d.compact.disk.record != record || !d.shelf[accepted] || d.epoch.Number != 1 {
		t.Fatalf("on epoch %s its vote is %+v, and its snapshots are %v", d.epoch, d.compact.disk.record, d.shelf)
	}
	if d.adopt(record.Parent); d.compact.node.Record() != record {
		t.Errorf("on the parent its vote is %+v", d.compact.node.Record())
	}
}

func TestAnAbsenteesVoteDoesNotOutlastItsSwarm(t *testing.T) {
	s, d, _ := acceptAsAbsentee(t)
	d.genesis, d.epoch = epoch.Hash{9}, epoch.ID{Number: 2, Hash: epoch.Hash{9}}
	s.snapshots[d.epoch] = epoch.Plan{Voters: []epoch.Voter{{Name: d.Name}}}
	if d.restart(); !d.compact.Status().Voting {
		t.Error("the founder of a new swarm has no vote")
	}
}

func TestVouchingNeverMakesAnAbsenteesLostVoteSure(t *testing.T) {
	_, d, _ := acceptAsAbsentee(t)
	parent := d.compact.disk.record.Parent
	d.powerOff()
	if err := d.fs.FlipBit(voteName, 20); err != nil {
		t.Fatal(err)
	}
	d.restart()
	d.adopt(parent)
	if d.compact.SetTrust(Vouched); d.compact.node.Sure() {
		t.Error("its vote is sure")
	}
}
