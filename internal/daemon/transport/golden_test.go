package transport

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFraming(t *testing.T) {
	golden.Protocols(t, "framing", func(t *testing.T, file *golden.File, version host.Version) {
		release := &Transport{oldestVersion: version, newestVersion: version}
		file.AddLine("protocols %q", alpnNames(release.protocolsFor(host.Live, host.Bulk)))
		for _, size := range []int{0, 15, 16, 2048} {
			var stream bytes.Buffer
			w := bufio.NewWriter(&stream)
			frame := host.Frame{Topic: host.TopicRelay, Body: bytes.Repeat([]byte{'x'}, size)}
			if err := errors.Join(writeFrame(w, frame), w.Flush()); err != nil {
				t.Fatal(err)
			}
			file.Add(fmt.Sprint("a body of ", size), stream.Bytes())
		}
	})
}
