package mesh

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(_ *testing.T, frames *golden.File, version host.Version) {
		codes := alarmCodes
		if version == host.Version11 { // whose release shows any later code as api.AlarmOther
			codes = codes[:slices.Index(codes, api.AlarmUpstreamRefuses)+1]
		}
		for i, msg := range append(sampleMessages(), alarmMessages(codes)...) {
			frames.Add(fmt.Sprint("message ", i), msg.appendTo(nil))
		}
	})
}
