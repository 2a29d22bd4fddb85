package golden

import (
	"os"
	"runtime"
	"sync"
	"testing"
)

// witness is a test that notes its failure and does not pass it on.
type witness struct {
	testing.TB
	failed bool
}

func (w *witness) Fatalf(string, ...any) {
	w.failed = true
	runtime.Goexit()
}

func TestASharedFormatChangesOnlyWithItsVersion(t *testing.T) {
	t.Chdir(t.TempDir())
	defer func(was bool) { *update = was }(*update)
	*update = true
	renews := func(version int, samples ...string) bool {
		var f File
		for i, sample := range samples {
			f.Add(string(rune('a'+i)), []byte(sample))
		}
		w := &witness{TB: t}
		var run sync.WaitGroup
		run.Go(func() { f.CheckShared(w, "frames", version) })
		run.Wait()
		return !w.failed
	}
	if !renews(1, "hello") || !renews(1, "hello", "a new sample") {
		t.Fatal("a new sample was refused")
	}
	before, _ := os.ReadFile(pathOf("frames"))
	if renews(1, "hello", "changed") {
		t.Error("a sample changed under the same version")
	}
	if renews(1, "hello") {
		t.Error("a sample went under the same version")
	}
	if after, _ := os.ReadFile(pathOf("frames")); string(after) != string(before) {
		t.Error("the refusal changed the file")
	}
	if !renews(2, "hello", "changed") {
		t.Error("a new version was refused")
	}
}
