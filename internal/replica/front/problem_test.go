package front

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestAFileThatWillNotOpenIsTheDisksFault(t *testing.T) {
	if err := Problem(&fs.PathError{Op: "open", Path: "derived/CURRENT", Err: syscall.EIO}); api.CodeOf(err) != api.CodeDiskFailed {
		t.Errorf("got %v", err)
	}
}
