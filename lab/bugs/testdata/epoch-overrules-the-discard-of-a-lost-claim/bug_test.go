package crdt

import "testing"

func TestBugADiscardedClaimStaysAway(t *testing.T) {
	playStory(t, `
		1 claim-put {"by":1}
		2 claim-put {"by":2}
		1 hears 2
		1 discard
		2 compact
		heal => {"by":1}`)
}
