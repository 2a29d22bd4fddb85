package mesh

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(_ *testing.T, frames *golden.File, _ host.Version) {
		for i, msg := range append(sampleMessages(), alarmMessages()...) {
			frames.Add(fmt.Sprint("message ", i), msg.appendTo(nil))
		}
	})
}
