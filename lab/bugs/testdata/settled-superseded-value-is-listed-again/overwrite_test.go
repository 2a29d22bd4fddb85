package node_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/superseded"
)

func TestBugASettledValueThatWasJustWrittenOverStaysSettled(t *testing.T) {
	s := newSwarmWith(t, 3, superseded.Config{CopyEvery: time.Minute})
	owner := s[2]
	owner.listValues("k/", 5)
	owner.keepers(s)
	owner.write(api.Patch, "k/1", `{"state":"newest"}`)
	if copies, err := owner.AwaitCopies(t.Context(), "", 2, time.Minute); copies < 2 {
		t.Fatal("the write was not copied:", err)
	}
	owner.loseDisk(s).start().awaitCurrent()
	if count, err := owner.countListed("c"); err == nil && count != 4 {
		t.Errorf("after a new disk it lists %d values, of which one was written over", count)
	}
}
