package replica

import (
	"testing"
	"time"
)

// The depot that is left running is the control.
func TestBugADepotThatKeepsRestartingHandsInItsBacklog(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		swarm, ship := shipBehind(t, 5*time.Minute)
		ship.putPhotos(10, 40_000)
		backlog := ship.store.Clock()
		ship.world.Heal()
		for range 15 {
			if ship.world.Run(8 * time.Second); restarts {
				ship.node.Kill()
				ship.start()
			}
		}
		if !swarm[0].store.Clock().Includes(backlog) {
			t.Fatalf("after two minutes its backlog has not left (restarts: %v)", restarts)
		}
	}
}
