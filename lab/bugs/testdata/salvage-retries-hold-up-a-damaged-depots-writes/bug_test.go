package sim

import "testing"

// A change to simulated code can turn this seed into another history. So a pass alone does not show a fix.
func TestBugADepotThatRetriesADamagedTableHandsOverItsWrites(t *testing.T) {
	if err := Run(9586, nil).Err; err != nil {
		t.Error(err)
	}
}
