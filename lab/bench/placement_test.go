package bench

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/workload"
)

func behindThirtyHubs() Scenario {
	return Scenario{Spec: workload.Spec{Depots: 600}, Link: link.Named["leo"], Outage: Alone, Away: 200, Hours: 3, Hubs: 30, HubsMbit: 4800}
}

func TestEachHubHasAMachineAndEachOtherDepotACore(t *testing.T) {
	s := site{Scenario: behindThirtyHubs(), Machine: Machine{Hosts: make([]string, 144), CPUs: []int{0, 1, 2, 3, 4}}}
	for machine := range s.Hosts {
		depots := s.depotsOn(machine)
		var used []int
		for _, depot := range depots {
			used = append(used, s.cpusOf(depot)...)
		}
		if depots[0] != machine || !slices.Equal(used, s.CPUs) {
			t.Errorf("machine %d has the depots %v on the cores %v", machine, depots, used)
		}
	}
}

func TestTheFloorBehindHubsGoesByTheirUplinks(t *testing.T) {
	s := behindThirtyHubs()
	records := make([]*Record, s.Spec.Depots)
	for depot := range records {
		records[depot] = new(Record)
	}
	records[s.firstAway()].Missed.Stamped = 30e6
	records[0].Missed.Stamped = 6e6 // with none, the stayers would count as not measured
	if _, seconds, _ := s.floor(records); seconds != 13.7 {
		t.Errorf("200 times 30 MB, and 370 times 6 MB, take %v s at 600 MB a second", seconds)
	}
}
