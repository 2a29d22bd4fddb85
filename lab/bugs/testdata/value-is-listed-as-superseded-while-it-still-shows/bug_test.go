package store_test

import (
	"strings"
	"testing"
)

func TestBugAValueThatShowsIsNotListedAsSuperseded(t *testing.T) {
	returner, folder, listed := beatenAway(t, 0)
	noError(t, returner.adoptFrom(folder)) // the swap is yet to come
	if shown := returner.shows("a"); len(*listed) > 0 && strings.Contains(shown, "early") {
		t.Errorf("the depot lists %q as superseded, and still shows %s", *listed, shown)
	}
}
