package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenTimeFile(t *testing.T) {
	disk, unlock, err := vfs.OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer unlock.Close()
	if err := noteTime(disk, time.UnixMilli(1_799_000_000_123)); err != nil {
		t.Fatal(err)
	}
	saved, err := vfs.ReadAll(disk, timeFile)
	if err != nil {
		t.Fatal(err)
	}
	var file golden.File
	file.Add("time", saved)
	file.Check(t, "time")
}

func TestGoldenOriginFile(t *testing.T) {
	var file golden.File
	for _, o := range []replica.Origin{replica.Original, replica.Copied, replica.CopiedAlone} {
		file.AddLine("%q", fmt.Sprintf(originFormat, uint64(1_799_000_000_123_456_789), o))
	}
	file.Check(t, "origin")
}
