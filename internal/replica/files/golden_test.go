package files

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenDescription(t *testing.T) {
	var file golden.File
	file.AddLine("%q %s", view.FilePrefix+sample.Name, sample.Encode())
	file.Check(t, "description")
}
