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
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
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

// A withdrawal waits for the list, and a count of copies for a sift's, whichever writer made them.
func TestCopiesAreConfirmedAfterTheWriterHasChanged(t *testing.T) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	receipt, err := b.Write(t.Context(), []api.Edit{{Op: api.Put, Key: "crane", Doc: []byte(`{}`)}}, "")
	must(t, err)
	listed := 0
	confirm := func(after string) {
		converge(s...)
		if count, err := b.AwaitCopies(t.Context(), receipt.Change, 2, time.Minute); count != 2 {
			t.Fatalf("after %s it confirms %d copies: %v", after, count, err)
		}
		page, err := a.Lists().Aside.Read(b.Lists().Aside.Superseded(), aside.Query{})
		if listed += 3; len(page.Values) != listed {
			t.Errorf("after %s it confirms, though the other disk lists %d of its %d values: %v", after, len(page.Values), listed, err)
		}
	}
	b.listValues("k/", 3)
	b.stop()
	b.Node, err = node.StartOn(b.cfg, openFussyDisk)
	must(t, err)
	confirm("a restart")
	old := b.Store().Writer()
	b.listValues("later/", 3)
	if _, err := b.Write(t.Context(), []api.Edit{{Op: api.Put, Key: refusedKey, Doc: []byte(`{}`)}}, ""); err == nil {
		t.Fatal("the log took the write")
	}
	nodetest.Eventually(t, "it has a new writer", func() bool { return b.Store().Writer() != old && b.Store().Health().Failure == nil })
	confirm("a failure of the log")
}
