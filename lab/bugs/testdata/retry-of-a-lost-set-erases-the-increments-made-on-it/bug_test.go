package crdt

import "testing"

func TestBugARetriedSetKeepsLaterIncrements(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 claim-patch {"by":1}
		2 claim-patch {"by":2,"n":100}
		2 increment {"n":-2}
		heal
		1 retry
		heal => {"by":2,"n":98}`)
}
