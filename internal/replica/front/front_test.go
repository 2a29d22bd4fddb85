package front

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestAWantOfFileDescriptorsIsWorthAnotherTry(t *testing.T) {
	for _, cause := range []error{syscall.EMFILE, syscall.ENFILE} {
		if got := api.CodeOf(Problem(&fs.PathError{Op: "open", Path: "feed", Err: cause})); got != api.CodeUnavailable {
			t.Errorf("%v has the code %q", cause, got)
		}
	}
}
