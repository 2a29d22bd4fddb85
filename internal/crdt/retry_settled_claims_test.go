package crdt

import "testing"

// The second depot's conditional edits race a delete. An epoch has the delete and not those, so they fall.
func TestAnEpochDoesNotUndoTheSettlingOfAConditionalEdit(t *testing.T) {
	raced := func(edits string) string {
		return `
			1 put {}
			heal
			` + edits + `
			1 delete
			2 hears 1
			3 hears 2
			1 compact
			`
	}
	const patch = `2 claim-patch {"y":1}`
	playStories(t, map[string]string{
		"a later edit lands": raced(patch) + `2 retry
			2 patch {"z":1}
			heal => {"y":1,"z":1}
			1 compact
			heal => {"y":1,"z":1}`,
		"a discard holds": raced(patch) + `2 discard
			heal => nothing
			1 compact
			heal => nothing`,
		"a later delete takes a second retry": raced(patch) + `2 retry
			2 delete
			3 adopts
			3 retry
			heal => nothing
			1 compact
			heal => nothing`,
		"a second retry comes an epoch later": raced(patch) + `2 retry
			3 adopts
			3 retry
			3 patch {"z":1}
			2 adopts
			2 compact
			2 compact
			heal => {"y":1,"z":1}`,
		"increments count once": raced(`2 claim-increment {"n":1}
			2 claim-increment {"n":2}
			2 increment {"n":4}`) + `2 retry
			3 adopts
			3 retry
			heal => {"n":7}
			1 pools
			heal => {"n":7}`,
		"what it wrote over is not listed": raced(patch+`
			2 claim-patch {"x":1}
			2 claim-patch {"y":2}`) + `2 retry
			heal => {"x":1,"y":2}`,
		"what it then removed is not listed": raced(`2 claim-patch {"x":1,"y":1}
			2 claim-patch {"x":1,"y":null}`) + `2 retry
			heal => {"x":1}`,
	})
}

// The first claim was seen by the delete, and so is no part of the entry. If it loses, it is listed as any other.
func TestSettlingLeavesAClaimThatWasNotInItsEntry(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		3 claim-patch {"x":3}
		2 claim-patch {"x":2}
		1 hears 2
		1 delete
		2 claim-patch {"y":1}
		2 hears 1
		2 discard
		heal => deleted 3 {"x":3}; lost-claim 2 {"x":2}`)
}

func TestAnEpochDoesNotUndoTheRetryOfAConditionalEditThatRacedADeadline(t *testing.T) {
	s := newSwarm(t, 1, 2)
	home, away := s.replicas[0], s.replicas[1]
	s.must(home, Put, `{}`)
	s.heal()
	s.mustClaim(away, Patch, `{"y":1}`)
	_, _ = s.run(home, false, s.edit("k", Patch, `{}`, false, 5000))
	s.sync(home, away)
	s.now += minute
	s.compact(home)
	s.settleAll(away, false)
	s.must(away, Patch, `{"z":1}`)
	if got := describe(s.heal().At(s.now)); got != `{"y":1,"z":1}` {
		t.Fatal(got)
	}
}
