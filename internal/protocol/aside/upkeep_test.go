package aside

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestAFolderIsNoLongerThatOfAnOldDepotWhichAnswers(t *testing.T) {
	for answers, want := range map[bool]string{true: "new", false: "old"} {
		a := &Aside{name: "new", fs: memfs.New(1)}
		if _, err := segment.Open(a.fs, "old"); err != nil {
			t.Fatal(err)
		}
		if err := segment.SaveOwner(a.fs, "old"); err != nil {
			t.Fatal(err)
		}
		a.formerName.Store(new("old"))
		a.CheckFormerOwner(func(depot string) bool { return answers && depot == "old" })
		folder, err := segment.Open(a.fs, a.name)
		if err != nil {
			t.Fatal(err)
		}
		if *a.formerName.Load() != want || folder.Last != want {
			t.Errorf("if it answers (%t), the folder is that of %q, and after a restart of %q", answers, *a.formerName.Load(), folder.Last)
		}
	}
}
