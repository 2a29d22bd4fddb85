package node

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenOriginFile(t *testing.T) {
	var file golden.File
	for _, o := range []catchup.Origin{catchup.Original, catchup.Copied} {
		file.AddLine("%q", fmt.Sprintf(originFormat, uint64(1_799_000_000_123_456_789), o))
	}
	file.Check(t, "origin")
}
