package transfer

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(_ *testing.T, frames *golden.File, _ host.Version) {
		for i, m := range samples {
			frames.Add(fmt.Sprint("message ", i), m.frame())
		}
	})
}
