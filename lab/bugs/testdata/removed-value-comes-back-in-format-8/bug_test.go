package sim

import (
	"os"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

func TestBugARemovedValueStaysAwayInFormat8(t *testing.T) {
	text, err := os.ReadFile("testdata/tales/removed-value-comes-back-with-its-retry.txt")
	if err != nil {
		t.Fatal(err)
	}
	steps, err := parseTale(string(text))
	teller := newTeller(0)
	teller.model.epochs[0].Format = epoch.Format8
	for i := 0; i < len(steps) && err == nil; i++ {
		err = teller.play(steps[i])
	}
	if err == nil {
		err = teller.conclude()
	}
	if err != nil {
		t.Fatal(err)
	}
}
