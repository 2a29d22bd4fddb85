package golden

import (
	"fmt"
	"os"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// witness is a test that notes its failure and does not pass it on.
type witness struct {
	testing.TB
	failed bool
}

func (w *witness) Errorf(string, ...any) { w.failed = true }

func TestAReleasedFormatIsNeverRenewed(t *testing.T) {
	t.Chdir(t.TempDir())
	defer func(was bool) { *update = was }(*update)
	*update = true
	renews := func(format epoch.Format, sample string) bool {
		var f File
		f.AddLine("%s", sample)
		w := &witness{TB: t}
		f.CheckFormat(w, "epochs", format)
		return !w.failed
	}
	if !renews(releasedFormat+1, "first") || !renews(releasedFormat+1, "second") {
		t.Fatal("a format that no release has was not renewed")
	}
	if err := os.Rename(pathOf(fmt.Sprint("epochs.", releasedFormat+1)), pathOf("epochs.9")); err != nil {
		t.Fatal(err)
	}
	if renews(epoch.Format9, "third") {
		t.Error("a released format changed")
	}
	if !renews(epoch.Format9, "second") {
		t.Error("the refusal changed the file")
	}
}
