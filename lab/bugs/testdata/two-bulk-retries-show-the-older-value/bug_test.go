package crdt_test

import "testing"

// A has only the new value to retry, and B only the old one.
func TestBugTwoRetriesInBulkShowTheLaterValue(t *testing.T) {
	tell(t, `
		a put k {}
		c sync a
		a delete k
		b sync a
		c patch k {"x":"old"}
		d sync c
		d patch k {"x":"new"}
		a overhear d
		a retry-in-bulk k 0
		b sync c
		b retry-in-bulk k 0
		a sync b
		a shows k {"x":"new"} | {"x":"new"}, conflict /x="old"`)
}
