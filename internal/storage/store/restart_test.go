package store_test

import (
	"testing"
)

// A service manager restarts a failing node every few seconds, for ever. No background
// job gets its turn in between, so a start must leave no more files than it found.
func TestRestartsLeaveNoMoreAndMoreFiles(t *testing.T) {
	const restarts, mostFiles = 200, 40
	d := newDepot(t, 1)
	for i := range restarts {
		d.mustMove(i)
		d.crash()
		if files := d.disk.Files(); len(files) > mostFiles {
			t.Fatalf("after %d restarts there are %d files: %v", i+1, len(files), files)
		}
	}
	d.audit(restarts, nil)
}
