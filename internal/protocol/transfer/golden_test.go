package transfer

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFrames(t *testing.T) {
	var frames golden.File
	for i, m := range samples {
		frames.Add(fmt.Sprint("message ", i), m.frame())
	}
	frames.CheckShared(t, "frames", host.NewestVersion)
}
