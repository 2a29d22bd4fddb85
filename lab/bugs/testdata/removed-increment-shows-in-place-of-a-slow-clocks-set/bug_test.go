package crdt

import "testing"

func TestBugARemovedIncrementStaysAway(t *testing.T) {
	if got := string(setBySlowClockInOneCreation(t).heal().JSON()); got != `{"n":300}` {
		t.Errorf("the counter was removed and then set, and reads %s", got)
	}
}
