package crdt

import "testing"

func TestBugARetryOverwritesATwin(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 delete
		3 patch {"x":3}
		4 patch {"x":"secret"}
		5 patch {"x":4}
		heal
		1 retry last-but-one
		1 retry last
		2 retry
		2 retry
		heal => {"x":4}
		1 pools
		1 has-erased secret`)
}
