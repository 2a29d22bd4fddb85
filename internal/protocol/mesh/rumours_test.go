package mesh

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAStolenDepotsFalseWordDoesNotOutlastItsRemoval(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 30, simnet.LAN)
	honest, thief := s.Members[:29], s.Members[29]
	forged := epochID(math.MaxUint64)
	lie := thief.mesh.announced
	lie.epoch, lie.newest = forged, forged
	var witnesses gossip // it says that all the others are on that epoch too
	for _, n := range honest[:min(len(honest), maxRecords)] {
		witnesses.records = append(witnesses.records, record{name: n.Name, addr: n.Addr, row: row{known: true, profile: lie.profile()}})
	}
	for _, l := range thief.mesh.neighbours {
		thief.mesh.send(l, &lie)
		thief.mesh.send(l, &witnesses)
	}
	s.Await("have the false word", 5*time.Second, honest, func(n *testNode) bool { return n.mesh.Newest() == forged })

	thief.Crash()
	s.members[29].Removed = true
	for _, n := range honest {
		n.mesh.SetMembers(s.members)
	}
	honest[0].adopt(2, s.voters)
	s.Await("have word of the true epoch", time.Minute, honest, func(n *testNode) bool { return n.mesh.Newest() == epochID(2) })
}
