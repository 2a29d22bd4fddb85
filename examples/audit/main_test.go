package main

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestTheShoreSeesWhoChangedTheManifest(t *testing.T) {
	ship, shore, _ := nodetest.Three(t)
	var out strings.Builder
	if err := run(t.Context(), ship.Client, shore.Client, &out); err != nil || !strings.Contains(out.String(), `the mate at alpha: patch from {"tons":20} to {"tons":25}`) {
		t.Fatalf("it printed %q: %v", &out, err)
	}
}
