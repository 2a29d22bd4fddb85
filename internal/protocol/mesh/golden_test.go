package mesh

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFrames(t *testing.T) {
	var frames golden.File
	for i, msg := range sampleMessages() {
		frames.Add(fmt.Sprint("message ", i), msg.appendTo(nil))
	}
	frames.CheckShared(t, "frames", host.NewestVersion)
}
