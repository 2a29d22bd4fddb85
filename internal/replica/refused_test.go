package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestARefusedWriteOnACopyDoesNotMakeItsOwnDiskAnOldOne(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	failing, other := s[1], s[2]
	failing.increment("k")
	awaitCurrent(s...)
	failing.world.Run(5 * time.Second)
	failing.disk.FailSyncs()
	if failing.patch("refused", `{"n":1}`) == nil {
		t.Fatal("the write was not refused")
	}
	other.restartOn(failing.disk.Clone())
	shut := func() bool { return !failing.shows("k") }
	if failing.world.RunUntil(shut, 30*time.Second) || !other.shows("refused") {
		t.Fatalf("the depot is %s, and its copy shows the refused write: %v", failing.state, other.shows("refused"))
	}
	failing.disk.Heal()
	failing.await("it has the refused write", func() bool { return shut() || failing.shows("refused") })
	if shut() {
		t.Errorf("once its disk works, the depot is %s", failing.state)
	}
}

func TestTheWritesOfWritersThatAFlappingDiskReplacedAreStillCountedAndSent(t *testing.T) {
	t.Parallel()
	const flaps = 3
	s := newSwarm(t, "a", "b", "c")
	d := s[2]
	d.world.Isolate(d.node)
	for range flaps {
		writer := d.store.Writer()
		d.increment("k")
		d.disk.FailSyncs()
		if d.patch("refused", `{"n":1}`) == nil {
			t.Fatal("the write was not refused")
		}
		d.disk.Heal()
		d.await("it has a new writer", func() bool { return d.store.Writer() != writer && d.store.Health().Failure == nil })
	}
	countCopies := func() (count int) {
		number, beyond := d.store.AllWrites()
		d.AwaitCopies(copies.Needs{Epoch: number, Changes: beyond.Dots()}, 2, 5*time.Second, func(n int) { count = n })
		d.await("the copies are counted", func() bool { return count > 0 })
		return count
	}
	if unshared, count := d.Unshared().Changes, countCopies(); unshared < flaps || count != 1 {
		t.Errorf("cut off, it has %d unshared changes, and counts %d copies", unshared, count)
	}
	d.world.Heal()
	awaitCurrent(s...)
	d.await("nothing is unshared", func() bool { return d.Unshared().Changes == 0 })
	if count := countCopies(); count < 2 {
		t.Errorf("it counts %d copies", count)
	}
	s[0].compactNow()
	if doc, _ := s[0].get("k"); doc != fmt.Sprintf(`{"n":%d}`, flaps) || s[0].shows("refused") {
		t.Errorf("another depot has %s, and shows the refused write: %v", doc, s[0].shows("refused"))
	}
}

// hookedDisk lets a test act in the middle of a checkpoint.
type hookedDisk struct {
	*memfs.FS
	beforeRemove *func(name string)
}

func (h hookedDisk) Remove(name string) error {
	if hook := *h.beforeRemove; hook != nil {
		hook(name)
	}
	return h.FS.Remove(name)
}

// A checkpoint that is about to end replaces the refused write's writer, and only the next one logs the write again.
func TestARefusedWriteThatLandsAfterItsWriterWasReplacedIsSent(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	d := s[2]
	d.increment("k")
	awaitCurrent(s...)
	writer := d.store.Writer()
	d.beforeRemove = func(name string) {
		if !strings.HasPrefix(name, "log/") {
			return
		}
		d.beforeRemove = nil
		d.disk.FailAt(5) // late enough for the write to have reached the disk
		if _, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: "refused", Doc: []byte(`{}`)}}, "request"); err == nil {
			t.Error("the write was not refused")
		}
		d.disk.Heal()
	}
	must(t, d.store.Checkpoint(t.Context()))
	if d.store.Writer() == writer || d.shows("refused") {
		t.Fatal("the writer was not replaced before the write landed")
	}
	d.publishOwn()
	d.await("the write lands", func() bool { return d.shows("refused") })
	s[0].await("the write is sent", func() bool { return s[0].shows("refused") })
}
