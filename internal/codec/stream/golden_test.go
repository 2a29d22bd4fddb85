package stream

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenBatches(t *testing.T) {
	var batches golden.File
	var l link
	source := codectest.NewLink(0, codectest.Habits{RandomKeys: true, Rivals: true})
	for i := range 1000 {
		if batch := l.carry(t, source.Batch(4)); i%333 == 0 {
			batches.Add(fmt.Sprint("batch ", i), batch)
		}
	}
	batches.Check(t, "batches")
}
