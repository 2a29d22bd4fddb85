package store_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestBugADepotListsWhatWasDroppedFromAnEndedDocument(t *testing.T) {
	returner, folder, listed := beatenAway(t, 0)
	_, err := folder.Write([]api.Edit{{Op: api.Delete, Key: "a"}}, "")
	noError(t, err)
	noError(t, folder.compact())
	noError(t, returner.adoptFrom(folder))
	if len(*listed) != 1 {
		t.Fatalf("the depot shows a later epoch, and lists %q", *listed)
	}
}
