package blob

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFiles(t *testing.T) {
	var file golden.File
	b, content := sample(blockBytes + 5)
	disk := created(t, b, content)
	for _, name := range disk.Files() {
		stored, err := vfs.ReadAll(disk, name)
		must(t, err)
		file.Add(name, stored)
	}
	file.Check(t, "files")
}
