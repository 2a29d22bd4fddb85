package crdt

import "testing"

// One depot has only the new value to retry, and another only the old one, which it retries later.
func TestTwoRetriesInBulkShowTheLaterValue(t *testing.T) {
	story := func(older, newer, want string) string {
		return `
			1 put {}
			heal
			1 delete
			2 hears 1
			3 ` + older + `
			4 ` + newer + `
			1 overhears 4
			2 overhears 3
			1 retry-in-bulk
			2 retry-in-bulk
			epochs at 1
			epochs at 2
			heal => ` + want
	}
	playWithEpochs(t, map[string]string{
		"two values":             story(`patch {"x":"old"}`, `patch {"x":"new"}`, `conflict /x="old"; {"x":"new"}`),
		"an object over a value": story(`patch {"x":"old"}`, `patch {"x":{"y":"new"}}`, `conflict /x="old"; {"x":{"y":"new"}}`),
		"a value over an object": story(`patch {"x":{"y":"old"}}`, `patch {"x":"new"}`, `conflict /x/y="old"; {"x":"new"}`),
		"a text over increments": story(`increment {"x":7}`, `patch {"x":"new"}`, `conflict /x=7; {"x":"new"}`),
		"increments over a text": story(`patch {"x":"old"}`, `increment {"x":7}`, `conflict /x="old"; {"x":7}`),
		"a fast clock wrote the older": story("skews 60000\n3 "+`patch {"x":"old"}`, "hears 3\n4 "+`patch {"x":"new"}`,
			`conflict /x="old"; {"x":"new"}`),
	})
}
