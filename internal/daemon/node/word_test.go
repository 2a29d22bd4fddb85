package node_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

const refusedKey = "refused"

// fussyDisk fails a write of refusedKey in the log's mirror, when the main file already has it.
type fussyDisk struct{ vfs.FS }

type fussyFile struct{ vfs.File }

func openFussyDisk(dir string) (vfs.FS, io.Closer, error) {
	disk, unlock, err := vfs.OS(dir)
	return fussyDisk{disk}, unlock, err
}

func (d fussyDisk) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	if err == nil && strings.HasSuffix(name, ".mirror") {
		f = fussyFile{f}
	}
	return f, err
}

func (f fussyFile) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(refusedKey)) {
		return 0, errors.New("the disk has failed")
	}
	return f.File.Write(b)
}

// Only one writer's changes arrive in order. So a withdrawal, or a count of the present
// writer's changes, covers the word of a list's keeper only if that writer has written it.
func TestEachWriterSaysWhereTheListIsKept(t *testing.T) {
	s := newSwarm(t, 2)
	b := s[1]
	receipt, err := b.Write(t.Context(), []api.Edit{{Op: api.Put, Key: "crane", Doc: []byte(`{}`)}}, "")
	must(t, err)
	b.listValues("k/", 3)
	b.handOver()
	confirm := func(after string, before uint64) {
		converge(s...)
		if count, err := b.AwaitCopies(t.Context(), receipt.Change, 2, time.Minute); count != 2 {
			t.Fatalf("after %s it confirms %d copies: %v", after, count, err)
		}
		w := b.Store().Writer()
		if b.SettingsChanges() == before || s[0].Store().Seq(w) == 0 {
			t.Errorf("after %s it confirms, though no other disk has the word from its present writer", after)
		}
	}
	b.stop()
	b.Node, err = node.StartOn(b.cfg, openFussyDisk)
	must(t, err)
	confirm("a restart", 0)
	old, before := b.Store().Writer(), b.SettingsChanges()
	if _, err := b.Write(t.Context(), []api.Edit{{Op: api.Put, Key: refusedKey, Doc: []byte(`{}`)}}, ""); err == nil {
		t.Fatal("the log took the write")
	}
	nodetest.Eventually(t, "it has a new writer", func() bool { return b.Store().Writer() != old && b.Store().Health().Failure == nil })
	confirm("a failure of the log", before)
}
