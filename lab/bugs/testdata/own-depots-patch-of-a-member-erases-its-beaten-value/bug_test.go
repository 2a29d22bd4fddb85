package crdt

import "testing"

func TestBugAPatchOfAMemberLeavesItsOwnBeatenValue(t *testing.T) {
	playStory(t, `
		1 put {"cargo":{"tons":5}}
		heal
		2 patch {"cargo":"seized"}
		1 patch {"cargo":{"tons":6}}
		heal => conflict /cargo="seized"; {"cargo":{"tons":6}}
		2 patch {"cargo":{"tons":7}}
		heal => conflict /cargo="seized"; {"cargo":{"tons":7}}`)
}
