package node_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestANodeNoticesThatItsLoopIsStuck(t *testing.T) {
	t.Parallel() // it waits for half a minute
	n := nodetest.Found(t).Node
	release := make(chan struct{})
	go func() { _ = n.OnLoop(t.Context(), func() { <-release }) }()
	for end := time.Now().Add(3 * time.Minute); n.Stuck() == nil && time.Now().Before(end); {
		time.Sleep(100 * time.Millisecond)
	}
	if n.Stuck() == nil {
		t.Error("it never noticed")
	}
	close(release)
	nodetest.Eventually(t, "it is well again", func() bool { return n.Stuck() == nil })
}
