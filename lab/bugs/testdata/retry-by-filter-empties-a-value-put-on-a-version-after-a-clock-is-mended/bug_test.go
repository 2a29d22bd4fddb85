package crdt

import "testing"

func TestBugARetryInBulkGoesByTheRemovalsThatAPutOnAVersionHadSeen(t *testing.T) {
	retryAnOverwrite(t, Put, `{"state":"sailed"}`, true, `{"state":"sailed"}`)
}
