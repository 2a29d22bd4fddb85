package cli

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestBackupRestoreAndVerify(t *testing.T) {
	t.Parallel()
	dir, sh := t.TempDir(), shell{T: t}
	file, data := filepath.Join(dir, "backup"), filepath.Join(dir, "data")
	live := shell{T: t, flags: "--url " + nodetest.Found(t).URL}
	live.run(`put crane/7 {}`, exitOK)
	live.run(`backup `+file, exitOK, "backed up epoch 1")
	live.run(`backup /dev/null`, exitUsage, "not a plain file")
	stream := live.run(`backup -`, exitOK)

	// A backup that breaks off leaves the last good one alone.
	broken := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte(stream[:99])) }))
	defer broken.Close()
	sh.run(`backup `+file+` --url `+broken.URL, exitDamaged)
	sh.run(`verify --json `+file, exitOK, `"epoch":{"number":1`)
	if names, _ := os.ReadDir(dir); len(names) != 1 {
		t.Errorf("the folder has %v", names)
	}

	sh.run(`verify`, exitUsage)
	sh.run(`verify --data `+data, exitFailed, "no such file")
	sh.fed(stream[:len(stream)-1]).run(`restore - --data `+data, exitDamaged, "another copy")
	sh.fed(strings.Replace(stream, "backup\x03", "backup\x04", 1)).run(`restore - --data `+data, exitFailed, "version 4", "later release")
	sh.run(`verify --data `+data, exitFailed, "holds no epoch")
	sh.run(`restore `+file+` --data `+data, exitOK, "restored epoch 1")
	sh.run(`restore `+file+` --data `+data, exitFailed, "Move it aside")
	sh.run(`verify --data `+data, exitOK, "snapshot  ok", "is sound")

	disk, unlock, err := vfs.OS(data)
	if err != nil {
		t.Fatal(err)
	}
	sh.run(`verify --data `+data, exitFailed, "Stop the node")
	unlock.Close()
	disk.Remove("superblock")
	sh.run(`verify --json --data `+data, exitDamaged, `"ok":false,"part":"superblock"`, "Do not wipe")
	disk.Remove("superblock.copy")
	sh.run(`verify --data `+data, exitDamaged, "Nothing was deleted")
	sh.run(`serve --data d --credential c --follow 8-5f0c`, exitUsage, "tideline refound")
}

// killed copies a folder as it is when a restore first reads past some of its backup, and then fails.
type killed struct{ from, to string }

func (k killed) Read([]byte) (int, error) {
	return 0, errors.Join(os.CopyFS(k.to, os.DirFS(k.from)), io.ErrUnexpectedEOF)
}

func TestARestoreThatWasKilledIsNoticedAndCanBeRunAgain(t *testing.T) {
	t.Parallel()
	depot, sh, dir := nodetest.Found(t), shell{T: t}, t.TempDir()
	live := shell{T: t, flags: "--url " + depot.URL}
	live.run(`put crane/7 {}`, exitOK)
	stream := live.run(`backup -`, exitOK)
	depot.Stop()
	if err := os.RemoveAll(depot.DataDir()); err != nil {
		t.Fatal(err)
	}
	if _, err := node.Restore(t.Context(), dir, io.MultiReader(strings.NewReader(stream[:len(stream)-1]), killed{dir, depot.DataDir()})); err == nil {
		t.Fatal("the restore ended")
	}
	sh.run(`verify --data `+depot.DataDir(), exitFailed, "cut short")
	sh.fed(stream).run(`restore - --data `+depot.DataDir(), exitOK)
	sh.run(`verify --data `+depot.DataDir(), exitOK)
}

func TestVerifyReadsALoneDepotsSecondSnapshot(t *testing.T) {
	t.Parallel()
	depot, sh := nodetest.Found(t), shell{T: t}
	shell{T: t, flags: "--url " + depot.URL}.run(`compact`, exitOK)
	depot.Stop()
	twins, _ := filepath.Glob(filepath.Join(depot.DataDir(), "snapshots", "*.twin"))
	sh.run(`verify --data `+depot.DataDir(), exitOK)
	for _, twin := range twins {
		if err := os.WriteFile(twin, []byte("rot"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	sh.run(`verify --data `+depot.DataDir(), exitDamaged, "two copies")
}
