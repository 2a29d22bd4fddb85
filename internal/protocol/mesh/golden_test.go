package mesh

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(_ *testing.T, frames *golden.File, version host.Version) {
		messages := sampleMessages()
		if version >= alarmsSince {
			messages = append(messages, alarmMessages()...)
		}
		for i, msg := range messages {
			frames.Add(fmt.Sprint("message ", i), msg.appendTo(nil))
		}
	})
}
