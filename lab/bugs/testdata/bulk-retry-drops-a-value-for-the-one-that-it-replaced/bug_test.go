package crdt

import "testing"

// The new value's writer had seen the old one, but its clock is behind the old one's.
func TestARetryInBulkKeepsAValueThatReplacedARetriedOne(t *testing.T) {
	playStories(t, map[string]string{
		"a slow clock": `
			1 put {}
			heal
			1 delete
			3 patch {"x":"old"}
			2 hears 3
			2 skews -1500
			2 patch {"x":"new"}
			1 hears 3
			1 retry-in-bulk
			heal
			1 retry-in-bulk
			heal => {"x":"new"}`,
		"the retried value has been deleted since": `
			1 put {}
			heal
			1 delete
			1 skews 60000
			3 skews 60000
			3 patch {"x":"old"}
			1 hears 3
			1 retry-in-bulk
			heal
			1 delete
			2 patch {"x":"new"}
			heal
			2 retry-in-bulk
			heal => {"x":"new"}`,
	})
}
