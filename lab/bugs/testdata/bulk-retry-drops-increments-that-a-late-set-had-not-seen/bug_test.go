package crdt

import "testing"

// Depot 3's increment is retried before depot 2's set, which had not seen it, has arrived.
func TestALateSetKeepsRetriedIncrements(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 delete
		3 increment {"n":1}
		2 patch {"n":100}
		1 hears 3
		1 retry-in-bulk
		heal
		1 retry-in-bulk
		heal => {"n":101}`)
}
