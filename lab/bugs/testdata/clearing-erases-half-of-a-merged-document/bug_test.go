package crdt_test

import "testing"

// A's creation gives the merged document longer to live. B has seen only its own.
func TestBugACreationLivesAsLongAsTheOneThatItMergedWith(t *testing.T) {
	tell(t, `
		b put k {"cargo":"cod"} ttl=5000
		a put k {"quay":"B"} ttl=900000
		a sync b
		a compact
		a wait 6000
		a shows k {"cargo":"cod","quay":"B"}
		b patch k {"seen":true}
		a sync b
		a shows k {"cargo":"cod","quay":"B","seen":true} | {"quay":"B","seen":true}, expired {"cargo":"cod"}`)
}
