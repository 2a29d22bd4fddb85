package main

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestThePhotoReachesTheShore(t *testing.T) {
	ship, shore, _ := nodetest.Three(t)
	photo := strings.Repeat("a dent ", 100_000)
	var copied strings.Builder
	if err := run(t.Context(), ship.Client, shore.Client, strings.NewReader(photo), &copied); err != nil || copied.String() != photo {
		t.Fatalf("%d of %d bytes came: %v", copied.Len(), len(photo), err)
	}
}
