package crdt

import "testing"

// Depot 2's set saw the first of depot 3's increments. Both are retried before the set arrives.
func TestALateSetGainsOnlyTheIncrementsThatItHadNotSeen(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 delete
		3 increment {"n":1}
		2 hears 3
		2 patch {"n":100}
		3 increment {"n":10}
		1 hears 3
		1 retry-in-bulk
		heal
		1 retry-in-bulk
		heal => {"n":110}`)
}
