package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestStatusSaysWhenEachStageOfAReturnBegan(t *testing.T) {
	t.Parallel()
	swarm, ship := shipBehind(t, 20*time.Second)
	if stage := ship.Status(false).Stage; stage != api.StageOffline {
		t.Errorf("while it is cut off it is %s", stage)
	}
	ship.world.Heal()
	ship.world.Run(10 * time.Second)
	if stage := ship.Status(false).Stage; stage != api.StageFetching {
		t.Errorf("halfway through its fetch it is %s", stage)
	}
	awaitCurrent(swarm...)

	s := ship.Status(false)
	var stages []api.Stage
	ago := map[api.Stage]float64{}
	for _, reached := range s.LastReturn {
		stages, ago[reached.Stage] = append(stages, reached.Stage), reached.SecondsAgo
	}
	if s.Stage != api.StageLevel || stages[0] != api.StageOffline || stages[len(stages)-1] != api.StageLevel || !slices.Contains(stages, api.StageTrading) {
		t.Errorf("it is %s, after %v", s.Stage, stages)
	}
	if took := ago[api.StageFetching] - ago[api.StageTrading]; took < 15 || took > 30 {
		t.Errorf("a fetch of 20 s is said to have taken %.1f", took)
	}
}
