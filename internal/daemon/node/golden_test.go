package node

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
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
