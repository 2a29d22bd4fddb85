package traffic

import (
	"testing"

	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFile(t *testing.T) {
	var file golden.File
	file.Add("one day", encode([]day{{20_822, usage{sent: tally{1, 2, 3, 4, 1 << 40}, received: tally{5, 6, 7, 8, 9}}}}))
	file.Check(t, "file")
}
