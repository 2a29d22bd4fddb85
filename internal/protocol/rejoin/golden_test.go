package rejoin

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFrames(t *testing.T) {
	var frames golden.File
	for i, m := range samples {
		frames.Add(fmt.Sprint("message ", i), m.encode())
	}
	frames.Check(t, "frames")
}
