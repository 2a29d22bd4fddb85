package crdt

import (
	"strings"
	"testing"
)

func TestBugAClaimFallsWithTheFirstOfTwoDiscardedClaims(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 claim-patch {"owner":1}
		2 claim-patch {"owner":2}
		3 hears 2
		3 claim-patch {"paid":2}`+strings.Repeat(`
		2 claim-patch {"result":2}
		2 claim-patch {"note":2}`, 8)+`
		1 hears 2`+strings.Repeat(`
		1 discard`, 17)+`
		1 compact
		1 compact
		heal => lost-claim 3 {"paid":2}; {"owner":1}`)
}
