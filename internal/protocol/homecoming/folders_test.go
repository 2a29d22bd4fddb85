package homecoming

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

type someFolders struct {
	Node
	folders []Folder
}

func (n someFolders) Folders() []Folder { return n.folders }

func TestDepotsFoldByTheirCoresAndWeakOnesNotAtAll(t *testing.T) {
	of := func(depot string, cores, mbits, busy int) *ability {
		return &ability{depot: depot, cores: cores, uplinkBytesPerSec: mbits * 125_000, busyPercent: busy}
	}
	said := []*ability{of("eight", 8, 15, 10), of("busy", 1, 15, 60), of("thin", 8, 3, 20)}
	for i := range 40 {
		said = append(said, of(fmt.Sprint("d", i), 1, 15, 20+i%10))
	}
	node := someFolders{folders: []Folder{{direct.Depot{Name: "silent"}, true}}}
	for _, a := range said {
		node.folders = append(node.folders, Folder{direct.Depot{Name: a.depot}, true})
	}
	n := simnet.NewWorld(1, simnet.Config{}).AddNode("leader", "leader")
	h := New(n, Config{Name: n.Name}, node, uplink.New(n, 0))
	h.facts.Current = true
	for i, a := range said {
		h.learn(&notice{slot: slot{kindAbility, uint64(i + 1)}, content: a}, 0)
	}
	able, _ := h.candidates(offered{})
	teams, shards := make([][]int, 32), map[string]int{}
	shareOut(teams, able)
	for _, team := range teams {
		for _, i := range team[:foldersPerTeam] {
			shards[able[i].Name]++
		}
	}
	if shards["eight"] != 16 || shards["d0"] != 2 || shards["d39"] != 2 || shards["busy"]+shards["thin"]+shards["silent"] > 0 {
		t.Errorf("they fold %v", shards)
	}
	for busy, want := range map[int]bool{30: false, 60: true} {
		if h.facts.BusyPercent = busy; h.IsWeak() != want {
			t.Errorf("with a loop that is %d%% busy, whether it leaves the lead to others is not %v", busy, want)
		}
	}
}
