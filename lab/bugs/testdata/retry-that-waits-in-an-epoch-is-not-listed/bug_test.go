package crdt_test

import "testing"

// Z gets C's retry, but neither the write that it retries nor the delete which that had raced.
func TestBugARetryThatWaitsIsListed(t *testing.T) {
	tell(t, `
		a put k {}
		b sync a
		z sync a
		a delete k
		b patch k {"v":1}
		c sync a
		c sync b
		c retry k 0
		z overhear c
		z compact
		z shows k {}, orphaned {"v":1} | {"v":1}`)
}
